package moderation

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// The ledger keeps notes on recordings for good, since it outlives their holders' disks.
// A note has the topic of deletions, which every release keeps, and a key of its own, so it never undoes one.

// noteKind begins a note's key.
type noteKind string

const (
	// deleted is followed by an id. It is no note, but the deletion.
	deleted noteKind = "\x00"
	// made is followed by an id, so that a recording whose copies are all out of reach is not taken for none. Its value is the
	// generation, the start in Unix milliseconds and the region, parted by spaces. Yes says that it has expired.
	made noteKind = "\x01"
	// takenUp is followed by an id, a space, and a window that was recorded, though no disk may show that.
	takenUp noteKind = "\x02"
	// retracted is followed by the id of a caption that has been deleted.
	retracted noteKind = "\x03"
	// traced is followed by an id, a space, a window and a source. Its value is a recording.Trace.
	traced noteKind = "\x04"
	// Release 0e3df26c wrote notes of the kind "\x05" too.

	// lost is followed by the id of a recording that has lost every copy. Yes says that the webhook has heard.
	lost noteKind = "\x06"
	// hosting is followed by an id, a space, and a source that was a host's. Source zero says that its recorders note those.
	hosting noteKind = "\x07"
	// dropped is followed by an id, a space, and the date at which a copy was begun that has been handed on.
	dropped noteKind = "\x08"
	// begun is followed by an id, and is written ahead of the start. Yes says that the event was set up to publish. Its value is
	// the last ledger.Voiding, if endings have spared tokens since. A recording from before these notes has none.
	begun noteKind = "\x10"
	// published is followed by an id. It is no note, but a host's ruling: no hides the recording.
	published noteKind = "\x11"
	// edited is followed by an id, and is a ruling too. With yes, its value has the recording's cuts.
	edited noteKind = "\x18"
	// filed is a ruling in an organiser's folder (organisers.go).
	filed noteKind = "\x19"
)

func (k noteKind) of(meeting, key string) ledger.Question {
	return ledger.Question{Meeting: meeting, Participant: string(k) + key, Topic: ledger.RecordingDeleted}
}

// notes gives those whose keys have a prefix, by the rest of their keys.
func (s *Store) notes(prefix ledger.Question) map[string]ledger.Ruling {
	s.mu.Lock()
	defer s.mu.Unlock()
	notes := map[string]ledger.Ruling{}
	for _, r := range s.ledger.Rulings(prefix.Meeting) {
		if rest, is := strings.CutPrefix(r.Participant, prefix.Participant); is && r.Topic == prefix.Topic {
			notes[rest] = r
		}
	}
	return notes
}

func (s *Store) noteOn(meeting, id string) ledger.Ruling {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ledger.Lookup(made.of(meeting, id))
}

// Noted reports whether this cluster has made a recording, in a meeting that the store Knows.
func (s *Store) Noted(meeting, id string) bool { return s.noteOn(meeting, id).At != 0 }

// NotedAt is when a relay first kept it, or later.
func (s *Store) NotedAt(info recording.Info) time.Time {
	return time.UnixMilli(int64(s.noteOn(info.Meeting, info.ID).At))
}

// NoteRecording says that a relay keeps it. A repeat writes nothing.
func (s *Store) NoteRecording(info recording.Info) {
	if note := s.noteOn(info.Meeting, info.ID); note.At == 0 || note.Yes {
		s.tryWrite(ledger.Write{Question: made.of(info.Meeting, info.ID), Value: fmt.Sprintf("%d %d %.64s", info.Generation, info.Started.UnixMilli(), info.Region)})
	}
}

// NoteExpiry says that a recording is not missed if no copy is found. Unlike a deletion, it takes none from a relay that keeps it longer.
func (s *Store) NoteExpiry(meeting, id string) {
	if note := s.noteOn(meeting, id); note.At != 0 && !note.Yes && !s.Deleted(meeting, id) {
		s.tryWrite(ledger.Write{Question: note.Question, Yes: true})
	}
}

// NotedRecordings lists all that have not expired, with those that have been deleted.
func (s *Store) NotedRecordings(meeting string) (noted []recording.Info) {
	for id, r := range s.notes(made.of(meeting, "")) {
		if r.Yes {
			continue
		}
		info, started := recording.Info{ID: id, Meeting: meeting}, int64(0)
		_, _ = fmt.Sscan(r.Value, &info.Generation, &started, &info.Region) // only a relay writes it
		info.Started = time.UnixMilli(started).UTC()
		noted = append(noted, info)
	}
	return noted
}

