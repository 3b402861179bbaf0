// Package quorum replicates small records, each with one writer at a time, with no leader. It is a
// state machine: it has no clock, socket, disk, goroutine or lock.
//
// Each record is a Paxos register in a Cell. Its holder writes under an epoch, and a write is done
// when a majority has it on disk. A new holder first has a majority promise a higher epoch, which
// fences the old one and reveals the newest write. A Node plays both parts: holder (holder.go) and
// member (member.go).
//
// Disks are not trusted to be current, so a member counts only once it has merged from others
// (recovery.go), or from the last other one in the file (pledge.go). If too many are lost, their records can only end (loss.go).
// Records whose holder stops renewing them expire, and are then forgotten (forget.go). An end is not (ended.go).
// So a holder whose client has stayed is stopped only by an end or a later holder (verdict.go),
// and goes on in another cell if its own is out of reach (outage.go). Members that leave hand their last copies off (handoff.go).
package quorum

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/tagged"
	"trunkline/internal/config/cluster"
	"trunkline/internal/sys/mono"
)

const (
	// Lease is how long a record outlives its holder's last renewal.
	Lease = 2 * time.Minute
	// Retention is how long a member remembers a record after its last write or promise. A fenced
	// holder may go on renewing a minority for one lease, and that copy lasts another; a tombstone
	// must outlast both.
	Retention  = 3 * Lease
	renewAfter = 20 * time.Second
	// sweepInterval groups renewals and expiries, so that they share packets and commits.
	sweepInterval = 5 * time.Second
	// sendInterval gathers a burst of writes into full packets. The first goes at once.
	sendInterval = 8 * time.Millisecond
)

// Config connects a Node to the world. Its functions are called only from Poll, and must not
// call the Node.
type Config struct {
	Layout *cluster.Layout
	Self   cluster.RelayID
	Random *rand.Rand
	// Send offers a datagram of at most MaxPacket bytes. It may be lost, repeated or overtaken. It must not keep packet.
	Send func(to cluster.RelayID, packet []byte)
	// Save starts a commit. There is no other, and its Data stays as it is, until Node.Saved reports on it.
	Save func(Commit)
	// Reaches reports whether a path leads to a relay. If it is nil, all are in reach.
	Reaches func(cluster.RelayID) bool
}

// Node is one relay's part. After any call, call Poll. The callbacks given to it must not call it.
type Node struct {
	config   Config
	cell     Cell          // for the records created here
	standIn  Cell          // for them instead, unless it is empty; see outage.go
	nextCell Cell          // which the layout gives; see changeCell
	cells    []Cell        // all of the layout's that have this relay
	loaded   map[Cell]bool // those of the records that were on the disk
	started  mono.Time
	boot     uint32
	partial  bool // it started with no log, and may still lack records that it had
	doubting bool // it may have a doubt about some record
	doubts   bool // and about one that can yet be vouched for
	canSave  bool
	unableAt mono.Time // when it last could not
	refill   refill
	sources  map[cluster.RelayID]bool // see sources.go
	unmerged map[cluster.RelayID]bool // those of them that were taken on the word of others

	watched *cluster.Layout               // the one that absent is of
	absent  map[cluster.RelayID]mono.Time // see watchCluster
	cutAt   mono.Time                     // the start, or when a relay was last absent
	horizon age                           // see forget.go
	sweptAt age

	ticketZero, lastTicket ticket
	ageZero                mono.Time // when the age was zero, had it never stopped
	ageStops               mono.Time
	inTouchUntil           mono.Time // with most of its cell, whether or not that can save
	stopped                age       // how long it has stood still, less the leaps since
	wentOn                 mono.Time // when it last went on after that, or came back in touch
	skipped                age       // in all, since the start
	disturbed              mono.Time // the start, or the latest start of a recovery served here

	peers    []*peer // in order of first contact
	peerByID map[cluster.RelayID]*peer
	packet   []byte // the last one sent, for its room
	loopback outbox // the messages from this relay to itself that are being handled

	holders table[Holder]
	active  []*Holder // those that are waiting for their cell
	replica table[replica]
	disk    disk

	ended     endedKeys
	endedGrew bool    // since heedNewBits
	listeners []*peer // see gossip.go
	draining  bool

	handOff    *handOff // nil unless it is leaving
	lastCopies table[[]*lastCopy]
	lastLoaded *lastCopy // whose value is the log's next note

	lastDrive, nextDrive, nextSweep, doubtsAt, pledgesAt, pingAt mono.Time

	// Tests break the protocol through these, to show that their checks notice.
	votesNeeded    func(*Cell) int
	sourcesNeeded  func(*Cell) int
	vouchersNeeded func(*Cell) int
}

