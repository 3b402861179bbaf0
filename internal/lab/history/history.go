// Package history judges a record of what hosts and callers of the API sent and were told. It knows nothing of how relays
// keep rulings, only what docs/moderation.md and docs/api.md promise:
//
//   - What stands was asked for, and was not refused.
//   - No acknowledged write is lost to one that it is known to follow.
//
// A write follows its caller's lower sequence numbers, the versions that it has seen, the writes that every relay had
// acknowledged before it was sent, and the conditional writes that named an older version than its own.
package history

import (
	"fmt"
	"slices"

	"trunkline/internal/sys/mono"
)

// Ending is the register of a meeting's endings. A write to it empties all others.
const Ending = "the ending"

// Write is one request, and its reply if one came.
type Write struct {
	Register, Value string
	Caller          string
	Sequence        uint64 // or zero
	Seen            uint64
	IfSeen          bool
	Sent            mono.Time
	// Delivered says that a relay has read it, and Refused that it has replied that nothing was done.
	Delivered, Refused bool
	Acknowledged       mono.Time // or zero
	Version            uint64    // if it is acknowledged
	Reached            bool      // every relay had it by then
}

func (w *Write) String() string {
	return fmt.Sprintf("%s=%s (%s #%d, seen %d, version %d)", w.Register, w.Value, w.Caller, w.Sequence, w.Seen, w.Version)
}

// Reading is what a relay says of a register. Its Value is empty if nothing stands.
type Reading struct {
	Value   string
	Version uint64
}

// Registers is the record.
type Registers struct{ writes []*Write }

// Add notes a write. Its caller fills in the reply later.
func (r *Registers) Add(w *Write) { r.writes = append(r.writes, w) }

// supersedes reports whether w is a later write of the same caller.
func (w *Write) supersedes(other *Write) bool {
	return w.Caller == other.Caller && other.Sequence != 0 && w.Sequence > other.Sequence && w.Register == other.Register
}

// follows leaves out the caller's own order.
func (w *Write) follows(other *Write) bool {
	switch {
	case w == other || w.Acknowledged == 0 || other.supersedes(w):
		return false
	case other.Acknowledged != 0 && other.Reached && other.Acknowledged < w.Sent && !w.IfSeen:
		return true
	case other.Acknowledged != 0 && w.Seen >= other.Version && (w.Register == other.Register || !w.IfSeen):
		return true
	}
	return other.IfSeen && other.Register != Ending && !w.IfSeen && w.Version > other.Seen
}

// Check says why a register may not read so once all relays have heard each other, or is nil.
func (r *Registers) Check(register string, reading Reading) error {
	var made []*Write // maybe
	for _, w := range r.writes {
		if w.Delivered && !w.Refused && (w.Register == register || w.Register == Ending) {
			made = append(made, w)
		}
	}
	// A host's request that its next has overtaken is acknowledged, and not made.
	surelyMade := slices.DeleteFunc(slices.Clone(made), func(w *Write) bool {
		return slices.ContainsFunc(made, func(next *Write) bool { return next.supersedes(w) && next.Sent < w.Acknowledged })
	})
	overruled := func(w *Write) bool {
		return slices.ContainsFunc(surelyMade, func(later *Write) bool { return later.follows(w) })
	}
	var standing []*Write // that may
	for _, w := range made {
		if w.Register == register && w.Acknowledged != 0 && w.Version > reading.Version {
			return fmt.Errorf("%v was acknowledged, and the version is only %d", w, reading.Version)
		}
		if slices.ContainsFunc(made, func(later *Write) bool { return later.Acknowledged != 0 && later.supersedes(w) }) {
			continue
		}
		// A write that was acknowledged in a cut competes with strangers' on behalf of its caller's latest.
		competes := func(earlier *Write) bool {
			return w.supersedes(earlier) && earlier.Acknowledged != 0 && !earlier.Reached && !overruled(earlier)
		}
		if !overruled(w) || slices.ContainsFunc(made, competes) {
			standing = append(standing, w)
		}
	}
	matches := func(w *Write) bool {
		return w.Register == Ending && reading.Value == "" || w.Register == register && w.Value == reading.Value
	}
	acknowledged := slices.ContainsFunc(made, func(w *Write) bool { return w.Acknowledged != 0 })
	if slices.ContainsFunc(standing, matches) || reading.Value == "" && !acknowledged {
		return nil
	}
	return fmt.Errorf("%s reads %q at version %d, and only these may stand: %v", register, reading.Value, reading.Version, standing)
}
