package congestion

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// A new trunk is sent three trains: a short one for a low-bandwidth link, one of usualBucket for a policer, and the rest of deepBucket
// if that has passed whole. A train leaves a policer no tokens for what follows it, so only base layers cross meanwhile.
const (
	deepBucket = 1 << 20
	// mostPoliced is the highest rate at which a policer that has cut a train off is looked for.
	mostPoliced = 250 * units.Mbps
	// Higher layers wait startupLinger more after losses, so that they share no second with them.
	startupLinger = 1100 * time.Millisecond
)

type startup struct {
	deep    bool // it has come to its last train
	dropped bool // a train has lost much
}

// ProbeAtStartup makes e look for a low-bandwidth link before traffic overflows it: now with trains of padding, and from
// then on in the time that large packets take. Only the first call counts.
func (e *TrunkEstimator) ProbeAtStartup() {
	if !e.vital {
		// Until now it may have carried only heartbeats, and taken another link's queue for its own.
		e.vital, e.ample, e.capacity, e.queue, e.download, e.bucket = true, lowBandwidthRate, 0, queue{}, download{}, bucket{}
		e.doubt(e.updated, search{cause: unmeasured, guess: wideRate, pace: holdRate})
		e.search.at, e.prober.dueAt, e.basesUntil = 0, 1, mono.Never
	}
}

// followStartup takes the doubt that there was before a report, and any train that it has brought.
func (e *TrunkEstimator) followStartup(now mono.Time, was cause, t *train) {
	s, head := &e.startup, 0
	s.dropped = s.dropped || t.loss >= heavyLoss
	if e.basesUntil != mono.Never || e.InDoubt() {
		return
	}
	switch {
	case e.capacity != 0 && s.dropped:
		e.basesUntil = now.Add(startupLinger)
		return
	case e.capacity == 0 && was == unmeasured:
		head = usualBucket
	case e.capacity == 0 && !s.deep && t.took != 0 && !t.cut:
		head, s.deep = deepBucket-usualBucket, true
	default:
		e.basesUntil = now
		return
	}
	e.doubt(now, search{cause: maybePoliced, guess: wideRate, head: head, pace: max(holdRate, e.demand.Used.Times(wideRoom))})
}
