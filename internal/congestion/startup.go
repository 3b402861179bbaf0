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
	// Higher layers wait startupProbeLinger more after losses, so that they share no second with them.
	startupProbeLinger = 1100 * time.Millisecond
)

type startupProbe struct {
	basesUntil mono.Time // mono.Never while it runs
	deep       bool      // it has come to its last train
	dropped    bool      // a train has lost much
}

// ProbeAtStartup makes e look for a low-bandwidth link before traffic overflows it: now with trains of padding, and from
// then on in the time that large packets take. Only the first call counts.
func (e *TrunkEstimator) ProbeAtStartup() {
	if !e.trunk.probedAtStartup {
		// Until now it may have carried only heartbeats, and taken another link's queue for its own.
		e.trunk.probedAtStartup, e.capacity, e.queue, e.crossTraffic, e.bucket = true, 0, queue{}, crossTraffic{}, bucket{}
		e.verdict = verdict{}
		e.doubt(e.updated, search{cause: unmeasured, guess: wideRate, pace: holdRate})
		e.search.at, e.prober.dueAt, e.trunk.startupProbe = 0, 1, startupProbe{basesUntil: mono.Never}
	}
}

// startupProbeBucket sends a train with so many bytes in its head.
func (e *Estimator) startupProbeBucket(now mono.Time, head int) {
	e.doubt(now, search{cause: maybePoliced, guess: wideRate, head: head, pace: max(holdRate, e.demand.Used.Times(wideRoom))})
}

// deepenStartupProbe follows a train that has found no policer.
func (e *Estimator) deepenStartupProbe(now mono.Time, t *train) {
	if s := &e.trunk.startupProbe; s.basesUntil == mono.Never && !s.deep && t.took != 0 && !t.cut {
		s.deep = true
		e.startupProbeBucket(now, deepBucket-usualBucket)
	}
}

// followStartupProbe is called after each report.
func (e *Estimator) followStartupProbe(now mono.Time) {
	if s := &e.trunk.startupProbe; s.basesUntil == mono.Never && !e.InDoubt() {
		s.basesUntil = now
		if e.capacity != 0 && s.dropped {
			s.basesUntil = now.Add(startupProbeLinger)
		}
	}
}
