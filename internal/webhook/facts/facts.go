// Package facts makes webhook events from what each relay says has happened on it. It has no I/O.
//
// A stay is the time for which one relay had clients of a meeting, or was a source's home. Its Recorder writes a fact at each
// end of it. A Table folds all relays' facts into runs: stays of one meeting or source, with no long gap between them.
// Each run is a started event and an ended event.
//
//   - Gaps are measured between the facts' dates, so it does not matter when they are folded.
//   - A run starts or ends only at a date up to which every relay has been heard, but for one that has been silent for UnreachedFor.
//     So a shorter fault delays events, and changes none.
//   - The events of one meeting name, and of one source, alternate. A source's lie within a run of its meeting.
//   - A start's id is made from the stay that opened the run, and an end's from the start's.
package facts

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/inspect"
	"trunkline/protocol"
)

// Topic is that of the streams of facts.
const Topic = "facts"

// The types of event.
const (
	MeetingStarted = "meeting.started"
	MeetingEnded   = "meeting.ended"
	SourceStarted  = "source.started"
	SourceEnded    = "source.ended"
)

// Event is the body of one request.
type Event struct {
	// ID is the same on every try, from whichever relay.
	ID      string    `json:"id"`
	Type    string    `json:"type"`
	Time    time.Time `json:"timestamp"`
	Meeting string    `json:"meeting,omitempty"`
	Source  *Source   `json:"source,omitempty"`
	// Presumed marks an end that rests on a relay's silence. What it names may be going on there.
	Presumed bool `json:"presumed,omitempty"`
}

// Source is a sender's camera, microphone or screen.
type Source struct {
	ID          protocol.SourceID `json:"id"`
	Kind        protocol.Kind     `json:"kind,omitempty"` // a run has only the id
	Participant string            `json:"participant,omitempty"`
	Name        string            `json:"name,omitempty"`
}

// Date is in milliseconds of Unix time.
type Date int64

// DateOf converts a time.
func DateOf(t time.Time) Date { return Date(t.UnixMilli()) }

// Add returns the date d later.
func (at Date) Add(d time.Duration) Date { return at + Date(d.Milliseconds()) }

// The kinds of fact. An unknown one is ignored.
const (
	begins = "begins"
	ends   = "ends"
	// moves ends a source's stay, since a later incarnation has another.
	moves = "moves"
	// restates ends all stays of its relay. Those that go on then begin again, under the same numbers. Each stream opens with it.
	restates = "restates"
	// polled says that a stay has been reported by polling.
	polled = "polled"
)

// fact is a record of a stream, in JSON.
type fact struct {
	Kind string `json:"kind"`
	At   Date   `json:"at"`
	// Stay numbers the stays of one boot.
	Stay        uint64  `json:"stay,omitempty"`
	Meeting     string  `json:"meeting,omitempty"`
	Source      *Source `json:"source,omitempty"`
	Incarnation uint32  `json:"incarnation,omitempty"`
}

type subject struct {
	meeting string
	source  protocol.SourceID // zero for the clients
}

// stay is a Recorder's memory of one, with the fact that began it.
type stay struct {
	fact
	about subject
}

func byNumber(a, b *stay) int { return cmp.Compare(a.Stay, b.Stay) }

// Recorder writes one relay's facts.
type Recorder struct {
	write func(record []byte) error
	open  map[subject]*stay
	stays uint64
	owes  bool // a restatement
}

// NewRecorder returns the Recorder of a relay that has just started. write appends to its stream.
func NewRecorder(write func(record []byte) error) *Recorder {
	return &Recorder{write: write, open: map[subject]*stay{}, owes: true}
}

// Record writes a change. While the stream refuses, it keeps only what is going on, for Flush.
func (r *Recorder) Record(at Date, change inspect.Change) error {
	err := r.Flush(at)
	about, f := subject{meeting: change.Meeting}, fact{Kind: begins, At: at, Meeting: change.Meeting}
	if s := change.Source; s != nil {
		about.source, f.Source, f.Incarnation = s.ID, &Source{s.ID, s.Kind, s.Participant, s.Name}, s.Incarnation
	}
	switch begun := r.open[about]; {
	case change.Here == (begun != nil):
		return err
	case change.Here:
		r.stays++
		f.Stay = r.stays
		r.open[about] = &stay{fact: f, about: about}
	default:
		delete(r.open, about)
		f = fact{Kind: ends, At: at, Stay: begun.Stay, Meeting: change.Meeting}
		if change.Moved {
			f.Kind = moves
		}
	}
	if err != nil {
		return err
	}
	return r.append(f)
}

// Restate has the next Flush write all that is going on, for a reporter that lacks facts which have been trimmed.
func (r *Recorder) Restate() { r.owes = true }

// Flush writes the restatement that is owed, if any. Call it now and then.
func (r *Recorder) Flush(at Date) error {
	if !r.owes {
		return nil
	}
	if err := r.append(fact{Kind: restates, At: at}); err != nil {
		return err
	}
	for _, s := range slices.SortedFunc(maps.Values(r.open), byNumber) {
		if err := r.append(s.fact); err != nil {
			return err
		}
	}
	return nil
}

func (r *Recorder) append(f fact) error {
	record, _ := json.Marshal(f) // it is plain data
	err := r.write(record)
	r.owes = err != nil
	return err
}
