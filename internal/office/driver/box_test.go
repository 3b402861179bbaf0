package driver_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/config"
	"trunkline/internal/office"
	"trunkline/internal/office/driver"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/token"
	"trunkline/protocol"
)

func ok(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// site is a cluster with one office in its east, and a speaker in its west. Everybody has the office's address.
type site struct {
	*relaytest.Cluster
	t          *testing.T
	credential driver.Credential
	speaker    *relaytest.Speaker
	joined     int
}

func onSite(t *testing.T, test func(*testing.T, *site)) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		s := &site{t: t, Cluster: relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}, relaytest.Region{Name: "west", Relays: 1})}
		s.credential = driver.NewCredential([]string{s.HTTP("east-1"), s.HTTP("east-2")})
		s.Amend(func(file *config.File) {
			file.Offices = []config.Office{{Name: "branch", Region: "east", SHA256: fmt.Sprintf("%x", s.credential.Digest())}}
		})
		s.StartAll()
		var err error
		s.speaker, err = relaytest.Speak(relaytest.Context(t), client.Config{Relays: []string{s.URL("west-1")}, Token: s.Token("ada", token.Host)})
		ok(t, err)
		t.Cleanup(s.speaker.Close)
		ok(t, s.speaker.TakeFloor(t.Context()))
		test(t, s)
	})
}

type box struct {
	*driver.Box
	t      *testing.T
	listen netip.AddrPort
	drain  func()
	ended  chan error
}

func (s *site) start(change func(*driver.BoxConfig)) *box {
	described := driver.BoxConfig{
		Credential: s.credential, Name: "cupboard", Listen: relaytest.Network(s.t).FreePort(), Host: relaytest.Host(s.t),
		Client: http.DefaultClient, Log: slog.New(slog.NewTextHandler(s.t.Output(), nil)),
	}
	if change != nil {
		change(&described)
	}
	started, err := driver.StartBox(described)
	ok(s.t, err)
	ctx, drain := context.WithCancel(context.Background())
	b := &box{started, s.t, described.Listen, drain, make(chan error, 1)}
	go func() {
		b.ended <- started.Run(ctx)
		close(b.ended)
	}()
	s.t.Cleanup(func() {
		started.Close()
		<-b.ended
	})
	time.Sleep(3 * time.Second)
	return b
}

func (b *box) viewers() int {
	count, err := b.Viewers(b.t.Context())
	ok(b.t, err)
	return count
}

func (b *box) serves(viewers int) {
	b.t.Helper()
	relaytest.Await(b.t, fmt.Sprint(viewers, " viewers on the box"), func() bool { return b.viewers() == viewers })
}

func (s *site) watch(relay string) *relaytest.Viewer {
	s.joined++
	v, err := relaytest.Watch(relaytest.Context(s.t), client.Config{
		Relays: []string{s.URL(relay)}, Token: s.Token(fmt.Sprint("viewer-", s.joined), token.Audience),
		View: &protocol.View{Stage: &protocol.Tile{Layer: protocol.High}},
	})
	ok(s.t, err)
	s.t.Cleanup(func() {
		v.Close()
		ok(s.t, v.Wrong())
	})
	return v
}

// fill puts a viewer on each relay of the east.
func (s *site) fill() []*relaytest.Viewer {
	viewers := []*relaytest.Viewer{s.watch("east-1"), s.watch("east-2"), s.watch("east-3")}
	s.play(viewers)
	return viewers
}

// play requires a new picture for each viewer within 3 s, and that they still play after that.
func (s *site) play(viewers []*relaytest.Viewer) {
	s.t.Helper()
	began := time.Now()
	time.Sleep(100 * time.Millisecond) // for what is on its way
	for _, v := range viewers {
		v.Sees(s.t, s.speaker, protocol.High)
	}
	if took := time.Since(began); took > 3*time.Second {
		s.t.Errorf("pictures took %v", took)
	}
	time.Sleep(2 * time.Second)
	for _, v := range viewers {
		if behind := v.Behind(s.speaker, protocol.High); behind > 6 {
			s.t.Errorf("a viewer is %d frames behind", behind)
		}
	}
}

func TestViewersPlayOnWhenTheirBoxDiesAndReturnToTheNext(t *testing.T) {
	onSite(t, func(_ *testing.T, s *site) {
		b := s.start(nil)
		viewers := s.fill()
		b.serves(3)
		b.Close()
		s.play(viewers)
		s.start(nil).serves(3)
		s.play(viewers)
	})
}

func TestViewersStayOnTheBoxWhicheverRelayDies(t *testing.T) {
	for _, relay := range []string{"east-1", "east-2", "east-3"} {
		t.Run(relay, func(t *testing.T) {
			onSite(t, func(_ *testing.T, s *site) {
				b := s.start(nil)
				viewers := s.fill()
				s.Crash(relay)
				s.play(viewers)
				b.serves(3)
			})
		})
	}
}

func TestOneWhoCannotReachTheBoxPlaysFromTheRegion(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		b := s.start(func(c *driver.BoxConfig) { c.Advertise = []netip.AddrPort{relaytest.Network(t).FreePort()} })
		began := time.Now()
		v := s.watch("east-1")
		if took := time.Since(began); took < time.Second || took > 2*time.Second {
			t.Errorf("the join took %v, and should have tried the box for a second", took)
		}
		s.play([]*relaytest.Viewer{v})
		b.serves(0)
	})
}

func TestABoxWithNoUDPToTheClusterUsesWebSockets(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		b := s.start(func(c *driver.BoxConfig) { c.Client = &http.Client{Transport: noUDP{}} })
		s.fill()
		b.serves(3)
	})
}

// noUDP hides the media addresses in a roster.
type noUDP struct{}

func (noUDP) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil && r.URL.Path == office.RosterPath {
		defer response.Body.Close()
		roster, _ := io.ReadAll(response.Body)
		response.Body = io.NopCloser(strings.NewReader(strings.ReplaceAll(string(roster), `"media"`, `"hidden"`)))
	}
	return response, err
}

func TestADrainingBoxHandsItsViewersToTheOther(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		first := s.start(nil)
		viewers := s.fill()
		second := s.start(nil)
		first.drain()
		for range 40 {
			time.Sleep(100 * time.Millisecond)
			for _, v := range viewers {
				if behind := v.Behind(s.speaker, protocol.High); behind > 9 {
					t.Fatalf("a viewer is %d frames behind", behind)
				}
			}
		}
		ok(t, <-first.ended)
		second.serves(3)
		s.play(viewers)
	})
}

func TestARevokedBoxIsDroppedAndRefused(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		b := s.start(nil)
		viewers := s.fill()
		s.Amend(func(file *config.File) { file.Offices = nil })
		for _, relay := range s.Relays {
			ok(t, relay.Reload(s.Config))
		}
		s.play(viewers)
		b.serves(0)
		if err := <-s.start(nil).ended; !errors.Is(err, driver.ErrRefused) {
			t.Errorf("a box with that credential ends with %v", err)
		}
	})
}
