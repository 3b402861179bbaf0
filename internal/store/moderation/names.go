package moderation

import (
	"slices"

	"trunkline/internal/auth/token"
	"trunkline/internal/store/moderation/ledger"
)

// subs finds the sub in a full name. One that is a hash does not give it, but can be matched with the subs that a meeting's rulings name.
type subs struct {
	issuers, listed []string
	rulings         func() []ledger.Ruling
	hashed          map[string]token.Claims // nil until it is needed
}

func (s *Store) subsOf(rulings func() []ledger.Ruling) *subs {
	listed := s.noteIssuers()
	return &subs{issuers: s.issuers, listed: listed, rulings: rulings}
}

// noteIssuers returns those that the file lists now. The caller holds the lock.
func (s *Store) noteIssuers() []string {
	listed := []string{token.OwnIssuer}
	if s.config.Issuers != nil {
		listed = append(listed, s.config.Issuers()...)
	}
	for _, issuer := range listed {
		if !slices.Contains(s.issuers, issuer) {
			s.issuers = append(s.issuers, issuer)
		}
	}
	return listed
}

// otherNames are those under which a ruling can mean somebody whom this name means.
func (s *subs) otherNames(name string) (names []string) {
	for _, issuer := range s.issuers {
		names = append(names, token.FullName(issuer, name))
	}
	if sub := s.holderOf(name).Sub; sub != "" {
		names = append(names, sub)
	}
	return names
}

// holderOf is what a name says of its holder's token.
func (s *subs) holderOf(name string) (claims token.Claims) {
	if len(name) == token.HashLength {
		claims = s.hashedNames()[name]
	}
	claims.Subject = name
	for _, issuer := range s.issuers {
		if sub := token.OtherName(issuer, name); token.FullName(issuer, sub) == name {
			claims.Issuer, claims.Sub = issuer, sub
		}
	}
	return claims
}

// holdersOf is holderOf for each issuer that the name leaves open.
func (s *subs) holdersOf(name string) (holders []token.Claims) {
	if holder := s.holderOf(name); holder.Issuer != "" {
		return []token.Claims{holder}
	}
	for _, issuer := range s.listed {
		holders = append(holders, token.Claims{Subject: name, Issuer: issuer, Sub: name})
	}
	return holders
}

func (s *subs) hashedNames() map[string]token.Claims {
	if s.hashed != nil {
		return s.hashed
	}
	s.hashed = map[string]token.Claims{}
	for _, ruling := range s.rulings() {
		for _, issuer := range s.issuers {
			if full := token.FullName(issuer, ruling.Participant); len(full) == token.HashLength {
				s.hashed[full] = token.Claims{Issuer: issuer, Sub: ruling.Participant}
			}
		}
	}
	return s.hashed
}
