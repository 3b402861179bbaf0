package facts

import (
	"errors"
	"maps"
	"math"
	"strconv"
	"strings"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/stream"
	"trunkline/protocol"
)

const (
	// EmptyFor is how long a meeting is empty before it has ended. That outlasts a failover or a reload.
	EmptyFor = 5 * time.Second
	// GoneFor is the same for a source, which may be between two homes until then.
	GoneFor = 2 * time.Second
	// UnreachedFor is how long a relay that is not heard is taken to have what it last had.
	UnreachedFor = 30 * time.Second
	// maxPast bounds the ended runs that are kept for the late facts of a relay that stays away.
	maxPast = 16384

	never Date = math.MaxInt64
)

// Table is what the fold remembers. It is saved and copied as JSON. So is a change to it, in which null deletes.
type Table struct {
	// Spans are by meeting, and then by key.
	Spans map[string]map[string]*span `json:"spans,omitempty"`
	// Cursors say how far each stream has been folded.
	Cursors map[Writer]*cursor `json:"cursors,omitempty"`
	// Lost says when each relay that is out of reach was last in it. In a change, zero deletes.
	Lost map[cluster.RelayID]Date `json:"lost,omitempty"`
	// At is the date of the last change.
	At Date `json:"at"`
	// Before is the date of the last event that was made by polling, or zero.
	Before Date `json:"before,omitempty"`

	// What the last fold has left for the next. See Fold.unsettled.
	unsettled map[string]bool
	boots     map[cluster.RelayID]uint64
}

// Writer is one boot of a relay.
type Writer struct {
	Relay cluster.RelayID
	Boot  uint64
}

// WriterOf names a stream's writer.
func WriterOf(id stream.ID) Writer { return Writer{id.Relay, id.Boot} }

func (w Writer) String() string {
	return strconv.FormatUint(uint64(w.Relay), 36) + "." + strconv.FormatUint(w.Boot, 36)
}

// MarshalText lets it be a key in JSON.
func (w Writer) MarshalText() ([]byte, error) { return []byte(w.String()), nil }

// UnmarshalText undoes MarshalText.
func (w *Writer) UnmarshalText(text []byte) error {
	left, right, _ := strings.Cut(string(text), ".")
	relay, badRelay := strconv.ParseUint(left, 36, 32)
	boot, badBoot := strconv.ParseUint(right, 36, 64)
	*w = Writer{cluster.RelayID(relay), boot}
	return errors.Join(badRelay, badBoot)
}

type cursor struct {
	At stream.Cursor `json:"at"`
	// Gap says that the table may lack stays, as when facts were trimmed unseen, and that the writer has not restated since.
	Gap bool `json:"gap,omitempty"`
	// Forgotten is the date up to which the writer's open stays were reported, when it left the cluster.
	Forgotten Date `json:"forgotten,omitempty"`
}

// state is a span's. Its numbers are saved.
type state uint8

const (
	staying state = iota
	// presumed is a stay that has been closed for its relay's silence.
	presumed
	// dormant is such a stay once it is part of a run. It is taken up again from Until, if its relay comes back.
	dormant
	// running and past are runs, before and after their ended event.
	running
	past
)

// span is a stay or a run. One that is in a table never changes.
type span struct {
	State       state   `json:"is,omitempty"`
	Source      *Source `json:"src,omitempty"` // nil for a meeting
	Incarnation uint32  `json:"inc,omitempty"`
	From        Date    `json:"on"`
	// Until is zero for a stay that is open. What begins by Due continues it.
	Until Date `json:"off,omitempty"`
	Due   Date `json:"due,omitempty"`

	// Of a stay: its relay, how often it has been taken up again, and whether a poller has reported it.
	Writer Writer `json:"by,omitzero"`
	Round  int64  `json:"round,omitempty"`
	Polled bool   `json:"polled,omitempty"`
	// Cut says that its relay's restart has closed it.
	Cut bool `json:"cut,omitempty"`
	// Guessed says that a merge has closed it, for want of its relay's word.
	Guessed bool `json:"guessed,omitempty"`
	// Of a run: the end of its started event's id, that event's date, and the latest date of its sources' events.
	StartID string `json:"id,omitempty"`
	StartAt Date   `json:"at,omitempty"`
	Latest  Date   `json:"last,omitempty"`
	// Step is that of the fold that started a run. An earlier release drops it.
	Step uint64 `json:"step,omitempty"`
}

func (s *span) sourceID() protocol.SourceID {
	if s.Source == nil {
		return 0
	}
	return s.Source.ID
}

// takeUpAt is for a stay whose rounds have been forgotten. The date is above them all, so its next start has a new id.
func (s *span) takeUpAt(at Date) { s.From, s.Round = at, int64(at) }

func (s *span) isStay() bool { return s.State == staying || s.State == presumed }

func (s *span) isOpen() bool { return s.State == staying && s.Until == 0 }

func (s *span) due() Date {
	if s.isOpen() {
		return never
	}
	return s.Due
}

// Cursor is how far a stream has been folded, and whether its writer should restate.
func (t *Table) Cursor(of Writer) (at stream.Cursor, gap bool) {
	c := t.cursorOf(of)
	return c.At, c.Gap
}

func (t *Table) cursorOf(writer Writer) cursor {
	if c := t.Cursors[writer]; c != nil {
		return *c
	}
	return cursor{}
}

func (t *Table) askToRestate(writer Writer, forgotten Date) *cursor {
	c := t.cursorOf(writer)
	c.Gap, c.Forgotten = true, max(c.Forgotten, forgotten)
	t.setCursor(writer, &c)
	return &c
}

// Size counts its entries.
func (t *Table) Size() int {
	size := len(t.Cursors) + len(t.Lost)
	for _, spans := range t.Spans {
		size += len(spans)
	}
	return size
}

// Apply takes a change.
func (t *Table) Apply(change *Table) {
	t.At, t.unsettled = change.At, nil
	for meeting, spans := range change.Spans {
		for key, s := range spans {
			t.set(meeting, key, s)
			t.tidy(meeting, key)
		}
	}
	for writer, c := range change.Cursors {
		t.setCursor(writer, c)
		if c == nil {
			delete(t.Cursors, writer)
		}
	}
	t.applyLost(change.Lost)
}

func (t *Table) applyLost(change map[cluster.RelayID]Date) {
	if t.Lost == nil {
		t.Lost = map[cluster.RelayID]Date{}
	}
	maps.Copy(t.Lost, change)
	maps.DeleteFunc(t.Lost, func(_ cluster.RelayID, at Date) bool { return at == 0 })
}

func (t *Table) set(meeting, key string, s *span) {
	if t.Spans == nil {
		t.Spans = map[string]map[string]*span{}
	}
	if t.Spans[meeting] == nil {
		t.Spans[meeting] = map[string]*span{}
	}
	t.Spans[meeting][key] = s
}

// tidy removes a span that has been set to nil.
func (t *Table) tidy(meeting, key string) {
	if t.Spans[meeting][key] == nil {
		delete(t.Spans[meeting], key)
	}
	if len(t.Spans[meeting]) == 0 {
		delete(t.Spans, meeting)
	}
}

func (t *Table) setCursor(of Writer, c *cursor) {
	if t.Cursors == nil {
		t.Cursors = map[Writer]*cursor{}
	}
	t.Cursors[of] = c
}
