package service

import (
	"cmp"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// noted is what a recorder has written down of its senders and of the rulings on them.
type noted struct {
	sources map[sender]bool
	rulings map[recording.Matter]uint64 // by version
}

// sender is noted again when a renewed token makes it a host.
type sender struct {
	source protocol.SourceID
	host   bool
}

func (r *recorder) noteSenders(now mono.Time, events []feed.Event) {
	for _, event := range events {
		if e, is := event.(feed.SourceChanged); is && e.Meeting == r.info.Meeting && !r.noted.sources[sender{e.ID, e.Host}] {
			r.noted.sources[sender{e.ID, e.Host}] = true
			kinds := []media.Kind{e.Kind}
			if e.Voice.Screen {
				kinds = append(kinds, media.Screen)
			}
			for _, matter := range r.Moderation.MattersOf(e.Meeting, cmp.Or(e.FullName, e.Participant), e.Host, kinds) {
				r.pending = append(r.pending, dated{now, matter.Sample(e.ID)})
			}
		}
	}
}

func (r *recorder) noteRulings(now mono.Time) {
	for _, ruling := range r.Moderation.RulingsOnSenders(r.info.Meeting) {
		if r.noted.rulings[ruling.Matter] != ruling.Version {
			r.noted.rulings[ruling.Matter] = ruling.Version
			r.pending = append(r.pending, dated{now, ruling.Sample(uint32(r.Self))})
		}
	}
}
