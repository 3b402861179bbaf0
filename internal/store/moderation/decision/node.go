// Package decision commits rulings through a log (package consensus) before they take effect. The ledger is their store.
// It is a state machine.
//
// Any relay passes a request to the leader (asker.go). That judges it by its own ledger, and proposes the rulings (leader.go).
//
//   - No ledger has a ruling before it is committed. No refusal or read is answered before a later entry is.
//   - Of the requests that could change each other's outcome, one at a time is judged and in flight.
//   - The log's state has only the rulings above a floor (state.go). Voters keep all partitions, with a mark of how much
//     they have. The floor rises once most have saved that, and only a leader that has everything decides (table.go).
//   - A request names a leader's term, counts in no other, and counts there once. The state remembers what was done for
//     longer than a request is repeated, so the next leader can be asked.
//   - The voters follow those of the log of members, which also says who founds this one (voters.go).
package decision

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/rpc"
	"trunkline/internal/store/consensus"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
)

// A relay sees whom it reaches every busyLook if it votes or waits, and otherwise every idleLook.
const busyLook, idleLook = 100 * time.Millisecond, time.Second

// The first byte of a datagram. An unknown kind is ignored.
const (
	kindLog    = iota // package consensus's
	kindCall          // package rpc's; the question begins with one of the asks below
	kindWho           // who leads?
	kindOffice        // the sender does, in this office
	kindOlder         // nobody, since the sender has heard from a relay of release 0e3df26c
	kindPoll          // the leader wants a report
	kindReport        // the mark on the sender's disk, and whether it declines to lead
)

const (
	askRequest = iota // of the leader
	askBody           // of a request's relay, if that did not fit its question
	askTable          // of a voter
)

// View is what a relay knows of the cluster.
type View struct {
	// Voters are those of the log of members, and Era rises each time that an operator recovers that.
	Voters []cluster.RelayID
	Era    uint64
	// Founds is true on one relay at a time.
	Founds bool
	// Away has the members of Layout to which there is no path. Layout is nil until there are links.
	Layout  *cluster.Layout
	Away    []cluster.RelayID
	InTouch bool
	// Dead has those of Away whose processes have ended.
	Dead []cluster.RelayID
}

// Config is what a Node needs. Its functions must not call back.
type Config struct {
	Self   cluster.RelayID
	Random *rand.Rand
	Ledger *ledger.Node
	View   func() View
	// Aliases gives a participant's other names.
	Aliases func(ledger.Question) []string
	// Judge says what a request comes to by the Ledger, and changes nothing.
	Judge func(mono.Time, Request) (ledger.Draft, error)
	// Committed gives the notes that a leader issues ahead of rulings that it has just seen committed, or has inherited.
	Committed func(mono.Time, []ledger.Ruling) []ledger.Ruling
	// Refusals are the errors of Judge that keep their identity between relays. Their order is in messages.
	Refusals []error
	// Kept, Send and Save are consensus.Config's.
	Kept bool
	Send func(to cluster.RelayID, datagram []byte)
	Save func(frame []byte)
	Log  *slog.Logger
}

// Node is one relay's part. After any input, call Advance.
type Node struct {
	config   Config
	log      *consensus.Node
	endpoint *rpc.Endpoint
	own      [][]byte // datagrams to this relay
	view     View
	lookedAt mono.Time
	now      mono.Time // of the last input

	version consensus.Version // of the snapshot that state is from
	state   state
	table   table
	asker   asker
	leader  *leader // nil unless it leads

	draining, handedOver bool
	// ledAt is the last look at which it had a leader, or needed none. outdatedAt is the first since the log was last of the present era.
	ledAt, outdatedAt mono.Time
	refreshAt         mono.Time
}

// New starts a node from the frame that was last saved. That may be nil, or old. Advance it before the ledger's first Poll.
func New(config Config, frame []byte) (*Node, error) {
	n := &Node{config: config, asker: asker{boot: config.Random.Uint64()}}
	n.endpoint = rpc.New(func(to cluster.RelayID, datagram []byte) { n.send(to, append([]byte{kindCall}, datagram...)) }, n.asked)
	var err error
	n.log, err = consensus.New(consensus.Config{
		Self: config.Self, Random: config.Random, Kept: config.Kept, Busy: true, Apply: apply, Save: config.Save,
		Send: func(to cluster.RelayID, datagram []byte) { config.Send(to, append([]byte{kindLog}, datagram...)) },
	}, frame)
	return n, err
}

