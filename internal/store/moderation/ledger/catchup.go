package ledger

import (
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// A relay that starts has missed rulings, and may have lost some with its disk. No length of silence shows that
// it has not. A partition is current once it has pulled that from relays that have, between them, all of it.

const (
	// While it starts, a relay asks its fellow replicas and startSources others in turn, every startRetry.
	startSources = 4
	startRetry   = 50 * time.Millisecond
	// Most relays of a large region look beyond it only every farEvery times.
	farEvery = 8
	// Those who are awaited for a likely partition are asked every surveyEvery times.
	surveyEvery = 2
)

// Past is what a relay's table is known to hold. Its numbers are in messages.
type Past uint64

const (
	// Lost is a table from a log that is damaged, or is a copy. It may lack anything.
	Lost Past = iota
	// Blank is one that had no log: the relay is new, or its disk is.
	Blank
	// Kept has all that the relay has ever said is on its disk.
	Kept
	// caughtUp has been made current since the relay started.
	caughtUp
)

// word is what a relay says of its table.
type word struct {
	past Past
	// of has the partitions that past holds for.
	of partitions
}

type catchUp struct {
	past      Past
	kept      partitions               // those that the log had whole
	heard     map[cluster.RelayID]word // whose tables have been pulled to the end
	othersRun bool                     // one of them is current
	vouched   partitions               // by one that had no whole table either, and has since heard enough
	news      bool                     // since they were last weighed
	// A partition is likely once only relays that may be out of reach are awaited. Those get reachWait to answer.
	likely                 partitions
	waitsUntil             [partitionCount]mono.Time
	askAt                  mono.Time
	rounds, turn, nearTurn int
}

func (n *Node) word() word {
	if n.caughtUp() {
		return word{caughtUp, n.current}
	}
	return word{n.start.past, n.start.kept}
}

// caughtUp reports whether the relay has, since it started.
func (n *Node) caughtUp() bool { return n.start.past == caughtUp }

// Current reports whether the relay can take joins: it has caught up, or has its own disk and will within reachWait.
// Knows holds a join back until it has.
func (n *Node) Current() bool {
	return n.caughtUp() || n.start.past == Kept && !n.start.othersRun && n.held&^n.current&^n.start.likely == 0
}

// Keeps is Current, but false again while the relay catches up on partitions that a new layout has given it.
func (n *Node) Keeps() bool {
	return n.Current() && (!n.caughtUp() || n.assigned[n.config.Self]&^n.current == 0)
}

// hear notes that all that a relay has on this one's partitions is in this table.
func (n *Node) hear(relay cluster.RelayID, says word) {
	s := &n.start
	if n.current == n.held {
		return
	}
	before, heard := s.heard[relay]
	if heard && before.past < Kept && says.past == caughtUp {
		s.vouched |= says.of
	}
	s.heard[relay], s.othersRun, s.news = says, s.othersRun || says.past == caughtUp, s.news || !heard || says != before
}

// weigh makes the partitions current of which enough has been heard.
func (n *Node) weigh(now mono.Time) {
	if n.config.Layout.Unadmitted { // nobody pushes to it yet
		return
	}
	if now < n.config.FirstStartAt && n.allBlank() {
		return
	}
	s, first := &n.start, n.firstStart()
	s.news, n.current = false, n.current|n.held&s.vouched
	for partition := range (n.held &^ n.current).all() {
		likely, sure := n.verdict(partition)
		if !likely {
			s.likely &^= 1 << partition
		} else if !s.likely.has(partition) {
			s.likely, s.waitsUntil[partition] = s.likely|1<<partition, now.Add(reachWait)
		}
		if sure || likely && now >= s.waitsUntil[partition] {
			n.current |= 1 << partition
		}
	}
	if first && n.current != 0 {
		n.held, n.current = allPartitions, allPartitions // there is nothing to miss, and others can have that from here
	}
	if n.current == n.held {
		n.start = catchUp{past: caughtUp}
		n.pulls = slices.DeleteFunc(n.pulls, func(p *pull) bool { return p.meeting == "" && p.before == pastTheEnd })
		n.rewrite()
	}
	if first {
		for _, relay := range n.near { // which then need not hear all themselves
			n.pullFrom(now, relay, scope{partitions: n.assigned[relay]}).offer = true
		}
	}
}

// firstStart needs every relay's word, since any one may have the rulings of a cluster that has lost its other disks.
func (n *Node) firstStart() bool { return n.allBlank() && len(n.start.heard) > len(n.others) }

func (n *Node) allBlank() bool {
	for _, says := range n.start.heard {
		if says.past != Blank {
			return false
		}
	}
	return true
}

// askAround returns when it must next be called.
func (n *Node) askAround(now mono.Time) mono.Time {
	s := &n.start
	if s.news || now >= s.askAt && s.likely != 0 {
		n.weigh(now)
	}
	if n.current == n.held {
		return mono.Never
	}
	if now < s.askAt {
		return s.askAt
	}
	s.askAt = now.Add(startRetry)
	ask := func(relay cluster.RelayID) {
		if relay != n.config.Self {
			n.pullFrom(now, relay, scope{partitions: n.held}).sendAt = now
		}
	}
	for partition := range (n.held &^ n.current).all() {
		for _, replica := range n.replicas[partition].Members() {
			ask(replica)
		}
	}
	if s.rounds%surveyEvery == 0 {
		n.survey(ask)
	}
	// While nobody is current, a few relays of each region go round the whole cluster. The rest can have from them what they find.
	round, turn := n.others, &s.turn
	s.rounds++
	if n.behind >= farGossips && !s.othersRun && s.rounds%farEvery > 0 {
		round, turn = n.near, &s.nearTurn
	}
	for range min(startSources, len(round)) {
		ask(round[*turn%len(round)])
		*turn++
	}
	return s.askAt
}
