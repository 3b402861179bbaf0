package guard

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/pion/rtp"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/media"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func (s *scene) write(to *relaytest.Signal, text string) error {
	return to.Socket.Write(s.t.Context(), websocket.MessageText, []byte(text))
}

func TestBeyondEachLimitComesARefusalAndOthersPlayOn(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		limits config.Limits
		exceed func(*scene) protocol.Message
		want   protocol.Reason
	}{
		"attendees":    {config.Limits{MaxAttendees: 5}, joinUntilRefused, protocol.Full},
		"joins":        {config.Limits{MaxJoinsPerSecond: 1}, joinUntilRefused, protocol.Overloaded},
		"handshakes":   {config.Limits{MaxHandshakes: 5}, joinUntilRefused, protocol.Overloaded},
		"slots":        {config.Limits{}, offerTooManySlots, protocol.BadRequest},
		"tiles":        {config.Limits{}, askForTooManyTiles, protocol.BadRequest},
		"message size": {config.Limits{}, sendTooLong, protocol.BadRequest},
		"message rate": {config.Limits{}, sendTooMany, protocol.RateLimited},
		"control rate": {config.Limits{}, pingTooOften, protocol.RateLimited},
	} {
		relaytest.Run(t, name, func(t *testing.T) {
			s := newScene(t, test.limits)
			wantReason(t, test.exceed(s), test.want)
			s.playsDuring(10, func() { time.Sleep(time.Millisecond) })
		})
	}
}

func joinUntilRefused(s *scene) protocol.Message {
	join := s.attendee().join
	for range 200 {
		signal := s.Dial(east)
		if signal.Hello.Reason == protocol.Overloaded {
			return signal.Expect(protocol.Closed)
		}
		if reply := signal.Ask(join); reply.Type == protocol.Refused {
			return reply
		}
	}
	return protocol.Message{}
}

func offerTooManySlots(s *scene) protocol.Message {
	return s.Dial(east).Ask(apply(s.t, s.Token("greedy", token.Audience), s.Config.Limits.MaxSlots+1).join)
}

func askForTooManyTiles(s *scene) protocol.Message {
	view := protocol.View{Version: 2}
	for id := range s.Config.Limits.MaxSlots + 1 {
		view.Tiles = append(view.Tiles, protocol.Tile{Source: protocol.SourceID(id + 1)})
	}
	return s.connect(east, s.attendee()).Ask(protocol.Message{Type: protocol.SetView, View: &view})
}

func sendTooLong(s *scene) protocol.Message {
	signal := s.Dial(east)
	must(s.t, s.write(signal, strings.Repeat(" ", s.Config.Limits.MaxMessageBytes)+`{"type":"ping"}`))
	return signal.Expect(protocol.Closed)
}

func sendTooMany(s *scene) protocol.Message {
	p := s.connect(east, s.attendee())
	for range 20 * s.Config.Limits.MaxMessagesPerSecond {
		_ = s.write(p.Signal, `{"type":"recall","id":9}`)
	}
	return p.Expect(protocol.Closed)
}

// pingTooOften sends the WebSocket's own pings, which are not messages.
func pingTooOften(s *scene) protocol.Message {
	signal := s.Dial(east)
	for range 20 * s.Config.Limits.MaxMessagesPerSecond {
		go func() { _ = signal.Socket.Ping(s.t.Context()) }()
	}
	return signal.Expect(protocol.Closed)
}

func TestLongMessagesAreReadNoFasterThanTheByteRate(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		const size, count = 64 << 10, 6
		s := newScene(t, config.Limits{MaxMessageBytes: size})
		signal, began := s.Dial(east), time.Now()
		for range count {
			must(t, s.write(signal, strings.Repeat(" ", size-100)+`{"type":"ping"}`))
			signal.Expect(protocol.Pong)
		}
		if took := time.Since(began); took < time.Second { // all but the first two, at 200 KiB a second
			t.Errorf("%d KiB were parsed in %v", count*size>>10, took)
		}
		s.plays()
	})
}

func TestStrangersWhoSitStillKeepNobodyOut(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		const handshakes, lobby = 4, 64
		s := newScene(t, config.Limits{MaxHandshakes: handshakes})
		var silent []net.Conn
		for range 2 * lobby {
			tcp, err := relaytest.Dial(t.Context(), "tcp", s.Config.Relays[0].HTTP.Listen.String())
			must(t, err)
			defer tcp.Close()
			silent = append(silent, tcp)
		}
		must(t, silent[0].SetDeadline(time.Now().Add(5*time.Second))) // before any timeout of the relay's
		if _, err := io.ReadAll(silent[0]); err != nil {
			t.Errorf("the oldest idle connection was not closed: %v", err)
		}

		oldest := s.Dial(east)
		for range handshakes - 1 {
			s.Dial(east)
		}
		time.Sleep(time.Second)
		s.connect(east, s.attendee())
		if closed := oldest.Expect(protocol.Closed); !strings.Contains(closed.Detail, "others are waiting") {
			t.Errorf("got %+v", closed)
		}
		s.plays()
	})
}

