package service

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/membership"
	"trunkline/internal/store/consensus"
	"trunkline/internal/sys/mono"
)

const (
	// patience is how long one address gets. The next is tried beside it after nextAfter.
	patience, nextAfter = 3 * time.Second, 250 * time.Millisecond
	applyAgain          = 100 * time.Millisecond
	// A refusal counts once it has lasted refusedAfter. A relay that has just died still seems to have its name.
	refusedAfter = 3 * time.Second
	// FoundAfter is how long the members of an earlier cluster get to make themselves known to founders with empty disks.
	FoundAfter = 3 * time.Second
	warnEvery  = 10 * time.Second

	waitingToJoin = "waiting to join the cluster"
)

// JoiningTrouble begins the reason why a relay that is not yet active is not ready.
const JoiningTrouble = "joining the cluster"

// ErrRefused says that the cluster will not have this relay as it is set up.
var ErrRefused = errors.New("the cluster refuses this relay")

var (
	errOtherKey = errors.New("the cluster has another key")
	errOutsider = errors.New("only this relay answers, or others that wait to join")
)

// Client reaches a cluster over HTTP.
type Client struct {
	Key cluster.Key
	// URLs are those of relays, or of load balancers. Each address of a name is tried.
	URLs []string
}

// ParseURL reads an address of a cluster, which may be a bare host and port.
func ParseURL(address string) (string, error) {
	text := address
	if !strings.Contains(text, "://") {
		text = "http://" + text
	}
	if parsed, err := url.Parse(text); err != nil || parsed.Hostname() == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return "", fmt.Errorf("%q is not an address of a cluster: write it like https://meet.example.com or relays.internal:7002", address)
	}
	return strings.TrimRight(text, "/"), nil
}

type target struct {
	url string
	ip  netip.Addr
}

func (c Client) targets(ctx context.Context) (found []target, err error) {
	for _, text := range c.URLs {
		parsed, _ := url.Parse(text) // it has been checked
		if ip, notIP := netip.ParseAddr(parsed.Hostname()); notIP == nil {
			found = append(found, target{text, ip})
			continue
		}
		addresses, failed := config.Address{Host: parsed.Hostname()}.LookUp(ctx)
		err = cmp.Or(failed, err)
		for _, address := range addresses {
			found = append(found, target{text, address.Addr()})
		}
	}
	rand.Shuffle(len(found), func(i, j int) { found[i], found[j] = found[j], found[i] })
	return found, err
}

// IsOnANetwork reports whether any of its addresses is other than loopback.
func (c Client) IsOnANetwork(ctx context.Context) bool {
	targets, _ := c.targets(ctx) // a name that has no address has no other
	return slices.ContainsFunc(targets, func(t target) bool { return !t.ip.IsLoopback() })
}

func (c Client) post(ctx context.Context, to target, asked application) (*answer, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	dial := transport.DialContext
	transport.Proxy, transport.DisableKeepAlives = nil, true
	// The seal shows who answers. A certificate seldom has the name under which relays find each other.
	transport.TLSClientConfig, transport.ForceAttemptHTTP2 = &tls.Config{InsecureSkipVerify: true}, false
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		_, port, _ := net.SplitHostPort(address)
		return dial(ctx, network, net.JoinHostPort(to.ip.String(), port))
	}
	sealed := seal(c.Key, asked, nil)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, to.url+Path, bytes.NewReader(sealed))
	if err != nil {
		return nil, err
	}
	response, err := (&http.Client{Transport: transport, Timeout: patience}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxAnswer)) // what is cut short does not open
	switch reply := new(answer); {
	case bytes.HasPrefix(body, []byte(errOtherKey.Error())):
		return nil, fmt.Errorf("%w: %w", ErrRefused, errOtherKey)
	case !unseal(c.Key, body, sealed, reply):
		return nil, fmt.Errorf("%s answers %q, so it is no relay that takes members", to.url, response.Status)
	case reply.Refusal != "":
		return nil, fmt.Errorf("%w: %s", ErrRefused, reply.Refusal)
	default:
		return reply, nil
	}
}

// ask returns the first answer that passes a check, or else the most telling error.
func (c Client) ask(ctx context.Context, asked application, check func(*answer) error) (*answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		*answer
		err error
	}
	targets, failure := c.targets(ctx)
	outcomes := make(chan outcome, len(targets))
	for started, ended := 0, 0; ended < len(targets); {
		var next <-chan time.Time
		if started < len(targets) {
			to := targets[started]
			started, next = started+1, time.After(nextAfter)
			go func() {
				reply, err := c.post(ctx, to, asked)
				outcomes <- outcome{reply, err}
			}()
		}
		select {
		case <-next:
		case o := <-outcomes:
			ended++
			if o.err == nil {
				o.err = check(o.answer)
			}
			if o.err == nil {
				return o.answer, nil
			}
			if failure == nil || o.answer != nil && !errors.Is(failure, ErrRefused) || errors.Is(o.err, ErrRefused) {
				failure = o.err
			}
		}
	}
	return nil, cmp.Or(failure, errors.New("it has no address of the cluster"))
}