// New starts a node from the Data of the commits on its disk, oldest first. Give it none from a log that
// is known to be a copy or damaged.
func New(now mono.Time, config Config, saved [][]byte) (*Node, error) {
	n := &Node{
		config:         config,
		cell:           CellOf(config.Layout, config.Self),
		boot:           config.Random.Uint32() | 1,
		ticketZero:     ticket(config.Random.Uint64() >> 1),
		ageZero:        now,
		ageStops:       now.Add(reachSpan),
		inTouchUntil:   now.Add(reachSpan),
		started:        now,
		cutAt:          now,
		sources:        map[cluster.RelayID]bool{},
		unmerged:       map[cluster.RelayID]bool{},
		loaded:         map[Cell]bool{},
		disturbed:      now,
		peerByID:       map[cluster.RelayID]*peer{},
		nextSweep:      now.Add(time.Duration(config.Random.Int64N(int64(sweepInterval)))),
		votesNeeded:    (*Cell).majority,
		sourcesNeeded:  (*Cell).mergeSources,
		vouchersNeeded: (*Cell).Witnesses,
	}
	if n.cell.size == 0 {
		return nil, errors.New("this relay is not in the cluster")
	}
	if err := n.load(now, saved); err != nil {
		return nil, err
	}
	n.Reload(now, config.Layout)
	if len(n.sources) == 0 && !n.partial { // a whole log of a release that listed none
		for _, p := range n.peers {
			n.sources[p.id] = true
		}
	}
	n.sources[config.Self] = true
	n.resolveAll(now)
	return n, nil
}

// Cell returns the cell that records created here live in.
func (n *Node) Cell() Cell {
	if n.heard(&n.standIn) >= n.standIn.majority() {
		return n.standIn
	}
	return n.cell
}

func (n *Node) heard(cell *Cell) int {
	return cell.count(func(member cluster.RelayID) bool {
		p := n.peerByID[member]
		return p != nil && p.bootSeen != 0
	})
}

// Size returns how many records this relay holds for clients, and how many it stores as a member.
func (n *Node) Size() (held, stored int) { return n.holders.size, n.replica.size }

// Receive handles a datagram from another relay. It does not keep packet.
func (n *Node) Receive(now mono.Time, from cluster.RelayID, packet []byte) error {
	h, body, err := parsePacket(packet)
	if err != nil {
		return err
	}
	p := n.peer(now, from)
	if n.mustWait(now, p, &h) {
		return nil
	}
	if h.pieces > 0 {
		body = p.assembler.add(&h, body)
	}
	return n.deliver(now, p, &h, body)
}

// Undeliverable says that a datagram was dropped because no path leads to its relay.
func (n *Node) Undeliverable(now mono.Time, to cluster.RelayID) {
	if p := n.peerByID[to]; p != nil {
		p.cutOffAt = now
		n.driveBy(now)
	}
	if n.config.Reaches != nil && n.present(to) && n.stays(to) {
		n.pingAt = now
	}
}

func (n *Node) deliver(now mono.Time, p *peer, h *header, body []byte) error {
	if p.boot != h.boot {
		p.boot, p.bootSeen, p.skipped = h.boot, n.newTicket(now), 0
		n.hurryMerge(now, p)
		n.restartGossip(p)
		if h.partial {
			n.renewWith(now, p)
		}
	}
	p.ageZero, p.unanswered, p.cutOffAt, p.failing = now.Add(-h.age.duration()), 0, 0, h.failing
	if p.merge != nil {
		n.followAge(now, p, h)
	}
	p.heardAt = now
	list, _ := tagged.Parse(body)
	for item := range list.Items(tagMessage) {
		var m message
		if err := m.read(item); err != nil {
			return err
		}
		if (m.kind == kindPong || m.kind == kindPage) && n.issued(m.ticket, p.pulledAt) {
			p.running, p.answeredAt = h.boot, max(p.answeredAt, n.timeOf(m.ticket))
		}
		n.handle(now, p, h, &m)
	}
	return nil
}

