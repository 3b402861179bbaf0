package issuers

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/sys/outbound"
)

const (
	// RefreshEvery is how often keys are fetched, which bounds how long a withdrawn one is good. A token that
	// none of them has signed has them fetched sooner, but never twice in leastWait.
	RefreshEvery = time.Minute
	leastWait    = time.Second
	fetchTimeout = 5 * time.Second
	maxKeySet    = 1 << 20
	// A fetch's verdict on a key id stands for verdictLife, so that a client which tries again hears it.
	verdictLife = 3 * time.Second
	maxDoubts   = 256
)

var errUnsigned = errors.New("the token was not signed with any key that its issuer publishes")

// provider is one issuer's keys.
type provider struct {
	config.Issuer
	config Config
	path   string
	wake   chan struct{}
	stop   func()
	// unsaved takes each fetch to the disk. It holds only the latest.
	unsaved      chan keySet
	fetched      string    // the text of the last reply
	keylessSince time.Time // zero unless that had no usable key

	mu     sync.Mutex
	keys   Keys
	last   keySet           // of the last fetch that succeeded
	doubts map[string]doubt // by key id
}

// doubt is of a token that no key has signed. It is refused only once a fetch that began later has settled that.
type doubt struct{ since, settled time.Time }

func newProvider(issuer config.Issuer, config Config) *provider {
	return &provider{
		Issuer: issuer, config: config, wake: make(chan struct{}, 1), unsaved: make(chan keySet, 1), doubts: map[string]doubt{},
		path: filepath.Join(config.Dir, fmt.Sprintf("issuer-%.8x.json", sha256.Sum256([]byte(issuer.JWKSURL)))),
	}
}

func (p *provider) verify(signed string, parsed *jwt.Token) error {
	id, _ := parsed.Header["kid"].(string)
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, err := p.keys.Verify(signed); err == nil {
		return nil
	}
	maps.DeleteFunc(p.doubts, func(_ string, d doubt) bool { return !d.settled.IsZero() && time.Since(d.settled) > verdictLife })
	switch d, doubted := p.doubts[id]; {
	case !d.settled.IsZero():
		if i := slices.IndexFunc(p.last.leftOut, func(key leftOutKey) bool { return key.id == id }); i >= 0 && len(p.keys.fitting(parsed).Keys) == 0 {
			return fmt.Errorf("%w for use: its key was left out, as %w", errUnsigned, p.last.leftOut[i].why)
		}
		return errUnsigned
	case !doubted && len(p.doubts) < maxDoubts:
		p.doubts[id] = doubt{since: time.Now()}
	}
	select {
	case p.wake <- struct{}{}:
	default:
	}
	return token.ErrAwaitingKeys
}

func (p *provider) run(ctx context.Context) {
	client := outbound.Client(fetchTimeout)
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
		case <-time.After(RefreshEvery):
		}
	}
}

// fetch also returns the set's text.
func fetch(ctx context.Context, client *http.Client, url string) (set keySet, text []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return set, nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return set, nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return set, nil, fmt.Errorf("jwks_url answered %d", response.StatusCode)
	}
	text, err = io.ReadAll(io.LimitReader(response.Body, maxKeySet))
	if err == nil {
		set, err = parseKeys(text)
	}
	return set, text, err
}

// FetchKeys asks a provider once. It fails unless some key is usable.
func FetchKeys(ctx context.Context, client *http.Client, url string) (Keys, error) {
	set, _, err := fetch(ctx, client, url)
	if err == nil && len(set.usable) == 0 {
		err = fmt.Errorf("the provider publishes no usable key: %v", set.leftOut)
	}
	return set.usable, err
}

func (p *provider) refresh(ctx context.Context, client *http.Client) error {
	asked := time.Now()
	set, text, err := fetch(ctx, client, p.JWKSURL)
	if err != nil {
		p.keylessSince = time.Time{} // it may list none both as it stops and as it starts
		return err
	}
	switch {
	case len(set.usable) > 0:
		p.keylessSince = time.Time{}
	case p.keylessSince.IsZero():
		p.keylessSince = asked
	default:
		set.lasting = asked.Sub(p.keylessSince) >= RefreshEvery
	}
	if len(set.usable)+len(set.leftOut) == 0 && !set.lasting {
		return errors.New("jwks_url lists no key")
	}
	p.adopt(set, asked)
	if string(text) != p.fetched {
		p.fetched = string(text)
		p.report(set)
	}
	return nil
}

// adopt takes the result of a fetch that began at asked.
func (p *provider) adopt(set keySet, asked time.Time) {
	p.mu.Lock()
	p.keys, p.last = set.after(p.keys), set
	for id, d := range p.doubts {
		if d.settled.IsZero() && d.since.Before(asked) {
			p.doubts[id] = doubt{d.since, time.Now()}
		}
	}
	p.mu.Unlock()
	p.config.Fetched()
	select {
	case <-p.unsaved:
	default:
	}
	p.unsaved <- set
}

func (p *provider) report(set keySet) {
	log := p.config.Log.With("issuer", p.Issuer.Issuer)
	switch {
	case len(set.usable) == 0:
		log.Warn("a token issuer publishes no usable key, which after a minute withdraws its last ones", "left_out", fmt.Sprint(set.leftOut))
	case slices.ContainsFunc(set.leftOut, func(key leftOutKey) bool { return !errors.Is(key.why, errOtherUse) }):
		log.Warn("some of a token issuer's keys are not usable", "usable", len(set.usable), "left_out", fmt.Sprint(set.leftOut))
	default:
		log.Info("fetched a token issuer's keys", "usable", len(set.usable))
	}
}
