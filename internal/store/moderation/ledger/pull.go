package ledger

import (
	"math/bits"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

const (
	// gossipInterval is how often a relay compares its partitions with a fellow replica in its region. About
	// farGossips of each region also compare with one in another, so that a trunk's load does not grow with its regions.
	gossipInterval = time.Second
	farGossips     = 4
	pullRetry      = 400 * time.Millisecond
	// pullPatience ends a pull that gets no page. It is above any round trip that a link survives.
	pullPatience = 10 * time.Second
	// pageRoom is what a page's rulings may take.
	pageRoom = quorum.MaxPacket - 57
)

// pull walks another relay's table from the newest ruling back, until what is left is the same in both.
// What a relay has missed is nearly always recent, so that takes a round trip or two.
type pull struct {
	from  cluster.RelayID
	nonce uint64
	scope
	offer    bool   // see message
	offered  digest // when it began
	proof    *proof // nil unless this relay is leaving
	before   position
	says     word // the least that the other has said during the walk
	sendAt   mono.Time
	giveUpAt mono.Time
}

func (n *Node) gossip(now mono.Time) {
	n.gossipAt = now.Add(gossipInterval)
	far := n.others[len(n.near):]
	if len(n.near) >= farGossips && n.config.Random.IntN(len(n.near)+1) >= farGossips {
		far = nil
	}
	if n.current != n.held || n.held == 0 {
		return // it is asking around, or has handed all over
	}
	partition := slices.Collect(n.held.all())[n.config.Random.IntN(bits.OnesCount64(uint64(n.held)))]
	for _, among := range [...][]cluster.RelayID{n.near, far} {
		if replicas := n.replicasOf(partition, among); len(replicas) > 0 {
			replica := n.pick(replicas)
			n.pullFrom(now, replica, scope{partitions: n.held & n.assigned[replica]}).offer = true
		}
	}
	// A ruling that a minority has saved may have nobody left to push it. It must not wait for the lot to fall on each fellow.
	for _, fellow := range n.near {
		if shared := n.held & n.assigned[fellow]; shared&^n.taken[fellow] != 0 {
			p := n.pullFrom(now, fellow, scope{partitions: shared})
			p.offer, p.giveUpAt = true, n.pullDeadline(now)
		}
	}
}

func (n *Node) replicasOf(partition int, among []cluster.RelayID) []cluster.RelayID {
	return slices.DeleteFunc(slices.Clone(among), func(relay cluster.RelayID) bool { return !n.assigned[relay].has(partition) })
}

func (n *Node) pick(relays []cluster.RelayID) cluster.RelayID {
	return relays[n.config.Random.IntN(len(relays))]
}

// pullFrom starts a pull from a relay, unless one of that meeting, or of any partitions, is under way.
func (n *Node) pullFrom(now mono.Time, from cluster.RelayID, part scope) *pull {
	if i := slices.IndexFunc(n.pulls, func(p *pull) bool { return p.from == from && p.meeting == part.meeting }); i >= 0 {
		return n.pulls[i]
	}
	p := &pull{from: from, nonce: n.config.Random.Uint64(), scope: part, before: pastTheEnd, says: word{caughtUp, allPartitions}, giveUpAt: n.pullDeadline(now)}
	p.offered, p.proof = n.table.digestOf(part, len(n.table.lines)), n.newProof(part)
	n.pulls = append(n.pulls, p)
	return p
}

func (n *Node) pullDeadline(now mono.Time) mono.Time {
	if n.current == n.held {
		return now.Add(gossipInterval)
	}
	return now.Add(pullPatience)
}

func (n *Node) drivePulls(now mono.Time) mono.Time {
	next := mono.Never
	n.pulls = slices.DeleteFunc(n.pulls, func(p *pull) bool { return now >= p.giveUpAt })
	for _, p := range n.pulls {
		if now >= p.sendAt {
			n.send(p.from, message{
				kind: kindPull, nonce: p.nonce, before: p.before, digest: n.table.digestOf(p.scope, n.table.search(p.before)).sent(),
				meeting: p.meeting, without: ^p.partitions, offer: p.offer, leaving: p.proof != nil, roster: n.config.Layout.Roster,
			})
			p.sendAt = now.Add(pullRetry)
			if p.before == pastTheEnd && n.current != n.held {
				p.sendAt = p.giveUpAt // askAround comes back to it
			}
		}
		next = min(next, p.sendAt)
	}
	return next
}

func (n *Node) onPull(now mono.Time, from cluster.RelayID, m *message) {
	if m.meeting == "" && m.roster < n.config.Layout.Roster {
		return // it would take itself for current without the replicas that it has not heard of
	}
	if _, member := n.regionOf[from]; m.meeting != "" && !member && m.roster <= n.config.Layout.Roster {
		return // no push would keep it up to date
	}
	part, says := scope{m.meeting, ^m.without & n.held}, n.word()
	page := message{kind: kindPage, nonce: m.nonce, past: says.past, unsure: ^says.of, without: ^n.held}
	left := n.table.search(m.before)
	alike, vouches := n.table.digestOf(part, left).matches(m.digest), m.offer && ^m.without&^n.current == 0
	if alike {
		left, page.offer = 0, vouches && m.before == pastTheEnd && n.disk.idle()
	} else if m.offer && n.current == n.held {
		n.pullFrom(now, from, part)
	}
	if m.offer && n.start.past == Blank { // only a relay that is current offers
		n.pullFrom(now, from, scope{partitions: n.held}).sendAt = now
	}
	if part == (scope{}) || m.meeting != "" && n.table.meetings[m.meeting].count == 0 {
		left = 0
	}
	for room := pageRoom; left > 0; left-- {
		l := n.table.lines[left-1]
		if !part.has(l.Meeting, l.partition) {
			continue
		}
		room -= l.encodedSize()
		if room < 0 {
			break
		}
		page.rulings = append(page.rulings, l.Ruling)
	}
	page.last = left == 0
	if m.leaving && vouches && page.last && (alike || len(page.rulings) > 0) {
		page.offer, page.leaving = true, true
		n.disk.owe(receipt{to: from, page: &page})
		return
	}
	n.send(from, page)
}

func (n *Node) onPage(now mono.Time, from cluster.RelayID, m *message) {
	i := slices.IndexFunc(n.pulls, func(p *pull) bool { return p.from == from && p.nonce == m.nonce })
	if i < 0 {
		return
	}
	p, f := n.pulls[i], n.followed.Get(n.pulls[i].meeting)
	for _, ruling := range m.rulings {
		p.before = ruling.position()
		if p.proof != nil {
			p.proof.listed[ruling.Question] = ruling
		}
		if partition := partitionOf(ruling.Meeting); n.held.has(partition) || n.followed.Get(ruling.Meeting) != nil {
			n.learn(ruling)
		}
	}
	// The other relay may have caught up, or restarted, since the first page. Its word holds only for the pages after that.
	p.says, p.partitions = word{min(p.says.past, m.past), p.says.of &^ m.unsure}, p.partitions&^m.without
	p.nonce, p.sendAt, p.giveUpAt = m.nonce+1, now, n.pullDeadline(now)
	if !m.last {
		return
	}
	n.pulls = slices.Delete(n.pulls, i, i+1)
	switch {
	case p.meeting == "" && m.offer && n.proves(p, m):
		n.taken[from] |= p.partitions
	case p.meeting == "":
		n.hear(from, p.says)
	case f != nil && p.says.past == caughtUp && p.says.of.has(partitionOf(p.meeting)):
		n.vouch(now, f, from, partitionOf(p.meeting))
	}
}
