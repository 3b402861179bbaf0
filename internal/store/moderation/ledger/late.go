package ledger

import (
	"errors"
	"time"

	"trunkline/internal/sys/mono"
)

// A request may have been held up, and its caller may have decided otherwise since. So it is dated by when it was sent,
// and loses to a later ruling, known here or not.

// ErrOvertaken says that a ruling was not made.
var ErrOvertaken = errors.New("the opposite may have been ruled since this request was sent, so nothing was done: repeat it")

// Sent bounds when a request was sent.
type Sent struct {
	// Earliest may be off by Noise, either way.
	Earliest, Latest mono.Time
	Noise            time.Duration
}

// SentAt is for a request whose instant is known.
func SentAt(at mono.Time) Sent { return Sent{Earliest: at, Latest: at} }

// dated is still after any ruling that was acknowledged before the request, and had not reached this relay.
func (s Sent) dated() mono.Time { return max(s.Earliest, s.Latest.Add(-reachWait)) }

// overtakes reports whether a ruling is news since a request, and by some relay's clock may have been made since.
func (n *Node) overtakes(l *line, sent Sent) bool {
	if l.learnt <= sent.Earliest.Add(sent.Noise) {
		return false
	}
	since := sent.Earliest.Add(-sent.Noise)
	date := n.Date(since)
	if slowest := n.clocks.leasts; len(slowest) > 0 && slowest[0].dateAt(since) < date {
		date -= min(date-slowest[0].dateAt(since), 2*clockSlack) // a slower clock goes by the others'
	}
	return l.At >= date
}
