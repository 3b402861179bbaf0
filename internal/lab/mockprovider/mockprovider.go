// Package mockprovider runs an OpenID Connect provider inside a test.
package mockprovider

import (
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/golang-jwt/jwt/v5"
	"github.com/oauth2-proxy/mockoidc"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

// Provider asks for no password. It signs in whoever has been queued.
type Provider struct {
	*mockoidc.MockOIDC
	// SignIn is for the cluster file.
	SignIn *config.SignIn
	asks   atomic.Bool
	// Isolates has its pages cut a pop-up off from its opener.
	Isolates atomic.Bool
}

// Start serves on loopback, or on the test's virtual network, until the test ends.
func Start(t *testing.T) *Provider {
	mock, err := mockoidc.NewServer(nil)
	secret := filepath.Join(t.TempDir(), "secret")
	if err == nil {
		err = os.WriteFile(secret, []byte(mock.ClientSecret), 0o600)
	}
	p := &Provider{MockOIDC: mock}
	if err == nil {
		err = mock.AddMiddleware(p.ask)
	}
	if err == nil {
		err = mock.Start(relaytest.Listen(t), nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = mock.Server.Close() })
	p.SignIn = &config.SignIn{Issuer: mock.Issuer(), ClientID: mock.ClientID, SecretFile: secret, Scopes: []string{"groups"}}
	return p
}

// Prompt is the one link of the provider's page.
const Prompt = "Continue with your work account"

// AskFirst has the provider show a page before it sends anybody back.
func (p *Provider) AskFirst() { p.asks.Store(true) }

// AskNothing undoes AskFirst.
func (p *Provider) AskNothing() { p.asks.Store(false) }

func (p *Provider) ask(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p.Isolates.Load() {
			w.Header().Set("Cross-Origin-Opener-Policy", "same-origin")
		}
		if !p.asks.Load() || r.URL.Path != mockoidc.AuthorizationEndpoint || r.FormValue("asked") != "" {
			next.ServeHTTP(w, r)
			return
		}
		_, _ = fmt.Fprintf(w, `<!doctype html><a href="%s">%s</a>`, html.EscapeString(r.URL.RequestURI()+"&asked=1"), Prompt)
	})
}

// Next queues somebody whose address is their first name at firm.example. As at Okta, only the userinfo endpoint has their groups.
func (p *Provider) Next(name string, groups ...string) {
	first, _, _ := strings.Cut(strings.ToLower(name), " ")
	p.QueueUser(user{Sub: "id-" + first, Name: name, Email: first + "@firm.example", Verified: true, Groups: groups})
}

type user struct {
	Sub      string   `json:"sub"`
	Name     string   `json:"name"`
	Email    string   `json:"email"`
	Verified bool     `json:"email_verified"`
	Groups   []string `json:"groups"`
}

func (u user) ID() string                        { return u.Sub }
func (u user) Userinfo([]string) ([]byte, error) { return json.Marshal(u) }

func (u user) Claims(_ []string, standard *mockoidc.IDTokenClaims) (jwt.Claims, error) {
	return standard, nil
}