func TestAbandonedHandshakesTimeOutWithAReason(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		s := newScene(t, config.Limits{})
		idle, joined := s.Dial(east), s.Dial(east)
		joined.Must(s.attendee().join)
		wantReason(t, idle.Expect(protocol.Closed), protocol.TimedOut)
		wantReason(t, joined.Expect(protocol.Closed), protocol.TimedOut)
		s.plays()
	})
}

func TestAGhostIsDroppedFromTheCountAndItsSourceFromTheDirectory(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		s := newScene(t, config.Limits{})
		ghost := s.connect(west, apply(t, s.Token("ghost", token.Speaker), 0, media.VP8))
		watcher := s.connect(east, s.attendee())
		ghost.sendRTP(rtp.Header{Marker: true}, vp8(100))
		count := func(n int) {
			watcher.Next("a count", func(m protocol.Message) bool { return m.Type == protocol.Count && m.Count == n })
		}
		count(5)
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(time.Second) {
				watcher.check()
			}
		}()
		wantReason(t, ghost.Expect(protocol.Closed), protocol.TimedOut)
		count(4)
		watcher.Next("the source to go", func(m protocol.Message) bool { return len(m.Gone) == 1 && m.Gone[0] == ghost.answer.Publish[0].Source })
		s.plays()
	})
}

func TestASourceBeyondTheMeetingsLimitIsToldAndWaitsForRoom(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		s := newScene(t, config.Limits{MaxSources: 2})
		second, err := relaytest.Speak(t.Context(), client.Config{Relays: []string{s.HTTP(east)}, Token: s.Token("second", token.Speaker)})
		must(t, err)
		defer second.Close()
		listed := func(id protocol.SourceID) func() bool {
			return func() bool {
				sources := s.viewers[1].Sources()
				return len(sources) == 2 && (sources[0].ID == id || sources[1].ID == id)
			}
		}
		relaytest.Await(t, "the second source", listed(second.ID))

		third := s.connect(west, apply(t, s.Token("third", token.Speaker), 0, media.VP8))
		id, send := third.answer.Publish[0].Source, third.keyframes()
		s.playsDuring(10, send)
		third.status(id, protocol.Full)
		if !listed(second.ID)() {
			t.Fatalf("the meeting lists %v", s.viewers[1].Sources())
		}
		must(t, second.Leave(t.Context()))
		relaytest.Await(t, "the third source", func() bool { send(); return listed(id)() })
	})
}

func TestAStalledReaderIsCutOffWhileOthersPlay(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		s := newScene(t, config.Limits{MaxMessagesPerSecond: 1 << 20})
		stalled := s.connect(east, s.attendee())
		request := []byte(`{"id":1,"type":"` + strings.Repeat("x", 200) + `"}`) // each refusal quotes it
		ctx, cancel := context.WithTimeout(t.Context(), relaytest.Patience)
		defer cancel()
		s.playsDuring(10, func() {
			for stalled.Socket.Write(ctx, websocket.MessageText, request) == nil {
				stalled.check()
			}
			time.Sleep(time.Millisecond)
		})
		must(t, ctx.Err())
	})
}

func TestASlowLeaveIsNoFailover(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		s := newScene(t, config.Limits{})
		must(t, s.Relays[west].Close()) // which leaves no majority
		v := s.viewers[0]
		if err := v.Leave(t.Context()); !refusedFor(err, protocol.NoQuorum) {
			t.Errorf("got %v", err)
		}
		if v.Losses.Load() > 0 {
			t.Error("the client looked for another relay")
		}
	})
}

func TestASourceThatWaitedTakesNoSpeakersPlaceAtAFailover(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{MaxSources: 1}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 3})
		var people [2]*relaytest.Speaker
		for i, name := range []string{"in", "waiting"} {
			p, err := relaytest.Speak(t.Context(), client.Config{Relays: []string{c.HTTP("east-1")}, Token: c.Token(name, token.Speaker)})
			must(t, err)
			defer p.Close()
			people[i] = p
			time.Sleep(2 * time.Second)
		}
		in, waiting := people[0], people[1]
		wantOnly := func(p *relaytest.Speaker) {
			t.Helper()
			if sources := waiting.Sources(); len(sources) != 1 || sources[0].ID != p.ID {
				t.Fatalf("the meeting lists %v", sources)
			}
		}
		in.Stalled.Store(true)
		c.Crash("east-1")
		time.Sleep(4 * time.Second)
		in.Stalled.Store(false)
		time.Sleep(2 * time.Second)
		wantOnly(in)
		must(t, in.Leave(t.Context()))
		time.Sleep(2 * time.Second)
		wantOnly(waiting)
	})
}
