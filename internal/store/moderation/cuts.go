package moderation

import (
	"errors"
	"fmt"
	"strings"

	"trunkline/internal/recording"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

// CutRecording is the type of a Request whose Participant is a recording's id. Its Cuts replace the recording's. Only the API makes one.
const CutRecording protocol.Type = "cut_recording"

// errUncut is no ErrInvalid, since another relay may have heard those that this one has not.
var errUncut = errors.New("nothing was cut, since these relays may be of a release that would play it")

// Cuts is right for a meeting that the store Knows.
func (s *Store) Cuts(meeting, id string) recording.Windows {
	s.mu.Lock()
	defer s.mu.Unlock()
	if ruling := s.ledger.Lookup(edited.of(meeting, id)); ruling.Yes {
		return recording.UnpackCuts(ruling.Value)
	}
	return nil
}

// AllCuts has those of a meeting's recordings that have any, by id.
func (s *Store) AllCuts(meeting string) map[string]recording.Windows {
	all := map[string]recording.Windows{}
	for id, ruling := range s.notes(edited.of(meeting, "")) {
		if ruling.Yes {
			all[id] = recording.UnpackCuts(ruling.Value)
		}
	}
	return all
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
