package issuers

import (
	"context"
	"crypto/rsa"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/golang-jwt/jwt/v5"

	"trunkline/internal/config"
	"trunkline/internal/signal/token"
)

const (
	// Keys are fetched every refreshEvery, which bounds how long a withdrawn one is good. A token that
	// none of them has signed has them fetched sooner, but never twice in leastWait.
	refreshEvery = time.Minute
	leastWait    = time.Second
	fetchTimeout = 5 * time.Second
	maxKeySet    = 1 << 20
	// A key id waits for a fetch for doubtLife, which is longer than a request does. At most maxDoubts wait.
	doubtLife    = 3 * time.Second
	maxDoubts    = 256
	leastRSABits = 2048
)

var errUnsigned = errors.New("the token was not signed with any key that its issuer publishes")

// provider is one issuer's keys.
type provider struct {
	config.Issuer
	config Config
	path   string
	wake   chan struct{}
	stop   func()
	// unsaved takes the text of each fetch to the disk. It holds only the latest.
	unsaved chan []byte
	fetched string // the text of keys

	mu   sync.Mutex
	keys []jose.JSONWebKey
	// asked is when the last fetch that succeeded began.
	asked time.Time
	// doubts has, by key id, when a token first failed. It is refused only after a fetch that began later.
	doubts map[string]time.Time
}

func newProvider(issuer config.Issuer, config Config) *provider {
	return &provider{
		Issuer: issuer, config: config, wake: make(chan struct{}, 1), unsaved: make(chan []byte, 1), doubts: map[string]time.Time{},
		path: filepath.Join(config.Dir, fmt.Sprintf("issuer-%.8x.json", sha256.Sum256([]byte(issuer.JWKSURL)))),
	}
}

func (p *provider) verify(signed string, parsed *jwt.Token) error {
	id, _ := parsed.Header["kid"].(string)
	var fitting jwt.VerificationKeySet
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, key := range p.keys {
		if (id == "" || key.KeyID == id) && (key.Algorithm == "" || key.Algorithm == parsed.Method.Alg()) {
			fitting.Keys = append(fitting.Keys, key.Key)
		}
	}
	_, err := jwt.Parse(signed, func(*jwt.Token) (any, error) { return fitting, nil }, jwt.WithValidMethods(methods), jwt.WithoutClaimsValidation())
	if err == nil {
		return nil
	}
	maps.DeleteFunc(p.doubts, func(_ string, since time.Time) bool { return time.Since(since) > doubtLife })
	since, doubted := p.doubts[id]
	if doubted && since.Before(p.asked) {
		return errUnsigned
	}
	if !doubted && len(p.doubts) < maxDoubts {
		p.doubts[id] = time.Now()
	}
	select {
	case p.wake <- struct{}{}:
	default:
	}
	return token.ErrAwaitingKeys
}

func (p *provider) run(ctx context.Context) {
	client := &http.Client{
		Timeout: fetchTimeout, Transport: http.DefaultTransport.(*http.Transport).Clone(),
		// Keys come only from where the operator said.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	defer client.CloseIdleConnections()
	for ctx.Err() == nil {
		if err := p.refresh(ctx, client); err != nil && ctx.Err() == nil {
			p.config.Log.Warn("cannot fetch a token issuer's keys, so its last ones stay in use", "issuer", p.Issuer.Issuer, "cause", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(leastWait):
		}
		select {
		case <-ctx.Done():
		case <-p.wake:
		case <-time.After(refreshEvery):
		}
	}
}

func (p *provider) refresh(ctx context.Context, client *http.Client) error {
	asked := time.Now()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.JWKSURL, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("jwks_url answered %d", response.StatusCode)
	}
	text, err := io.ReadAll(io.LimitReader(response.Body, maxKeySet))
	if err != nil {
		return err
	}
	keys, err := parseKeys(text)
	if err != nil {
		return err
	}
	p.mu.Lock()
	p.keys, p.asked = keys, asked
	p.mu.Unlock()
	p.config.Fetched()
	if string(text) != p.fetched {
		p.fetched = string(text)
		p.config.Log.Info("fetched a token issuer's keys", "issuer", p.Issuer.Issuer, "usable", len(keys))
	}
	select {
	case <-p.unsaved:
	default:
	}
	p.unsaved <- text
	return nil
}

// parseKeys leaves out the keys that cannot check a signature, as RFC 7517 asks.
func parseKeys(text []byte) (keys []jose.JSONWebKey, err error) {
	var set struct{ Keys []json.RawMessage }
	if json.Unmarshal(text, &set) != nil || set.Keys == nil {
		return nil, errors.New(`jwks_url did not give a key set, which is JSON with "keys": it is the jwks_uri of the provider's openid-configuration`)
	}
	for _, raw := range set.Keys {
		var key jose.JSONWebKey
		if key.UnmarshalJSON(raw) != nil || !key.IsPublic() || !key.Valid() || key.Use != "" && key.Use != "sig" {
			continue
		}
		if public, isRSA := key.Key.(*rsa.PublicKey); !isRSA || public.N.BitLen() >= leastRSABits {
			keys = append(keys, key)
		}
	}
	return keys, nil
}
