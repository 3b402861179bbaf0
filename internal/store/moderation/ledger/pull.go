package ledger

import (
	"slices"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

const (
	// gossipInterval is how often a relay compares its book with one of its region. About
	// farGossips of each region also compare with any relay, so that a trunk's load does not grow with its regions.
	gossipInterval = time.Second
	farGossips     = 4
	pullRetry      = 400 * time.Millisecond
	// pullPatience ends a pull that gets no page. It is above any round trip that a link survives.
	pullPatience = 10 * time.Second
	// pageRoom is what a page's rulings may take.
	pageRoom = quorum.MaxPacket - 16
)

// pull walks another relay's book from the newest ruling back, until what is left is the same in both.
// What a relay has missed is nearly always recent, so that takes a round trip or two.
type pull struct {
	from     cluster.RelayID
	nonce    uint64
	before   position
	past     Past // of the other's book, when the walk began
	sendAt   mono.Time
	giveUpAt mono.Time
}

func (n *Node) gossip(now mono.Time) {
	n.gossipAt = now.Add(gossipInterval)
	far := n.others
	if len(n.near) >= farGossips && n.config.Random.IntN(len(n.near)+1) >= farGossips {
		far = nil
	}
	for _, among := range [...][]cluster.RelayID{n.near, far} {
		if len(among) > 0 {
			n.pullFrom(now, among[n.config.Random.IntN(len(among))])
		}
	}
}

func (n *Node) findPull(from cluster.RelayID) int {
	return slices.IndexFunc(n.pulls, func(p *pull) bool { return p.from == from })
}

// pullFrom starts a pull from a relay, unless one is under way.
func (n *Node) pullFrom(now mono.Time, from cluster.RelayID) *pull {
	if i := n.findPull(from); i >= 0 {
		return n.pulls[i]
	}
	p := &pull{from: from, nonce: n.config.Random.Uint64(), before: pastTheEnd, giveUpAt: n.pullDeadline(now)}
	n.pulls = append(n.pulls, p)
	return p
}

func (n *Node) pullDeadline(now mono.Time) mono.Time {
	if n.Current() {
		return now.Add(gossipInterval)
	}
	return now.Add(pullPatience)
}

func (n *Node) drivePulls(now mono.Time) mono.Time {
	next := mono.Never
	n.pulls = slices.DeleteFunc(n.pulls, func(p *pull) bool { return now >= p.giveUpAt })
	for _, p := range n.pulls {
		if now >= p.sendAt {
			n.send(p.from, message{kind: kindPull, nonce: p.nonce, before: p.before, digest: n.book.digestOf(n.book.search(p.before))})
			p.sendAt = now.Add(pullRetry)
		}
		next = min(next, p.sendAt)
	}
	return next
}

func (n *Node) onPull(from cluster.RelayID, m *message) {
	left := n.book.search(m.before)
	if n.book.digestOf(left) == m.digest {
		left = 0
	}
	page := message{kind: kindPage, nonce: m.nonce, past: n.start.past}
	for room := pageRoom; left > 0 && n.book.lines[left-1].encodedSize() <= room; left-- {
		ruling := n.book.lines[left-1].Ruling
		page.rulings, room = append(page.rulings, ruling), room-ruling.encodedSize()
	}
	page.last = left == 0
	n.send(from, page)
}

func (n *Node) onPage(now mono.Time, from cluster.RelayID, m *message) {
	i := n.findPull(from)
	if i < 0 || n.pulls[i].nonce != m.nonce {
		return
	}
	p := n.pulls[i]
	if p.before == pastTheEnd {
		p.past = m.past
	}
	for _, ruling := range m.rulings {
		p.before = ruling.position()
		n.learn(ruling)
	}
	// The other relay may have caught up, or restarted, since the first page. Its word holds only for the pages after that.
	p.past, p.nonce, p.sendAt, p.giveUpAt = min(p.past, m.past), m.nonce+1, now, n.pullDeadline(now)
	if m.last {
		n.pulls = slices.Delete(n.pulls, i, i+1)
		n.hear(from, p.past)
	}
}
