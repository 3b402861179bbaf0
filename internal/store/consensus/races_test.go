package consensus

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// split puts some relays on a side of their own.
func (w *world) split(apart ...*relay) {
	w.heal()
	for _, r := range apart {
		r.side = 1
	}
}

func (r *relay) restartEmpty() {
	r.disk = nil
	r.start()
}

func typeOf(datagram []byte) raftpb.MessageType {
	r, m := pack.NewReader(datagram), new(raftpb.Message)
	if kind, _, _ := r.Byte(), r.Uint(), r.Uint(); kind == kindRaft {
		readIncarnations(&r)
		_ = proto.Unmarshal(r.Rest(), m)
	}
	return m.GetType()
}

// The leader has counted a voter, which then loses its disk and recovers from three that lack the entry.
func forgottenAcknowledgement(w *world) error {
	leader, forgetful, third := w.relays[0], w.relays[1], w.relays[2]
	w.split(leader, forgetful)
	w.propose()
	w.run(100 * time.Millisecond)
	w.split(leader)
	forgetful.restartEmpty()
	w.run(300 * time.Millisecond)
	w.split(leader, third)
	w.run(10 * time.Second)
	w.heal()
	w.run(10 * time.Second)
	return w.judge()
}

// A candidate has counted a voter, which then loses its disk and recovers from three that have not heard of that term.
func forgottenVote(w *world) error {
	first, second, forgetful, slow := w.relays[0], w.relays[1], w.relays[4], w.relays[3]
	for i, r := range w.relays {
		r.side = i
	}
	w.run(10 * time.Second)
	w.heal()
	campaigns := func(r *relay, at mono.Time) { r.do(func(n *Node) { n.timers.campaignAt = at }) }
	for _, r := range w.relays {
		campaigns(r, mono.Never)
	}
	w.delay = func(from, to *relay, datagram []byte) time.Duration {
		switch kind := typeOf(datagram); {
		case from == first && kind == raftpb.MsgVote && to == slow:
			return time.Second
		case from == first && kind == raftpb.MsgVote && to != forgetful,
			from != first && from != second && kind == raftpb.MsgPreVote:
			return -1
		}
		return 10 * time.Millisecond
	}
	campaigns(first, w.now)
	w.run(150 * time.Millisecond)
	w.split(first)
	forgetful.restartEmpty()
	w.run(300 * time.Millisecond)
	w.split(first, slow)
	campaigns(second, w.now)
	w.run(800 * time.Millisecond)
	if first.node.Leader() == first.id && second.node.Leader() == second.id && first.node.log.term == second.node.log.term {
		return errors.New("one term has two leaders")
	}
	return nil
}

func TestWhatAnEarlierProcessSaidCountsNoMore(t *testing.T) {
	for name, race := range map[string]func(*world) error{"acknowledgement": forgottenAcknowledgement, "vote": forgottenVote} {
		if err := race(newWorld(1, 5, 5, 0)); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if race(newWorld(1, 5, 5, omitsIncarnations)) == nil {
			t.Errorf("%s: the script does no harm without incarnations either", name)
		}
	}
}

func TestTwoEmptyDisksWaitForTheOnlyVoterWithACommit(t *testing.T) {
	w := newWorld(1, 5, 5, 0)
	w.split(w.relays[:3]...)
	w.propose()
	w.run(time.Second)
	w.relays[1].node, w.relays[2].node = nil, nil
	w.run(time.Second)
	w.split(w.relays[0])
	w.relays[1].restartEmpty()
	w.relays[2].restartEmpty()
	w.run(time.Minute)
	if len(w.history) != 1 || w.leader() != nil {
		t.Fatalf("%d commits, and a leader: %t", len(w.history), w.leader() != nil)
	}
	w.heal()
	w.run(10 * time.Second)
	if err := w.judge(); err != nil {
		t.Error(err)
	}
}

func TestALogThatIsFoundedAnewReplacesTheOldOneWhenItsVotersReturn(t *testing.T) {
	w := newWorld(1, 6, 5, 0)
	w.split(w.relays[:3]...)
	w.run(10 * time.Second)
	w.relays[5].do(func(n *Node) { n.Found(w.now, ids(w.relays[3:]), n.Snapshot().State) })
	w.run(10 * time.Second)
	w.heal()
	w.run(10 * time.Second)
	if err := w.judge(); err != nil || w.leader().id <= 3 {
		t.Errorf("%v, and the leader is %v", err, w.leader().id)
	}
}

func TestFormat1Opens(t *testing.T) {
	frame, err := os.ReadFile("testdata/format-1")
	if err != nil {
		t.Fatal(err)
	}
	n, err := New(Config{}, frame)
	if s := n.Snapshot(); err != nil || len(s.State) != 8 || !slices.Equal(s.Voters, []cluster.RelayID{1, 2, 3}) || len(n.log.entries) != 1 {
		t.Errorf("%+v, %v", n.log, err)
	}
	if _, err := New(Config{}, append([]byte{2}, frame[1:]...)); err == nil {
		t.Error("an unknown format opens")
	}
}
