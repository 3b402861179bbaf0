package consensus

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var seeds = flag.Uint64("seeds", 10, "how many random runs of each kind")

// storm says which faults a random run has, beside crashes, cuts, failing disks, and lost, repeated and late datagrams.
type storm struct {
	relays, voters int
	badDisks       int // old or empty, at once
	changesVoters  bool
	kept           bool // all disks pass for Kept
}

var storms = map[string]storm{
	"one voter":                 {2, 1, 0, false, false},
	"three voters, a bad disk":  {4, 3, 1, false, false},
	"five voters, a bad disk":   {6, 5, 1, false, false},
	"five voters, two bad":      {6, 5, 2, false, false},
	"one to seven voters":       {7, 3, 0, true, false},
	"three to seven, a bad one": {7, 3, 1, true, false},
	"five to seven, two bad":    {7, 5, 2, true, false},
	"kept disks, a bad one":     {7, 5, 1, true, true},
}

func (s storm) run(seed uint64, omits omission) (w *world, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	w = newWorld(seed, s.relays, s.voters, omits)
	calm := w.delay
	w.delay = func(*relay, *relay, []byte) time.Duration {
		switch w.random.IntN(30) {
		case 0:
			return -1
		case 1:
			return w.within(4 * time.Second) // long enough to reach a later process
		}
		return w.within(60 * time.Millisecond)
	}
	for range 600 {
		w.run(w.within(200 * time.Millisecond))
		if leader := w.leader(); s.changesVoters && leader != nil && w.random.IntN(4) == 0 {
			leader.do(func(n *Node) {
				n.SetVoter(w.now, w.pick().id, w.random.IntN(2) == 0 || len(n.Snapshot().Voters) <= 2*s.badDisks+1)
			})
		}
		w.propose()
		if w.random.IntN(12) == 0 {
			s.strike(w)
		}
	}
	w.delay = calm
	w.heal()
	w.run(15 * time.Second)
	return w, w.judge()
}

func (w *world) pick() *relay { return w.relays[w.random.IntN(len(w.relays))] }

func (w *world) heal() {
	for _, r := range w.relays {
		r.side, r.diskFails = 0, false
	}
}

func (s storm) strike(w *world) {
	switch w.random.IntN(12) {
	case 0:
		for _, i := range w.random.Perm(len(w.relays)) {
			s.crash(w.relays[i])
		}
	case 1:
		for _, r := range w.relays {
			r.side = w.random.IntN(2)
		}
	case 2:
		w.pick().side = 1
	case 3:
		w.pick().diskFails = true
	case 4, 5, 6, 7:
		w.heal()
	case 8:
		if leader := w.leader(); leader != nil {
			s.crash(leader)
		}
	default:
		s.crash(w.pick())
	}
}

func (s storm) crash(r *relay) {
	if r.node == nil {
		return
	}
	r.node, r.kept = nil, s.kept
	bad := slices.DeleteFunc(slices.Clone(r.relays), func(other *relay) bool { return !other.badDisk || other == r })
	if len(bad) < s.badDisks && r.random.IntN(3) > 0 {
		r.disk, r.badDisk = nil, s.changesVoters || int(r.id) <= s.voters
		if r.random.IntN(2) == 0 {
			r.disk = r.backups[r.random.IntN(len(r.backups))]
		}
	}
	r.after(r.within(time.Second), r.start)
}

func TestHistoriesAreLinearizableThroughRandomFaults(t *testing.T) {
	for name, s := range storms {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			commits := 0
			for seed := range *seeds {
				w, err := s.run(seed, 0)
				if err != nil {
					t.Errorf("seed %d: %v", seed, err)
				}
				commits += len(w.history)
			}
			t.Log(commits, "commits")
			if commits < 50*int(*seeds) {
				t.Error("the faults leave too few commits to judge")
			}
		})
	}
}

func TestTheChecksNoticeVotersThatDoNotRecover(t *testing.T) {
	storming, moving := 0, 0
	for seed := range *seeds {
		if _, err := storms["three voters, a bad disk"].run(seed, omitsRecovery); err != nil {
			storming++
		}
		if (storm{3, 3, 1, false, true}).movingCuts(seed, omitsRecovery) != nil {
			moving++
		}
	}
	t.Log(storming, "storms fail, and", moving, "runs with moving cuts")
	if storming == 0 || moving == 0 {
		t.Error("one kind of run never fails")
	}
}

func TestARunRepeatsItself(t *testing.T) {
	s := storms["three to seven, a bad one"]
	first, _ := s.run(1, 0)
	second, _ := s.run(1, 0)
	if a, b := first.leader().node.Snapshot().Version, second.leader().node.Snapshot().Version; a != b {
		t.Errorf("one seed ends at %v and at %v", a, b)
	}
}
