package moderation

import (
	"crypto/sha256"
	"encoding/base64"
	"maps"
	"slices"

	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

// An organiser's events are rulings in a folder, which the ledger takes for a meeting. So one fetch lists them all.

// The types of a Request whose Meeting is a FolderOf, and whose Participant is an event's meeting. Only the API makes one.
const (
	FileEvent   protocol.Type = "file_event"
	UnfileEvent protocol.Type = "unfile_event"
)

// FolderOf has a control character, so no token or path can name it.
func FolderOf(organiser string) string { return "\x00" + digestOf(organiser) }

func digestOf(text string) string {
	sum := sha256.Sum256([]byte(text))
	return base64.RawURLEncoding.EncodeToString(sum[:])
}

// filingOf has a digest in its key, which has no room for the longest name.
func filingOf(folder, meeting string) ledger.Question { return filed.of(folder, digestOf(meeting)) }

// Files reports whether a folder that the store Knows has an event.
func (s *Store) Files(folder, meeting string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ledger.Lookup(filingOf(folder, meeting)).Yes
}

// Unfiled reports whether an event has been taken out of such a folder.
func (s *Store) Unfiled(folder, meeting string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	ruling := s.ledger.Lookup(filingOf(folder, meeting))
	return ruling.At != 0 && !ruling.Yes
}

// Filed lists its events' meetings, the newest first.
func (s *Store) Filed(folder string) (meetings []string) {
	newestFirst := func(a, b ledger.Ruling) int { return int(b.At) - int(a.At) }
	for _, ruling := range slices.SortedFunc(maps.Values(s.notes(filed.of(folder, ""))), newestFirst) {
		if ruling.Yes {
			meetings = append(meetings, ruling.Value)
		}
	}
	return meetings
}

// Overview is how a meeting stands, whoever asks.
type Overview struct {
	Event *protocol.Event // shared, or nil
	// Live says that its audience would not be held back, and Over that it has been held.
	Live, Over bool
}

// Overview is right for a meeting that the store Knows.
func (s *Store) Overview(meeting string) Overview {
	s.mu.Lock()
	defer s.mu.Unlock()
	event := s.eventOf(meeting)
	return Overview{event, s.stagingOf(s.driver.Now(), meeting).Backstage == 0, s.isOver(meeting, event)}
}
