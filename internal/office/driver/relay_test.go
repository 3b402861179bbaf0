package driver_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/office"
	"trunkline/internal/office/driver"
	"trunkline/internal/relay/relaytest"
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
		s.credential = s.AddOffice("branch", "east")
		s.StartAll()
		var err error
		s.speaker, err = relaytest.Speak(relaytest.Context(t), client.Config{Relays: []string{s.URL("west-1")}, Token: s.Token("ada", token.Host)})
		ok(t, err)
		t.Cleanup(s.speaker.Close)
		ok(t, s.speaker.TakeFloor(t.Context()))
		test(t, s)
	})
}

func (s *site) start(described driver.RelayConfig) *relaytest.OfficeRelay {
	described.Credential = s.credential
	defer time.Sleep(3 * time.Second)
	return s.StartOfficeRelay(described)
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
		b := s.start(driver.RelayConfig{})
		viewers := s.fill()
		b.Serves(3)
		b.Close()
		s.play(viewers)
		s.start(driver.RelayConfig{}).Serves(3)
		s.play(viewers)
	})
}

func TestViewersStayOnTheBoxWhicheverRelayDies(t *testing.T) {
	for _, relay := range []string{"east-1", "east-2", "east-3"} {
		t.Run(relay, func(t *testing.T) {
			onSite(t, func(_ *testing.T, s *site) {
				b := s.start(driver.RelayConfig{})
				viewers := s.fill()
				s.Crash(relay)
				s.play(viewers)
				b.Serves(3)
			})
		})
	}
}

func TestOneWhoCannotReachTheBoxPlaysFromTheRegion(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		b := s.start(driver.RelayConfig{Advertise: []netip.AddrPort{relaytest.Network(t).FreePort()}})
		began := time.Now()
		v := s.watch("east-1")
		if took := time.Since(began); took < time.Second || took > 2*time.Second {
			t.Errorf("the join took %v, and should have tried the box for a second", took)
		}
		s.play([]*relaytest.Viewer{v})
		b.Serves(0)
	})
}

func TestABoxWithNoUDPToTheClusterUsesWebSockets(t *testing.T) {
	onSite(t, func(_ *testing.T, s *site) {
		b := s.start(driver.RelayConfig{Client: &http.Client{Transport: noUDP{}}})
		s.fill()
		b.Serves(3)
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
		first := s.start(driver.RelayConfig{})
		viewers := s.fill()
		second := s.start(driver.RelayConfig{})
		first.Drain()
		for range 40 {
			time.Sleep(100 * time.Millisecond)
			for _, v := range viewers {
				if behind := v.Behind(s.speaker, protocol.High); behind > 9 {
					t.Fatalf("a viewer is %d frames behind", behind)
				}
			}
		}
		ok(t, <-first.Ended)
		second.Serves(3)
		s.play(viewers)
	})
}

func TestARevokedBoxIsDroppedAndRefused(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		b := s.start(driver.RelayConfig{})
		viewers := s.fill()
		s.Amend(func(file *config.File) { file.Offices = nil })
		for _, relay := range s.Relays {
			ok(t, relay.Reload(s.Config))
		}
		s.play(viewers)
		b.Serves(0)
		if err := <-s.start(driver.RelayConfig{}).Ended; !errors.Is(err, driver.ErrRefused) {
			t.Errorf("a box with that credential ends with %v", err)
		}
	})
}

func TestABoxOutlivesAChangeOfClusterKey(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		b := s.start(driver.RelayConfig{})
		viewers := s.fill()
		old, fresh := fmt.Sprintf("%x", s.Config.Key), config.NewKey()
		for _, keys := range []string{old + " " + fresh, fresh + " " + old, fresh} {
			s.Amend(func(file *config.File) { file.Key = keys })
			for _, relay := range s.Relays {
				ok(t, relay.Reload(s.Config))
			}
			s.play(viewers)
		}
		b.Serves(3)
		if losses := viewers[0].Losses.Load(); losses > 0 {
			t.Errorf("a viewer has lost its connection %d times", losses)
		}
	})
}

func TestAnOfficeIsHeldDuringARehearsalAndPlaysAfterIt(t *testing.T) {
	onSite(t, func(t *testing.T, s *site) {
		b := s.start(driver.RelayConfig{})
		viewers := s.fill()
		ok(t, s.speaker.GoBackstage(t.Context()))
		time.Sleep(time.Second)
		viewers = append(viewers, s.watch("east-1"))
		ok(t, s.speaker.SetRole(t.Context(), "viewer-1", protocol.Speaker))
		ok(t, s.speaker.TakeFloor(t.Context()))
		frames := viewers[1].Frames.Load()
		s.play(viewers[:1])
		b.Serves(3) // the one who rehearses has left it
		time.Sleep(10 * time.Second)
		if viewers[1].Frames.Load() != frames || viewers[3].Frames.Load() != 0 {
			t.Error("the audience has seen the rehearsal")
		}
		ok(t, s.speaker.GoLive(t.Context()))
		ok(t, s.speaker.TakeFloor(t.Context()))
		s.play(viewers)
		b.Serves(4)
	})
}

func TestACredentialIsReadAsEditorsSaveIt(t *testing.T) {
	const word = "tloffice1_eyJzZWNyZXQiOiJzIiwidXJscyI6WyJodHRwczovL2EuZXhhbXBsZSJdfQ"
	utf16 := "\xff\xfe" + strings.Join(strings.Split(word, ""), "\x00") + "\x00"
	for _, text := range []string{word, "\ufeff" + word + "\r\n", word[:20] + "\n " + word[20:], utf16} {
		if c, err := driver.ParseCredential(text); err != nil || c.Encode() != word {
			t.Errorf("%q is read as %v, %v", text, c, err)
		}
	}
	for _, text := range []string{"", word[:40], word[1:]} {
		if _, err := driver.ParseCredential(text); err == nil {
			t.Errorf("%q is taken", text)
		}
	}
}

// lying says that it forwards for another network.
type lying struct{ noUDP }

func (l lying) RoundTrip(r *http.Request) (*http.Response, error) {
	r.Header.Set("X-Forwarded-For", "203.0.113.9")
	return l.noUDP.RoundTrip(r)
}

func TestABoxCannotNameItsOwnAddress(t *testing.T) {
	onSite(t, func(_ *testing.T, s *site) {
		b := s.start(driver.RelayConfig{Client: &http.Client{Transport: lying{}}})
		s.fill()
		b.Serves(3)
	})
}
