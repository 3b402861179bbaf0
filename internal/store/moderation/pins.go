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

// tellPin keeps Config.Pinned up to date for a meeting. The caller holds the lock.
func (s *Store) tellPin(now mono.Time, meeting string) {
	if s.config.Pinned == nil {
		return
	}
	reading := s.read(now, pinOf(meeting))
	if !reading.Stands || s.ledger.Users(meeting) == 0 {
		reading = Reading{}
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
