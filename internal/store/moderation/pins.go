package moderation

import (
	"trunkline/internal/base/media"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func pinOf(meeting string) ledger.Question {
	return ledger.Question{Meeting: meeting, Topic: ledger.Pinned}
}

// FollowPin has Config.Pinned told of a meeting that may have no client here, until stop is called.
func (s *Store) FollowPin(meeting string) (stop func()) {
	count := func(change int) {
		s.do(func(now mono.Time) {
			s.pinFollowers[meeting] += change
			if s.pinFollowers[meeting] == 0 {
				delete(s.pinFollowers, meeting)
			}
			s.tellPin(now, meeting)
		})
	}
	count(+1)
	return func() { count(-1) }
}

func (s *Store) followsPin(meeting string) bool {
	return s.ledger.Users(meeting) > 0 || s.pinFollowers[meeting] > 0
}

// tellPin keeps Config.Pinned up to date for a meeting. The caller holds the lock.
func (s *Store) tellPin(now mono.Time, meeting string) {
	if s.config.Pinned == nil {
		return
	}
	reading := s.read(now, pinOf(meeting))
	if !reading.Stands || !s.followsPin(meeting) {
		reading = Reading{}
	}
	if s.unfetched.Get(meeting) {
		reading = Reading{Version: 1, Pin: media.NobodyOnAir}
	}
	s.config.Pinned(meeting, reading.Version, reading.Pin)
}

// ImportPin takes a pin or an unpin that an early release has stored, under its own version. saved is called once it is safe.
func (s *Store) ImportPin(meeting string, version uint64, source protocol.SourceID, saved func()) {
	r := ledger.Ruling{Question: pinOf(meeting), Yes: source != 0, At: ledger.Date(version), Value: media.Pin{Source: source}.Encode()}
	s.do(func(now mono.Time) {
		if !r.Valid() {
			return
		}
		s.ledger.Issue(now, r, func(_ []string, err error) {
			if err == nil {
				s.calls = append(s.calls, saved)
			}
		})
	})
}