func (n *Node) handle(now mono.Time, p *peer, h *header, m *message) {
	switch m.kind {
	case kindPing:
		p.outbox.add(&message{kind: kindPong, ticket: m.ticket})
	case kindPrepare, kindAccept:
		n.onRequest(now, p, h, m)
	case kindPromised, kindAccepted, kindUnknown:
		n.onAnswer(now, p, h, m)
	case kindRefused:
		n.onRefused(now, p, m)
	case kindPull:
		n.onPull(now, p, h, m)
	case kindPage:
		n.onPage(now, p, h, m)
	case kindAsk:
		n.onAsk(now, p, m)
	case kindCopy:
		n.onCopy(now, p, m)
	case kindPledge, kindWithdraw:
		n.onPledge(now, p, h, m)
	case kindPledged:
		n.onPledged(now, p, h, m)
	case kindVoid:
		if holder := n.holders.get(m.key); holder != nil {
			holder.noteVoid()
		}
	case kindBits:
		n.onBits(p, m)
	case kindBitsSaved:
		n.onBitsSaved(now, p, m)
	default:
		n.handleHandOff(now, p, h, m)
	}
}

// Poll sends and saves what is due, and returns when to call it again.
func (n *Node) Poll(now mono.Time) mono.Time {
	if now >= n.pingAt {
		n.watchCluster(now)
		n.chooseStandIn(now)
		n.supersedeInACut()
		n.heedNewBits()
	}
	n.changeCell()
	pingAt := n.watchCell(now)
	if now >= n.nextSweep {
		n.nextSweep = now.Add(sweepInterval)
		n.renew(now)
		n.forget(now)
		n.forgetPeers(now)
		for _, p := range n.peers {
			p.trim()
		}
		n.active = slices.Clone(n.active)
	}
	if now >= n.nextDrive {
		n.lastDrive, n.nextDrive = now, mono.Never
		n.driveBy(min(n.driveHolders(now), n.driveMerges(now), n.driveDoubts(now), n.drivePledges(now)))
	}
	gossipAt := n.driveGossip(now)
	n.flush(now)
	return min(n.commit(now), n.nextDrive, n.nextSweep, pingAt, gossipAt)
}

// driveBy has requests and deadlines looked at by then, or as soon after as batching allows.
func (n *Node) driveBy(then mono.Time) {
	n.nextDrive = min(n.nextDrive, max(then, n.lastDrive.Add(sendInterval)))
}

func (n *Node) flush(now mono.Time) {
	for self := n.peer(now, n.config.Self); len(self.outbox.ends) > 0; {
		h := n.headerFor(now, self)
		n.loopback, self.outbox = self.outbox, n.loopback
		_ = n.deliver(now, self, &h, n.loopback.data) // what was just encoded parses
		n.loopback.reset()
	}
	for _, p := range n.peers {
		for body := range p.outbox.bodies {
			n.sendBody(p, n.headerFor(now, p), body)
		}
		p.outbox.reset()
	}
}

func (n *Node) headerFor(now mono.Time, p *peer) header {
	return header{
		boot: n.boot, yourBoot: p.boot, age: n.age(now), skipped: n.skipped, settled: ageOf(now.Sub(n.disturbed)),
		partial: n.partial, failing: n.disk.failing(now),
	}
}

func (n *Node) peer(now mono.Time, id cluster.RelayID) *peer {
	p := n.peerByID[id]
	if p == nil {
		p = &peer{id: id, self: id == n.config.Self, ageZero: now}
		if p.self {
			p.boot, p.bootSeen, p.ageZero = n.boot, n.newTicket(now), n.ageZero
		}
		n.peerByID[id] = p
		n.peers = append(n.peers, p)
	}
	return p
}

func (n *Node) ticketAt(t mono.Time) ticket { return n.ticketZero + ticket(max(t, 0)) }

func (n *Node) timeOf(t ticket) mono.Time { return mono.Time(t - n.ticketZero) }

func (n *Node) newTicket(now mono.Time) ticket {
	n.lastTicket = max(n.lastTicket+1, n.ticketAt(now))
	return n.lastTicket
}

// issued reports whether t is one of this process's tickets, and not before since.
func (n *Node) issued(t, since ticket) bool {
	return t >= max(since, n.ticketZero) && t <= n.lastTicket
}
