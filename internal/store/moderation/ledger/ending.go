package ledger

import (
	"cmp"
	"errors"
	"strconv"
	"time"

	"trunkline/internal/sys/mono"
)

// An ending bars tokens by its date, which nothing can take back. So it goes by the cluster's date, not the relay's own.

// widestSplit is how far apart two clocks can be that are each as near the right time as tokens need.
const widestSplit = Date(10 * time.Second / time.Millisecond)

// ErrClocks says that an ending could miss some tokens.
var ErrClocks = errors.New("half of the relays' clocks differ from the rest, so this could miss some tokens, and nothing was done: put them right, and repeat it")

// EndingDate is what endings go by, and the tokens that come before them. It is the earlier of the two if opinion is split, which is an error.
func (n *Node) EndingDate(now mono.Time) (Date, error) {
	low, high := n.Medians(now)
	if high > low+widestSplit {
		return low, ErrClocks
	}
	return high, nil
}

// DraftEnding is Draft for an ending, which is dated some time ahead. It also sets aside every ruling of the meeting that this relay knows,
// and those up to a version that the caller has seen.
func (n *Node) DraftEnding(now mono.Time, w Write, seen Date, ahead time.Duration) (Draft, error) {
	meeting, last := w.Meeting, n.Lookup(w.Question)
	if made, err := n.check(now, w); made != 0 || err != nil {
		return Draft{Version: cmp.Or(made, last.At)}, err
	}
	date, err := n.EndingDate(now)
	if err != nil {
		return Draft{Version: last.At}, err
	}
	newest, over := max(n.credible(now, seen), n.Reopened(meeting)), max(last.At, n.credible(now, w.Seen))
	for _, ruling := range n.Rulings(meeting) {
		if ruling.Participant != "" || ruling.Topic == Pinned || ruling.Topic == Backstage || ruling.Topic == Recording {
			newest = max(newest, ruling.At)
		}
	}
	newest++ // so that every register gets a new version
	// The ending itself says what it sets aside, or a ruling of the next meeting could be made below that.
	clears := strconv.FormatUint(uint64(newest), 10)
	if w.Spares {
		voiding, _ := n.LastVoiding(meeting)
		clears += " " + voiding.String()
	}
	ending := Ruling{Question: w.Question, Yes: true, At: max(date+Date(ahead.Milliseconds()), over+1), Value: clears, Stamp: n.stamp(w, over)}.replacing(last)
	d := Draft{ending.At, []Ruling{ending}}
	if w.Spares && newest > ending.At {
		d.Rulings = append(d.Rulings, Ruling{Question: Question{Meeting: meeting, Topic: Cleared}, Yes: true, At: newest})
	}
	return d, nil
}
