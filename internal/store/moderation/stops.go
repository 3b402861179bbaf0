package moderation

import (
	"fmt"
	"strconv"
	"strings"

	"trunkline/internal/recording"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
)

// A version is the date of a draft, whose commit may come much later. So a decision that stops a recording carries a note,
// and each leader that sees it committed adds another, of that moment. No stop is confirmed before such a moment.

// stopped is followed by an id and a space, and in a leader's note by its date. Its value is the stop's version.
const stopped noteKind = "\x12"

// draftStop adds the first note to the draft of a stop or an ending.
func (s *Store) draftStop(now mono.Time, w ledger.Write, d ledger.Draft) ledger.Draft {
	if id := s.recordingOf(now, w.Meeting).ID; id != "" && w.Logged && len(d.Rulings) > 0 {
		note := ledger.Write{Question: stopped.of(w.Meeting, id+" "), Value: fmt.Sprint(d.Version)}
		d.Rulings = append(s.noteWith(now, w, note), d.Rulings...)
	}
	return d
}

// dateStops is decision.Config's Committed.
func (s *Store) dateStops(now mono.Time, committed []ledger.Ruling) (notes []ledger.Ruling) {
	for _, r := range committed {
		if r.Topic == ledger.RecordingDeleted && strings.HasPrefix(r.Participant, string(stopped)) {
			_, r.At = s.ledger.Medians(now)
			r.Participant += fmt.Sprint(r.At)
			notes = append(notes, r)
		}
	}
	return notes
}

// Stop says that the decision of some Version was in force by a Date.
type Stop struct{ Version, Date uint64 }

// Stops lists the leaders' notes on a recording. They may come after the decision does.
func (s *Store) Stops(info recording.Info) (stops []Stop) {
	for date, note := range s.notes(stopped.of(info.Meeting, info.ID+" ")) {
		if date != "" {
			version, _ := strconv.ParseUint(note.Value, 10, 64) // only a relay writes it
			stops = append(stops, Stop{version, uint64(note.At)})
		}
	}
	return stops
}

// StopIsLogged is false if a meeting's last stop or ending was made while the log was idle, and so was in force at once.
func (s *Store) StopIsLogged(meeting string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := s.ledger.Lookup(ledger.Question{Meeting: meeting, Topic: ledger.Recording})
	if last.Yes {
		last = s.ledger.Lookup(ledger.Question{Meeting: meeting, Topic: ledger.Ended})
	}
	return last.Stamp.Committed
}