// NoteLoss says that a recording has lost every copy, and whether the webhook has been told.
func (s *Store) NoteLoss(info recording.Info, told bool) {
	s.tryWrite(ledger.Write{Question: lost.of(info.Meeting, info.ID), Yes: told})
}

// Loss reads that.
func (s *Store) Loss(info recording.Info) (noted, told bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	note := s.ledger.Lookup(lost.of(info.Meeting, info.ID))
	return note.At != 0, note.Yes
}

// NoteDropped says that others have all of a live recording's copy, which is gone.
func (s *Store) NoteDropped(info recording.Info, since int64) {
	s.tryWrite(ledger.Write{Question: dropped.of(info.Meeting, fmt.Sprint(info.ID, " ", since))})
}

// Dropped reads that.
func (s *Store) Dropped(info recording.Info, since int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ledger.Lookup(dropped.of(info.Meeting, fmt.Sprint(info.ID, " ", since))).At != 0
}

// NoteHost says that a recorded source is a host's.
func (s *Store) NoteHost(info recording.Info, source protocol.SourceID) {
	if !slices.Contains(s.hostsIn(info), source) {
		s.tryWrite(ledger.Write{Question: hosting.of(info.Meeting, fmt.Sprint(info.ID, " ", uint32(source)))})
	}
}

func (s *Store) hostsIn(info recording.Info) (sources []protocol.SourceID) {
	for text := range s.notes(hosting.of(info.Meeting, info.ID+" ")) {
		source, _ := strconv.ParseUint(text, 10, 32) // only a relay writes it
		sources = append(sources, protocol.SourceID(source))
	}
	return sources
}

// NoteTakenUp says that a recorder which began late has saved its first piece, or that one cannot save a piece.
func (s *Store) NoteTakenUp(info recording.Info, window int, saved bool) {
	key := fmt.Sprint(info.ID, " ", window)
	if !saved { // so that neither replaces the other
		s.tryWrite(ledger.Write{Question: takenUp.of(info.Meeting, key)})
		return
	}
	s.tryWrite(ledger.Write{Question: takenUp.of(info.Meeting, fmt.Sprintf("%s +%d", info.ID, window))})
}

// TakenUp has the windows of those pieces, but for the saved ones among some. A plus sign marks those.
func (s *Store) TakenUp(info recording.Info, found recording.Windows) (windows recording.Windows) {
	for text := range s.notes(takenUp.of(info.Meeting, info.ID+" ")) {
		window, _ := strconv.Atoi(text) // only a relay writes it
		if !strings.HasPrefix(text, "+") || !found.Has(window) {
			windows = windows.With(recording.Window(window))
		}
	}
	return windows
}

// NoteTrace says what a recorder has taken down during a cut.
func (s *Store) NoteTrace(info recording.Info, t recording.Trace) {
	s.tryWrite(ledger.Write{Question: traced.of(info.Meeting, fmt.Sprintf("%s %d %d", info.ID, t.Window, t.Run.Source)), Value: t.String()})
}

// Traces lists those.
func (s *Store) Traces(info recording.Info) (traces []recording.Trace) {
	for _, r := range s.notes(traced.of(info.Meeting, info.ID+" ")) {
		traces = append(traces, recording.ParseTrace(r.Value))
	}
	return traces
}

// RetractCaption has a meeting's recordings played without it, if it has any.
func (s *Store) RetractCaption(meeting string, id protocol.ItemID) {
	s.do(func(now mono.Time) {
		s.whenKnown(now, meeting, func(now mono.Time, unknown error) {
			recorded := func(r ledger.Ruling) bool { return r.Topic == ledger.RecordingDeleted }
			if unknown != nil || slices.ContainsFunc(s.ledger.Rulings(meeting), recorded) {
				note := ledger.Write{Question: retracted.of(meeting, strconv.FormatUint(uint64(id), 10))}
				_, _ = s.ledger.Write(now, note, func([]string, error) {}) // it has no condition
			}
		})
	})
}

// RetractedCaptions is right for a meeting that the store Knows.
func (s *Store) RetractedCaptions(meeting string) (ids []protocol.ItemID) {
	for text := range s.notes(retracted.of(meeting, "")) {
		id, _ := strconv.ParseUint(text, 10, 64) // only a relay writes it
		ids = append(ids, protocol.ItemID(id))
	}
	return ids
}
