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
	// Organise allows its subject's own events, and nothing else.
	Organise Scope = "organise"
)

// Allows reports whether a token of this scope may do what needs another.
func (s Scope) Allows(needed Scope) bool { return s == Admin || s == needed }

// Bearer is what an admin token says. Only an organiser's has more than a Scope.
type Bearer struct {
	Scope         Scope
	Subject, Name string
	// Traits, in a sign-in's token, are what the rules for organisers judge it by.
	Traits string
}

type adminPayload struct {
	Scope  Scope  `json:"scope"`
	Name   string `json:"name,omitempty"`
	Traits string `json:"traits,omitempty"`
	jwt.RegisteredClaims
}

// IssueAdmin returns an operator's.
func IssueAdmin(key cluster.Key, scope Scope, expires time.Time) (string, error) {
	return Bearer{Scope: scope}.Issue(key, expires)
}

// Issue returns a signed admin token.
func (b Bearer) Issue(key cluster.Key, expires time.Time) (string, error) {
	claims := adminPayload{b.Scope, b.Name, b.Traits, jwt.RegisteredClaims{Subject: b.Subject, ExpiresAt: jwt.NewNumericDate(expires)}}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(derive(key, adminLabel))
}

// VerifyAdmin returns what an admin token says.
func VerifyAdmin(key cluster.Key, token string, now time.Time) (Bearer, error) {
	if len(token) > maxToken {
		return Bearer{}, ErrMalformed
	}
	var read adminPayload
	_, err := jwt.ParseWithClaims(token, &read, func(*jwt.Token) (any, error) { return derive(key, adminLabel), nil },
		jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}), jwt.WithExpirationRequired(),
		jwt.WithLeeway(ClockSkew), jwt.WithTimeFunc(func() time.Time { return now }))
	switch {
	case errors.Is(err, jwt.ErrTokenSignatureInvalid):
		return Bearer{}, fmt.Errorf("%w, or is not an admin token", ErrSignature)
	case errors.Is(err, jwt.ErrTokenExpired):
		return Bearer{}, ErrExpired
	case err != nil || read.Scope != Read && read.Scope != Admin && (read.Scope != Organise || read.Subject == ""):
		return Bearer{}, ErrMalformed
	}
	return Bearer{read.Scope, read.Subject, read.Name, read.Traits}, nil
}
