package ledger

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"trunkline/internal/sys/mono"
)

// A document is a value that is too long for a register. Its bytes are in registers of the Part topic, under a name that
// no other write has. Its own register names them, and is written only once they are saved, so it changes whole or not
// at all. The parts of a document that has lost to another are emptied, and logs rewritten. A document never lapses.

// MaxDocument is in bytes.
const MaxDocument = 16 << 10

// Why a document is not written or read.
var (
	ErrPartsUnsaved = errors.New("too few relays are in reach to save this, so nothing was done")
	ErrUnseen       = errors.New("somebody else has just changed this, so nothing was done: look at it, and save again")
	ErrPartsMissing = errors.New("this relay does not have all of that yet: ask again")
)

func (r *Ruling) namesDocument() bool { return r.Topic == Event || r.Topic == Access }

// lasting says that a ruling is a document's, has some of one, or deletes a recording.
func (r *Ruling) lasting() bool {
	return r.namesDocument() || r.Topic == RecordingDeleted || r.Topic == Part && r.Value != ""
}

// partsOf takes a document's value: a name, a space and a count. A control character keeps each key from being a participant's.
func partsOf(meeting, value string) []Question {
	name, stated, _ := strings.Cut(value, " ")
	count, _ := strconv.ParseUint(stated, 10, 8) // or none
	parts := make([]Question, count)
	for i := range parts {
		parts[i] = Question{meeting, "\x00" + name + strconv.Itoa(i), Part}
	}
	return parts
}

// HasPart reports whether a register holds some of this ruling's document.
func (r *Ruling) HasPart(part Question) bool {
	return slices.Contains(partsOf(r.Meeting, r.Value), part)
}

// Document gives the one that a ruling names. It is empty if there is none.
func (n *Node) Document(r Ruling) (text []byte, err error) {
	for _, part := range partsOf(r.Meeting, r.Value) {
		piece := n.Lookup(part).Value
		if piece == "" {
			return nil, ErrPartsMissing
		}
		text = append(text, piece...)
	}
	return text, nil
}

// WriteDocument is Write for a text of up to MaxDocument bytes. An empty one deletes the document.
func (n *Node) WriteDocument(now mono.Time, w Write, text []byte, done func(version Date, unreached []string, err error)) error {
	if len(text) > 0 { // a repeat of a caller's write gets the same name
		name := sha256.Sum256(fmt.Appendf(nil, "%d %d %s", cmp.Or(w.Stamp.Caller, n.config.Random.Uint64()), w.Stamp.Sequence, text))
		w.Value = fmt.Sprintf("%.8x %d", name, (len(text)+MaxText-1)/MaxText)
	}
	if _, err := n.check(now, w); err != nil {
		return err
	}
	if standing := n.Lookup(w.Question); w.Stamp.Caller != 0 && w.Seen != 0 && w.Seen < standing.At && !w.Stamp.sameCaller(standing.Stamp) {
		return ErrUnseen // a host restates all of it
	}
	w.Arrived = cmp.Or(w.Arrived, now)
	parts := partsOf(w.Meeting, w.Value)
	waiting, failed := len(parts)+1, false
	saved := func(_ []string, err error) {
		waiting, failed = waiting-1, failed || err != nil
		if waiting == 0 && failed {
			done(0, nil, ErrPartsUnsaved)
		} else if waiting == 0 {
			n.sequels = append(n.sequels, func(now mono.Time) { n.replaceDocument(now, w, done) })
		}
	}
	for i, piece := range slices.Collect(slices.Chunk(text, MaxText)) {
		at := max(n.Date(now), n.Lookup(parts[i]).At+1, n.Lookup(w.Question).At+1)
		n.Issue(now, Ruling{Question: parts[i], Value: string(piece), At: at}, saved)
	}
	saved(nil, nil)
	return nil
}

// replaceDocument writes the register of a document whose parts are saved.
func (n *Node) replaceDocument(now mono.Time, w Write, done func(Date, []string, error)) {
	replaced := n.Lookup(w.Question).Value
	tidy := func(now mono.Time) {
		for _, q := range partsOf(w.Meeting, replaced) {
			if part := n.Lookup(q); part.At != 0 && part.Value == "" { // an earlier release must be told
				n.Issue(now, part, func([]string, error) {})
			}
		}
		n.discardOrphans(now, w.Meeting)
	}
	var version Date
	version, err := n.Write(now, w, func(unreached []string, err error) {
		if err == nil {
			n.sequels = append(n.sequels, tidy)
		}
		done(version, unreached, err)
	})
	if err != nil {
		done(version, nil, err)
	}
}

// discardLosers empties the parts of those documents that do not stand. Every relay that has seen both works out the same.
func (n *Node) discardLosers(documents ...Ruling) {
	for _, d := range documents {
		if d.Value == n.Lookup(d.Question).Value {
			continue
		}
		for _, q := range partsOf(d.Meeting, d.Value) {
			if part := n.Lookup(q); part.Value != "" {
				n.learn(part.emptied())
			}
		}
	}
}

func (r *Ruling) emptied() Ruling { return Ruling{Question: r.Question, At: r.At + 1} }

// discardOrphans empties the parts of writes that failed. Those that are older than both documents can be neither's.
func (n *Node) discardOrphans(now mono.Time, meeting string) {
	event, access := n.Lookup(Question{Meeting: meeting, Topic: Event}), n.Lookup(Question{Meeting: meeting, Topic: Access})
	for _, r := range n.Rulings(meeting) {
		if r.Topic == Part && r.Value != "" && r.At < min(event.Rank(), access.Rank()) && !event.HasPart(r.Question) && !access.HasPart(r.Question) {
			n.Issue(now, r.emptied(), func([]string, error) {})
		}
	}
}
