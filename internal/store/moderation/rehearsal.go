package moderation

import (
	"trunkline/internal/auth/token"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/protocol"
)

// Invitations go out before an event is rehearsed. So the ending of one that has not gone live closes every session, and voids no token.
// All of these need the lock.

// wentLive reports whether a host has taken a meeting live since its last ending.
func (s *Store) wentLive(meeting string) bool {
	return s.ledger.Lookup(ledger.Question{Meeting: meeting, Topic: ledger.WentLive}).At > s.ledger.Reopened(meeting)
}

// keepsLinks reports whether an ending would now spare tokens.
func (s *Store) keepsLinks(meeting string) bool {
	return s.ledger.Lookup(ledger.Question{Meeting: meeting, Topic: ledger.Event}).Yes && !s.wentLive(meeting) && len(s.ledger.Older()) == 0
}

// invited reports whether a token is from before endings that have all spared it. Those spare nobody whom a host had removed.
func (s *Store) invited(claims token.Claims) bool {
	voiding, spared := s.ledger.LastVoiding(claims.Meeting)
	return spared && s.outlasts(claims, voiding)
}

func (s *Store) outlasts(claims token.Claims, voiding ledger.Voiding) bool {
	removal := s.removalOf(claims)
	return !voiding.Voids(EntryOf(claims)) && (!removal.Yes || uint64(removal.At) <= voiding.Generation)
}

// removalOf is the last ruling on that, in any generation.
func (s *Store) removalOf(claims token.Claims) (removal ledger.Ruling) {
	for _, name := range claims.Names() {
		if ruling := s.ledger.Lookup(ledger.Question{Meeting: claims.Meeting, Participant: name, Topic: ledger.Removed}); ruling.At > removal.At {
			removal = ruling
		}
	}
	return removal
}

// isOver reports whether an event has been held, and no next time is set. One that is open and has no start is a standing room.
func (s *Store) isOver(meeting string, event *protocol.Event) bool {
	if event == nil || s.wentLive(meeting) {
		return false
	}
	last, _ := s.ledger.LastVoiding(meeting)
	due := ledger.DateOf(event.Starts)
	if event.Starts.IsZero() {
		due = s.ledger.Lookup(ledger.Question{Meeting: meeting, Topic: ledger.Event}).At
	}
	return last.Generation > ledger.FirstGeneration && uint64(due) < last.Generation && (!event.Open || !event.Starts.IsZero())
}
