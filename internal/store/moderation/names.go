package moderation

import "trunkline/internal/signal/token"

// otherNames are those under which a ruling can mean somebody whom this name means.
func (s *Store) otherNames(name string) (names []string) {
	if s.issuers == nil || name == "" {
		return nil
	}
	for _, issuer := range s.issuers() {
		names = append(names, token.OtherName(issuer, name))
	}
	return names
}

// holderOf is what a name says of its holder's token.
func (s *Store) holderOf(meeting, name string) token.Claims {
	claims := token.Claims{Meeting: meeting, Subject: name}
	if s.issuers == nil {
		return claims
	}
	for _, issuer := range s.issuers() {
		if sub := token.OtherName(issuer, name); token.FullName(issuer, sub) == name {
			claims.Issuer, claims.Sub = issuer, sub
		}
	}
	return claims
}
