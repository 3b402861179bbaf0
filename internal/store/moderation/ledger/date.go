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
	for _, ruling := range n.book.setDate(low, min(low, n.steadyDate(now, high))) {
		n.learn(ruling)
	}
}

// steadyDate follows a date, but believes a leap that would end every removal only once it has stood for lapsedSpan.
func (n *Node) steadyDate(now mono.Time, date Date) Date {
	expected := n.steady.dateAt(now)
	if n.steady.date != 0 && date > expected+Date(Retention/time.Millisecond) && now.Sub(n.steady.at) <= lapsedSpan {
		return expected
	}
	if n.caughtUp() { // so the others have had their say
		n.steady = clock{date: date, at: now}
	}
	return date
}
