// Package issuers checks the entry tokens of identity providers, by the public keys that they publish as a JWKS.
// A check never waits for a provider: keys are fetched in the background, and kept on disk against its outages.
package issuers

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
)

// Methods have a public key, and are cheap enough to check beside media.
var Methods = []string{"RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA"}

// Config is what a Set needs.
type Config struct {
	Dir string // the relay's data directory
	// Fetched says that a token which had token.ErrAwaitingKeys may now have another answer.
	Fetched func()
	Log     *slog.Logger
}

// Set is the providers of a cluster file. Any goroutine may call Verify.
type Set struct {
	config  Config
	running sync.WaitGroup

	mu        sync.Mutex
	providers map[string]*provider // by issuer
}

// New returns a Set with no provider.
func New(config Config) *Set { return &Set{config: config} }

// Reload replaces the providers. One that stays keeps its keys.
func (s *Set) Reload(issuers []config.Issuer) {
	s.mu.Lock()
	old := s.providers
	s.mu.Unlock()
	fresh := map[string]*provider{}
	for _, issuer := range issuers {
		p := old[issuer.Issuer]
		if p == nil || p.Issuer != issuer {
			p = newProvider(issuer, s.config)
			var ctx context.Context
			ctx, p.stop = context.WithCancel(context.Background())
			s.running.Go(func() { p.run(ctx) })
			s.running.Go(func() { p.keep(ctx) })
		}
		fresh[issuer.Issuer] = p
	}
	s.mu.Lock()
	s.providers = fresh
	s.mu.Unlock()
	for name, p := range old {
		if fresh[name] != p {
			p.stop()
		}
	}
}

// Close stops fetching keys.
func (s *Set) Close() {
	s.Reload(nil)
	s.running.Wait()
}

// Verify is token.Verify for a token that has had token.ErrSignature. A token with no role is the audience's.
// With several providers, its Subject is the holder's full name.
func (s *Set) Verify(signed string, now time.Time) (token.Claims, error) {
	read, parsed, err := readClaims(signed)
	if err != nil {
		return token.Claims{}, err
	}
	s.mu.Lock()
	p, several := s.providers[read.Issuer], len(s.providers) > 1
	s.mu.Unlock()
	switch {
	case parsed.Method == jwt.SigningMethodHS256:
		return token.Claims{}, token.ErrSignature
	case p == nil:
		return token.Claims{}, errors.New("the token's issuer is not one of this cluster's token_issuers")
	case !slices.Contains(read.Audience, p.Audience):
		return token.Claims{}, errors.New("the token's audience is not this cluster's")
	case !slices.Contains(Methods, parsed.Method.Alg()):
		return token.Claims{}, fmt.Errorf("the token is signed with none of %v", Methods)
	}
	if err := p.verify(signed, parsed); err != nil {
		return token.Claims{}, err
	}
	claims, err := read.Judge(now)
	if err != nil && !errors.Is(err, token.ErrExpired) {
		return token.Claims{}, err
	}
	claims.Issuer, claims.Sub = read.Issuer, claims.Subject
	if several {
		claims = claims.WithFullName()
	}
	return claims, err
}
