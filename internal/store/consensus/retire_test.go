package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
)

func (r *relay) retire() {
	r.do(func(n *Node) { n.Retire(func(id cluster.RelayID) bool { return r.relays[id-1].side == r.side }) })
}

func TestAVoterThatStoppedInOrderRecoversBesideASilentOne(t *testing.T) {
	for seed := range uint64(3) {
		w := newWorld(seed, 3, 3, 0)
		turned := slices.Concat(w.relays[seed:], w.relays[:seed])
		w.split(turned[0])
		for _, r := range slices.Concat(turned[1:], turned[1:]) {
			w.propose()
			w.run(time.Second)
			r.retire()
			r.node = nil
			w.run(time.Minute)
			r.start()
			w.run(5 * time.Second)
		}
		turned[0].node = nil
		if err := w.judge(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// The second commits with the first alone, and comes back with an older disk, to the third.
func TestAWillPassesNoDiskThatWasRolledBack(t *testing.T) {
	for _, commitsAfterTheWill := range []bool{false, true} {
		w := newWorld(1, 3, 3, 0)
		first := w.leader()
		others := slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r == first })
		second, third := others[0], others[1]
		old := second.disk
		leaveWill := func() {
			second.do(func(n *Node) { n.Retire(func(id cluster.RelayID) bool { return id == third.id }) })
			w.run(50 * time.Millisecond)
		}
		if commitsAfterTheWill {
			w.split(first)
			leaveWill()
			w.delay = func(_, to *relay, datagram []byte) time.Duration {
				if to == third && datagram[0] != kindCall {
					return -1
				}
				return 10 * time.Millisecond
			}
			second.start()
			w.run(200 * time.Millisecond)
		}
		w.split(third)
		w.run(5 * time.Second)
		w.propose()
		if w.run(time.Second); len(w.history) != 1 {
			t.Fatal("nothing is committed")
		}
		if w.split(first); !commitsAfterTheWill {
			w.delay = func(_, _ *relay, datagram []byte) time.Duration {
				if datagram[0] == kindVersion {
					return -1
				}
				return 10 * time.Millisecond
			}
			leaveWill()
		}
		second.disk = old
		second.start()
		if w.run(10 * time.Second); second.node.raft != nil || len(third.node.wills) == 0 {
			t.Errorf("it has recovered without the commit, or left no will: %v", third.node.wills)
		}
	}
}

// movingCuts keeps one voter after another apart, while others restart, mostly in order and with old disks.
func (s storm) movingCuts(seed uint64, omits omission) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	w := newWorld(seed, s.relays, s.voters, omits)
	w.delay = func(*relay, *relay, []byte) time.Duration { return w.within(40 * time.Millisecond) }
	for range 100 {
		apart := w.pick()
		w.split(apart)
		for range w.random.IntN(6) {
			switch r, leader := w.pick(), w.leader(); w.random.IntN(10) {
			case 0, 1, 2, 3:
				r.retire()
				s.crash(r)
			case 4:
				s.crash(r)
			case 5:
				w.fence([]*relay{r}, []*relay{apart})
			case 6:
				if s.changesVoters && leader != nil {
					leader.do(func(n *Node) { n.SetVoter(w.now, r.id, len(n.Snapshot().Voters) <= 3) })
				}
			}
			w.run(w.within(2 * time.Second))
			w.propose()
			w.run(w.within(200 * time.Millisecond))
		}
	}
	w.heal()
	w.run(15 * time.Second)
	return w.judge()
}

func TestHistoriesAreLinearizableThroughOrderlyStops(t *testing.T) {
	for _, s := range []storm{{3, 3, 1, false, true}, {4, 3, 1, true, true}} {
		for seed := range *seeds {
			if err := s.movingCuts(seed, 0); err != nil {
				t.Errorf("with %v and seed %d: %v", s, seed, err)
			}
		}
	}
}
