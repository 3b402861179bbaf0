// Package history judges a record of what hosts and callers of the API sent and were told. It knows nothing of how relays
// keep rulings, only what docs/moderation.md and docs/api.md promise: each register is linearizable.
//
//   - A request that is done takes effect once, between its sending and its reply, with a higher version than any before.
//   - One that is refused never does. One with no answer may, at any later time.
//   - A condition or a sequence number refuses exactly the requests that it should.
package history

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/anishathalye/porcupine"

	"trunkline/internal/sys/mono"
)

// Ending is the register of a meeting's endings. A write to it empties all others.
const Ending = "the ending"

// MaxCallers is fewer than a register remembers.
const MaxCallers = 8

// Reply is what a request was told.
type Reply uint8

// The replies.
const (
	Unknown    Reply = iota // or none has come
	Done                    // with the write's version
	Read                    // with the register's value and version
	Changed                 // with the register's version
	Superseded              // likewise
	NotDone                 // for any other reason
)

// Request is one try of a write, or a read.
type Request struct {
	Register string
	Value    string // empty if nothing stands
	Caller   int
	Sequence uint64 // or zero
	Seen     uint64
	IfSeen   bool
	// Host says that the write counts as done if its caller's next has overtaken it.
	Host bool

	Sent, Replied mono.Time
	Reply         Reply
	Version       uint64
}

func (r *Request) String() string {
	reply := [...]string{"unknown", "done", "read", "changed", "superseded", "not done"}[r.Reply]
	return fmt.Sprintf("%d..%d: %s=%q by %d #%d, if %v %d: %s at %d", r.Sent, r.Replied, r.Register, r.Value, r.Caller, r.Sequence, r.IfSeen, r.Seen, reply, r.Version)
}

// Registers is the record.
type Registers struct{ requests []*Request }

// Add notes a request. Its caller fills in the reply later.
func (r *Registers) Add(request *Request) { r.requests = append(r.requests, request) }

// version is exact, or is above least and has been told to nobody.
type version struct {
	least  uint64
	hidden bool
}

func (v version) mayBe(told uint64) bool {
	return v.hidden && told > v.least || !v.hidden && told == v.least
}

func (v version) seenBy(r *Request) bool { return !v.hidden && v.least <= r.Seen }

// register is the model.
type register struct {
	value   string
	version version
	// If the last writer had a sequence, others is the version before that one's run of writes.
	writer    int
	numbered  bool
	others    version
	sequences [MaxCallers]uint64
	made      [MaxCallers]version // by each of those
}

func (s register) step(r *Request, name string) (bool, register) {
	last, own := s.sequences[r.Caller], r.Sequence != 0 && s.numbered && s.writer == r.Caller
	changed := r.IfSeen && !s.version.seenBy(r) && (!own || !s.others.seenBy(r))
	told := func(right bool) (bool, register) {
		right = right && s.version.mayBe(r.Version)
		s.version = version{least: r.Version}
		return right, s
	}
	switch {
	case r.Reply == Read:
		return told(r.Value == s.value || name == Ending)
	case r.Register != name:
		return true, register{version: version{s.version.least, true}, sequences: s.sequences, made: s.made}
	case r.Reply == Superseded:
		return told(r.Sequence < last)
	case r.Reply == Changed:
		return told(changed && (r.Sequence == 0 || r.Sequence > last))
	case r.Sequence != 0 && r.Sequence == last: // a repeat
		return r.Reply == Unknown || s.made[r.Caller].mayBe(r.Version), s
	case r.Sequence != 0 && r.Sequence < last, changed:
		return r.Reply == Unknown || r.Host && r.Sequence < last, s
	}
	next := register{value: r.Value, version: version{s.version.least, true}, writer: r.Caller, numbered: r.Sequence != 0, others: s.version, sequences: s.sequences, made: s.made}
	next.sequences[r.Caller] = r.Sequence
	if own {
		next.others = s.others
	}
	if r.IfSeen {
		next.others = version{least: r.Seen}
	}
	if r.Reply == Done {
		next.version = version{least: r.Version}
	}
	next.made[r.Caller] = next.version
	return r.Reply == Unknown || r.Version > s.version.least, next
}

// overtaken reports whether a host's write may have been acknowledged for its next.
func (r *Registers) overtaken(w *Request) bool {
	return w.Host && slices.ContainsFunc(r.requests, func(next *Request) bool {
		return next.Register == w.Register && next.Caller == w.Caller && next.Sequence > w.Sequence && next.Sent < w.Replied
	})
}

// Check says why a register's requests have no order, or is nil.
func (r *Registers) Check(name string) error {
	var operations []porcupine.Operation
	var listed strings.Builder
	ended := map[[2]uint64]int{} // the tries of one ending are one to other registers
	for _, request := range r.requests {
		writes := request.Reply == Unknown || request.Reply == Done
		if request.Reply == NotDone || request.Register != name && (request.Register != Ending || !writes) {
			continue
		}
		fmt.Fprintf(&listed, "\n\t%v", request)
		o := porcupine.Operation{Input: request, Call: int64(request.Sent), Return: int64(request.Replied)}
		if request.Reply == Unknown || request.Register != name && r.overtaken(request) {
			o.Return = math.MaxInt64
		}
		if id := [2]uint64{uint64(request.Caller), request.Sequence}; request.Register != name && request.Sequence != 0 {
			if first, tried := ended[id]; tried {
				operations[first].Return = min(operations[first].Return, o.Return)
				continue
			}
			ended[id] = len(operations)
		}
		operations = append(operations, o)
	}
	model := porcupine.Model{
		Init: func() any { return register{} },
		Step: func(state, input, _ any) (bool, any) { return state.(register).step(input.(*Request), name) },
	}
	if !porcupine.CheckOperations(model, operations) {
		return fmt.Errorf("the requests on %s are not linearizable:%s", name, &listed)
	}
	return nil
}
