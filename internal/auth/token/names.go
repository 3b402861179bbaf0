package token

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"unicode"
)

// A sub is unique only within its issuer. So each holder has two names: the sub, which stands for
// all who have it, and a full name, which is theirs alone.

const (
	issuerSeparator = "#"
	// OwnIssuer stands for the cluster in the full names of its own tokens' holders.
	OwnIssuer = "trunkline"
	// HashLength is that of a full name which was too long.
	HashLength = 2 * sha256.Size
)

// FullName is that of an issuer's user. One that would be too long is hashed.
func FullName(issuer, sub string) string { return FitID(issuer + issuerSeparator + sub) }

// FitID hashes an id that is too long for a relay to store.
func FitID(id string) string {
	if len(id) > maxText {
		sum := sha256.Sum256([]byte(id))
		return hex.EncodeToString(sum[:])
	}
	return id
}

// FitName makes a display name fit a token: control characters become spaces, and a long one is cut short, before a letter.
func FitName(name string) string {
	name = strings.Join(strings.FieldsFunc(name, unicode.IsControl), " ")
	if len(name) <= maxText {
		return name
	}
	const ellipsis = "…"
	end := 0
	for i, r := range name {
		if i <= maxText-len(ellipsis) && !unicode.IsMark(r) {
			end = i
		}
	}
	return name[:end] + ellipsis
}

// OtherName turns a sub into the full name of that issuer's user, and the reverse.
func OtherName(issuer, name string) string {
	if sub, full := strings.CutPrefix(name, issuer+issuerSeparator); full {
		return sub
	}
	return FullName(issuer, name)
}

// WithFullName has the holder go by their full name.
func (c Claims) WithFullName() Claims {
	c.Sub = c.ShortName()
	c.Subject = FullName(cmp.Or(c.Issuer, OwnIssuer), c.Sub)
	return c
}

// Names are those by which a ruling can mean the holder. The first is the one that a session is held under.
func (c Claims) Names() []string {
	switch {
	case c.Issuer == "":
		return []string{c.ShortName(), FullName(OwnIssuer, c.ShortName())}
	case c.Subject == c.Sub:
		return []string{c.Subject, FullName(c.Issuer, c.Sub)}
	}
	return []string{c.Subject, c.Sub}
}

// ShortName is the token's sub.
func (c Claims) ShortName() string { return cmp.Or(c.Sub, c.Subject) }

// SameHolder reports whether a token is of the meeting and the person that another was admitted as.
// The cluster's own may stand for a provider's user who goes by the bare sub.
func (c Claims) SameHolder(other Claims) bool {
	return c.Meeting == other.Meeting && c.ShortName() == other.ShortName() && slices.Contains(c.Names(), other.Subject) &&
		(c.Issuer == other.Issuer || c.Issuer == "" || other.Issuer == "")
}
