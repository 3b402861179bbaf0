package ledger

import (
	"slices"
	"time"

	"trunkline/internal/config/cluster"
	"trunkline/internal/sys/mono"
)

// Every message has its sender's date, so that a wrong clock is outvoted. All clocks may be wrong together,
// so a ruling whose time is over is only set aside, and comes back if the date does.

const (
	// maxClocks is how many of the relays that were heard last have a say in the date.
	maxClocks = 8
	// clockSlack is how far a relay's clock may be from the others' before it goes by theirs.
	clockSlack = Date(time.Minute / time.Millisecond)
	// endingSlack is how far clocks may differ, as for tokens.
	endingSlack = Date(5 * time.Second / time.Millisecond)
	day         = Date(24 * time.Hour / time.Millisecond)
	// lapsedSpan is how long a running relay keeps a ruling that is set aside.
	lapsedSpan = 7 * 24 * time.Hour
)

// clock is the date that another relay gave, and when.
type clock struct {
	of   cluster.RelayID
	date Date
	at   mono.Time
}

func (c clock) dateAt(now mono.Time) Date { return c.date + Date(now.Sub(c.at).Milliseconds()) }

func (n *Node) hearDate(now mono.Time, from cluster.RelayID, date Date) {
	if date == 0 {
		return
	}
	n.clocks = slices.DeleteFunc(n.clocks, func(c clock) bool { return c.of == from })
	n.clocks = slices.Insert(n.clocks[:min(len(n.clocks), maxClocks-1)], 0, clock{from, date, now})
}

// medians gives the middle two of the dates, which are the same one if their number is odd.
func (n *Node) medians(now mono.Time) (low, high Date) {
	dates := append(make([]Date, 0, maxClocks+1), n.config.Date(now))
	for _, c := range n.clocks {
		dates = append(dates, c.dateAt(now))
	}
	slices.Sort(dates)
	return dates[(len(dates)-1)/2], dates[len(dates)/2]
}

// Date is this relay's own, unless most others differ from it by more than clockSlack.
func (n *Node) Date(now mono.Time) Date {
	own := n.config.Date(now)
	switch low, high := n.medians(now); {
	case own+clockSlack < low:
		return low
	case own > high+clockSlack:
		return high
	}
	return own
}

// EndingDate is Date, or the others' if that is a little later. So a clock that is behind dates no ending before the tokens that it must void.
func (n *Node) EndingDate(now mono.Time) Date {
	date := n.Date(now)
	low, high := n.medians(now)
	if high <= date+endingSlack {
		return max(date, high)
	}
	return max(date, low)
}

// followDate sets rulings aside, or brings them back. Where opinion is split it goes by the earlier date.
func (n *Node) followDate(now mono.Time) {
	low, high := n.medians(now)
	n.book.now = now
	for _, ruling := range n.book.setDate(min(low, n.steadyDate(now, high))) {
		n.learn(ruling)
	}
}

// steadyDate follows a date, but believes a leap that would end every ruling only once it has stood for lapsedSpan.
// The disk has it to a day, so a start does not hide such a leap.
func (n *Node) steadyDate(now mono.Time, date Date) Date {
	if n.steady.date == 0 {
		n.steady = clock{date: n.disk.date, at: now}
	}
	if n.doubts(now, date) {
		date = n.believed(now)
	} else if n.caughtUp() { // so the others have had their say
		n.steady = clock{date: date, at: now}
	}
	if n.caughtUp() && max(date, n.disk.date)-min(date, n.disk.date) > day {
		n.rewrite()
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
	return n.steady.date != 0 && date > n.believed(now)+Date(Retention/time.Millisecond) && now.Sub(n.steady.at) <= lapsedSpan
}

// Recent reports whether a ruling is within its StageSpan. A leap that is in doubt does not count, if it came after the ruling.
func (n *Node) Recent(now mono.Time, ruling Ruling) bool {
	date := n.Date(now)
	if believed := n.believed(now); n.doubts(now, date) && ruling.At < believed+day {
		date = believed
	}
	return ruling.At+Date(StageSpan/time.Millisecond) > date
}
