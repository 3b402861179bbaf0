package consensus

import (
	"io"
	"log"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// The library draws its election timeouts from crypto/rand, so no run could be repeated. The timers are here instead.
const (
	heartbeat = 400 * time.Millisecond
	// electionTimeout is the least wait for a silent leader. The most is twice that.
	electionTimeout = 4 * heartbeat
	// turnGap keeps apart the voters that know that there is no leader.
	turnGap = heartbeat / 2
)

var silent = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

type timers struct {
	beatAt, campaignAt mono.Time
	stoodAt            mono.Time
	leader             cluster.RelayID
	ledSince           mono.Time
	heardAt            map[cluster.RelayID]mono.Time
	hurried            int             // campaigns to come
	unanswered         *raftpb.Message // the last pre-vote that was ignored
	unansweredAt       mono.Time
}

// Leader is the relay that this voter follows, or itself, or zero.
func (n *Node) Leader() cluster.RelayID {
	if n.raft == nil {
		return 0
	}
	return cluster.RelayID(n.raft.BasicStatus().Lead)
}

// Idle reports whether this relay leads, and its Snapshot has all that has been proposed.
func (n *Node) Idle() bool {
	return n.Leader() == n.config.Self && n.agreed.Index == n.log.lastIndex()
}

// HeardAt is when a voter last sent this one a Raft message, or zero.
func (n *Node) HeardAt(voter cluster.RelayID) mono.Time { return n.timers.heardAt[voter] }

// Propose appends a command of up to MaxCommand bytes, and reports false unless this relay leads. It may yet be lost.
func (n *Node) Propose(now mono.Time, command []byte) bool {
	taken := n.Leader() == n.config.Self && len(command) <= MaxCommand && n.raft.Propose(command) == nil
	n.takeReady(now)
	return taken
}

// SetVoter proposes to add or remove a voter, if this relay is Idle. The last is never removed.
func (n *Node) SetVoter(now mono.Time, id cluster.RelayID, votes bool) {
	change := &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(id))}
	if votes {
		change.Type = raftpb.ConfChangeAddNode.Enum()
	}
	if n.Idle() && len(changed(n.agreed.Voters, change)) > 0 {
		_ = n.raft.ProposeConfChange(change) // any proposal may be lost
		n.takeReady(now)
	}
}

func (n *Node) startRaft(now mono.Time) {
	n.storage = &tailed{replica: &n.log}
	n.raft, _ = raft.NewRawNode(&raft.Config{ // it returns no error
		ID: uint64(n.config.Self), Storage: n.storage, Applied: n.log.snapshot.Index, Logger: silent,
		ElectionTick: math.MaxInt32, HeartbeatTick: 1, PreVote: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
		MaxCommittedSizePerReady: math.MaxUint64, MaxInflightMsgs: 64, // and one entry to a message
	})
	n.timers.leader, n.timers.unanswered = 0, nil
	n.putOffCampaign(now)
}

// restartRaft forgets all that Raft does not save. One that led, or tried to, stands again at once.
func (n *Node) restartRaft(now mono.Time) {
	if n.raft == nil || !n.votes() {
		n.raft = nil
		return
	}
	led, before := n.raft.BasicStatus().RaftState != raft.StateFollower, n.timers
	n.startRaft(now)
	n.timers.campaignAt, n.timers.hurried = before.campaignAt, before.hurried
	if led {
		n.timers.campaignAt = now
	}
}

func (n *Node) putOffCampaign(now mono.Time) {
	wait := electionTimeout + time.Duration(n.config.Random.Int64N(int64(electionTimeout)))
	if n.Leader() != 0 {
		n.timers.hurried = 0
	} else if n.timers.hurried > 0 {
		wait, n.timers.hurried = wait/2, n.timers.hurried-1
	}
	n.timers.campaignAt = now.Add(wait)
}

