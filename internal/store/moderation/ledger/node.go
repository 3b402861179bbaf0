package ledger

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/ordered"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

const (
	// Retention is how long a removal or an ending is kept, at least.
	Retention = 90 * 24 * time.Hour
	// StageSpan is how long a place on stage, a mute or a pin counts once its meeting is empty. A meeting that
	// nobody ended does not hand them down to the next under its name.
	StageSpan = 24 * time.Hour

	retention, stageSpan = Date(Retention / time.Millisecond), Date(StageSpan / time.Millisecond)
)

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
	// Discard, if set, is disklog.Log's. It is called when a deleted document is left in a log of which others have all.
	Discard func(failure error) bool
	// Changed tells of each ruling that is news, and again when one comes to be Unreached, or is so no longer.
	Changed func(Ruling)
	// Fetched says that Knows may now have another answer.
	Fetched func()
	// NeedsUpgrade, if set, says of a ruling that no relay of some release may catch up while it stands.
	NeedsUpgrade func(_ Ruling, release Topic) bool
	// Past is Lost, Blank or Kept, by what was found on the disk.
	Past Past
	// FirstStartAt is the earliest that blank tables count as a new cluster's. Till then the layout may lack the relays that have joined.
	FirstStartAt mono.Time
}

// Node is one relay's part. After any call but Lookup, call Poll.
type Node struct {
	config Config
	table  table
	disk   disk
	others []cluster.RelayID // the nearest first
	near   []cluster.RelayID // the others of this region
	sweep  sweep
	behind int // how many of those have a lower id

	replicas [partitionCount]quorum.Cell // this region's
	assigned map[cluster.RelayID]partitions
	regionOf map[cluster.RelayID]int
	// held partitions go to this relay's disk. It has caught up on the current ones, which are among them.
	held, current partitions
	taken         map[cluster.RelayID]partitions // on the replica's disk just as they are here, or were when it began leaving
	leaving       bool
	keepsAll      bool
	mark          Mark
	followed      ordered.Map[string, *following]
	fetching      ordered.Map[string, mono.Time] // until when

	pushes []*push
	ahead  rosterAhead
	lodged []*lodging
	pulls  []*pull
	start  catchUp
	clocks clocks
	steady clock // the last date that was believed
	// provenAt is a week after the date that a first start took on trust. Until then an earlier one can replace it.
	provenAt    Date
	ranSteadily bool // it has believed the clocks since its start
	earlierLeap Date // that an earlier process saw

	gossipAt mono.Time
	older    []cluster.RelayID
	releases ordered.Map[cluster.RelayID, Topic] // the last topic that each has stated
}

// New starts a node from the Data of the commits on its disk, oldest first.
func New(config Config, saved [][]byte) (*Node, error) {
	n := &Node{
		config: config, table: table{byQuestion: map[Question]*line{}, meetings: map[string]tally{}},
		start:  catchUp{past: config.Past, kept: allPartitions},
		clocks: clocks{of: map[cluster.RelayID]bounds{}}, taken: map[cluster.RelayID]partitions{},
	}
	n.table.spares = n.spares
	if _, found := config.Layout.Find(config.Self); !found {
		return nil, errors.New("this relay is not in the cluster")
	}
	for _, data := range saved {
		rulings, err := n.readCommit(data)
		if err != nil {
			return nil, err
		}
		for _, ruling := range rulings {
			n.table.add(ruling)
			n.held |= 1 << partitionOf(ruling.Meeting)
		}
	}
	if config.Past == Kept {
		n.held |= n.start.kept
	} else {
		n.mark = Mark{} // a copy's may be ahead of the log that was restored with it
	}
	n.disk.savedMark = n.mark
	n.Reload(config.Layout)
	return n, nil
}

// Reload takes a changed layout, which has this relay. It catches up on the partitions that are new to it, and hands the others over.
func (n *Node) Reload(layout *cluster.Layout) {
	n.config.Layout, n.others, n.near = layout, nil, nil
	self, _ := layout.Find(n.config.Self)
	n.leaving = self.Stage == cluster.Leaving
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
	n.behind = len(slices.DeleteFunc(slices.Clone(n.near), func(id cluster.RelayID) bool { return id > self.ID }))
	n.widenPushes()
	before := n.assigned
	n.assign(layout, self.Region)
	if !maps.Equal(before, n.assigned) {
		clear(n.taken)
	}
	n.held |= n.assigned[self.ID]
	for relay := range n.clocks.of {
		if !slices.Contains(n.others, relay) {
			n.clocks.forget(relay)
		}
	}
	if n.sweep.began {
		n.planSweep()
	}
	n.pulls = nil
	n.start.heard, n.start.likely, n.start.vouched = map[cluster.RelayID]word{}, 0, 0
	if n.start.past == Blank && layout.Roster > 1 { // members have changed since the founding
		n.start.past = Lost
	}
	n.hear(self.ID, n.word())
	if n.start.news {
		n.weigh(n.table.now)
	}
}

