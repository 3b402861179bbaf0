package moderation

import (
	"errors"
	"slices"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Holds are package hold's, and no part of the store. This file has what that needs of it.

// Caller is a Request's Sequence, or zero.
type Caller struct{ Name, Number uint64 }

// Caller is zero for a Sequence that is not valid, too.
func (r Request) Caller() Caller {
	stamp, _ := stampOf(r.Subject, r.Sequence)
	return Caller{stamp.Caller, stamp.Sequence}
}

// NoLaterThan reports whether both are one caller's, in that order or the same.
func (c Caller) NoLaterThan(other Caller) bool {
	return c.Name != 0 && c.Name == other.Name && c.Number <= other.Number
}

// Check gives the ErrInvalid that a request would get, whatever has been ruled.
func (r Request) Check() error {
	_, err := r.write()
	return err
}

// MayPass reports that a request has failed for want of relays, so that a repeat may succeed.
func (o Outcome) MayPass() bool {
	return o.Unknown() || errors.Is(o.Err, ErrUnavailable) || errors.Is(o.Err, errUnfetched)
}

// OtherNames are those under which a ruling can mean the same participant.
func (s *Store) OtherNames(meeting, participant string) []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	q, _, _ := interpret(meeting, &protocol.Message{Type: protocol.Remove, Participant: participant})
	return s.aliases(q)
}

// Relist has the Watcher told of a meeting's HostList again.
func (s *Store) Relist(meeting string) { s.do(func(mono.Time) { s.board.Touch(meeting) }) }

// holding is the holds on somebody, and their standing without those.
type holding struct {
	holds []protocol.Hold
	ruled Standing
}

// Under is the standing of somebody on whom there are holds.
func (s Standing) Under(holds []protocol.Hold) Standing {
	if len(holds) == 0 {
		return s
	}
	s.holding = &holding{holds, s}
	if s.Barred == "" && slices.Contains(holds, protocol.Hold{Type: protocol.Remove}) {
		s.Barred = protocol.Removed
	}
	if slices.Contains(holds, protocol.Hold{Type: protocol.SetRole}) {
		s.stage(protocol.Audience)
	}
	s.Muted = nil
	for _, mute := range muteTopics {
		if slices.Contains(s.holding.ruled.Muted, mute.kind) || slices.Contains(holds, protocol.Hold{Type: protocol.Mute, Kind: mute.kind}) {
			s.Muted = append(s.Muted, mute.kind)
		}
	}
	return s
}

// withoutHolds undoes Under.
func (s Standing) withoutHolds() (Standing, []protocol.Hold) {
	if s.holding == nil {
		return s, nil
	}
	ruled := s.holding.ruled
	ruled.Backstage = s.Backstage // it may have been restated since
	return ruled, s.holding.holds
}
