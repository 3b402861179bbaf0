// Package consensus keeps one small value that all relays agree on, with go.etcd.io/raft. It is a state machine.
//
// A few relays are voters. The log on disk is compacted at every commit, so the others need only the newest Snapshot,
// which they pull from their neighbours (gossip.go). A follower that lags far gets it in the same way.
//
//   - No disk is trusted. A voter neither votes nor acknowledges until it has recovered from the others (recovery.go).
//   - Each recovery gives it a higher incarnation. Every message carries those of all voters, and a voter that
//     hears of a new one forgets the votes and acknowledgements that it has counted.
//   - Voters that are dead can be fenced, so that a recovery need not wait for them (fence.go).
//   - One of three that stops in order leaves a will with another, and then needs only that one (retire.go).
//   - No Raft message or answer to a recovery leaves before all that it reflects is on disk.
//   - So no commit is lost while fewer than half of the voters have an old or empty disk at once.
//     If all restart and one stays away, only one of those may be an old disk that passes for Kept.
//   - Snapshots are in one order, also those of different logs. So if a log is founded anew, or too many disks
//     are lost, relays still end up with the same one.
package consensus

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/rpc"
	"trunkline/internal/sys/mono"
)

// MaxCommand lets an entry fit a datagram.
const MaxCommand = 900

// Config is what a Node needs. Its functions must not call back.
type Config struct {
	Self   cluster.RelayID
	Random *rand.Rand
	// Kept says that the frame is from the very file that was last written, for all that can be seen.
	Kept bool
	// Busy has each entry sent twice, since a lost one holds up those that follow it.
	Busy bool
	// Apply returns the state after the command at an index. It changes neither argument.
	Apply func(state []byte, index uint64, command []byte) []byte
	// Send offers a datagram to another relay's Receive. It may be lost, repeated or overtaken.
	Send func(to cluster.RelayID, datagram []byte)
	// Save starts to replace all that is on the disk. There is no other call until Saved.
	Save func(frame []byte)
}

// Node is one relay's part. After any input, call Advance.
type Node struct {
	config   Config
	log      replica
	agreed   Snapshot // the log's, unless that is on no disk yet
	disk     disk
	endpoint *rpc.Endpoint
	gossip   gossip

	incarnation uint64
	fences      map[cluster.RelayID]fence
	wills       map[cluster.RelayID]will
	retired     bool
	recovery    *recovery     // nil unless one is under way
	raft        *raft.RawNode // nil unless this relay is a voter that has recovered
	storage     *tailed       // its
	timers      timers

	// Tests break the protocol through this, to show that their checks notice.
	omits omission
}

type omission uint8

const (
	omitsRecovery omission = iota + 1
	omitsIncarnations
)

// The first byte of a datagram. An unknown kind is ignored.
const (
	kindCall    = iota // package rpc's; the question is an incarnation or zero, and the answer a replica
	kindVersion        // the sender's Version, and whether it wants the receiver's
	kindRaft           // a header, and a message
	kindWill           // a header, and the sender's will
)

// New starts a node from the frame that was last saved. That may be nil, or old.
func New(config Config, frame []byte) (*Node, error) {
	n := &Node{config: config, fences: map[cluster.RelayID]fence{}, wills: map[cluster.RelayID]will{}, gossip: gossip{versions: map[cluster.RelayID]Version{}}}
	n.endpoint = rpc.New(func(to cluster.RelayID, datagram []byte) { config.Send(to, append([]byte{kindCall}, datagram...)) }, n.answer)
	err := n.load(frame)
	n.agreed = n.log.snapshot
	return n, err
}

// Snapshot is the newest that this relay knows to be agreed. Its Version is zero if it knows of no log.
func (n *Node) Snapshot() Snapshot { return n.agreed }

// Found starts a new log, which replaces any that this relay knows of.
func (n *Node) Found(now mono.Time, voters []cluster.RelayID, state []byte) {
	last := n.log.snapshot.Version
	version := Version{Generation: last.Generation + 1, Log: n.config.Random.Uint64(), Index: last.Index + 1, Term: 1}
	n.Adopt(now, newSnapshot(version, voters, state))
}

// Adopt takes a snapshot that another relay has, if it is newer.
func (n *Node) Adopt(now mono.Time, s Snapshot) {
	if !s.After(n.log.snapshot.Version) {
		return
	}
	if !s.sameLog(n.log.snapshot.Version) {
		n.log, n.raft, n.recovery = replica{}, nil, nil
		clear(n.fences)
	}
	n.log.install(s)
	n.log.raiseTerm(s.Term, n.config.Self)
	n.agreed, n.disk.dirty = s, true
	n.restartRaft(now)
}

// Receive takes a datagram from another relay, and does not keep it.
func (n *Node) Receive(now mono.Time, from cluster.RelayID, datagram []byte) {
	r := pack.NewReader(datagram)
	switch r.Byte() {
	case kindCall:
		n.endpoint.Receive(now, from, r.Rest())
	case kindVersion:
		n.receiveVersion(now, from, &r)
	case kindRaft:
		n.receiveRaft(now, from, &r)
	case kindWill:
		n.receiveWill(now, from, &r)
	}
}

// Advance acts on the inputs so far and on the time. It returns when it must next be called.
func (n *Node) Advance(now mono.Time) mono.Time {
	n.endpoint.Advance(now)
	next := min(n.recover(now), n.runTimers(now))
	return min(next, n.spread(now), n.endpoint.Advance(now), n.save(now))
}

func (n *Node) votes() bool { return slices.Contains(n.log.snapshot.Voters, n.config.Self) }