func (n *Node) send(to cluster.RelayID, datagram []byte) {
	if to == n.config.Self {
		n.own = append(n.own, datagram)
	} else {
		n.config.Send(to, datagram)
	}
}

// Receive takes a datagram from another relay, and does not keep it.
func (n *Node) Receive(now mono.Time, from cluster.RelayID, datagram []byte) {
	n.now = now
	r := pack.NewReader(datagram)
	switch r.Byte() {
	case kindLog:
		n.log.Receive(now, from, r.Rest())
		n.follow(now)
	case kindCall:
		n.endpoint.Receive(now, from, r.Rest())
	case kindWho:
		n.sayWhoLeads(from)
	case kindOffice:
		if o := readOffice(&r); r.OK() {
			n.hearOffice(from, o)
		}
	case kindOlder:
		n.hearOlder(now)
	case kindPoll:
		n.send(from, n.report().append(pack.Writer{kindReport}))
	case kindReport:
		if said := readReport(&r, now); r.OK() && n.leader != nil {
			n.leader.reports[from] = said
		}
	}
}

func (n *Node) asked(now mono.Time, call rpc.Call, question []byte) {
	r := pack.NewReader(question)
	switch r.Byte() {
	case askRequest:
		n.take(now, call, &r)
	case askBody:
		n.endpoint.Answer(now, call, rpc.Pack(n.asker.bodyOf(readID(&r))))
	case askTable:
		n.endpoint.Answer(now, call, rpc.Pack(n.giveTable(&r)))
	default:
		n.endpoint.Answer(now, call, rpc.Pack(nil))
	}
}

// Saved takes the outcome of the last Config.Save.
func (n *Node) Saved(now mono.Time, err error) {
	n.log.Saved(now, err)
	n.follow(now)
}

// Advance acts on the inputs so far and on the time. It returns when it must next be called.
func (n *Node) Advance(now mono.Time) mono.Time {
	n.now = now
	if now >= n.lookAt() {
		n.look(now)
	}
	for {
		own := n.own
		n.own = nil
		for _, datagram := range own {
			n.Receive(now, n.config.Self, datagram)
		}
		n.log.Advance(now)
		n.endpoint.Advance(now)
		n.follow(now)
		n.pull(now)
		n.lead(now)
		next := min(n.pass(now), n.endpoint.Advance(now), n.log.Advance(now), n.lookAt())
		if len(n.own) == 0 {
			return next
		}
	}
}

func (n *Node) lookAt() mono.Time {
	if n.lookedAt == 0 {
		return 0
	} else if n.table.kept || n.view.Layout == nil || len(n.asker.open) > 0 {
		return n.lookedAt.Add(busyLook)
	}
	return n.lookedAt.Add(idleLook)
}

func (n *Node) look(now mono.Time) {
	if n.outdatedAt != 0 && now.Sub(n.lookedAt) > 2*idleLook { // it has stood still, so what it has heard or missed shows nothing
		n.outdatedAt = 0
		n.log.SetNeighbours(nil)
	}
	n.lookedAt, n.view = now, n.config.View()
	n.follow(now)
	leader := n.log.Leader()
	if !n.view.InTouch { // its log may be replaced meanwhile, and then could not say what became of a request
		n.asker.leader = 0
	}
	if leader != 0 && (n.leader == nil || n.leader.decides) && most(n.log.Snapshot().Voters, n.reaches) || !n.table.kept || n.idle() || n.ledAt == 0 {
		n.ledAt = now
	}
	if leader != 0 && !n.reaches(leader) {
		n.log.Suspect(now)
	}
	n.log.Fence(now, n.view.Dead)
	n.log.SetNeighbours(n.neighbours(now))
	n.found(now)
	n.seekLeader(now)
}

// isMember is true of all until there are links.
func (n *Node) isMember(id cluster.RelayID) bool {
	if n.view.Layout == nil {
		return true
	}
	relay, listed := n.view.Layout.Find(id)
	return listed && relay.Stage < cluster.Left
}

func (n *Node) reaches(id cluster.RelayID) bool {
	return id == n.config.Self || n.view.Layout != nil && n.isMember(id) && !slices.Contains(n.view.Away, id)
}

// most reports whether over half of some voters pass a test.
func most(voters []cluster.RelayID, passes func(cluster.RelayID) bool) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(voters), passes)) < len(voters)
}

// idle reports whether a member runs a release that decides without the log.
func (n *Node) idle() bool { return len(n.config.Ledger.Older()) > 0 }
