package activity

import (
	"fmt"
	"slices"
	"testing"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/protocol"
)

func TestADiskDoesNotShowHowASubjectVoted(t *testing.T) {
	w := newWorld(t, 1, 3)
	ann := w.hosts[0].open("ann", protocol.Host)
	ann.expect("", vote(ann.expect("", poll("yes", "no")).ID, 2, 0))
	if count := w.disksWith(string(pack.Writer{}.Uint64(hash(allHands.topic(), "ann")))); count > 0 {
		t.Errorf("%d disks have a hash of her name beside her choice", count)
	}
}

func TestAChangeOfKeysGivesNobodyASecondVote(t *testing.T) {
	w := newWorld(t, 1, 3)
	ann := w.hosts[0].open("ann", protocol.Host)
	id := ann.expect("", poll("yes", "no")).ID
	ann.expect("", vote(id, 1, 0))
	w.keys = []cluster.Key{{2}, {1}}
	w.restartAll()
	ann = w.hosts[1].open("ann", protocol.Host)
	if w.run(settle); ann.mine[id] != 1 {
		t.Errorf("she is told of the choice %d", ann.mine[id])
	}
	ann.expect("", vote(id, 2, 0))
	later := ann.expect("", question("why?")).ID
	w.keys = w.keys[:1]
	ann.expect(protocol.Forbidden, vote(id, 1, 0))
	ann.expect("", vote(later, 1, 0))
	if w.run(settle); !slices.Equal(ann.items[id].Votes, []int{0, 1}) || ann.mine[later] != 1 {
		t.Errorf("the totals are %v, and her choices %v", ann.items[id].Votes, ann.mine)
	}
}

func TestARelayOfTheLastReleaseGivesNobodyASecondVote(t *testing.T) {
	w := newWorld(t, 1, 3)
	w.hosts[0].node.config.Older, w.hosts[2].node.config.Keys = func() bool { return true }, nil
	ann := w.hosts[0].open("ann", protocol.Host)
	id := ann.expect("", poll("yes", "no")).ID
	ann.expect("", vote(id, 1, 0))
	w.run(settle)
	w.hosts[2].open("ann", protocol.Host).expect("", vote(id, 2, 0))
	if w.run(settle); !slices.Equal(ann.items[id].Votes, []int{0, 1}) {
		t.Errorf("the totals are %v", ann.items[id].Votes)
	}
}

// The last release may approve a question and take votes on it, unless a key has closed it there.
func TestAPendingQuestionGetsItsKeyFromItsApproval(t *testing.T) {
	w := newWorld(t, 1, 3)
	chair, bo := w.hosts[0].open("ann", protocol.Host), w.hosts[0].open("bo", protocol.Audience)
	chair.expect("", setRules(protocol.Rules{Approval: true}))
	id := bo.expect("", question("why?")).ID
	chair.expect(protocol.Forbidden, vote(id, 1, 0))
	if keys := w.hosts[0].node.rooms.Get(allHands.topic()).board.Keys(); len(keys) > 0 {
		t.Errorf("it names the keys %v", keys)
	}
	chair.expect("", setState(id, protocol.ItemOpen))
	w.restartAll()
	bo = w.hosts[1].open("bo", protocol.Audience)
	bo.expect("", vote(id, 1, 0))
	if w.run(settle); bo.mine[id] != 1 || w.disksWith(string(pack.Writer{}.Uint64(hash(allHands.topic(), "bo")))) > 0 {
		t.Errorf("his choices are %v, or a disk has a hash of his name", bo.mine)
	}
}

// Two relays approve a question unknown to each other, and name its voters differently. One person votes on both.
func TestAQuestionThatIsApprovedOnBothSidesCountsAVoterOnce(t *testing.T) {
	for name, c := range map[string]struct {
		keys  [2][]cluster.Key // none in release 0e3df26c
		later int
	}{
		"plain, then keyed":      {[2][]cluster.Key{nil, {{1}}}, 1},
		"keyed, then plain":      {[2][]cluster.Key{{{1}}, nil}, 1},
		"plain, then taken back": {[2][]cluster.Key{nil, {{1}}}, 0},
		"keyed, then taken back": {[2][]cluster.Key{{{1}}, nil}, 0},
		"under two keys":         {[2][]cluster.Key{{{1}, {2}}, {{2}, {1}}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 3, 3)
			sides := []*host{w.hosts[0], w.hosts[3]}
			chair := sides[0].open("ann", protocol.Host)
			chair.expect("", setRules(protocol.Rules{Approval: true}))
			id := sides[1].open("bo", protocol.Audience).expect("", question("why?")).ID
			w.run(settle)
			for i, h := range sides {
				h.node.config.InTouch = func(*cluster.Layout, []cluster.RelayID) bool { return true } // that release has no gate
				h.node.config.Keys, h.node.config.Older = func() []cluster.Key { return c.keys[i] }, func() bool { return c.keys[i] == nil }
			}
			w.part(betweenRegions)
			w.run(holdOverTrunks)
			for i, h := range sides {
				h.open("ann", protocol.Host).expect("", setState(id, protocol.ItemOpen))
				h.open("bo", protocol.Audience).expect("", vote(id, []int{1, c.later}[i], 0))
				h.open(fmt.Sprint("only on ", i), protocol.Audience).expect("", vote(id, 1, 0))
				w.run(settle)
			}
			w.keys, w.apart = []cluster.Key{{1}, {2}}, never
			w.restartAll()
			chair = w.hosts[1].open("ann", protocol.Host)
			check := func(who *tab, choice int) {
				t.Helper()
				if w.run(settle); who.items[id].Votes[0] != 2+c.later || who.mine[id] != choice {
					t.Errorf("the total is %v, and %s is told of the choice %d", who.items[id].Votes, who.Participant, who.mine[id])
				}
			}
			check(chair, 0)
			bo := w.hosts[4].open("bo", protocol.Audience)
			check(bo, c.later)
			c.later = 1 - c.later
			bo.expect("", vote(id, c.later, 0))
			check(bo, c.later)
			w.keys = []cluster.Key{{3}}
			w.restartAll()
			check(w.hosts[2].open("ann", protocol.Host), 0)
		})
	}
}
