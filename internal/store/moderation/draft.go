package moderation

import (
	"fmt"

	"trunkline/internal/auth/token"
	"trunkline/internal/store/moderation/decision"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
)

// draft judges a request by this relay's table, and changes nothing. All its rulings are committed together, and issued in
// their order. The caller holds the lock.
func (s *Store) draft(now mono.Time, r decision.Request) (ledger.Draft, error) {
	w := r.Write
	if w.Stamp.Caller != 0 && !s.ledger.MayHaveForgotten(w, w.HeldSince) {
		w.HeldSince, w.Idle = 0, false
	}
	if !s.ledger.HasRoom(w.Question) {
		return ledger.Draft{}, fmt.Errorf("%w: this meeting has %d rulings, which is the limit", ErrInvalid, ledger.MaxPerMeeting)
	} else if err := s.checkEnforced(w); err != nil {
		return ledger.Draft{}, err
	}
	switch w.Topic {
	case ledger.Ended:
		w.Spares = s.keepsLinks(w.Meeting)
		d, err := s.ledger.DraftEnding(now, w, r.Known, token.ClockSkew)
		return s.draftStop(now, w, d), err
	case ledger.Recording:
		d, err := s.draftRecording(now, w, r.Region)
		if !w.Yes {
			d = s.draftStop(now, w, d)
		}
		return d, err
	case ledger.Pinned:
		return s.draftPin(now, w, r)
	case ledger.Backstage:
		return s.draftStaging(now, w, r.Region)
	case ledger.Event, ledger.Access:
		d, err := s.ledger.DraftDocument(now, w, r.Document)
		if len(d.Rulings) > 0 && w.Topic == ledger.Event && w.Value == "" {
			d.Rulings = append(d.Rulings, s.forgetLive(now, w)...)
		}
		return d, err
	case ledger.RecordingDeleted:
		d, err := s.ledger.Draft(now, w)
		return s.spendHistory(now, w, d), err
	case ledger.HandLowered:
		if !w.IfSeen { // hands are dated by the fastest clock
			w.Seen = max(w.Seen, s.ledger.LatestDate(now))
		}
	default:
		if w.OnParticipant() {
			return s.draftOnSender(now, w)
		}
	}
	return s.ledger.Draft(now, w)
}

// noteWith is the ruling of a note that goes with a decision.
func (s *Store) noteWith(now mono.Time, decided, note ledger.Write) []ledger.Ruling {
	note.Logged = decided.Logged
	d, _ := s.ledger.Draft(now, note) // it has no condition
	return d.Rulings
}
