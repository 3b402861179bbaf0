// Package membership lets relays join and leave a running cluster. It is a state machine.
//
// A relay's layout is its cluster file with the Roster laid over it. The roster is the state of a log (package consensus).
// Each relay repeats a request for the stage that it wants, until the roster shows it. Only the leader proposes (leader.go).
//
//   - Nothing but a change of members waits for the log. The stores are right under layouts that differ.
//   - A relay becomes Active only once the leader has heard it over a link.
//   - A member that starts at other addresses links by those before the log has them (moves.go).
//   - One that leaves answers on until all its data is on Active relays, and it is no voter (leave.go).
//   - One that is out of reach is removed only while what it kept has other copies in reach. If it was merely cut off,
//     it joins again with its disk, and meanwhile lets no session be read (tenure.go).
//   - A log is founded only when every relay of the file, or every founder, has said that it knows of none. Or an operator asks.
package membership

import (
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/consensus"
	"trunkline/internal/sys/mono"
)

const (
	// A relay sees whom it reaches every idleLook, or every busyLook while members change.
	idleLook, busyLook = time.Second, 50 * time.Millisecond
	// requestAgain is how often a request is repeated.
	requestAgain = 250 * time.Millisecond
	// leaderlessAfter outlasts an election.
	leaderlessAfter = 5 * time.Second
	// maxMember leaves room in a command for what the leader adds.
	maxMember = consensus.MaxCommand - 100
)

// The first byte of a datagram. An unknown kind is ignored.
const (
	kindLog     = iota // package consensus's
	kindRequest        // in JSON
	kindStay           // the answer to a request to leave
	kindFailing        // the sender's disk is
)

// Config is what a Node needs. Its functions must not call back.
type Config struct {
	Self Member
	// Founders name the relays that begin a cluster whose file lists none.
	Founders []string
	// File is the cluster file's layout, with the regions that list no relay.
	File func() *cluster.Layout
	// ListedAt names the file's relay with a link address, if there is one.
	ListedAt func(link string) string
	// Reach gives the layout that the links go by, and the relays to which there is a path. All are nil before there are links.
	Reach func() (layout *cluster.Layout, reachable, neighbours []cluster.Relay)
	// Barred lists the relays that run beyond a region which refuses transit. It may be nil.
	Barred func() []cluster.RelayID
	// Dead lists the relays whose processes have ended. It may be nil.
	Dead func() []cluster.RelayID
	// Refilling reports whether this relay has lost its data, and is yet to get it from others. It may be nil.
	Refilling func() bool
	Random    *rand.Rand
	// Kept, Send and Save are consensus.Config's.
	Kept bool
	Send func(to cluster.RelayID, datagram []byte)
	Save func(frame []byte)
	Log  *slog.Logger
}

// request asks for a member's stage. Another relay sends that for Joining.
type request struct {
	Member
	// ForGood has one of the file's relays leave, however few others do.
	ForGood bool `json:"for_good,omitempty"`
}

// Node is one relay's part. After any input, call Advance.
type Node struct {
	config Config
	id     cluster.RelayID
	log    *consensus.Node
	roster *Roster
	state  []byte // that it was parsed from
	moves  map[string]move
	placed *Roster // nil after a change of either

	disks     disks
	layout    *cluster.Layout // as at the last look
	reachable map[cluster.RelayID]bool
	lookedAt  mono.Time
	tenure    tenure
	// ledAt is the last look at which it had a leader, or needed none, or had a new log.
	ledAt      mono.Time
	ledVersion consensus.Version

	requested   request
	requestedAt mono.Time
	applicants  map[string]Member // the founders that know of no log
	leader      *leader           // nil unless it leads
	departure   *departure        // nil unless it is stopping
}

// New starts a node from the frame that was last saved. That may be nil, or old.
func New(config Config, frame []byte) (*Node, error) {
	n := &Node{config: config, id: config.Self.ID(), roster: new(Roster), layout: new(cluster.Layout), applicants: map[string]Member{}, moves: map[string]move{}}
	n.disks.failingUntil = map[cluster.RelayID]mono.Time{}
	var err error
	n.log, err = consensus.New(consensus.Config{
		Self: n.id, Random: config.Random, Apply: apply, Kept: config.Kept,
		Save: func(frame []byte) {
			n.disks.saving = true
			config.Save(frame)
		},
		Send: func(to cluster.RelayID, datagram []byte) { config.Send(to, append([]byte{kindLog}, datagram...)) },
	}, frame)
	return n, err
}

// Roster is the newest that is known here. It is the same pointer until that changes.
func (n *Node) Roster() *Roster {
	if state := n.log.Snapshot().State; !slices.Equal(state, n.state) {
		n.state, n.roster, n.placed = state, ParseRoster(state), nil
	}
	return n.roster
}

// Stage is this relay's.
func (n *Node) Stage() cluster.Stage { return n.Roster().stageOf(n.config.Self) }

