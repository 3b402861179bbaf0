package quorum

import (
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/tagged"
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
	// MayBeRemoved, if set, reports whether the cluster may have gone on without this relay. It then lets nobody read or claim a record.
	MayBeRemoved func(now mono.Time) bool
}

// Node is one relay's part. After any call, call Poll. The callbacks given to it must not call it.
type Node struct {
	*common
	*proposer
	*acceptor
	*endings
	*leaver

	packet    []byte // the last one sent, for its room
	loopback  outbox // the messages from this relay to itself that are being handled
	nextSweep mono.Time
}

// New starts a node from the Data of the commits on its disk, oldest first. Give it none from a log that
// is known to be a copy or damaged.
func New(now mono.Time, config Config, saved [][]byte) (*Node, error) {
	boot, ticketZero := config.Random.Uint32()|1, ticket(config.Random.Uint64()>>1)
	c := &common{config: &config, tickets: ticketSource{zero: ticketZero}, roster: roster{config: &config, cutAt: now}}
	a := newAcceptor(now, c, boot)
	c.peers = peerSet{config: &config, byID: map[cluster.RelayID]*peer{}, asSelf: func(now mono.Time, p *peer) {
		p.self, p.boot, p.bootSeen, p.ageZero = true, boot, c.tickets.next(now), a.ageZero
	}}
	n := &Node{
		common: c, acceptor: a, endings: a.endings,
		proposer:  &proposer{common: c, acceptor: a, endings: a.endings, votesNeeded: (*Cell).majority},
		leaver:    &leaver{common: c, acceptor: a, endings: a.endings, lastCopies: a.lastCopies},
		nextSweep: now.Add(time.Duration(config.Random.Int64N(int64(sweepInterval)))),
	}
	if err := a.start(now, saved); err != nil {
		return nil, err
	}
	return n, nil
}

// Size returns how many records this relay holds for clients, and how many it stores as a member.
func (n *Node) Size() (held, stored int) { return n.holders.size, n.replica.size }

// HeldCells has the cell of each record that it holds.
func (n *Node) HeldCells() (cells []Cell) {
	for h := range n.holders.all() {
		cells = append(cells, h.cell)
	}
	return cells
}

// Receive handles a datagram from another relay. It does not keep packet.
func (n *Node) Receive(now mono.Time, from cluster.RelayID, packet []byte) error {
	h, body, err := parsePacket(packet)
	if err != nil {
		return err
	}
	p := n.peers.get(now, from)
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
	if p := n.peers.byID[to]; p != nil {
		p.cutOffAt = now
		n.timer.driveBy(now)
	}
	if n.config.Reaches != nil && n.roster.present(to) && n.roster.stays(to) {
		n.pingAt = now
	}
}

func (n *Node) deliver(now mono.Time, p *peer, h *header, body []byte) error {
	if p.boot != h.boot {
		p.boot, p.bootSeen, p.skipped = h.boot, n.tickets.next(now), 0
		n.hurryMerge(now, p)
		n.restartGossip(p)
		if h.partial {
			n.renewWith(now, p)
		}
	}
	p.ageZero, p.unanswered, p.cutOffAt, p.failing = now.Add(-h.age.duration()), 0, 0, h.failing
	if p.merge != nil && n.acceptor.followAge(now, p, h).duration() > renewAfter {
		n.renewAll(now) // their leases may have run out with the leap, also those of writes that are under way
	}
	p.heardAt = now
	list, _ := tagged.Parse(body)
	for item := range list.Items(tagMessage) {
		var m message
		if err := m.read(item); err != nil {
			return err
		}
		if (m.kind == kindPong || m.kind == kindPage) && n.tickets.issued(m.ticket, p.pulledAt) {
			p.running, p.answeredAt = h.boot, max(p.answeredAt, n.tickets.timeOf(m.ticket))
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
		if n.roster.watch(now) {
			n.chooseListeners(now)
		}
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
		for _, p := range n.peers.all {
			p.trim()
		}
		n.active = slices.Clone(n.active)
	}
	if now >= n.timer.nextDrive {
		n.timer.lastDrive, n.timer.nextDrive = now, mono.Never
		n.timer.driveBy(min(n.driveHolders(now), n.driveMerges(now), n.driveDoubts(now), n.drivePledges(now)))
	}
	gossipAt := n.driveGossip(now)
	n.flush(now)
	return min(n.commit(now), n.timer.nextDrive, n.nextSweep, pingAt, gossipAt)
}

func (n *Node) flush(now mono.Time) {
	for self := n.peers.get(now, n.config.Self); len(self.outbox.ends) > 0; {
		h := n.headerFor(now, self)
		n.loopback, self.outbox = self.outbox, n.loopback
		_ = n.deliver(now, self, &h, n.loopback.data) // what was just encoded parses
		n.loopback.reset()
	}
	for _, p := range n.peers.all {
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

func (n *Node) handleHandOff(now mono.Time, p *peer, h *header, m *message) {
	switch m.kind {
	case kindHandOff:
		n.onHandOff(now, p, h, m)
	case kindHandedOff:
		n.onHandedOff(now, p, m)
	case kindSeek:
		n.acceptor.lastCopies.onSeek(p, m)
	case kindLastCopy:
		n.onLastCopy(now, h, m)
	case kindRetrieve:
		n.onRetrieve(p, m)
	case kindRetrieved:
		n.onRetrieved(now, p, h, m)
	case kindRetire:
		n.onRetire(now, p, m)
	case kindRetired:
		n.onRetired(now, p, m)
	default:
	}
}
