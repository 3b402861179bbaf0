package ledger

import (
	"cmp"
	"errors"
	"slices"

	"trunkline/internal/sys/mono"
)

// Why a Write is not made.
var (
	ErrChanged    = errors.New("this has changed since the version that the request names, so nothing was done")
	ErrUndone     = errors.New("another change was made on the same version at the same time, and has undone this one")
	ErrSuperseded = errors.New("its caller has already made a request with this sequence number or a higher one, so nothing was done")
	ErrOvertaken  = errors.New("the opposite may have been ruled since this request was sent, so nothing was done: repeat it")
)

// Tie says which of two conditional writes on one version stands. A Stamp's Origin carries it, by which every release merges.
type Tie uint8

// The ties.
const (
	LastWins Tie = iota
	FirstWins
	Yields
)

// Write is a request to change a register.
type Write struct {
	Question
	Yes bool
	// Value, if empty, is kept from the participant's ruling that this one replaces.
	Value string
	// Spares, in an ending, leaves tokens good for the next meeting.
	Spares bool
	// Aliases are the participant's other names. The same question about them is overruled too.
	Aliases []string
	// Seen is the latest version that the caller knows of. The write goes above it.
	Seen Date
	// IfSeen refuses the write if anybody else has changed the register since Seen.
	IfSeen bool
	// Tie decides between such a write and another on the same version.
	Tie Tie
	// Stamp gives the Caller, Sequence and Entry, if any.
	Stamp Stamp
	// Arrived is when a request came that has waited since, or else zero.
	Arrived mono.Time
	// HeldSince is the earliest that a request can have been sent which names no version and was slow to come, or else zero.
	HeldSince mono.Time
	// Idle says that the request is far more likely to be new, so that HeldSince does not date it.
	Idle bool
	// Issued, if set, is called when the ruling has first been sent. It must not call the Node.
	Issued func()
}

// since is when the wait began in which a write's caller may have decided otherwise, or zero.
func (w Write) since() mono.Time { return cmp.Or(w.HeldSince, w.Arrived) }

func (w Write) sentAt() mono.Time {
	if w.Idle {
		return w.Arrived
	}
	return w.since()
}

// Write changes a register other than an ending's, above all that this relay and the caller know of it, and returns the version.
// Unless it fails, done is called once, as by Issue. The Node must know the meeting.
func (n *Node) Write(now mono.Time, w Write, done func(unreached []string, err error)) (Date, error) {
	standing, version := n.Register(w.Question, w.Aliases)
	repeat, err := n.check(now, w)
	if err != nil {
		return version, err
	}
	if !repeat {
		over := max(version, n.credible(now, w.Seen))
		if w.Participant != "" {
			w.Value = w.valueAfter(n.Lookup(w.Question))
		}
		standing = Ruling{Question: w.Question, Yes: w.Yes, Value: w.Value, At: max(n.Date(cmp.Or(w.sentAt(), now)), over+1), Stamp: n.stamp(w, over)}.replacing(standing)
		if w.Tie == FirstWins {
			standing.Stamp.Origin = lastDate - standing.At
		}
	}
	undone, origin := false, standing.origin()
	n.issue(now, standing, w.Issued, func(unreached []string, err error) {
		if undone {
			err = ErrUndone
		}
		done(unreached, err)
	}).replaced = func(by Ruling) {
		if w.Tie == Yields && by.Rank() == standing.Rank() && by.origin() == origin+1 { // a successor that yields too
			origin++
		} else if w.IfSeen && by.Rank() <= standing.At && !by.Stamp.sameCaller(w.Stamp) {
			undone = differs(w, by)
		}
	}
	return n.Lookup(standing.Question).At, nil
}

// Register returns the newest ruling on a question under any of the participant's names, and the register's version.
// An ending raises every version in its meeting.
func (n *Node) Register(q Question, aliases []string) (newest Ruling, version Date) {
	newest = n.Lookup(q)
	if q.Topic == Ended {
		return newest, newest.At
	}
	for _, name := range aliases {
		if other := n.Lookup(Question{q.Meeting, name, q.Topic}); other.At > newest.At {
			newest = other
		}
	}
	return newest, max(newest.At, n.Reopened(q.Meeting))
}

// Version is the highest in a meeting.
func (n *Node) Version(meeting string) Date {
	return max(n.table.meetings[meeting].newest, n.Reopened(meeting))
}