// Snapshot is the log's, for a relay that has no link yet to Adopt.
func (n *Node) Snapshot() consensus.Snapshot { return n.log.Snapshot() }

// Adopt takes another relay's Snapshot, if that is newer.
func (n *Node) Adopt(now mono.Time, s consensus.Snapshot) { n.log.Adopt(now, s) }

// Leads reports whether this relay is the log's leader.
func (n *Node) Leads() bool { return n.log.Leader() == n.id }

// Leaderless reports whether this relay is a voter that has long had no leader.
func (n *Node) Leaderless() bool { return n.lookedAt.Sub(n.ledAt) >= leaderlessAfter }

// Receive takes a datagram from another relay, and does not keep it.
func (n *Node) Receive(now mono.Time, from cluster.RelayID, datagram []byte) {
	var asked request
	switch {
	case len(datagram) == 0:
	case datagram[0] == kindLog:
		n.log.Receive(now, from, datagram[1:])
	case datagram[0] == kindRequest && n.leader != nil && json.Unmarshal(datagram[1:], &asked) == nil:
		n.leader.take(now, asked)
	case datagram[0] == kindFailing:
		n.disks.failingUntil[from] = now.Add(failingFor)
	case datagram[0] == kindStay && n.departure != nil:
		n.departure.stays = true
	}
}

// Advance acts on the inputs so far and on the time. It returns when it must next be called.
func (n *Node) Advance(now mono.Time) mono.Time {
	n.watchDisk(now)
	n.log.Advance(now)
	n.Roster()
	if now >= n.lookAt() {
		n.look(now)
		n.foundIfFirst(now)
		n.depart(now)
		n.lead(now)
	}
	if wanted, due := n.ownRequest(); due && (wanted != n.requested || now.Sub(n.requestedAt) >= requestAgain) {
		n.requested, n.requestedAt = wanted, now
		n.request(now, wanted)
	}
	return min(n.log.Advance(now), n.lookAt())
}

func (n *Node) lookAt() mono.Time {
	if n.departure != nil || n.Stage() != cluster.Active || n.lookedAt >= n.SureUntil() || n.Leads() && (n.leader == nil || n.leader.busy) {
		return n.lookedAt.Add(busyLook)
	}
	return n.lookedAt.Add(idleLook)
}

// look makes the first relay of each region its hub. That keeps the region up to date, and the hubs of the next.
func (n *Node) look(now mono.Time) {
	n.lookedAt = now
	if log := n.log.Snapshot(); n.log.Leader() != 0 || !slices.Contains(log.Voters, n.id) || log.Version != n.ledVersion {
		n.ledAt, n.ledVersion = now, log.Version
	}
	layout, reachable, near := n.config.Reach()
	if layout == nil {
		return
	}
	n.layout, n.reachable = layout, make(map[cluster.RelayID]bool, len(reachable))
	for _, relay := range reachable {
		n.reachable[relay.ID] = true
	}
	n.renewTenure(now)
	if n.config.Dead != nil {
		n.log.Fence(now, n.config.Dead())
	}
	self, _ := layout.Find(n.id)
	hubs := map[int]cluster.RelayID{}
	for _, relay := range slices.Backward(slices.Concat(cluster.ActiveOf(near), near)) {
		hubs[relay.Region] = relay.ID
	}
	var neighbours []cluster.RelayID
	founds := n.foundsFromFile()
	for _, relay := range reachable {
		local, hub := relay.Region == self.Region, hubs[relay.Region] == relay.ID
		if relay.ID != n.id && (founds || local && hub || hubs[self.Region] == n.id && (local || hub)) {
			neighbours = append(neighbours, relay.ID)
		}
	}
	n.log.SetNeighbours(neighbours)
}

func (n *Node) reaches(id cluster.RelayID) bool { return id == n.id || n.reachable[id] }

// ownRequest is due while the roster does not show the stage that this relay wants.
func (n *Node) ownRequest() (wanted request, due bool) {
	wanted.Member = n.config.Self
	d, stage := n.departure, n.Stage()
	switch {
	case d == nil:
		return wanted, (stage != cluster.Active || n.hasMoved()) && (stage != cluster.Removed || wanted.Listed)
	case d.boot != 0 && stage == cluster.Leaving:
		wanted.Stage, wanted.Boot, wanted.ExpectedBack = cluster.Left, d.boot, n.expectedBack()
	default:
		wanted.Stage, wanted.ForGood = cluster.Leaving, d.ForGood
	}
	return wanted, stage < wanted.Stage && !d.stays
}

func (n *Node) request(now mono.Time, asked request) {
	datagram := append([]byte{kindRequest}, encode(asked)...)
	for _, voter := range n.log.Snapshot().Voters {
		n.send(now, voter, datagram)
	}
}

func (n *Node) send(now mono.Time, to cluster.RelayID, datagram []byte) {
	if to == n.id {
		n.Receive(now, to, datagram)
	} else {
		n.config.Send(to, datagram)
	}
}
