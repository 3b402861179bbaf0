package hold

import (
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
)

// attempt is a stop that this relay was asked for, and that has no outcome yet.
type attempt struct {
	request moderation.Request
	done    func(moderation.Outcome) // nil once called
	// holdAt and retryAt are Never while they are not awaited.
	holdAt, retryAt mono.Time
	// refusal is the first try's, which waits until the hold has spread.
	refusal *moderation.Outcome
}

// Begin takes a mute, removal or sending back that has been submitted. done is called once, after Settle has had its outcome.
func (n *Node) Begin(now mono.Time, r moderation.Request, done func(moderation.Outcome)) ID {
	e := &entry{record: recordOf(r), own: &attempt{request: r, done: done, holdAt: now.Add(Patience), retryAt: mono.Never}}
	e.id = ID(n.config.Random.Uint64())
	if r.Held { // its last relay had it
		e.own.holdAt = now
	}
	n.entries = append(n.entries, e)
	return e.id
}

// Committed says that a first try needs no hold, though its outcome waits for relays that are unreached.
func (n *Node) Committed(id ID) {
	if e := n.find(id); e != nil && e.own != nil {
		e.own.holdAt = mono.Never
	}
}

// Settle takes the outcome of a try.
func (n *Node) Settle(now mono.Time, id ID, o moderation.Outcome) {
	e := n.find(id)
	a := e.own
	if o.MayPass() && a.holdAt != mono.Never {
		n.place(now, e)
	}
	a.holdAt = mono.Never
	if o.MayPass() && e.inForce && e.state == open {
		a.refusal, a.retryAt = &o, now.Add(renewEvery)
		return
	}
	if e.inForce && e.state == open {
		outcome := committed
		if o.Err != nil {
			outcome = failed
		}
		n.end(now, e, outcome, o.Version)
		n.spread(now, e)
	}
	if version, stops := n.config.Register(e.Matter); a.request.Held && stops && o.Err != nil && version > a.request.Seen {
		o = moderation.Outcome{Version: version} // its last relay, or somebody else, has had it decided
	}
	a.answer(o)
	e.own = nil
}

func (a *attempt) answer(o moderation.Outcome) {
	if done := a.done; done != nil {
		a.done = nil
		done(o)
	}
}

// place puts a hold in force, unless its request is known to be out of date.
func (n *Node) place(now mono.Time, e *entry) {
	r, held := &e.own.request, 0
	e.own.holdAt = mono.Never
	for _, other := range n.entries {
		if other.own != nil && other.inForce {
			held++
		}
	}
	if e.state != open || n.outdated(*r) || n.wasLifted(e.record) || held == MaxOwn {
		return
	}
	version, _ := n.config.Register(e.Matter)
	r.Seen, r.IfSeen = max(r.Seen, version), true
	n.enforce(e)
	n.spread(now, e)
}

func (n *Node) driveAttempt(now mono.Time, e *entry) mono.Time {
	a := e.own
	if a == nil {
		return mono.Never
	}
	if now >= a.holdAt {
		n.place(now, e)
	}
	if a.refusal != nil && e.state != open { // it has been lifted between two tries
		a.answer(*a.refusal)
		e.own = nil
		return mono.Never
	}
	if a.refusal != nil && a.done != nil && e.news.hasSpread(now) {
		a.answer(moderation.Outcome{Version: a.request.Seen, Unreached: n.unreached(e.news), Err: ErrHeld})
	}
	if now >= a.retryAt {
		a.refusal, a.retryAt = nil, mono.Never
		r := a.request
		// The decision is dated now, so that a recording loses nothing that was heard beyond the partition.
		n.config.Retry(e.id, moderation.Request{
			Meeting: r.Meeting, Message: r.Message, Seen: r.Seen, IfSeen: true, Subject: r.Subject, Entry: r.Entry, Sequence: r.Sequence, Arrived: now,
		})
	}
	return min(a.holdAt, a.retryAt)
}
