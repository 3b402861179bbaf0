// Package ledger keeps hosts' rulings on every relay: who is removed, on stage or muted, and which
// meetings have ended. It is a state machine: it has no clock, socket, disk, goroutine or lock.
//
// Rulings merge in any order, so any relay may issue one and there is no leader. The issuer pushes it
// to all (push.go), and relays compare books to find what a push missed (pull.go). A join therefore
// reads only its own relay's memory.
package ledger

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

// Retention is how long a ruling is kept. It is forgotten at the midnight after, so that books stay alike.
const Retention = 90 * 24 * time.Hour

// Config connects a Node to the world. Its functions must not call the Node, and own what they are given.
type Config struct {
	Layout *cluster.Layout
	Self   cluster.RelayID
	Random *rand.Rand
	Date   func(mono.Time) Date
	// Send offers a datagram of at most quorum.MaxPacket bytes. It may be lost, repeated or overtaken.
	Send func(to cluster.RelayID, packet []byte)
	// Save starts a commit. There is no other until Node.Saved reports on it.
	Save func(quorum.Commit)
	// Changed tells of each ruling that is news, and again when one that was Unreached is so no longer.
	Changed func(Ruling)
	// Past is Lost, Blank or Kept, by what was found on the disk.
	Past Past
}

// Node is one relay's part. After any call but Lookup, call Poll.
type Node struct {
	config Config
	book   book
	disk   disk
	cell   quorum.Cell
	others []cluster.RelayID // the nearest first
	near   []cluster.RelayID // the others of this region

	pushes []*push
	pulls  []*pull
	start  catchUp

	gossipAt mono.Time
}

// New starts a node from the Data of the commits on its disk, oldest first.
func New(config Config, saved [][]byte) (*Node, error) {
	n := &Node{config: config, book: book{byQuestion: map[Question]*line{}, perMeeting: map[string]int{}}}
	if _, found := config.Layout.Find(config.Self); !found {
		return nil, errors.New("this relay is not in the cluster")
	}
	n.Reload(config.Layout)
	for _, data := range saved {
		rulings, err := readCommit(data)
		if err != nil {
			return nil, err
		}
		for _, ruling := range rulings {
			n.book.add(ruling)
		}
	}
	n.start = catchUp{past: config.Past, heard: map[cluster.RelayID]Past{}}
	n.hear(config.Self, config.Past)
	return n, nil
}

// Reload takes a changed layout, which has this relay. Nothing moves: every relay has every ruling,
// and a new one catches up when it starts.
func (n *Node) Reload(layout *cluster.Layout) {
	n.config.Layout, n.cell, n.others, n.near = layout, quorum.CellOf(layout, n.config.Self), nil, nil
	self, _ := layout.Find(n.config.Self)
	for _, region := range layout.Nearest(self.Region) {
		for _, relay := range layout.Regions[region].Relays {
			if relay.ID == self.ID {
				continue
			}
			n.others = append(n.others, relay.ID)
			if region == self.Region {
				n.near = append(n.near, relay.ID)
			}
		}
	}
}

// Rulings returns those that stand in a meeting, oldest first.
func (n *Node) Rulings(meeting string) []Ruling {
	rulings := make([]Ruling, 0, n.book.perMeeting[meeting])
	for i := len(n.book.lines) - 1; len(rulings) < n.book.perMeeting[meeting]; i-- {
		if l := n.book.lines[i]; l.Meeting == meeting {
			rulings = append(rulings, l.Ruling)
		}
	}
	slices.Reverse(rulings)
	return rulings
}

// Lookup returns the ruling that stands on a question. Its At is zero if there is none.
func (n *Node) Lookup(question Question) Ruling {
	if l := n.book.byQuestion[question]; l != nil {
		return l.Ruling
	}
	return Ruling{Question: question}
}

func (n *Node) learn(ruling Ruling) {
	if n.book.add(ruling) {
		n.disk.unsaved = appendSaved(n.disk.unsaved, &ruling)
		n.config.Changed(ruling)
	}
}

func (n *Node) send(to cluster.RelayID, m message) { n.config.Send(to, m.encode()) }

// Receive handles a datagram from another relay. It does not keep packet.
func (n *Node) Receive(now mono.Time, from cluster.RelayID, packet []byte) error {
	m, err := decode(packet)
	switch m.kind {
	case kindPush:
		for _, ruling := range m.rulings {
			n.learn(ruling)
			n.disk.owe(receipt{from, ruling.position().hash})
		}
	case kindHave:
		n.onHave(from, m.hash)
	case kindPull:
		n.onPull(from, &m)
	case kindPage:
		n.onPage(now, from, &m)
	}
	return err
}

// Poll sends and saves what is due, and returns when to call it again.
func (n *Node) Poll(now mono.Time) mono.Time {
	if now >= n.gossipAt {
		const day, kept = Date(24 * time.Hour / time.Millisecond), Date(Retention / time.Millisecond)
		n.book.forgetBefore(max(n.config.Date(now)/day*day, kept) - kept)
		n.gossip(now)
	}
	return min(n.commit(now), n.drivePushes(now), n.askAround(now), n.drivePulls(now), n.gossipAt)
}
