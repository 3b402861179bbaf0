package subscribe

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/base/ratelimit"
	"trunkline/internal/base/units"
	"trunkline/internal/edge/switching"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A policer lets a new load through on the tokens that it has saved, and then drops the end of every burst, a
// round trip before the relay can know. So while a load is new, each flush sends the tiles' base layers first, and
// no more of them than a policer with room for them has earned since the last.
const (
	// A load of newLoad times the highest so far is on trial until it has sent trialBytes beyond what
	// leastTrialRate has earned: a deep bucket, and all that leaves before its losses have raised a doubt.
	newLoad    = 1.25
	trialBytes = 448 << 10
	// The base layers may leave at trialRoom times their rate, or at leastTrialRate.
	trialRoom      = 1.8
	leastTrialRate = 700 * units.Kbps
)

type trial struct {
	load  units.Rate
	left  int       // bytes of media
	at    mono.Time // when left was last topped up
	began mono.Time // when the load was new
	bases ratelimit.Bucket
}

func (t *trial) observe(now mono.Time, load units.Rate) {
	if load > t.load.Times(newLoad) {
		t.load, t.left, t.began = load, trialBytes, now
	} else if t.left > 0 {
		t.left = min(t.left+leastTrialRate.Bytes(now.Sub(t.at)), trialBytes)
	}
	t.at = now
}

// onTrial reports whether a last mile that has shown no limit carries both kinds of layer, and may drop the end of a burst.
// Besides a policer, a queue that a download is filling does that.
func (sub *Subscriber) onTrial() bool {
	return (sub.mile.trial.left > 0 || sub.mile.estimator.Climbing()) && !sub.mile.limited &&
		slices.ContainsFunc(sub.showing, func(s *slot) bool { return s.target != media.NoLayer && s.target != protocol.Low }) &&
		slices.ContainsFunc(sub.showing, func(s *slot) bool { return s.target == protocol.Low })
}

// sendOnTrial sends the tiles' base layers, due or not: a flush for the stage alone would take their tokens.
// It returns the other slots that are due, and whether it has held packets back.
func (sub *Subscriber) sendOnTrial(now mono.Time, due []*slot) (others []*slot, held bool) {
	var rate units.Rate
	others = sub.scheduler.others[:0]
	for _, s := range sub.showing {
		sub.hasFrame(now, s)
		if s.Playing == protocol.Low && !s.stage {
			rate += s.cost(protocol.Low)
		} else if slices.Contains(due, s) {
			others = append(others, s)
		}
	}
	sub.scheduler.others, rate = others, max(rate.Times(trialRoom), leastTrialRate)
	b := &sub.scheduler.batch
	defer sub.sendBatch(now)
	for s := sub.nextBase(now); s != nil; s = sub.nextBase(now) {
		if !b.Takes(&s.Stream) {
			sub.sendBatch(now)
		}
		for s.Frame != nil {
			if !sub.mile.clear(now) || !sub.affordsBase(now, s, rate) {
				return others, true
			}
			sub.gatherPacket(now, s, b)
		}
	}
	return others, false
}

// nextBase is the tile with a base frame to send that has waited longest, or nil.
func (sub *Subscriber) nextBase(now mono.Time) (next *slot) {
	for _, s := range sub.showing {
		if !s.stage && sub.hasFrame(now, s) && s.Playing == protocol.Low && (next == nil || s.sentAt < next.sentAt) {
			next = s
		}
	}
	return next
}

// affordsBase spends the allowance on a slot's next packet. A connection's first pictures are not held up,
// nor the first of a stage that has become a tile.
func (sub *Subscriber) affordsBase(now mono.Time, s *slot, rate units.Rate) bool {
	if s.finishedAt == 0 || s.sentHigher || now < sub.mile.rehearsal.ends {
		return true
	}
	// Late in a trial most policers have shown, so a tile is no longer held until it freezes.
	if left := sub.mile.trial.left; left > 0 && left < trialBytes/3 && now.Sub(s.finishedAt)+sub.scheduler.cadence.hold > switching.LongestGap {
		return true
	}
	cost := rate.Time(len(s.Frame.Packets[s.Sent].Payload))
	return sub.mile.trial.bases.Take(now, cost, max(cost, frameHold, sub.scheduler.cadence.stage))
}
