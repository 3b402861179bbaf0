package token

import (
	"errors"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"trunkline/internal/base/cluster"
)

// adminLabel gives admin tokens a key of their own, so a service that issues entry tokens cannot make one.
const adminLabel = "trunkline admin token v1"

// Scope is what an admin token allows.
type Scope string

// The scopes.
const (
	// Read allows metrics, the console and the API's GET requests.
	Read Scope = "read"
	// Admin also allows changes and profiles.
	Admin Scope = "admin"
)

// Allows reports whether a token of this scope may do what needs another.
func (s Scope) Allows(needed Scope) bool { return s == Admin || s == needed }

type adminPayload struct {
	Scope Scope `json:"scope"`
	jwt.RegisteredClaims
}

// IssueAdmin returns a signed admin token.
func IssueAdmin(key cluster.Key, scope Scope, expires time.Time) (string, error) {
	claims := adminPayload{scope, jwt.RegisteredClaims{ExpiresAt: jwt.NewNumericDate(expires)}}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(derive(key, adminLabel))
}

// VerifyAdmin returns an admin token's scope.
func VerifyAdmin(key cluster.Key, token string, now time.Time) (Scope, error) {
	if len(token) > maxToken {
		return "", ErrMalformed
	}
	var read adminPayload
	_, err := jwt.ParseWithClaims(token, &read, func(*jwt.Token) (any, error) { return derive(key, adminLabel), nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}), jwt.WithExpirationRequired(),
		jwt.WithLeeway(ClockSkew), jwt.WithTimeFunc(func() time.Time { return now }))
	switch {
	case errors.Is(err, jwt.ErrTokenSignatureInvalid):
		return "", fmt.Errorf("%w, or is not an admin token", ErrSignature)
	case errors.Is(err, jwt.ErrTokenExpired):
		return "", ErrExpired
	case err != nil || read.Scope != Read && read.Scope != Admin:
		return "", ErrMalformed
	}
	return read.Scope, nil
}