// retry tries until that succeeds, or has been refused for a while.
func retry(ctx context.Context, log *slog.Logger, waiting string, pause time.Duration, try func() (done bool, err error)) error {
	unrefusedAt, warnAt := time.Now(), time.Now().Add(refusedAfter)
	for {
		done, err := try()
		if done {
			return nil
		}
		if !errors.Is(err, ErrRefused) {
			unrefusedAt = time.Now()
		} else if time.Since(unrefusedAt) >= refusedAfter {
			return err
		}
		if time.Now().After(warnAt) {
			warnAt = time.Now().Add(warnEvery)
			log.Warn(waiting, "cause", err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		}
	}
}

// Settings waits for the cluster's settings, for a relay that has no file. If none of its URLs answers, it asks the others.
// Those of them with no file come last, since they may not have followed a change yet.
func (c Client) Settings(ctx context.Context, others []string, log *slog.Logger) (source *config.Source, err error) {
	err = retry(ctx, log, waitingToJoin, applyAgain, func() (bool, error) {
		anybody := func(*answer) error { return nil }
		reply, err := c.ask(ctx, application{Source: noSource}, anybody)
		for _, fits := range []func(*answer) error{readsAFile, anybody} {
			if err == nil || len(others) == 0 {
				break
			}
			if other, failed := (Client{c.Key, others}).ask(ctx, application{Source: noSource}, fits); failed == nil {
				reply, err = other, nil
			}
		}
		if err == nil {
			source = reply.Source
		}
		return source != nil, err
	})
	return source, err
}

func readsAFile(reply *answer) error {
	if !reply.HasFile {
		return errors.ErrUnsupported
	}
	return nil
}

// ChangedSettings returns those of a relay that reads its own file, if one answers and they differ.
func (c Client) ChangedSettings(ctx context.Context, old *config.Source) *config.Source {
	reply, err := c.ask(ctx, application{Source: old.Digest()}, readsAFile)
	if err != nil {
		return nil
	}
	return reply.Source
}

func (s *Service) application() application {
	view := s.View()
	return application{Member: &s.self, Has: view.Version, Moves: view.moves}
}

// Apply asks relays in turn to be admitted, until a member answers. Both sides end up with the newer list of members.
func (s *Service) Apply(ctx context.Context, c Client) error {
	asked := s.application()
	var newer []byte
	take := func(reply *answer) error {
		if snapshot := s.snapshotFor(reply.Has); snapshot != nil {
			newer = snapshot
		}
		return s.call(func(now mono.Time) error {
			s.adopt(now, reply.Snapshot, reply.Moves)
			if reply.Outsider && len(reply.Moves) > 0 {
				s.noteWaiting(now, reply.Moves[0])
			}
			switch {
			case reply.Unfounded:
				return membership.ErrUnfounded
			case reply.Outsider, len(reply.Moves) > 0 && reply.Moves[0] == s.self:
				return errOutsider
			}
			return nil
		})
	}
	_, err := c.ask(ctx, asked, take)
	if newer != nil {
		asked.Snapshot = newer
		_, err = c.ask(ctx, asked, take)
	}
	return s.call(func(now mono.Time) error {
		s.unanswered = consensus.Version{}
		if err == nil || errors.Is(err, ErrRefused) || ctx.Err() != nil {
			return err
		}
		s.unanswered = asked.Has
		if now.Sub(s.openedAt) >= FoundAfter {
			s.node.FoundWithFounders(now)
		}
		if awaited := s.node.AwaitedFounders(); len(awaited) > 0 {
			return fmt.Errorf("for a new cluster start %s, or start the rest with fewer --founders: %w", strings.Join(awaited, ", "), err)
		}
		return err
	})
}

// Tell gives the list of members to a relay that may have none, in one round trip.
func (s *Service) Tell(ctx context.Context, c Client) {
	told := s.application()
	told.Snapshot = s.View().Marshal()
	_, _ = c.ask(ctx, told, func(*answer) error { return nil }) // it may be down
}

// Join returns once this relay has been admitted. It also asks the members that it knows of. One that is still a member
// does not wait for voters. If it has moved, it waits only to be told that another runs under its name.
func (s *Service) Join(ctx context.Context, c Client) error {
	refusedAt := time.Now()
	return retry(ctx, s.log, waitingToJoin, applyAgain, func() (bool, error) {
		if s.View().Admitted {
			return true, nil
		}
		names, urls := s.otherMembers()
		err := s.Apply(ctx, Client{c.Key, slices.Compact(slices.Sorted(slices.Values(append(urls, c.URLs...))))})
		switch {
		case errors.Is(err, ErrRefused):
			refusedAt = time.Now()
		case err == nil:
			err = errors.New("its voters have not admitted this relay: start those that `trunkline status` misses, or if they are gone for good run `trunkline recover`")
		case len(names) > 0:
			err = fmt.Errorf("no member answers: start %s, or if all are gone for good run `trunkline recover --url %s`: %w", strings.Join(names, ", "), s.self.URL, err)
		}
		s.unadmitted.Store(&err)
		view := s.View()
		return view.Admitted || view.IsMember && time.Since(refusedAt) >= refusedAfter, err
	})
}

// Joining says what Join waits for.
func (s *Service) Joining() string {
	if cause := s.unadmitted.Load(); cause != nil {
		return fmt.Sprint(JoiningTrouble, ": ", *cause)
	}
	return JoiningTrouble
}

func (s *Service) otherMembers() (names, urls []string) {
	for _, m := range s.View().Roster.Members {
		if m.Stage < cluster.Left && !m.Listed && m.Name != s.self.Name {
			names, urls = append(names, m.Name), append(urls, m.URL)
		}
	}
	return names, urls
}
