package moderation

import (
	"fmt"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Reading is what a register holds.
type Reading struct {
	Version uint64
	// Name is the one of the participant's that the ruling is under.
	Name string
	// Stands is false if there is no ruling, or it has lapsed or was set aside by an ending. Yes is then false too.
	Stands, Yes bool
	Pin         media.Pin
	Scene       *protocol.Scene // that the Pin is
	// Role is the one that a ruling gives.
	Role protocol.Role
}

// Read gives the register that a request would change, in a meeting that the store Knows.
func (s *Store) Read(meeting string, request *protocol.Message) (Reading, error) {
	q, _, err := interpret(meeting, request)
	if err != nil {
		return Reading{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	reading := s.read(s.driver.Now(), q)
	if reading.Scene != nil && !reading.Pin.AllNamedIn(reading.Scene) {
		return reading, errCastLate
	}
	return reading, nil
}

func (s *Store) read(now mono.Time, q ledger.Question) Reading {
	ruling, version := s.ledger.Register(q, s.aliases(q))
	reading := Reading{Version: uint64(version), Name: ruling.Participant, Stands: ruling.At != 0 && (q.Topic == ledger.Ended || s.stands(now, ruling))}
	reading.Yes = reading.Stands && ruling.Yes
	if q.Topic == ledger.OnStage && reading.Stands {
		reading.Role = roleIn(ruling)
	}
	if q.Topic == ledger.Backstage {
		reading.Yes = s.stagingOf(now, q.Meeting).Backstage != 0
	}
	if reading.Yes && q.Topic == ledger.Pinned {
		reading.Pin = media.DecodePin(ruling.Value)
		reading.Scene = s.sceneIn(q.Meeting, reading.Pin)
	}
	return reading
}

// stands reports whether a ruling on a participant, or a pin, counts.
func (s *Store) stands(now mono.Time, r ledger.Ruling) bool {
	return s.ledger.Present(r) && (r.Topic == ledger.Removed || r.Topic == ledger.Backstage && r.Yes || s.ledger.Recent(now, r))
}

// Generation is what a token must claim to open a meeting, as far as this relay knows.
func (s *Store) Generation(meeting string) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ledger.Generation(meeting)
}

// Fetch gets what another relay has of a meeting that the store Knows.
func (s *Store) Fetch(meeting string, from cluster.RelayID) {
	s.do(func(now mono.Time) { s.ledger.Fetch(now, meeting, from) })
}

// Version is the highest that this relay knows in a meeting.
func (s *Store) Version(meeting string) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return uint64(s.ledger.Version(meeting))
}

// roleIn takes a ruling on ledger.OnStage.
func roleIn(r ledger.Ruling) protocol.Role {
	switch {
	case r.Guest():
		return protocol.Guest
	case r.Yes:
		return protocol.Speaker
	}
	return protocol.Audience
}
