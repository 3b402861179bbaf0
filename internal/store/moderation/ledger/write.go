package ledger

import (
	"cmp"
	"errors"
	"slices"

	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// Why a Write is not made.
var (
	ErrChanged    = errors.New("this has changed since the version that the request names, so nothing was done")
	ErrUndone     = errors.New("another change was made on the same version at the same time, and has undone this one")
	ErrEnded      = errors.New("the meeting has ended, so nothing was done")
	ErrSuperseded = errors.New("its caller has already made a request with this sequence number or a higher one, so nothing was done")
	ErrOvertaken  = errors.New("the opposite may have been ruled since this request was sent, so nothing was done: repeat it")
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
	// Above is another register's version, which this one's is to exceed.
	Above Date
	// Logged says that the table has every earlier decision, and that the log is to commit this one.
	Logged bool
	// Stamp gives the Caller, Sequence and Entry, if any.
	Stamp Stamp
	// Arrived is when a request came that has waited since, or else zero.
	Arrived mono.Time
	// HeldSince is the earliest that a request can have been sent which names no version and was slow to come, or else zero.
	HeldSince mono.Time
	// Idle says that the request is far more likely to be new, so that HeldSince does not date it.
	Idle bool
}

// Append writes what a relay tells the leader of a write, but for its times.
func (w *Write) Append(to pack.Writer) pack.Writer {
	to = to.Bool(w.IfSeen).Uint(uint64(w.Seen)).Uint(uint64(len(w.Aliases)))
	for _, name := range w.Aliases {
		to = to.Text(name)
	}
	return AppendRulings(to, []Ruling{{Question: w.Question, Yes: w.Yes, Value: w.Value, Stamp: w.Stamp}})
}

// Read undoes Append.
func (w *Write) Read(r *pack.Reader) {
	w.IfSeen, w.Seen = r.Bool(), Date(r.Uint())
	for range r.Count() {
		w.Aliases = append(w.Aliases, r.Text())
	}
	for _, asked := range ReadRulings(r) {
		w.Question, w.Yes, w.Value, w.Stamp = asked.Question, asked.Yes, asked.Value, asked.Stamp
	}
}

// Draft is what a write comes to. None of it is in force.
type Draft struct {
	// Version is the write's, or if that is refused the register's.
	Version Date
	// Rulings are none if the write has been made before.
	Rulings []Ruling
}

// since is when the wait began in which a write's caller may have decided otherwise, or zero.
func (w Write) since() mono.Time { return cmp.Or(w.HeldSince, w.Arrived) }

// sentAt dates a write that may have been held up, so that it loses to later ones. It is zero for any other.
func (w Write) sentAt() mono.Time {
	switch {
	case w.Logged:
		return 0
	case w.Idle:
		return w.Arrived
	}
	return w.since()
}

// Draft judges a change of a register other than an ending's. It goes above all that this relay and the caller know of that.
// The Node must know the meeting.
func (n *Node) Draft(now mono.Time, w Write) (Draft, error) {
	standing, version := n.Register(w.Question, w.Aliases)
	if made, err := n.check(now, w); made != 0 || err != nil {
		return Draft{Version: cmp.Or(made, version)}, err
	}
	over := max(version, n.credible(now, w.Seen))
	if w.Participant != "" {
		w.Value = w.valueAfter(n.Lookup(w.Question))
	}
	r := Ruling{Question: w.Question, Yes: w.Yes, Value: w.Value, At: max(n.Date(cmp.Or(w.sentAt(), now)), over+1, w.Above+1), Stamp: n.stamp(w, over)}.replacing(standing)
	if r.Stamp.IfSeen {
		r.Stamp.Origin = lastDate - r.At // of two on one version, the first stands
	}
	return Draft{r.At, []Ruling{r}}, nil
}

// Write issues a Draft at once. That is for what is no decision. Unless it fails, done is called once, as by Spread.
func (n *Node) Write(now mono.Time, w Write, done func(unreached []string, err error)) (Date, error) {
	d, err := n.Draft(now, w)
	if err == nil {
		n.Spread(now, n.ToIssue(w, d), done)
	}
	return d.Version, err
}

// ToIssue is a draft's rulings or, for a repeat, those that stand in their place.
func (n *Node) ToIssue(w Write, d Draft) []Ruling {
	if len(d.Rulings) == 0 {
		return n.Standing(w)
	}
	return d.Rulings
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

// repeats reports whether an earlier try of a write has made a ruling.
func (w Write) repeats(r Ruling) bool {
	return w.Stamp.sameCaller(r.Stamp) && w.Stamp.Sequence == r.Stamp.Sequence && w.Yes == r.Yes && (w.Topic == Recording || !differs(w, r))
}

// Committed is the version with which the log has committed an earlier try of a write, if that stands here, or zero.
func (n *Node) Committed(w Write) Date {
	if standing, _ := n.Register(w.Question, w.Aliases); standing.Stamp.Committed && w.repeats(standing) {
		return standing.At
	}
	return 0
}

// check says why a write may not be made, or gives the version with which it has been made already.
func (n *Node) check(now mono.Time, w Write) (made Date, err error) {
	standing, version := n.Register(w.Question, w.Aliases)
	own, marks := w.Stamp.sameCaller(standing.Stamp), standing.Stamp.marks()
	replaced := slices.IndexFunc(marks, func(m mark) bool { return m.caller == w.Stamp.Caller && m.sequence == w.Stamp.Sequence })
	switch {
	case w.repeats(standing):
		return standing.At, nil
	case replaced >= 0:
		return marks[replaced].at, nil
	case own && !w.Stamp.follows(standing.Stamp), standing.Stamp.follows(w.Stamp):
		return 0, ErrSuperseded
	case w.Logged && n.Over(w.Meeting, w.Stamp.Entry) && w.Topic == Ended:
		return standing.At, nil
	case w.Logged && n.Over(w.Meeting, w.Stamp.Entry):
		return 0, ErrEnded
	case own && version == standing.At:
		version = standing.Stamp.Over // its caller may have had no reply to its earlier writes
	case w.since() != 0 && slices.ContainsFunc(n.undoneBy(w), func(r Ruling) bool { return n.ruledSince(w.since(), r.Question) }):
		err = ErrOvertaken
	}
	if w.IfSeen && (version > w.Seen || w.Seen > max(standing.At, version, n.credible(now, w.Seen))) {
		return 0, ErrChanged
	}
	return 0, err
}

// Superseded reports whether the register has a later write of the same caller.
func (n *Node) Superseded(now mono.Time, w Write) bool {
	_, err := n.check(now, w)
	return errors.Is(err, ErrSuperseded)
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
	stamp := Stamp{Caller: w.Stamp.Caller, Sequence: w.Stamp.Sequence, IfSeen: w.IfSeen && !w.Logged, Over: over, Entry: w.Stamp.Entry, Committed: w.Logged}
	if w.Topic.outlastsMeetings() {
		stamp.Entry = Entry{}
	}
	if !n.Over(w.Meeting, stamp.Entry) {
		stamp.Known = uint64(n.Lookup(Question{Meeting: w.Meeting, Topic: Ended}).At)
	}
	switch standing, version := n.Register(w.Question, w.Aliases); {
	case w.IfSeen:
		stamp.Over = w.Seen
	case stamp.Caller == 0:
		stamp.Over = 0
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
