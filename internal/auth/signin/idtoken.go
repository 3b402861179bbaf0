package signin

import (
	"encoding/json"
	"errors"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"trunkline/internal/config"
)

// providersLead is how far a provider's clock may be ahead.
const providersLead = 5 * time.Minute

// checkIDToken follows OpenID Connect Core 3.1.3.7, after a good signature. go-oidc's check refuses a sub or an aud that is a number.
func (c claims) checkIDToken(settings *config.SignIn, nonce string) error {
	read := jwt.RegisteredClaims{Issuer: c.text("iss"), Audience: c.texts("aud")}
	if c.fromGoogle() {
		read.Issuer = google
	}
	for name, date := range map[string]**jwt.NumericDate{"exp": &read.ExpiresAt, "nbf": &read.NotBefore} {
		if c[name] != nil && json.Unmarshal(c[name], date) != nil {
			return errors.New("the ID token's " + name + " is no date")
		}
	}
	if read.NotBefore != nil {
		read.NotBefore.Time = read.NotBefore.Add(-providersLead)
	}
	switch {
	case len(c.texts("sub")) > 1:
		return errors.New("the ID token has several subjects")
	case c.text("nonce") != nonce:
		return errors.New("the ID token has another sign-in's nonce")
	}
	return jwt.NewValidator(jwt.WithIssuer(settings.Issuer), jwt.WithAudience(settings.ClientID), jwt.WithExpirationRequired()).Validate(read)
}
