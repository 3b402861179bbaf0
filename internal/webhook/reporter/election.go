package reporter

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webhook/facts"
)

const (
	// A ballot has a count of elections above ballotShift. Below is a random start, and room for the outbox's changes.
	ballotShift = 32
	// standEvery is the least time between one relay's elections.
	standEvery = time.Second

	awaitWarning = "webhook events wait for relays that may have newer ones: start them, or take them out of the cluster file"
)

// votes is what every relay remembers of reporters. It saves them with the outbox.
type votes struct {
	// Promised is the highest ballot that it has seen.
	Promised uint64 `json:"promised,omitempty"`
	// Blank says that it has started with no outbox or one that may be old, and has not been given a reporter's since.
	Blank bool `json:"blank,omitempty"`
	// Safe is the last Step of its outbox that a majority is known to have saved, whose facts may thus be gone.
	Safe uint64 `json:"safe,omitempty"`
}

type election struct {
	ballot  uint64
	replies map[cluster.RelayID]*reply
	awaited int
	decided bool
}

// tenure is what outlasts a term.
type tenure struct {
	stoodAt mono.Time
	// since is when this relay began to report, with no break but for elections that it won, or zero.
	since mono.Time
	// lastTerm is the relays that last confirmed its outbox, unless it has since voted for another.
	lastTerm []cluster.Relay
}

// hear takes another relay's votes.
func (n *Node) hear(theirs votes) {
	n.votes.Promised = max(n.votes.Promised, theirs.Promised)
	if n.office != nil && n.votes.Promised > n.office.ballot {
		n.office = nil
	}
}

func (n *Node) resign() {
	n.office, n.election, n.tenure.since = nil, nil, 0
	n.Streams.Follow(facts.Topic, false)
}

// stand asks every relay in reach for its vote, which ends any earlier term.
func (n *Node) stand(now mono.Time) {
	if n.election != nil || n.tenure.stoodAt != 0 && now.Sub(n.tenure.stoodAt) < standEvery {
		return
	}
	// A relay that knows of no ballot counts from the date. Seconds pass faster than elections, so a new outbox
	// outranks an older one that comes back. The limit leaves room above a clock that is wrong.
	seen := cmp.Or(max(n.votes.Promised, n.outbox.Version), uint64(min(max(0, n.config.Date(now).Unix()), 3<<30))<<ballotShift)
	e := &election{ballot: (seen>>ballotShift+1)<<ballotShift | n.config.Random.Uint64N(1<<(ballotShift-1)), replies: map[cluster.RelayID]*reply{}}
	n.election, n.tenure.stoodAt = e, now
	n.hear(votes{Promised: e.ballot})
	n.Streams.Follow(facts.Topic, true)
	n.save(now, func(now mono.Time) {
		for _, relay := range n.reachable {
			if relay.ID == n.config.Self {
				continue
			}
			e.awaited++
			n.ask(now, relay.ID, offer{edition: noOutboxWanted, votes: votes{Promised: e.ballot}}, func(now mono.Time, theirs *reply) {
				e.awaited--
				if theirs != nil {
					e.replies[relay.ID] = theirs
				}
				n.count(now, e)
			})
		}
		n.count(now, e)
	})
}

// count ends an election as soon as the votes allow, and fetches the newest of their outboxs.
func (n *Node) count(now mono.Time, e *election) {
	if n.election != e || e.decided || e.awaited > 0 && 2*(1+len(e.replies)) < len(n.relays) {
		return
	}
	voters := n.those(func(id cluster.RelayID) bool { return id == n.config.Self || e.replies[id] != nil })
	savers := n.those(func(id cluster.RelayID) bool {
		return id == n.config.Self && !n.disk.failing(now) || e.replies[id] != nil && !e.replies[id].Failing
	})
	if most := n.suffice(voters, savers); !most || n.awaitsOutbox(e, voters) {
		if e.awaited == 0 {
			n.warnOnce(most, awaitWarning, "count", len(n.relays)-len(voters))
			n.election, n.tenure.since = nil, 0
		}
		return
	}
	e.decided = true
	newest, fetched := n.outbox.Version, func() bool { return true }
	var holder cluster.RelayID
	for _, voter := range voters {
		if theirs := e.replies[voter.ID]; theirs != nil && theirs.Version > newest {
			newest, holder = theirs.Version, voter.ID
		}
	}
	if holder != 0 {
		fetched = n.fetch(now, holder)
	}
	n.waits = append(n.waits, wait{fetched, mono.Never, func(now mono.Time) { n.takeOffice(now, e, newest) }})
}

// awaitsOutbox reports whether relays that are out of reach may have a newer outbox. A blank one may have been the only voter with it.
func (n *Node) awaitsOutbox(e *election, voters []cluster.Relay) bool {
	doubted := func(id cluster.RelayID) bool {
		if theirs := e.replies[id]; theirs != nil {
			return theirs.Blank
		}
		return id != n.config.Self || n.votes.Blank
	}
	// If all of its last term are sound, the rest are new to the file.
	last := n.tenure.lastTerm
	return len(voters) < len(n.relays) && majorityOf(n.those(doubted), n.relays) &&
		(last == nil || slices.ContainsFunc(last, func(relay cluster.Relay) bool { return doubted(relay.ID) }))
}

// takeOffice starts a term that has its votes, unless it is outbid or lacks the newest outbox.
func (n *Node) takeOffice(now mono.Time, e *election, newest uint64) {
	if n.election != e {
		return
	}
	n.election = nil
	if n.votes.Promised > e.ballot || n.outbox.Version < newest || n.outbox.Version > e.ballot {
		n.tenure.since = 0
		return
	}
	n.warnOnce(false, awaitWarning)
	n.outbox.beginTerm(e.ballot)
	n.votes.Blank = false
	n.office = &office{
		ballot: e.ballot, copies: map[cluster.RelayID]holding{}, strays: map[cluster.RelayID][]*outbox{},
		bypass: bypass{held: map[string]mono.Time{}, taken: map[string]bool{}},
	}
	n.outlook.heard.id, n.outlook.heard.first = 0, false
	n.tenure.since = cmp.Or(n.tenure.since, now)
	n.report(now)
}
