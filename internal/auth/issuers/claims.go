package issuers

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"trunkline/internal/auth/token"
)

// Claims are what a provider says of somebody, as it wrote them. Their names are case-sensitive.
// Providers give a user's attribute as a text, a number or a list, as their own store has it.
type Claims map[string]json.RawMessage

// Texts gives a claim's values. A name with dots may be a path, as in Keycloak's realm_access.roles.
func (c Claims) Texts(name string) []string {
	found := texts(c[name])
	if outer, inner, nested := strings.Cut(name, "."); nested && found == nil {
		var object Claims
		_ = json.Unmarshal(c[outer], &object) // what is no object has no members
		return object.Texts(inner)
	}
	return found
}

// Text is the first of Texts, or empty.
func (c Claims) Text(name string) string { return append(c.Texts(name), "")[0] }

// readClaims is the reading that web/src/tokens.js repeats. The header and signature are the caller's to check.
func readClaims(signed string) (read token.Payload, parsed *jwt.Token, err error) {
	var unread token.Unread
	var claims Claims
	parsed, _, err = jwt.NewParser().ParseUnverified(signed, &unread)
	if err != nil || json.Unmarshal(unread.Text, &claims) != nil {
		return read, nil, token.ErrMalformed
	}
	for _, name := range []string{"meeting", "sub"} {
		if len(texts(claims[name])) > 1 {
			return read, nil, fmt.Errorf("the token's %s claim has several values, and must have one", name)
		}
	}
	dates, _ := json.Marshal(Claims{"exp": claims["exp"], "nbf": claims["nbf"], "iat": claims["iat"]})
	if read.UnmarshalJSON(dates) != nil {
		return read, nil, fmt.Errorf("%w: its exp, nbf or iat is not a number of seconds", token.ErrMalformed)
	}
	read.Issuer, read.Audience = claims.Text("iss"), texts(claims["aud"])
	read.Meeting, read.Subject = claims.Text("meeting"), token.FitID(claims.Text("sub"))
	read.Name, read.Role = token.FitName(claims.Text("name")), claims.role()
	read.Captions = slices.Contains(claims.Texts("role"), string(token.Captioner))
	if read.Role == token.Interpreter {
		read.Language = claims.Text("meeting_language")
	}
	return read, parsed, nil
}

// role is the highest in a list, which may hold other applications' roles too. A lone unknown one is left to be refused.
func (c Claims) role() token.Role {
	var lone token.Role
	if json.Unmarshal(c["role"], &lone) == nil && lone != "" {
		return lone
	}
	for _, role := range []token.Role{token.Host, token.Speaker, token.Interpreter, token.Guest, token.Captioner} {
		if slices.Contains(texts(c["role"]), string(role)) {
			return role
		}
	}
	return token.Audience
}

// texts reads a text, a number or a list of them. Any other value has none.
func texts(value json.RawMessage) (all []string) {
	var items []json.RawMessage
	if json.Unmarshal(value, &items) != nil {
		items = []json.RawMessage{value}
	}
	for _, item := range items {
		var text string
		if json.Unmarshal(item, &text) != nil {
			_ = json.Unmarshal(item, (*json.Number)(&text))
		}
		if text != "" {
			all = append(all, text)
		}
	}
	return all
}

func firstText(value json.RawMessage) string { return append(texts(value), "")[0] }
