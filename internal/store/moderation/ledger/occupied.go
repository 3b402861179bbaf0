package ledger

import (
	"slices"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// Nothing lapses in a meeting while it has a client, whatever the clocks do. A relay with clients holds the rulings that were
// in force when the first came. Once one of them is near its end, the relay says so to all, in a lease on the Occupied topic.

const (
	leaseRenewal = Date(5 * time.Minute / time.Millisecond)
	leaseSpan    = 3 * leaseRenewal
)

// lease holds the rulings with a version above since, around a date.
type lease struct{ since, date Date }

func (l lease) encode() string {
	return string(pack.Writer{}.Uint(uint64(l.since)).Uint(uint64(l.date)))
}

func (l lease) within(span, date Date) bool { return max(date, l.date)-min(date, l.date) < span }

func (n *Node) leaseOf(meeting string) lease {
	r := pack.NewReader([]byte(n.Lookup(Question{Meeting: meeting, Topic: Occupied}).Value))
	return lease{Date(r.Uint()), Date(r.Uint())}
}

// lapsedUpTo is the highest version of a place on stage, a mute or a pin whose time is over at a date.
func (n *Node) lapsedUpTo(meeting string, date Date) Date {
	upTo := max(date, stageSpan) - stageSpan
	if l := n.leaseOf(meeting); l.within(leaseSpan, date) {
		upTo = min(upTo, l.since)
	}
	if f := n.followed.Get(meeting); f != nil && f.users > 0 {
		upTo = min(upTo, f.holds.since)
	}
	return upTo
}

// spares keeps a held ruling in the table for as long as its lease is, so that the replicas' tables stay alike.
func (n *Node) spares(r *Ruling) bool {
	f, shared := n.followed.Get(r.Meeting), n.leaseOf(r.Meeting)
	return shared.date != 0 && r.At > shared.since || f != nil && f.users > 0 && r.At > f.holds.since
}

// tendLease is called each second for a meeting that has a client here.
func (n *Node) tendLease(now mono.Time, meeting string, f *following) {
	date := n.Date(now)
	f.holds.since = n.lapsedUpTo(meeting, date)
	if f.holds.within(leaseRenewal, date) {
		return
	}
	f.holds.date = date
	if shared := n.leaseOf(meeting); shared.within(leaseRenewal, date) && shared.since <= f.holds.since {
		return
	}
	nearItsEnd := func(r Ruling) bool {
		return r.brief() && r.Topic != Occupied && r.At > max(f.holds.since, n.Reopened(meeting)) && r.At+stageSpan < date+leaseSpan
	}
	if q := (Question{Meeting: meeting, Topic: Occupied}); slices.ContainsFunc(n.Rulings(meeting), nearItsEnd) {
		n.Issue(now, Ruling{Question: q, Yes: true, Value: f.holds.encode(), At: max(date, n.Lookup(q).At+1)}, func([]string, error) {})
	}
}
