package subscribe

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
)

// A policer passes for a wide line until its saved tokens are spent. Left to the media, that takes seconds, and base
// packets are then lost beside higher layers. So a new line that has shown no limit has them spent at once, on padding.
const (
	surveyBytes = 512 << 10
	// surveySpan leaves a round trip of the line's first second to find the rate.
	surveySpan = 800 * time.Millisecond
	// surveyPadding fills a packet. It is no multiple of four, so that some of it is left for the end.
	surveyPadding = 1103
	// A shard begins a survey every surveyCost, and surveyBurst's worth at once. The trial protects those that it has no time for.
	surveyCost  = 10 * time.Millisecond
	surveyBurst = time.Second
)

type survey struct {
	left  int // bytes
	at    mono.Time
	begun bool
}

// survey sends the padding that the pacer has room for after a flush's media, and returns when more is due.
func (sub *Subscriber) survey(now mono.Time) mono.Time {
	m, v := &sub.mile, &sub.mile.survey
	if v.begun && v.left <= 0 || m.rehearsal.ends == 0 || m.estimator.BurstRate() == 0 || m.estimator.InDoubt() {
		return mono.Never
	}
	s := sub.paddingSlot()
	if now.Sub(m.rehearsal.ends) > surveySpan-rehearsalSpan || m.limited || m.estimator.Bottleneck() || sub.scheduler.shed != shedding.Nothing ||
		s == nil || s.RTX == 0 || !v.begun && !sub.scheduler.surveys.Take(now, surveyCost, surveyBurst) {
		v.begun, v.left = true, 0
		return mono.Never
	}
	if !v.begun {
		v.begun, v.left = true, surveyBytes
	}
	if now < v.at {
		return v.at
	}
	label := sub.scheduler.arena.Packet(media.Header{Source: s.source.Key, Codec: s.source.Codec}, nil)
	for v.left > 0 && m.clear(now) {
		sent := sub.out.Pad(now, &s.Stream, label, surveyPadding, true)
		m.pacer.Spend(now, sent)
		v.left -= sent
	}
	v.at = max(m.pacer.Next(), now.Add(paceStep))
	return v.at
}
