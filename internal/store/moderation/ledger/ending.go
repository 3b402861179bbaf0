package ledger

import (
	"cmp"
	"errors"
	"strconv"
	"time"

	"trunkline/internal/sys/mono"
)

// An ending bars tokens by its date, which nothing can take back. So it goes by the cluster's date, not the relay's own.

const (
	// dateNoise is how far an ending may be dated too early before it is issued again.
	dateNoise = Date(time.Second / time.Millisecond)
	// widestSplit is how far apart two clocks can be that are each as near the right time as tokens need.
	widestSplit = Date(10 * time.Second / time.Millisecond)
)

// ErrClocks says that an ending may have missed some tokens.
var ErrClocks = errors.New("half of the relays' clocks differ from the rest, so this may not void every token: put them right, and repeat it")

// EndingDate is what endings go by, and the tokens that come before them. It is the earlier of the two if opinion is split, which is an error.
func (n *Node) EndingDate(now mono.Time) (Date, error) {
	low, high := n.Medians(now)
	if high > low+widestSplit {
		return low, ErrClocks
	}
	return high, nil
}

// End is Write for an ending, which is dated some time ahead. It also sets aside every ruling of the meeting that this relay knows,
// and those up to a version that the caller has seen.
func (n *Node) End(began mono.Time, w Write, seen Date, ahead time.Duration, done func(unreached []string, err error)) error {
	meeting, last := w.Meeting, n.Lookup(w.Question)
	repeat, err := n.check(began, w)
	if err != nil {
		return err
	}
	newest, over := max(n.credible(began, seen), n.Reopened(meeting)), max(last.At, n.credible(began, w.Seen))
	for _, ruling := range n.Rulings(meeting) {
		if ruling.Participant != "" || ruling.Topic == Pinned || ruling.Topic == Backstage || ruling.Topic == Recording {
			newest = max(newest, ruling.At)
		}
	}
	if repeat {
		n.issue(began, last, w.Issued, done)
		return nil
	}
	stamp := n.stamp(w, over)
	date, split := n.EndingDate(began)
	if split != nil {
		stamp = Stamp{} // so that a repeat dates it afresh
	}
	// The ending itself says what it sets aside, or a ruling of the next meeting could be made below that. The last release reads only Cleared.
	clears := strconv.FormatUint(uint64(newest), 10)
	if w.Spares {
		voiding, _ := n.LastVoiding(meeting)
		clears += " " + voiding.String()
	}
	issue := func(now mono.Time, topic Topic, at Date, next func(now mono.Time, unreached []string)) {
		n.issue(now, Ruling{Question: Question{Meeting: meeting, Topic: topic}, Yes: true, At: at, Value: clears, Stamp: stamp}, w.Issued, func(unreached []string, err error) {
			if err != nil {
				done(unreached, err)
			} else {
				n.sequels = append(n.sequels, func(now mono.Time) { next(now, unreached) })
			}
		})
	}
	at := max(date+Date(ahead.Milliseconds()), over+1)
	finish := func(now mono.Time, unreached []string) {
		_, err := n.EndingDate(now)
		if err == nil && len(unreached) > 0 {
			n.noteMissed(now, Ruling{Question: w.Question, At: at, Value: clears, Stamp: stamp})
		}
		if newest <= at {
			done(unreached, err)
			return
		}
		issue(now, Cleared, newest, func(_ mono.Time, unreached []string) { done(unreached, err) })
	}
	issue(began, Ended, at, func(now mono.Time, unreached []string) {
		// The receipts have brought fresh dates. Those before may have been few, or have waited out a stop of this relay.
		date, _ := n.EndingDate(now)
		if due := date + Date(ahead.Milliseconds()) - Date(now.Sub(began).Milliseconds()); due > at+dateNoise {
			at = due
			issue(now, Ended, at, finish)
		} else {
			finish(now, unreached)
		}
	})
	return nil
}

// noteMissed keeps a copy of an acknowledged ending for the relays that lack it, since a later one may replace it before they are back.
func (n *Node) noteMissed(now mono.Time, ending Ruling) {
	ending.Topic, ending.Participant = Missed, "\x00"+strconv.FormatUint(uint64(ending.At), 36) // no participant has a control character
	n.Issue(now, ending, func([]string, error) {})
}

// learnMissed takes the ending itself from such a copy, which may come first. The relay then knows whether a later one repeats it.
func (n *Node) learnMissed(missed Ruling) {
	if n.Lookup(missed.Question).At == 0 {
		missed.Question, missed.Yes = Question{Meeting: missed.Meeting, Topic: Ended}, true
		n.learn(missed)
	}
}

// MissedAfter is the first generation after another whose ending some relay has missed, or zero.
// One that was repeated does not count, since the meeting has run on until then where it was missed.
func (n *Node) MissedAfter(meeting string, generation uint64) (next uint64) {
	continued := n.Lookup(Question{Meeting: meeting, Topic: Continued})
	repeated, _ := strconv.ParseUint(continued.Value, 10, 48) // only a relay writes it
	for _, ending := range n.table.meetings[meeting].missed {
		if uint64(ending) > generation && (uint64(ending) < repeated || ending >= continued.At) {
			next = min(cmp.Or(next, uint64(ending)), uint64(ending))
		}
	}
	return next
}
