package consensus

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"trunkline/internal/base/pack"
)

func (w *world) fence(by, dead []*relay) {
	for _, r := range by {
		r.do(func(n *Node) { n.Fence(w.now, ids(dead)) })
	}
}

func TestAVoterRecoversBesideDeadOnesThatAreFenced(t *testing.T) {
	for _, voters := range []int{3, 5} {
		for seed := range uint64(voters) {
			w := newWorld(seed, voters, voters, 0)
			turned := slices.Concat(w.relays[seed:], w.relays[:seed]) // so that each has the leader's place
			dead, living := turned[:voters/2], turned[voters/2:]
			for _, r := range dead {
				r.node = nil
			}
			w.fence(living[:1], dead)
			for _, r := range living {
				w.run(5 * time.Second)
				w.propose()
				w.run(time.Second)
				r.disk = r.backups[0]
				r.start()
			}
			w.run(5 * time.Second)
			if err := w.judge(); err != nil {
				t.Errorf("with %d voters and seed %d: %v", voters, seed, err)
			}
		}
	}
}

// The third has fenced one that runs, and goes on committing with the second.
func TestAFenceThatNoLeaderHasHadReplacesNoWitness(t *testing.T) {
	w := newWorld(1, 3, 3, 0)
	first := w.leader()
	others := slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r == first })
	second, third := others[0], others[1]
	old := second.disk
	third.side = 1
	w.fence(others[1:], []*relay{first})
	w.propose()
	w.run(time.Second)
	second.disk, second.side = old, 1
	second.start()
	if w.run(10 * time.Second); second.node.raft != nil {
		t.Error("it has recovered without the commit")
	}
	w.heal()
	w.run(10 * time.Second)
	if err := w.judge(); err != nil {
		t.Error(err)
	}
}

// The third has heard from a leader that was elected under the fence, but lacks what was committed before.
func TestAVoterThatLagsTestifiesForNobody(t *testing.T) {
	w := newWorld(1, 3, 3, 0)
	first := w.leader()
	others := slices.DeleteFunc(slices.Clone(w.relays), func(r *relay) bool { return r == first })
	second, third := others[0], others[1]
	old, calm := second.disk, w.delay
	third.side = 1
	w.propose()
	w.run(time.Second)
	first.side, third.side = 1, 0
	w.delay = func(from, to *relay, datagram []byte) time.Duration {
		if r := pack.NewReader(datagram); r.Byte() == kindRaft {
			m := new(raftpb.Message)
			if _, _, _ = r.Uint(), r.Uint(), readIncarnations(&r); proto.Unmarshal(r.Rest(), m) == nil && m.GetType() != raftpb.MsgApp {
				return calm(from, to, datagram)
			}
		}
		return -1
	}
	w.fence(others, []*relay{first})
	if w.run(5 * time.Second); len(third.node.fences) == 0 {
		t.Fatal("it has heard no such leader")
	}
	second.node = nil
	w.run(time.Second)
	second.disk, w.delay = old, calm
	second.start()
	if w.run(10 * time.Second); second.node.raft != nil {
		t.Error("it has recovered without the commit")
	}
}

// Any voters are fenced, running or not, and partitions and old disks follow.
func TestHistoriesAreLinearizableThroughRandomFences(t *testing.T) {
	for _, s := range []storm{{3, 3, 1, false, false}, {5, 5, 2, false, false}, {5, 3, 1, true, false}} {
		for seed := range *seeds {
			w := newWorld(seed, s.relays, s.voters, 0)
			w.delay = func(*relay, *relay, []byte) time.Duration { return w.within(100 * time.Millisecond) }
			for range 100 {
				w.heal()
				var apart []*relay
				for _, i := range w.random.Perm(s.relays)[:w.random.IntN(s.voters/2+1)] {
					w.relays[i].side, apart = 1, append(apart, w.relays[i])
				}
				for range w.random.IntN(8) {
					switch leader := w.leader(); w.random.IntN(5) {
					case 0, 1:
						w.fence([]*relay{w.pick()}, apart)
					case 2:
						s.crash(w.pick())
					case 3:
						if s.changesVoters && leader != nil {
							leader.do(func(n *Node) { n.SetVoter(w.now, w.pick().id, len(n.Snapshot().Voters) <= 3) })
						}
					}
					w.run(w.within(time.Second))
					w.propose()
				}
			}
			w.heal()
			w.run(15 * time.Second)
			if err := w.judge(); err != nil {
				t.Errorf("with %v and seed %d: %v", s, seed, err)
			}
		}
	}
}