func (n *Node) campaignInTurn(now mono.Time) {
	n.timers.campaignAt = now.Add(turnGap * time.Duration(slices.Index(n.log.snapshot.Voters, n.config.Self)))
}

func (n *Node) runTimers(now mono.Time) mono.Time {
	t := &n.timers
	switch leads := n.Leader() == n.config.Self; {
	case n.raft == nil:
		return mono.Never
	case leads && now < t.beatAt:
		return t.beatAt
	case leads && !n.hearsMost(now):
		n.restartRaft(now)
	case leads:
		t.beatAt = now.Add(heartbeat)
		n.raft.Tick()
	case now < t.campaignAt:
		return t.campaignAt
	default:
		n.putOffCampaign(now)
		t.stoodAt = now
		_ = n.raft.Campaign() // it is tried again
	}
	n.takeReady(now)
	return n.runTimers(now)
}

func (n *Node) hearsMost(now mono.Time) bool {
	heard := 0
	for _, id := range n.log.snapshot.Voters {
		if id == n.config.Self || now.Sub(max(n.timers.ledSince, n.HeardAt(id))) < 2*electionTimeout {
			heard++
		}
	}
	return heard > len(n.log.snapshot.Voters)/2
}

// header names the log, and the voters' incarnations.
func (n *Node) header(kind byte) pack.Writer {
	return n.log.incarnations.append(pack.Writer{kind}.Uint(n.log.snapshot.Generation).Uint(n.log.snapshot.Log))
}

func readHeader(r *pack.Reader) (Version, incarnations) {
	return Version{Generation: r.Uint(), Log: r.Uint()}, readIncarnations(r)
}

func (n *Node) receiveRaft(now mono.Time, from cluster.RelayID, r *pack.Reader) {
	of, theirs := readHeader(r)
	m := new(raftpb.Message)
	if !r.OK() || proto.Unmarshal(r.Rest(), m) != nil || m.GetFrom() != uint64(from) {
		return
	}
	if !of.sameLog(n.log.snapshot.Version) || !n.votes() || !slices.Contains(n.log.snapshot.Voters, from) {
		n.tellVersion(from, true) // one of the two is behind
		return
	}
	n.learn(now, theirs)
	self := n.config.Self
	stale := theirs[from] != n.log.incarnations[from] || theirs[self] != n.incarnation
	if n.raft == nil || stale && n.omits != omitsIncarnations {
		if n.raft != nil {
			n.sendRaft(now, &raftpb.Message{From: new(uint64(self)), To: new(uint64(from))}) // only for its incarnations
		}
		return
	}
	if n.timers.heardAt == nil {
		n.timers.heardAt = map[cluster.RelayID]mono.Time{}
	}
	n.timers.heardAt[from] = now
	if ignored := n.ignores(now, m); m.GetType() == raftpb.MsgPreVote && (ignored || !n.givesWay(now, m)) {
		n.timers.unanswered, n.timers.unansweredAt = m, now
		return
	} else if ignored {
		return
	}
	if m.GetType() == raftpb.MsgApp || m.GetType() == raftpb.MsgHeartbeat {
		n.noteFences(m.GetTerm(), theirs)
	}
	canvassed := n.raft.BasicStatus().RaftState == raft.StatePreCandidate
	_ = n.raft.Step(m)                                                                      // it refuses what no voter should send
	if t := &n.timers; canvassed && n.raft.BasicStatus().RaftState == raft.StateCandidate { // the vote gets as long as the pre-vote had
		t.campaignAt = t.campaignAt.Add(now.Sub(t.stoodAt))
	}
	if from == n.Leader() || m.GetType() == raftpb.MsgVote && n.raft.BasicStatus().GetVote() == m.GetFrom() {
		n.putOffCampaign(now)
	}
	n.takeReady(now)
}

