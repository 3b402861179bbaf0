package ledger

import (
	"time"

	"trunkline/internal/sys/mono"
)

// All clocks may be wrong together, so a ruling whose time is over is only set aside, and comes back if the date does.

const (
	// clockSlack is how far a relay's clock may be from the others' before it goes by theirs.
	clockSlack = Date(time.Minute / time.Millisecond)
	day        = Date(24 * time.Hour / time.Millisecond)
	// lapsedSpan is how long a running relay keeps a ruling that is set aside.
	lapsedSpan = 7 * 24 * time.Hour
	// leastLeap is more than the date on a disk can be behind.
	leastLeap = 2 * day
	// provingSpan is how long an operator has to put wrong clocks right, before anything is deleted by them.
	provingSpan = 24 * time.Hour
)

// clock is a date, and when it was that.
type clock struct {
	date Date
	at   mono.Time
}

func (c clock) dateAt(now mono.Time) Date { return c.date + Date(now.Sub(c.at).Milliseconds()) }

// Date is this relay's own, unless most others differ from it by more than clockSlack.
func (n *Node) Date(now mono.Time) Date {
	own := n.config.Date(now)
	switch low, high := n.Medians(now); {
	case own+clockSlack < low:
		return low
	case own > high+clockSlack:
		return high
	}
	return own
}

// followDate sets rulings aside, or brings them back. Where opinion is split it goes by the earlier date.
func (n *Node) followDate(now mono.Time) {
	low, high := n.Medians(now)
	n.table.now = now
	running := min(low, n.steadyDate(now, high))
	if n.caughtUp() {
		n.prove(now, low)
	}
	if n.endsAll(now, low) {
		low = running
	}
	if n.table.setDates(low, running) {
		n.bringBack()
	}
}

// hearSteady weighs the date that another relay believes. One that has run for longer knows better than this one's disk.
// But a first start cannot see a leap, so for a week its date gives way to one from before such a leap.
func (n *Node) hearSteady(now mono.Time, m *message) {
	n.recallSteady(now)
	own := n.believed(now)
	switch {
	case m.steady == 0 || leaps(own, m.steady) && m.steady < m.provenAt:
	case own == 0 || leaps(m.steady, own) && own < n.provenAt:
		n.steady, n.provenAt = clock{date: m.steady, at: now}, m.provenAt
	case !n.caughtUp() && m.steady > own, leaps(own, m.steady):
		n.steady, n.provenAt = clock{date: m.steady, at: now}, min(n.provenAt, m.provenAt)
	}
}

// recallSteady goes on from the disk's date after a start.
func (n *Node) recallSteady(now mono.Time) {
	if n.steady.date == 0 {
		n.steady = clock{date: n.disk.date, at: now}
	}
}

func leaps(from, to Date) bool { return from != 0 && to > from+leastLeap }

// steadyDate follows a date, but after a leap goes by running time, until all that was ruled before it has had its Retention.
// The disk has it to a day, so a start does not hide such a leap.
func (n *Node) steadyDate(now mono.Time, date Date) Date {
	n.recallSteady(now)
	if n.doubts(now, date) {
		date = n.believed(now)
	} else if n.caughtUp() { // so the others have had their say
		if n.steady.date == 0 {
			n.provenAt = date + Date(lapsedSpan/time.Millisecond)
		}
		n.steady, n.ranSteadily = clock{date: date, at: now}, true
	}
	if n.caughtUp() && max(date, n.disk.date)-min(date, n.disk.date) > day {
		n.rewrite()
	}
	return date
}

// SteadyDate is for deleting what cannot be brought back. After any leap ahead it goes by running time, for provingSpan.
func (n *Node) SteadyDate(now mono.Time) Date {
	low, _ := n.Medians(now)
	return min(low, n.table.proven.dateAt(now))
}

// proving is what the disk keeps of that, since a cluster may never run for provingSpan on end.
type proving struct {
	leap   Date // the first date that was seen of one that has yet to stand, or zero
	proven Date // to a day, or zero unless it is ahead of the believed one
}

// prove follows a date that is not ahead of running time, or has been for provingSpan.
func (n *Node) prove(now mono.Time, date Date) {
	proven, p := &n.table.proven, n.disk.proving
	if proven.date == 0 {
		*proven, n.earlierLeap = clock{max(n.believed(now), goOn(p.proven, date)), now}, p.leap
	}
	switch {
	case date <= proven.dateAt(now)+clockSlack || now.Sub(proven.at) > provingSpan:
		*proven, p.leap = clock{date, now}, 0
	case p.leap == 0 || date+clockSlack < p.leap:
		p.leap = date
	case p.leap == n.earlierLeap && date >= p.leap+Date(provingSpan.Milliseconds()):
		*proven, p.leap = clock{goOn(p.leap, date), now}, 0
	}
	if proven.date <= n.believed(now)+day {
		p.proven = 0
	} else if max(proven.date, p.proven)-min(proven.date, p.proven) > day {
		p.proven = proven.date
	}
	if p != n.disk.proving {
		n.disk.proving = p
		n.rewrite()
	}
}

// hearProven spares a relay that is new, or has been off, the wait for a leap that has stood on another.
func (n *Node) hearProven(now mono.Time, date Date) {
	if own := &n.table.proven; own.date != 0 && date > own.dateAt(now)+clockSlack {
		*own = clock{date, now}
	}
}

// goOn is the date after a stop, unless that is a leap from the one before it.
func goOn(before, date Date) Date {
	if before == 0 || leaps(before, date) {
		return before
	}
	return date
}

// believed is zero until the relay has a date to go by.
func (n *Node) believed(now mono.Time) Date {
	if n.steady.date == 0 {
		return 0
	}
	return n.steady.dateAt(now)
}

func (n *Node) doubts(now mono.Time, date Date) bool {
	return leaps(n.believed(now), date) && now.Sub(n.steady.at) <= Retention
}

// endsAll reports a leap that no weekend or holiday explains. Brief rulings then go by running time too.
func (n *Node) endsAll(now mono.Time, date Date) bool {
	return n.doubts(now, date) && date > n.believed(now)+retention
}

// Recent reports whether a brief ruling is within its StageSpan, or is held by its meeting's clients.
func (n *Node) Recent(now mono.Time, ruling Ruling) bool {
	date := n.Date(now)
	if ruling.onMute() && n.table.proven.date != 0 { // it had better last too long than too short
		date = min(date, n.SteadyDate(now))
	}
	// A relay that has started after such a leap may have been off for that long, and must then put nobody on air.
	airs := ruling.Topic == Backstage || ruling.Topic == Recording || ruling.Topic == OnStage && ruling.Yes
	if believed := n.believed(now); (n.ranSteadily || !airs) && n.endsAll(now, date) && ruling.At < believed+day && ruling.At+stageSpan > believed {
		return true
	}
	return ruling.At > n.lapsedUpTo(ruling.Meeting, date)
}
