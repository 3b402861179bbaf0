package moderation

import (
	"fmt"
	"strings"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/store/moderation/ledger"
)

// The ledger notes for good that each recording was made, so one whose copies are all out of reach is not taken for none.
// A note has the topic of deletions, which every release keeps, and a key of its own, so it never undoes one.
// Its value is the generation, the start in Unix milliseconds and the region, parted by spaces.

const notePrefix = "\x01"

func noteOf(meeting, id string) ledger.Question {
	return ledger.Question{Meeting: meeting, Participant: notePrefix + id, Topic: ledger.RecordingDeleted}
}

// Noted reports whether this cluster has made a recording, in a meeting that the store Knows.
func (s *Store) Noted(meeting, id string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ledger.Lookup(noteOf(meeting, id)).At != 0
}

// NoteRecording does nothing if it is Noted.
func (s *Store) NoteRecording(info recording.Info) {
	if !s.Noted(info.Meeting, info.ID) {
		s.tryWrite(ledger.Write{Question: noteOf(info.Meeting, info.ID), Value: fmt.Sprintf("%d %d %.64s", info.Generation, info.Started.UnixMilli(), info.Region)})
	}
}

// NotedRecordings lists them all, with those that have been deleted.
func (s *Store) NotedRecordings(meeting string) (noted []recording.Info) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.ledger.Rulings(meeting) {
		if id, is := strings.CutPrefix(r.Participant, notePrefix); is && r.Topic == ledger.RecordingDeleted {
			info, started := recording.Info{ID: id, Meeting: meeting}, int64(0)
			_, _ = fmt.Sscan(r.Value, &info.Generation, &started, &info.Region) // only a relay writes it
			info.Started = time.UnixMilli(started).UTC()
			noted = append(noted, info)
		}
	}
	return noted
}
