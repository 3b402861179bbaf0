package signalling

import (
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/store/moderation"
	"trunkline/internal/store/session"
)

// A session belongs to the meeting that it began in, whatever token it shows later, and stays backstage until a relay knows
// better. Its resume token states both, since a relay beyond a cut may have heard of neither the ending nor the rehearsal.

// standingUnder is standingOf for a client that may continue a session. It gives the claims that session's entry.
func (n *Node) standingUnder(shown *credentials) (moderation.Standing, *refusal) {
	standing, why := n.standingOf(&shown.claims)
	if why == refusedUnfetched || why != nil && !n.heldLately(shown) {
		return standing, why
	}
	terms, entry := shown.terms, moderation.EntryOf(shown.claims)
	if terms.Issued != 0 && (why != nil || terms.Issued != uint64(entry.Issued) || terms.Generation != entry.Generation) {
		shown.claims.Issued, shown.claims.Generation = time.UnixMilli(int64(terms.Issued)), terms.Generation
		standing = n.config.Rulings.Standing(shown.claims)
		why = dismissal(standing)
	}
	if shown.resume == "" {
		terms.Backstage = n.newcomersMark(standing)
	}
	return n.restating(shown.claims.Meeting, standing, terms.Backstage), why
}

// heldLately reports whether a session has just had its token's role. It then outlasts the move of its rule in the access list, and a repeated ending.
func (n *Node) heldLately(shown *credentials) bool {
	alive, sealed := n.statementOf(shown.resume, shown.claims)
	return sealed && n.date().Sub(alive).Abs() <= statementLife
}

// standingSince is that of a client who is connected. Its claims come to name its meeting, if that outlasts a repeated ending.
func (n *Node) standingSince(claims *token.Claims, before moderation.Standing) moderation.Standing {
	standing := n.config.Rulings.Standing(*claims)
	if generation := standing.Continuing(before); generation != 0 {
		claims.Generation = generation
		standing = n.config.Rulings.Standing(*claims)
	}
	return n.keeping(claims.Meeting, standing, before)
}

// bind reports whether the client needs a new resume token.
func (s *clientSession) bind() bool {
	entry := moderation.EntryOf(s.claims)
	terms := session.Terms{Issued: uint64(entry.Issued), Generation: entry.Generation}
	if s.standing.Rehearses() {
		terms.Backstage = s.standing.Backstage
	} else if s.standing.OffAir {
		terms.Backstage = unconfirmedMark
	}
	return s.record.Bind(terms)
}
