package moderation

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A meeting's Recording register names the recording that is live: its id, its start in Unix milliseconds and its region,
// parted by spaces. A start while one is live changes only the version. An ending or a deletion stops it.

// DeleteRecording is the type of a Request whose Participant is a recording's id. Only the API makes one.
const DeleteRecording protocol.Type = "delete_recording"

// Recorded is a meeting's live recording. Its ID is empty if there is none.
type Recorded struct {
	recording.Info
	Version uint64
	// Abandoned says that the last one was stopped by a recorder that saw nobody, and not by a host.
	Abandoned bool
	// Deleted names the one that would be live, had it not been deleted.
	Deleted string
}

// abandoned is the value of such a stop.
const abandoned = "abandoned"

func deletionOf(meeting, id string) ledger.Question {
	return ledger.Question{Meeting: meeting, Participant: "\x00" + id, Topic: ledger.RecordingDeleted} // no participant has a control character
}

// Recording is right for a meeting that the store Knows.
func (s *Store) Recording(meeting string) Recorded {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.recordingOf(s.driver.Now(), meeting)
}

func (s *Store) recordingOf(now mono.Time, meeting string) Recorded {
	ruling, version := s.ledger.Register(ledger.Question{Meeting: meeting, Topic: ledger.Recording}, nil)
	id, rest, _ := strings.Cut(ruling.Value, " ")
	if !ruling.Yes || !s.stands(now, ruling) {
		return Recorded{Version: uint64(version), Abandoned: ruling.Value == abandoned && s.stands(now, ruling)}
	}
	if s.ledger.Lookup(deletionOf(meeting, id)).Yes {
		return Recorded{Version: uint64(version), Deleted: id}
	}
	date, region, _ := strings.Cut(rest, " ")
	started, _ := strconv.ParseInt(date, 10, 64) // only a relay writes it
	generation := s.ledger.Began(meeting)
	return Recorded{Info: recording.Info{ID: id, Meeting: meeting, Generation: generation, Region: region, Started: time.UnixMilli(started).UTC(), State: recording.Live}, Version: uint64(version)}
}

func valueOf(id string, started time.Time, region string) string {
	return fmt.Sprintf("%s %d %.64s", id, started.UnixMilli(), region)
}

// AbandonRecording stops the recording of a meeting that seems empty, unless its register has changed since a version.
func (s *Store) AbandonRecording(meeting string, version uint64) {
	s.replaceRecording(meeting, version, false, abandoned)
}

// RepeatStop stops a recording for a host whose stop of that version the ledger lacks.
func (s *Store) RepeatStop(meeting string, version uint64) {
	s.replaceRecording(meeting, version, false, "")
}

// ResumeRecording overrules the version that has Abandoned a recording.
func (s *Store) ResumeRecording(info recording.Info, version uint64) {
	s.replaceRecording(info.Meeting, version, true, valueOf(info.ID, info.Started, info.Region))
}

func (s *Store) replaceRecording(meeting string, version uint64, live bool, value string) {
	s.tryWrite(ledger.Write{Question: ledger.Question{Meeting: meeting, Topic: ledger.Recording}, Yes: live, Value: value, Seen: ledger.Date(version), IfSeen: true})
}

// tryWrite is for a caller that reads the register again, and repeats a write that has not been made.
func (s *Store) tryWrite(w ledger.Write) {
	s.do(func(now mono.Time) { _, _ = s.ledger.Write(now, w, func([]string, error) {}) })
}

// Deleted reports whether a recording has been, in a meeting that the store Knows. That is never forgotten.
func (s *Store) Deleted(meeting, id string) bool { return s.DeletedAt(meeting, id) != 0 }

// DeletedAt is the version of that deletion, or zero.
func (s *Store) DeletedAt(meeting, id string) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return uint64(s.ledger.Lookup(deletionOf(meeting, id)).At)
}

// Serves reports whether a meeting has a client here.
func (s *Store) Serves(meeting string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ledger.Users(meeting) > 0
}

// SetCopies has a meeting's hosts told protocol.Recording.Copies. A negative number forgets it.
func (s *Store) SetCopies(meeting, id string, copies int) {
	s.do(func(mono.Time) {
		switch told := s.copies[id]; {
		case copies < 0:
			delete(s.copies, id)
		case told == nil || *told != copies:
			s.copies[id] = &copies
			s.tell(func(w Watcher) { w.Ruled(meeting, "") })
		}
	})
}

// toldRecording is zero unless the meeting is being recorded. The caller holds the lock.
func (s *Store) toldRecording(meeting string, role protocol.Role) protocol.Recording {
	told := protocol.Recording{ID: s.recordingOf(s.driver.Now(), meeting).ID}
	if role == protocol.Host {
		told.Copies = s.copies[told.ID]
	}
	return told
}

// tellRecorders needs the lock.
func (s *Store) tellRecorders(meeting string) {
	if s.config.Recorded != nil {
		s.config.Recorded(meeting, nil)
	}
}

// startRecording is begin for a StartRecording.
func (s *Store) startRecording(now mono.Time, w ledger.Write, done func(Outcome)) error {
	if older := s.ledger.Older(ledger.Recording); len(older) > 0 {
		return fmt.Errorf("%w: these relays could not tell their people of a recording, so upgrade them or take them out: %s", ErrInvalid, strings.Join(older, ", "))
	}
	var outcome Outcome
	awaited := 1
	arrive := func(mono.Time) {
		awaited--
		if awaited == 0 {
			s.answer(done, outcome)
		}
	}
	fresh := s.recordingOf(now, w.Meeting).ID == ""
	w.Value = s.ledger.Lookup(w.Question).Value
	if fresh {
		_, date := s.ledger.Medians(now)
		started := time.UnixMilli(int64(date))
		id := recording.NewID(started, s.driver.Random.Uint32())
		w.Value = valueOf(id, started, s.config.Region)
		s.noteAudience(now, w.Meeting, id)
	}
	version, err := s.ledger.Write(now, w, func(unreached []string, err error) {
		outcome.Unreached, outcome.Err = unreached, err
		arrive(now)
	})
	outcome.Version = uint64(version)
	if err == nil && fresh && s.config.Recorded != nil {
		awaited++
		s.config.Recorded(w.Meeting, func() { s.do(arrive) })
	}
	return err
}

// recordsOnGoingLive reports whether a write takes an event live that is to be recorded.
func (s *Store) recordsOnGoingLive(now mono.Time, w ledger.Write) bool {
	if w.Topic != ledger.Backstage || w.Yes || s.stagingOf(now, w.Meeting).Backstage == 0 {
		return false
	}
	event := s.eventOf(w.Meeting)
	return event != nil && event.Record
}

func (s *Store) recordEvent(now mono.Time, meeting string) {
	live := s.ledger.Lookup(ledger.Question{Meeting: meeting, Topic: ledger.Backstage})
	start := ledger.Write{Question: ledger.Question{Meeting: meeting, Topic: ledger.Recording}, Yes: true, Stamp: ledger.Stamp{Entry: live.Stamp.Entry}}
	if err := s.startRecording(now, start, func(Outcome) {}); err != nil {
		s.config.Log.Error("an event has gone live, and is not being recorded", "meeting", meeting, "error", err)
	}
}