// Rulings returns those that stand in a meeting, oldest first.
func (n *Node) Rulings(meeting string) []Ruling {
	rulings := make([]Ruling, 0, n.table.meetings[meeting].count)
	for i := len(n.table.lines) - 1; len(rulings) < n.table.meetings[meeting].count; i-- {
		if l := n.table.lines[i]; l.Meeting == meeting {
			rulings = append(rulings, l.Ruling)
		}
	}
	slices.Reverse(rulings)
	return rulings
}

// Lookup returns the ruling that stands on a question. Its At is zero if there is none.
func (n *Node) Lookup(question Question) Ruling { return n.table.lookup(question) }

func (n *Node) learn(ruling Ruling) {
	if ruling.Topic == Ended {
		n.compareEndings(ruling)
	}
	before := n.Lookup(ruling.Question)
	if ruling.namesDocument() {
		defer n.discardLosers(before, ruling)
	}
	ruling, news := n.table.add(ruling)
	if !news {
		return
	}
	if ruling.Topic == Part && ruling.Value == "" && before.Value != "" {
		n.scrub(ruling.Meeting)
	}
	if partition := partitionOf(ruling.Meeting); n.held.has(partition) {
		n.disk.unsaved = appendSaved(n.disk.unsaved, &ruling)
		for replica := range n.taken {
			if !n.leaving {
				n.taken[replica] &^= 1 << partition
			}
		}
	}
	for _, p := range n.pushes {
		if p.ruling.Question == ruling.Question {
			p.replace(ruling)
		}
	}
	n.config.Changed(ruling)
	if ruling.Topic == Backstage && !ruling.Yes {
		n.learn(Ruling{Question: Question{Meeting: ruling.Meeting, Topic: WentLive}, At: ruling.At})
	}
	if ruling.sparesOthers() {
		n.bringBack()
	}
}

func (n *Node) bringBack() {
	for _, ruling := range n.table.bringBack() {
		n.learn(ruling)
	}
}

// take learns a ruling from its issuer, and tells it so: once that is on disk, if it is kept or lodged here.
func (n *Node) take(now mono.Time, issuer cluster.RelayID, ruling Ruling, lodged bool) {
	n.learn(ruling)
	if _, high := n.Medians(now); ruling.overAt(midnights{midnightOf(high), midnightOf(high)}) {
		return // where opinion on the date is split, the later one may be right
	}
	r := receipt{to: issuer, hash: ruling.position().hash}
	if ruling.Stamp.IfSeen {
		r.conditional = ruling.Question
	}
	if n.held.has(partitionOf(ruling.Meeting)) && !n.leaving {
		n.disk.owe(r)
		return
	}
	n.follow(now, ruling.Meeting)
	if lodged && !n.leaving {
		n.lodge(ruling.Question)
		n.disk.owe(r)
		return
	}
	n.confirm(r, true)
}

func (n *Node) confirm(r receipt, unsaved bool) {
	switch {
	case r.page != nil:
		n.send(r.to, *r.page)
	case r.to == n.config.Self:
		n.onHave(r.to, r.hash, n.newestRoster(), unsaved)
	default:
		have := message{kind: kindHave, hash: r.hash, unsaved: unsaved, roster: n.newestRoster()}
		if l := n.table.byQuestion[r.conditional]; l != nil && l.hash != r.hash {
			have.rulings = []Ruling{l.Ruling}
		}
		n.send(r.to, have)
	}
}

func (n *Node) send(to cluster.RelayID, m message) {
	m.date, m.steady, m.provenAt = n.config.Date(n.table.now), n.believed(n.table.now), n.provenAt
	if m.kind == kindDate && n.disk.proving.proven != 0 && n.table.proven.date != 0 {
		m.proven = n.SteadyDate(n.table.now)
	}
	m.topics = ActsOnCuts
	n.config.Send(to, m.encode())
}

// Receive handles a datagram from another relay. It does not keep packet.
func (n *Node) Receive(now mono.Time, from cluster.RelayID, packet []byte) error {
	m, err := decode(packet)
	if err == nil {
		n.hearRelease(from, m.topics)
	}
	n.hearDate(now, from, &m)
	n.hearSteady(now, &m)
	n.followDate(now)
	n.hearProven(now, m.proven)
	switch m.kind {
	case kindPush:
		for _, ruling := range m.rulings {
			n.take(now, from, ruling, m.unsaved)
		}
	case kindHave:
		for _, ruling := range m.rulings {
			n.follow(now, ruling.Meeting)
			n.learn(ruling)
		}
		n.onHave(from, m.hash, m.roster, m.unsaved)
	case kindPull:
		n.hearRoster(now, from, m.roster)
		if !n.shutsOut(from) {
			n.onPull(now, from, &m)
		}
	case kindPage:
		n.onPage(now, from, &m)
	case kindDate:
	}
	return err
}

// Poll sends and saves what is due, and returns when to call it again.
func (n *Node) Poll(now mono.Time) mono.Time {
	n.followDate(now)
	if now >= n.gossipAt {
		n.handOver(now)
		n.gossip(now)
		n.pushLodged(now)
		n.tend(now)
		n.compareClocks(now)
	}
	return min(n.askAround(now), n.commit(now), n.drivePushes(now), n.fetch(now), n.drivePulls(now), n.gossipAt)
}