// ignores keeps a leader that is heard in office. It also drops what the library would panic at, after too many disks were lost.
func (n *Node) ignores(now mono.Time, m *raftpb.Message) bool {
	switch leader := n.Leader(); m.GetType() {
	case raftpb.MsgPreVote:
		return leader == n.config.Self || leader != 0 && uint64(leader) != m.GetFrom() && now.Sub(n.HeardAt(leader)) < electionTimeout-heartbeat
	case raftpb.MsgHeartbeat:
		return m.GetCommit() > n.log.lastIndex()
	case raftpb.MsgAppResp:
		return m.GetTerm() == n.log.term && m.GetIndex() > n.log.lastIndex()
	default:
		return false
	}
}

func (n *Node) sendRaft(now mono.Time, m *raftpb.Message) {
	body, _ := proto.Marshal(m) // it is plain data
	datagram := n.header(kindRaft).Fixed(body)
	n.whenSaved(now, func(mono.Time) {
		n.config.Send(cluster.RelayID(m.GetTo()), datagram)
		if n.config.Busy && len(m.GetEntries()) > 0 {
			n.config.Send(cluster.RelayID(m.GetTo()), datagram)
		}
	})
}

// takeReady tells the library that its writes are done, though they are only in memory. Its messages wait for the disk instead.
func (n *Node) takeReady(now mono.Time) {
	for n.raft != nil && n.raft.HasReady() {
		ready := n.raft.Ready()
		if !raft.IsEmptyHardState(ready.HardState) {
			n.log.term, n.log.vote, n.disk.dirty = ready.GetTerm(), ready.GetVote(), true
		}
		if len(ready.Entries) > 0 {
			kept := ready.Entries[0].GetIndex() - n.log.snapshot.Index - 1
			n.log.entries, n.disk.dirty = slices.Concat(n.log.entries[:kept], ready.Entries), true
		}
		applied := n.apply(ready.CommittedEntries)
		n.raft.Advance(ready)
		n.commit(now, applied)
		n.storage.add(ready.CommittedEntries)
		for _, m := range ready.Messages {
			if m.GetType() == raftpb.MsgSnap {
				n.tellVersion(cluster.RelayID(m.GetTo()), false)
				n.raft.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
			} else {
				n.sendRaft(now, m)
			}
		}
		n.followLeader(now)
	}
}

func (n *Node) apply(entries []*raftpb.Entry) Snapshot {
	s := n.log.snapshot
	for _, entry := range entries {
		s.Index, s.Term = entry.GetIndex(), entry.GetTerm()
		if change := changeIn(entry); change != nil {
			n.raft.ApplyConfChange(change)
			s.Voters = changed(s.Voters, change)
		} else if len(entry.GetData()) > 0 {
			s.State = n.config.Apply(s.State, s.Index, entry.GetData())
		}
	}
	return s
}

func (n *Node) commit(now mono.Time, applied Snapshot) {
	if applied.Index == n.log.snapshot.Index {
		return
	}
	s := newSnapshot(applied.Version, applied.Voters, applied.State)
	publish := func(mono.Time) {
		if s.After(n.agreed.Version) {
			n.agreed = s
		}
	}
	alone := min(len(n.log.snapshot.Voters), len(s.Voters)) == 1
	n.log.install(s)
	n.disk.dirty = true
	if alone {
		n.whenSaved(now, publish)
	} else {
		publish(now)
	}
}

func (n *Node) followLeader(now mono.Time) {
	switch leader := n.Leader(); {
	case !n.votes():
		for _, id := range n.log.snapshot.Voters {
			n.tellVersion(id, false)
		}
		n.raft = nil
	case leader != 0 && !slices.Contains(n.log.snapshot.Voters, leader):
		n.startRaft(now)
		n.campaignInTurn(now)
	case leader != n.timers.leader:
		n.timers.leader, n.timers.ledSince = leader, now
		if leader == n.config.Self {
			n.noteFences(n.log.term, n.log.incarnations)
		}
	}
}
