package moderation

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/store/moderation/decision"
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
		return Recorded{Version: uint64(version)}
	}
	date, region, _ := strings.Cut(rest, " ")
	started, _ := strconv.ParseInt(date, 10, 64) // only a relay writes it
	generation, private := s.ledger.Began(meeting), s.ledger.Lookup(begun.of(meeting, id)).At != 0
	return Recorded{Info: recording.Info{ID: id, Meeting: meeting, Generation: generation, Region: region, Started: time.UnixMilli(started).UTC(), State: recording.Live, Private: private}, Version: uint64(version)}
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

// replaceRecording is for a caller that reads the register again, and repeats a change that has not been made.
func (s *Store) replaceRecording(meeting string, version uint64, live bool, value string) {
	w := ledger.Write{Question: ledger.Question{Meeting: meeting, Topic: ledger.Recording}, Yes: live, Value: value, Seen: ledger.Date(version), IfSeen: true}
	over := func(Outcome) { s.do(func(mono.Time) { delete(s.replacing, meeting) }) }
	s.do(func(now mono.Time) {
		if !s.replacing[meeting] {
			s.replacing[meeting] = true
			_ = s.begin(now, &deciding{Request: Request{Meeting: meeting}, asked: decision.Request{Write: w}, done: over}, apiPatience) // it has no deadline
		}
	})
}

// tryWrite is for a note, which needs no log.
func (s *Store) tryWrite(w ledger.Write) {
	s.do(func(now mono.Time) { _, _ = s.ledger.Write(now, w, func([]string, error) {}) })
}

// Deleted reports whether a recording has been, in a meeting that the store Knows. That is never forgotten.
func (s *Store) Deleted(meeting, id string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ledger.Lookup(deletionOf(meeting, id)).At != 0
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

// draftRecording gives a start its id, unless the request has one. It goes above every ruling on a sender.
func (s *Store) draftRecording(now mono.Time, w ledger.Write, region string) (ledger.Draft, error) {
	for _, r := range s.ledger.Rulings(w.Meeting) {
		if r.OnParticipant() {
			w.Above = r.At
		}
	}
	var notes []ledger.Ruling
	switch {
	case !w.Yes || w.Value != "":
	case s.recordingOf(now, w.Meeting).ID != "":
		w.Value = s.ledger.Lookup(w.Question).Value
	default:
		_, date := s.ledger.Medians(now)
		started := time.UnixMilli(int64(date))
		id := recording.NewID(started, s.driver.Random.Uint32())
		w.Value, notes = valueOf(id, started, region), s.noteWith(now, w, s.audienceNote(w.Meeting, id))
	}
	d, err := s.ledger.Draft(now, w)
	if len(d.Rulings) > 0 {
		d.Rulings = append(notes, d.Rulings...)
	}
	return s.spendHistory(now, w, d), err
}

// draftStaging starts a recording with an event that is to be recorded and goes live.
func (s *Store) draftStaging(now mono.Time, w ledger.Write, region string) (ledger.Draft, error) {
	d, err := s.ledger.Draft(now, w)
	if event := s.eventOf(w.Meeting); len(d.Rulings) == 0 || w.Yes || event == nil || !event.Record || s.stagingOf(now, w.Meeting).Backstage == 0 {
		return d, err
	}
	start := ledger.Write{Question: ledger.Question{Meeting: w.Meeting, Topic: ledger.Recording}, Yes: true, Stamp: ledger.Stamp{Entry: w.Stamp.Entry}, Logged: w.Logged}
	started, _ := s.draftRecording(now, start, region) // it has no condition
	d.Rulings = append(started.Rulings, d.Rulings...)
	return d, nil
}
