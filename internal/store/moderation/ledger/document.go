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
// no other write has. Its own register names them, and is committed with them, so it changes whole or not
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

func (t Topic) outlastsMeetings() bool { return t == Event || t == Access || t == RecordingDeleted }

// lasting says that a ruling is a document's, has some of one, or deletes a recording.
func (r *Ruling) lasting() bool {
	return r.Topic.outlastsMeetings() || r.Topic == Part && r.Value != ""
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

// NameDocument gives the Value of a write of up to MaxDocument bytes. A repeat of a caller's write gets the same. An empty text deletes the document.
func (n *Node) NameDocument(stamp Stamp, text []byte) string {
	if len(text) == 0 {
		return ""
	}
	name := sha256.Sum256(fmt.Appendf(nil, "%d %d %s", cmp.Or(stamp.Caller, n.config.Random.Uint64()), stamp.Sequence, text))
	return fmt.Sprintf("%.8x %d", name, (len(text)+MaxText-1)/MaxText)
}

// DraftDocument is Draft for a write that NameDocument has named. The parts come first.
func (n *Node) DraftDocument(now mono.Time, w Write, text []byte) (Draft, error) {
	d, err := n.Draft(now, w)
	standing := n.Lookup(w.Question)
	if len(d.Rulings) == 0 {
		return d, err
	} else if w.Stamp.Caller != 0 && w.Seen != 0 && w.Seen < standing.At && !w.Stamp.sameCaller(standing.Stamp) {
		return Draft{Version: standing.At}, ErrUnseen // a host restates all of it
	}
	var parts []Ruling
	for i, q := range partsOf(w.Meeting, w.Value) {
		piece := text[i*MaxText : min(len(text), (i+1)*MaxText)]
		parts = append(parts, Ruling{Question: q, Value: string(piece), At: max(d.Version, n.Lookup(q).At+1)})
	}
	d.Rulings = append(parts, d.Rulings...)
	return d, nil
}

// Standing has the ruling that a write would replace, if any, after its document's parts.
func (n *Node) Standing(w Write) (rulings []Ruling) {
	standing, _ := n.Register(w.Question, w.Aliases)
	if standing.namesDocument() {
		for _, q := range partsOf(w.Meeting, standing.Value) {
			rulings = append(rulings, n.Lookup(q))
		}
	}
	return slices.DeleteFunc(append(rulings, standing), func(r Ruling) bool { return r.At == 0 })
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

// DiscardOrphans empties the parts of writes that failed without the log. Those that are older than both documents can be neither's.
func (n *Node) DiscardOrphans(now mono.Time, meeting string) {
	event, access := n.Lookup(Question{Meeting: meeting, Topic: Event}), n.Lookup(Question{Meeting: meeting, Topic: Access})
	for _, r := range n.Rulings(meeting) {
		if r.Topic == Part && r.Value != "" && r.At < min(event.Rank(), access.Rank()) && !event.HasPart(r.Question) && !access.HasPart(r.Question) {
			n.Issue(now, r.emptied(), func([]string, error) {})
		}
	}
}
