package reporter

import (
	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webhook/facts"
)

// idleChecks is how many deputies are asked at a tick for no other reason. One may have restarted.
const idleChecks = 4

const fullWarning = "no more webhook events are made until the receiver takes some"

// office is one relay's term as the reporter. Only the relay in office changes the outbox, and all others in reach are its deputies.
// A higher ballot that any of them has seen ends the term.
type office struct {
	ballot uint64
	// outdated says that a deputy has no outbox, and needs an election to be given one.
	outdated bool
	copies   map[cluster.RelayID]holding   // as each relay has said in this term
	strays   map[cluster.RelayID][]*outbox // likewise
	recount  bool
	// confirmed says that the last fold's events may go, and durable that a majority has saved it. The first sendable events of the queue may go.
	confirmed, durable bool
	bypass             bypass
	sendable           int
	turn               int        // counts the idle checks
	awaits             facts.Date // see facts.Result
}

// report is a tick of the reporter. It folds only when the last fold is safe, so that the slowest majority sets the pace.
func (n *Node) report(now mono.Time) {
	o, clock := n.office, n.clock(now)
	switch full := len(n.outbox.Queue) >= maxQueue; {
	case !o.confirmed:
	case full:
		n.warnOnce(true, fullWarning, "count", len(n.outbox.Queue))
		n.tenure.since = now // it is not the relays that are silent
	default:
		n.warnOnce(false, fullWarning)
		step := n.outbox.Step
		n.fold(now, clock)
		o.confirmed = n.outbox.Step == step
		o.durable = o.durable && o.confirmed
	}
	if version := n.outbox.Version; o.copies[n.config.Self] != (holding{version: version}) || n.disk.lacks(n.outbox, n.votes) {
		n.save(now, func(now mono.Time) { o.noteCopy(n.config.Self, holdingOf(version, n.disk.saved, n.disk.failing(now))) })
	}
	news := n.hasNews()
	for place, relay := range n.reachable {
		p := n.peer(now, relay.ID)
		idleTurn := (place+len(n.reachable)-o.turn%len(n.reachable))%len(n.reachable) < idleChecks
		due := o.copies[relay.ID].version < n.outbox.Version || p.wantsClaim(now, news || clock.date(p.known.askedAt) < o.awaits)
		if relay.ID != n.config.Self && p.calls == 0 && (due || idleTurn) {
			n.copyTo(now, o, relay.ID, n.hasGap(relay.ID, p))
		}
	}
	o.turn += idleChecks
}

// copyTo has a deputy fetch the outbox if it lacks it, and say how far its facts go.
func (n *Node) copyTo(now mono.Time, o *office, deputy cluster.RelayID, restate bool) {
	mine := offer{edition: n.outbox.edition, votes: votes{Promised: o.ballot, Safe: n.votes.Safe}, Copy: true, Restate: restate}
	n.ask(now, deputy, mine, func(_ mono.Time, theirs *reply) {
		switch {
		case theirs == nil || theirs.Claim == nil:
		case theirs.Blank:
			delete(o.copies, deputy)
			o.outdated = o.outdated || !theirs.Voted
		default:
			o.noteCopy(deputy, theirs.holding())
			o.strays[deputy] = theirs.Strays
		}
	})
}

func (o *office) noteCopy(relay cluster.RelayID, has holding) {
	o.copies[relay], o.recount = has, true
}

// tally lets the events of the last fold go once a majority has them.
func (n *Node) tally() {
	o := n.office
	if o == nil || !o.recount {
		return
	}
	o.recount = false
	holders, savers := n.holders(o.copies, max(o.ballot, n.outbox.Step))
	o.durable = n.isMajority(savers)
	if o.durable {
		n.noteSafe(n.outbox.Step)
	}
	if n.suffice(holders, savers) {
		o.confirmed, o.sendable = true, len(n.outbox.Queue)
		n.tenure.lastTerm = holders
	}
}
