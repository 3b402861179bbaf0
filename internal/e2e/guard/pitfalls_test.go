package guard

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/media"
	"trunkline/internal/base/wire"
	"trunkline/internal/config"
	"trunkline/internal/relay"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestAMeetingPlaysOverIPv6(t *testing.T) {
	t.Parallel()
	probe, err := net.ListenPacket("udp6", "[::1]:0")
	if err != nil {
		t.Skip(err)
	}
	must(t, probe.Close())
	c := relaytest.Describe(t, config.Limits{}, regions...)
	for i := range c.Config.Relays {
		r := &c.Config.Relays[i]
		for _, address := range []*config.Address{&r.Link.Listen, &r.Link.Advertise, &r.Media.Listen, &r.Media.Advertise[0], &r.HTTP.Listen} {
			address.AddrPort = netip.AddrPortFrom(netip.IPv6Loopback(), address.Port())
		}
		r.HTTP.URL = "http://" + r.HTTP.Listen.String()
	}
	c.StartAll()
	sceneOn(t, c)
}

func TestFullPacketsFitA1280BytePathEverywhere(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		const fullPayload = 1200 - 12
		s, m := meddledScene(t)
		sender := s.connect(east, apply(t, s.Token("sender", token.Speaker), 0, media.VP8))
		watcher, header := s.victim(sender.answer.Publish[0].Source), rtp.Header{Marker: true}
		relaytest.Await(t, "full packets", func() bool {
			header.SequenceNumber, header.Timestamp = header.SequenceNumber+1, header.Timestamp+900
			sender.sendRTP(header, vp8(fullPayload))
			return watcher.received() > 20*fullPayload
		})
		if got := m.oversize.Load(); got > 0 {
			t.Errorf("%d packets had over %d bytes", got, wire.MaxDatagram)
		}
	})
}

func TestASendersPaddingIsNotLoss(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		s := newScene(t, config.Limits{})
		sender := s.connect(east, apply(t, s.Token("sender", token.Speaker), 0, media.VP8))
		var deltas atomic.Int32
		_, err := s.join(west, s.Token("viewer", token.Audience), client.Config{
			View: &protocol.View{Stage: &protocol.Tile{Source: sender.answer.Publish[0].Source}},
			OnFrame: func(frame client.Frame) {
				if deltas.Add(1); frame.Key {
					deltas.Store(0)
				}
			},
		})
		must(t, err)
		var frame uint16
		relaytest.Await(t, "a chain of frames with padding between them", func() bool {
			frame++
			payload := vp8(100)
			if frame%50 != 1 {
				payload[1] = 1
			}
			sender.sendRTP(rtp.Header{SequenceNumber: 2 * frame, Timestamp: 900 * uint32(frame), Marker: true}, payload)
			sender.sendRTP(rtp.Header{SequenceNumber: 2*frame + 1, Timestamp: 900 * uint32(frame), Padding: true}, []byte{0, 0, 0, 4})
			return deltas.Load() >= 20
		})
	})
}

func TestArrivalsAreOnlyCountedAndANewConnectionGetsTheWholeDirectory(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		const arrivals = 20
		s := newScene(t, config.Limits{})
		a := s.attendee()
		watcher := s.connect(west, a)
		watcher.Expect(protocol.Sources)
		began := time.Now()
		for i := range arrivals {
			_, err := s.join([]string{east, west}[i%2], s.Token(fmt.Sprint("newcomer-", i), token.Audience), client.Config{})
			must(t, err)
		}
		counts := 0
		watcher.Next("the full count", func(m protocol.Message) bool {
			if m.Type == protocol.Count {
				counts++
			} else if m.Type == protocol.Sources && (len(m.Sources) != 1 || m.Sources[0].ID != s.speaker.ID) {
				t.Errorf("an attendee was told %+v", m)
			}
			return m.Count == 4+arrivals
		})
		if took := time.Since(began); counts > 3+int(took.Seconds()) {
			t.Errorf("%d counts came in %v", counts, took)
		}

		// A relay that is new to a meeting gives a resume the full list late. Once it has, it is new no more.
		a.join.Resume = watcher.answer.Resume
		early := s.connect(east, a)
		early.Next("the full list", func(m protocol.Message) bool { return m.Type == protocol.Sources && m.Full })
		a.join.Resume = early.answer.Resume
		if m := s.connect(east, a).Expect(protocol.Sources); !m.Full || len(m.Sources) != 1 || m.Sources[0].ID != s.speaker.ID {
			t.Errorf("a resumed attendee was first told %+v", m)
		}
	})
}

func TestNoSecretIsLogged(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, regions[0])
		log, err := os.Create(filepath.Join(t.TempDir(), "log"))
		must(t, err)
		defer log.Close()
		running, err := relay.StartOn(relaytest.Host(t), c.Config, east, slog.New(slog.NewTextHandler(log, &slog.HandlerOptions{Level: slog.LevelDebug})))
		must(t, err)
		defer running.Close()
		relaytest.Await(t, "the relay", running.Ready)

		s := sceneOn(t, c)
		join := s.attendee().join
		join.Token, join.Resume = c.Token("speaker", token.Speaker), s.speaker.ResumeToken()
		s.Dial(east).Must(join) // which supersedes the speaker
		secrets := []string{join.Token, join.Resume}
		join.Resume = "x" + join.Resume
		wantReason(t, s.Dial(east).Ask(join), protocol.BadToken)
		join.Token += "x"
		wantReason(t, s.Dial(east).Ask(join), protocol.BadToken)
		garbled := s.Dial(east)
		must(t, s.write(garbled, `{"type":"join","token":"`+join.Token+`",`))
		garbled.Expect(protocol.Closed)
		must(t, running.Close())

		text, err := os.ReadFile(log.Name())
		must(t, err)
		if !strings.Contains(string(text), "bad_token") {
			t.Errorf("the refusals were not logged at all: %s", text)
		}
		for _, secret := range secrets {
			if strings.Contains(string(text), secret[len(secret)-16:]) {
				t.Errorf("a token is in the log: %s", text)
			}
		}
	})
}
