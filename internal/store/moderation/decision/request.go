package decision

import (
	"errors"
	"slices"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
)

// Why a request has no verdict.
var (
	ErrUnavailable = errors.New("most of the cluster's voters are out of reach, or have no leader yet, so nothing was done: repeat it")
	ErrBusy        = errors.New("the leader could not get to this in time, so nothing was done: repeat it")
	ErrUnknown     = errors.New("this relay cannot say whether that was done: repeat it with the same sequence")
	// ErrIdle leaves the request to its own relay.
	ErrIdle = errors.New("a relay of an earlier release is a member, so the log is idle")
)

// Request asks for a change, or with Read for all that its Meeting has.
type Request struct {
	ledger.Write
	Read     bool
	Document []byte
	// Region is the asking relay's.
	Region string
	// Known is the highest version that the caller has seen in the meeting.
	Known ledger.Date
}

// Answer is a verdict.
type Answer struct {
	// Version is that of the change, or with a refusal the register's.
	Version ledger.Date
	// Rulings are what the asking relay may lack.
	Rulings []ledger.Ruling
	Err     error
	// JudgedAt is no earlier than the change was dated.
	JudgedAt mono.Time
}

// conflicts reports whether either of two changes could alter the other's verdict. Only a ruling on a participant leaves its meeting to others.
func (r *Request) conflicts(other *Request) bool {
	switch {
	case r.Read || other.Read || r.Meeting != other.Meeting:
		return false
	case !r.OnParticipant() || !other.OnParticipant():
		return true
	}
	return r.Topic == other.Topic && (other.names(r.Participant) || slices.ContainsFunc(r.Aliases, other.names))
}

func (r *Request) names(name string) bool {
	return name == r.Participant || slices.Contains(r.Aliases, name)
}

// requestID is the same in each attempt.
type requestID struct{ boot, number uint64 }

func (id requestID) append(w pack.Writer) pack.Writer { return w.Uint64(id.boot).Uint(id.number) }

func readID(r *pack.Reader) requestID { return requestID{r.Uint64(), r.Uint()} }

// office is a leader's time in one term.
type office struct{ generation, log, term uint64 }

func (o office) append(w pack.Writer) pack.Writer {
	return w.Uint(o.generation).Uint64(o.log).Uint(o.term)
}

func readOffice(r *pack.Reader) office { return office{r.Uint(), r.Uint64(), r.Uint()} }

func (o office) after(other office) bool {
	return o.generation > other.generation || o.generation == other.generation && (o.log != other.log || o.term > other.term)
}

// body is all but the times.
func (r *Request) body() []byte {
	w := pack.Writer{}.Bool(r.Read).Bytes(r.Document).Text(r.Region).Uint(uint64(r.Known))
	return r.Append(w)
}

func (r *Request) readBody(body []byte) bool {
	from := pack.NewReader(body)
	r.Read, r.Document, r.Region, r.Known = from.Bool(), from.Bytes(), from.Text(), ledger.Date(from.Uint())
	r.Write.Read(&from)
	return from.OK()
}

// appendAge writes an instant as another relay can use it. Zero stays zero.
func appendAge(w pack.Writer, now, at mono.Time) pack.Writer {
	return w.Bool(at != 0).Int(int64(now.Sub(at) / time.Microsecond))
}

func readAge(r *pack.Reader, now mono.Time) mono.Time {
	if set, age := r.Bool(), r.Int(); set {
		return max(1, now.Add(-time.Duration(age)*time.Microsecond))
	}
	return 0
}

// The first byte of an answer.
const (
	answerMoved = iota // that office is over, and the next knows the outcome
	answerDone
	answerRefused
)

// refusal is another relay's error.
type refusal struct {
	text string
	kind error
}

func (r refusal) Error() string { return r.text }

func (r refusal) Unwrap() error { return r.kind }

func (n *Node) refusals() []error {
	return append([]error{ErrUnavailable, ErrBusy, ErrUnknown}, n.config.Refusals...)
}

func (n *Node) encode(now mono.Time, a Answer) []byte {
	if a.Err == nil {
		return ledger.AppendRulings(appendAge(pack.Writer{answerDone}.Uint(uint64(a.Version)), now, a.JudgedAt), a.Rulings)
	}
	kind := slices.IndexFunc(n.refusals(), func(kind error) bool { return errors.Is(a.Err, kind) })
	return pack.Writer{answerRefused}.Uint(uint64(a.Version)).Uint(uint64(kind + 1)).Text(a.Err.Error())
}

// decode reports false unless there is a verdict.
func (n *Node) decode(now mono.Time, text []byte) (a Answer, ok bool) {
	r := pack.NewReader(text)
	switch r.Byte() {
	case answerDone:
		a.Version, a.JudgedAt = ledger.Date(r.Uint()), readAge(&r, now)
		a.Rulings = ledger.ReadRulings(&r)
	case answerRefused:
		a.Version = ledger.Date(r.Uint())
		kinds := append([]error{nil}, n.refusals()...)
		if kind, text := r.Uint(), r.Text(); kind < uint64(len(kinds)) {
			a.Err = refusal{text, kinds[kind]}
		} else {
			a.Err = refusal{text: text}
		}
	default:
		return a, false
	}
	return a, r.OK()
}
