package moderation

import (
	"trunkline/internal/auth/token"
	"trunkline/internal/store/moderation/ledger"
)

// MayWatch reports whether a genuine token opens a recording that began in some generation of a meeting that the store Knows.
// An ending changes nothing for what was recorded before it: a token that it voids still opens that, and somebody whose
// removal it sets aside still does not.
func (s *Store) MayWatch(claims token.Claims, generation uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var removal ledger.Ruling
	for _, name := range claims.Names() {
		if ruling := s.ledger.Lookup(ledger.Question{Meeting: claims.Meeting, Participant: name, Topic: ledger.Removed}); ruling.At > removal.At {
			removal = ruling
		}
	}
	present := s.ledger.Began(claims.Meeting)
	if s.unlisted(claims) || removal.Yes && (s.stands(s.driver.Now(), removal) || generation < present && uint64(removal.At) > generation) {
		return false
	}
	// A generation is the date of the ending before it.
	voidUpTo := generation
	if generation == present {
		voidUpTo = max(generation, uint64(s.ledger.Lookup(ledger.Question{Meeting: claims.Meeting, Topic: ledger.Voided}).At))
	}
	voidByDate := generation > ledger.FirstGeneration && uint64(ledger.DateOf(claims.Issued)) <= voidUpTo
	// After a restore, the bucket can have a generation that the ledger has never had.
	return claims.Generation == generation || !voidByDate && (claims.Generation == 0 || claims.Generation >= min(generation, present))
}