// check says why a write may not be made, or that it has been made already.
func (n *Node) check(now mono.Time, w Write) (repeat bool, err error) {
	standing, version := n.Register(w.Question, w.Aliases)
	own := w.Stamp.sameCaller(standing.Stamp)
	switch {
	case own && w.Stamp.Sequence == standing.Stamp.Sequence && w.Yes == standing.Yes && !differs(w, standing) && version == standing.At:
		return true, nil
	case own && !w.Stamp.follows(standing.Stamp), standing.Stamp.follows(w.Stamp):
		return false, ErrSuperseded
	case own && version == standing.At:
		version = standing.Stamp.Over // its caller may have had no reply to its earlier writes
	case w.since() != 0 && slices.ContainsFunc(n.undoneBy(w), func(r Ruling) bool { return n.ruledSince(w.since(), r.Question) }):
		err = ErrOvertaken
	}
	if w.IfSeen && (version > w.Seen || w.Seen > max(standing.At, version, n.credible(now, w.Seen))) {
		return false, ErrChanged
	}
	return false, err
}

// MayHaveForgotten reports whether so many others have written to a register since a time that it need not have a caller's last number.
func (n *Node) MayHaveForgotten(w Write, since mono.Time) bool {
	standing, _ := n.Register(w.Question, w.Aliases)
	marks := standing.Stamp.marks()
	remembered := w.Stamp.sameCaller(standing.Stamp) || slices.ContainsFunc(marks, func(m mark) bool { return m.caller == w.Stamp.Caller })
	return !remembered && len(marks) == maxMarks && marks[maxMarks-1].at >= n.slowestDate(since)
}

// differs reports whether a write decides otherwise than a ruling. A participant's name decides nothing, and an ending's value is the relay's.
func differs(w Write, r Ruling) bool {
	return w.Yes != r.Yes || w.guest() != r.Guest() || w.Participant == "" && w.Topic != Ended && w.Value != r.Value
}

func (n *Node) stamp(w Write, over Date) Stamp {
	stamp := Stamp{Caller: w.Stamp.Caller, Sequence: w.Stamp.Sequence, IfSeen: w.IfSeen, Over: over, Entry: w.Stamp.Entry}
	if !n.Over(w.Meeting, stamp.Entry) {
		stamp.Known = uint64(n.Lookup(Question{Meeting: w.Meeting, Topic: Ended}).At)
	}
	switch standing, version := n.Register(w.Question, w.Aliases); {
	case w.Tie == Yields && standing.Stamp.IfSeen && n.Present(standing): // which may have yielded too
		stamp.Over, stamp.Origin = standing.Stamp.Over, standing.origin()+1
	case w.Tie == Yields:
		stamp.Over, stamp.Origin = w.Seen, w.Seen+1
	case w.IfSeen:
		stamp.Over = w.Seen
	case stamp.Caller == 0:
		return stamp.placeOnly()
	case stamp.follows(standing.Stamp) && version == standing.At:
		stamp.Over = standing.Stamp.Over
	}
	return stamp
}

// credible gives a caller's version no more than the fastest relay could have given it.
func (n *Node) credible(now mono.Time, seen Date) Date { return min(seen, n.Date(now)+2*clockSlack) }

// undoneBy lists the rulings that a write would undo if it were older. Those across an ending count only if it may have been held up,
// or a busy meeting could not be ended.
func (n *Node) undoneBy(w Write) (undone []Ruling) {
	switch {
	case w.HeldSince == 0:
	case w.Topic == Ended:
		return slices.DeleteFunc(slices.Clone(n.Rulings(w.Meeting)), func(r Ruling) bool { return r.Participant == "" && r.Topic != Pinned && r.Topic != Ended })
	default:
		undone = append(undone, n.Lookup(Question{Meeting: w.Meeting, Topic: Ended}))
	}
	for _, name := range append(slices.Clip(w.Aliases), w.Participant) {
		if r := n.Lookup(Question{w.Meeting, name, w.Topic}); differs(w, r) {
			undone = append(undone, r)
		}
	}
	return undone
}

// ruledSince reports whether the ruling on a question is news since a time, and by some relay's clock may have been made since.
func (n *Node) ruledSince(since mono.Time, q Question) bool {
	l := n.table.byQuestion[q]
	return l != nil && l.learnt > since && l.At >= n.slowestDate(since)
}

func (n *Node) slowestDate(at mono.Time) Date {
	date := n.Date(at)
	if slowest := n.clocks.leasts; len(slowest) > 0 && slowest[0].dateAt(at) < date {
		date -= min(date-slowest[0].dateAt(at), 2*clockSlack) // a slower clock goes by the others'
	}
	return date
}
