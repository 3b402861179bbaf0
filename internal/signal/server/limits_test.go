package server_test

import (
	"strings"
	"testing"

	"github.com/coder/websocket"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func write(t *testing.T, s *relaytest.Signal, text string) {
	t.Helper()
	if err := s.Socket.Write(t.Context(), websocket.MessageText, []byte(text)); err != nil {
		t.Fatal(err)
	}
}

func TestFullRelayRefusesAttendeesUntilOneGoes(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 1, config.Limits{MaxAttendees: 1})
		first, _ := attend(c)
		second := c.Dial("east-1")
		wantReason(t, second.Hello, protocol.Full)
		wantReason(t, second.Ask(attendee(c, "")), protocol.Full)
		c.Dial("east-1").Must(protocol.Message{Type: protocol.Join, Token: c.Token("grace", token.Speaker), Offer: sending, Publish: camera})
		_ = first.Socket.CloseNow()
		relaytest.Await(t, "a free place", func() bool { return second.Ask(attendee(c, "")).Type == protocol.Ack })
	})
}

func TestHalfOpenConnectionsAreBounded(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{MaxHandshakes: 2}, relaytest.Region{Name: "east", Relays: 1})
		joined := c.Dial("east-1")
		joined.Must(attendee(c, ""))
		idle, third := c.Dial("east-1"), c.Dial("east-1")
		if third.Hello.Reason == "" {
			t.Fatal("a third connection is let in")
		}
		wantReason(t, third.Expect(protocol.Closed), protocol.Overloaded)
		joined.Must(setView(1))
		_ = idle.Socket.CloseNow()
		relaytest.Await(t, "room", func() bool { return c.Dial("east-1").Hello.Reason == "" })
	})
}

func TestBadMessages(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 1, config.Limits{})
		s, _ := attend(c)
		for _, text := range []string{
			`{"type":"view","view":{"stage":{"layer":"huge"}},"id":90}`,
			`{"type":"view","id":91}`,
			`{"type":"dance","id":92}`,
			`{"type":"join","id":93}`,
		} {
			write(t, s, text)
			wantReason(t, s.Expect(protocol.Refused), protocol.BadRequest)
		}
		wantReason(t, s.Ask(protocol.Message{Type: protocol.TakeFloor}), protocol.Forbidden)
		write(t, s, `{"type":"ping"}`)
		s.Expect(protocol.Pong)

		tooLong := `{"type":"ping"}` + strings.Repeat(" ", c.Config.Limits.MaxMessageBytes)
		for _, text := range []string{`not JSON`, `{"type":"recall"}`, tooLong} {
			other := c.Dial("east-1")
			write(t, other, text)
			wantReason(t, other.Expect(protocol.Closed), protocol.BadRequest)
		}
		s.Must(setView(1))
	})
}

func TestFloodIsRefusedThenClosed(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 1, config.Limits{MaxMessagesPerSecond: 5})
		calm, _ := attend(c)
		flood, _ := attend(c)
		for range 100 {
			_ = flood.Socket.Write(t.Context(), websocket.MessageText, []byte(`{"type":"recall","id":9}`))
		}
		wantReason(t, flood.Expect(protocol.Refused), protocol.RateLimited)
		wantReason(t, flood.Expect(protocol.Closed), protocol.RateLimited)
		calm.Must(setView(1))
	})
}

func TestStalledReaderIsCutOffAlone(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 1, config.Limits{MaxMessagesPerSecond: 1 << 20})
		calm, _ := attend(c)
		stalled := c.Dial("east-1")
		// Each refusal quotes the type. They fill the kernel's buffers, and then the relay's queue.
		request := []byte(`{"id":1,"type":"` + strings.Repeat("x", 200) + `"}`)
		const plenty = 200000
		sent := 0
		for sent < plenty && stalled.Socket.Write(t.Context(), websocket.MessageText, request) == nil {
			sent++
		}
		if sent == plenty {
			t.Error("the relay queued every reply")
		}
		calm.Must(setView(1))
	})
}
