package moderation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/recording"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

// CutRecording is the type of a Request whose Participant is a recording's id. Its Cuts replace the recording's. Only the API makes one.
const CutRecording protocol.Type = "cut_recording"

// errUncut is no ErrInvalid, since another relay may have heard those that this one has not.
var errUncut = errors.New("nothing was cut, since these relays may be of a release that would play it")

// Cuts is right for a meeting that the store Knows.
func (s *Store) Cuts(meeting, id string) recording.Windows { return s.Edits(meeting, id).Cuts }

// Edits is right for a meeting that the store Knows.
func (s *Store) Edits(meeting, id string) (e recording.Edits) {
	s.mu.Lock()
	defer s.mu.Unlock()
	cuts, audience := s.ledger.Lookup(edited.of(meeting, id)), s.ledger.Lookup(published.of(meeting, id))
	if cuts.Yes {
		e.Cuts = recording.UnpackCuts(cuts.Value)
	}
	e.CutAt, e.Hidden, e.HiddenAt = uint64(cuts.At), audience.At != 0 && !audience.Yes, uint64(audience.At)
	return e
}

// allCuts has those of a meeting's recordings that have any, by id.
func (s *Store) allCuts(meeting string) map[string]recording.Windows {
	all := map[string]recording.Windows{}
	for id, ruling := range s.notes(edited.of(meeting, "")) {
		if ruling.Yes {
			all[id] = recording.UnpackCuts(ruling.Value)
		}
	}
	return all
}

// MayQuote reports whether a generation's captions can be of a recording. An ending is dated ahead.
func MayQuote(generation uint64, id string) bool {
	started, _ := recording.ParseID(id)
	return !time.UnixMilli(int64(generation)).After(started.Add(2 * token.ClockSkew))
}

// WithoutCutCaptions leaves out the captions that would quote a cut. An id has its recording's start, to the second below.
// A cut to the end also takes those that follow the recording, up to the next recording or meeting.
func (s *Store) WithoutCutCaptions(meeting string, generation uint64, items []protocol.Item) []protocol.Item {
	for id, cuts := range s.allCuts(meeting) {
		if !MayQuote(generation, id) {
			continue
		}
		started, _ := recording.ParseID(id) // a ruling's id is valid
		quoted, next := cuts.Quoted(), started.Add(recording.Forever)
		for _, other := range s.NotedRecordings(meeting) {
			if other.ID == id {
				started = other.Started
			} else if other.ID > id && other.Started.Before(next) {
				next = other.Started
			}
		}
		items = slices.DeleteFunc(slices.Clone(items), func(item protocol.Item) bool {
			at := time.UnixMilli(int64(recording.DateOfWords(item)))
			return item.Kind == protocol.Caption && !at.Before(started) && at.Before(next) && quoted.Has(recording.WindowOf(at.Sub(started)))
		})
	}
	return items
}

// checkCuts is done by the request's own relay, since the leader may be of an earlier release. While a cut stands,
// no such relay can catch up. The caller holds the lock, as for what follows.
func (s *Store) checkCuts(w ledger.Write) error {
	if ruling := (ledger.Ruling{Question: w.Question, Yes: w.Yes}); !isCut(ruling) || s.ledger.Lookup(w.Question).Yes {
		return nil
	}
	if names := s.ledger.NotKnownToAct(ledger.ActsOnCuts); len(names) > 0 {
		return fmt.Errorf("%w: %s. Start or upgrade them, or ask another relay", errUncut, strings.Join(names, ", "))
	}
	return nil
}

func isCut(r ledger.Ruling) bool {
	return r.Topic == ledger.RecordingDeleted && r.Yes && strings.HasPrefix(r.Participant, string(edited))
}

// cutStands reports whether a ruling cuts a recording that is neither deleted nor expired.
func (s *Store) cutStands(r ledger.Ruling) bool {
	id := strings.TrimPrefix(r.Participant, string(edited))
	return isCut(r) && !s.ledger.Lookup(deletionOf(r.Meeting, id)).Yes && !s.ledger.Lookup(made.of(r.Meeting, id)).Yes
}
