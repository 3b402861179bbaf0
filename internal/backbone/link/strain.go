package link

import (
	"time"

	"trunkline/internal/sys/mono"
)

// Keyframes, replays and repair are not in a layer's mean rate. When they keep a trunk's own queue
// long, its last class starves and nobody is told. So each strainGap in which a packet waits
// strainWait takes strainStep off the higher layers' budget, which comes back by strainRelief a second.
// Base layers keep theirs: one that is shed comes back with a replay and a keyframe, which strain it again.
const (
	strainWait   = 450 * time.Millisecond
	strainGap    = 300 * time.Millisecond
	strainStep   = 0.1
	maxStrain    = 0.4
	strainRelief = 0.05
)

type strain struct {
	share float64 // at since
	since mono.Time
	now   mono.Time
}

func (s *strain) present() float64 { return max(0, s.share-strainRelief*s.now.Sub(s.since).Seconds()) }

// observe takes how long a packet waited, and reports whether the budget has fallen.
func (s *strain) observe(now mono.Time, waited time.Duration) bool {
	s.now = now
	if waited < strainWait || now.Sub(s.since) < strainGap {
		return false
	}
	s.share, s.since = min(maxStrain, s.present()+strainStep), now
	return true
}
