package driver

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"slices"
	"time"

	"github.com/coder/websocket"

	"trunkline/internal/office"
	"trunkline/internal/sys/mono"
)

const (
	// An office relay that has a parent is told when to fetch the roster. It does so every rosterEvery too, and while it has none, every retryEvery.
	rosterEvery, retryEvery = time.Minute, 2 * time.Second
	dialTimeout             = 3 * time.Second
	mostRosterBytes         = 1 << 20
)

// ErrRefused says that a relay does not list a credential.
var ErrRefused = errors.New("the cluster file lists no office with this credential: it is revoked, or the relays have not reloaded the file")

// followRoster returns once ctx ends, or the office relay is closed.
func (b *Relay) followRoster(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer context.AfterFunc(b.running, cancel)()
	defer cancel()
	var fetchedAt time.Time
	var trouble string
	for urls, told := b.config.Credential.URLs, ""; ctx.Err() == nil; {
		fed, _ := await(ctx, &b.task, func(_ mono.Time, done func(bool)) { done(b.logic.Fed()) })
		if !fed || told != "" || time.Since(fetchedAt) >= rosterEvery {
			roster, err := b.fetchFromAny(ctx, append([]string{told}, urls...))
			switch {
			case err == nil:
				fetchedAt, trouble, urls = time.Now(), "", b.takeRoster(roster)
			case errors.Is(err, ErrRefused) && fetchedAt.IsZero():
				return ErrRefused
			case err.Error() != trouble && ctx.Err() == nil:
				trouble = err.Error()
				b.config.Log.Error("no relay takes this office's, which goes on trying", "cause", err)
			}
		}
		select {
		case told = <-b.refresh:
		case <-time.After(retryEvery):
			told = ""
		case <-ctx.Done():
		}
	}
	return nil
}

// takeRoster returns where to fetch the next.
func (b *Relay) takeRoster(roster office.Roster) (urls []string) {
	b.report()
	b.post(func(mono.Time) { b.logic.SetRoster(roster) })
	for _, relay := range roster.Relays {
		if !slices.Contains(b.config.Credential.URLs, relay.URL) {
			urls = append(urls, relay.URL)
		}
	}
	return slices.Concat(b.config.Credential.URLs, urls)
}

func (b *Relay) refreshFrom(url string) {
	select {
	case b.refresh <- url:
	default:
	}
}

func (b *Relay) fetchFromAny(ctx context.Context, urls []string) (office.Roster, error) {
	var failures error
	for _, url := range slices.DeleteFunc(urls, func(url string) bool { return url == "" }) {
		roster, err := b.fetch(ctx, url)
		if err == nil {
			return roster, nil
		}
		failures = errors.Join(failures, err)
	}
	return office.Roster{}, failures
}

func (b *Relay) fetch(ctx context.Context, url string) (roster office.Roster, err error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if local, err := netip.ParseAddrPort(got.Conn.LocalAddr().String()); err == nil {
			b.local.Store(new(local.Addr().Unmap()))
		}
	}})
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+office.RosterPath, nil)
	if err != nil {
		return roster, err
	}
	request.Header, request.Close = b.authorisation(), true
	response, err := b.config.Client.Do(request)
	if err != nil {
		return roster, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusUnauthorized {
		return roster, fmt.Errorf("%s: %w", url, ErrRefused)
	}
	if json.NewDecoder(io.LimitReader(response.Body, mostRosterBytes)).Decode(&roster) != nil || len(roster.Keys) == 0 {
		return roster, fmt.Errorf("%s answers %q, and no roster: its release may have no office relays", url, response.Status)
	}
	return roster, nil
}

func (b *Relay) authorisation() http.Header {
	return http.Header{"Authorization": {"Bearer " + b.config.Credential.Secret}}
}

// stream dials a relay's WebSocket, unless that is open. What is sent meanwhile waits.
func (b *Relay) stream(url string) office.Route {
	if route := b.streams[url]; route != nil {
		return route
	}
	route := newStreamRoute(netip.Addr{})
	b.streams[url] = route
	b.chores.Go(func() {
		defer b.post(func(mono.Time) { delete(b.streams, url) })
		ctx, cancel := context.WithTimeout(b.running, dialTimeout)
		defer cancel()
		options := &websocket.DialOptions{HTTPClient: b.config.Client, HTTPHeader: b.authorisation()}
		if socket, _, err := websocket.Dial(ctx, url+office.LinkPath, options); err == nil { //nolint:bodyclose // the library closes it
			route.serve(b.running, socket, &b.task)
		}
	})
	return route
}
