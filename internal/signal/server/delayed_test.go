package server_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/signalling"
	"trunkline/protocol"
)

// bareLine is a host's connection that answers no WebSocket ping by itself, as one that has hung up does not.
type bareLine struct {
	t    *testing.T
	conn net.Conn
	from io.Reader
}

func joinBare(t *testing.T, c *relaytest.Cluster) *bareLine {
	conn, early, _, err := ws.Dialer{NetDial: relaytest.Dial}.Dial(t.Context(), c.URL("east-1"))
	check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	check(t, conn.SetDeadline(time.Now().Add(relaytest.Patience)))
	l := &bareLine{t, conn, conn}
	if early != nil {
		l.from = early
	}
	join := attendee(c, "")
	join.ID, join.Token = 1, c.Token("host", token.Host)
	l.send(join)
	l.outcome(1, nil)
	return l
}

func (l *bareLine) send(m protocol.Message) {
	check(l.t, wsutil.WriteClientText(l.conn, signalling.Encode(&m)))
}

// outcome returns a request's reply, or the relay's last word.
func (l *bareLine) outcome(id uint64, pinged func(payload []byte)) protocol.Message {
	for {
		var m protocol.Message
		switch frame := must(ws.ReadFrame(l.from)); {
		case frame.Header.OpCode == ws.OpPing && pinged != nil:
			pinged(frame.Payload)
		case json.Unmarshal(frame.Payload, &m) == nil && (m.ID == id && m.Type != protocol.Answer || m.Type == protocol.Closed):
			return m
		}
	}
}

func wantStillRemoved(t *testing.T, c *relaytest.Cluster) {
	wantReason(t, c.Dial("east-1").Ask(protocol.Message{Type: protocol.GetICEServers, Token: c.Token("bo", token.Audience)}), protocol.Removed)
}

func removeBo(t *testing.T, c *relaytest.Cluster) {
	must(c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.Remove, Participant: "bo"}))
}

func TestARulingThatTheNetworkDelaysUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 1, config.Limits{})
		abandoned := joinBare(t, c)
		removeBo(t, c)
		abandoned.send(protocol.Message{Type: protocol.Readmit, ID: 2, Participant: "bo"})
		wantReason(t, abandoned.outcome(2, nil), protocol.TimedOut)
		wantStillRemoved(t, c)
	})
}

// The cut begins between the request and its pong.
func TestAPongThatTheNetworkDelaysUndoesNoLaterRuling(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 1, config.Limits{})
		abandoned := joinBare(t, c)
		overrule := sync.OnceFunc(func() { removeBo(t, c) })
		abandoned.send(protocol.Message{Type: protocol.Readmit, ID: 2, Participant: "bo"})
		answered := false
		wantReason(t, abandoned.outcome(2, func(payload []byte) {
			if !answered {
				answered = true
				overrule()
				time.Sleep(500 * time.Millisecond)
				_ = wsutil.WriteClientMessage(abandoned.conn, ws.OpPong, payload) // the relay may have hung up
			}
		}), protocol.TimedOut)
		wantStillRemoved(t, c)
	})
}

const farRoundTrip = 500 * time.Millisecond

// askFromAfar wants the last request acknowledged, and returns how long after the last pong that was.
func askFromAfar(t *testing.T, requests ...protocol.Message) time.Duration {
	far, ponged := joinBare(t, relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})), time.Now()
	for i, request := range requests {
		request.ID = uint64(2 + i)
		far.send(request)
	}
	reply := far.outcome(uint64(1+len(requests)), func(payload []byte) {
		time.Sleep(farRoundTrip)
		_ = wsutil.WriteClientMessage(far.conn, ws.OpPong, payload) // the relay may have hung up
		ponged = time.Now()
	})
	if reply.Type != protocol.Ack {
		t.Fatalf("got %s %q: %s", reply.Type, reply.Reason, reply.Detail)
	}
	return time.Since(ponged)
}

func TestAHostWithALongRoundTripStillRules(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		askFromAfar(t, protocol.Message{Type: protocol.Remove, Participant: "bo"}, protocol.Message{Type: protocol.Readmit, Participant: "bo"})
	})
}

func TestAFarHostsEndingIsAnsweredInTime(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		waited := askFromAfar(t, protocol.Message{Type: protocol.EndMeeting})
		// Two pings, and the request with its reply, take three round trips.
		if took := 3*farRoundTrip + waited; took > 3*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

// claimLate delivers a claim to the floor from a client that has gone. A relay that acts on it gives a reply. Its fellows are lost first.
func claimLate(t *testing.T, relays int) {
	c := start(t, relays, config.Limits{})
	abandoned := joinBare(t, c)
	if relays > 1 {
		_, _ = c.Silence("east-2"), c.Silence("east-3")
		relaytest.Await(t, "being stranded", func() bool { return c.Dial("east-1").Hello.Reason == protocol.Stranded })
	}
	abandoned.send(protocol.Message{Type: protocol.TakeFloor, ID: 2})
	if abandoned.outcome(2, nil).Type != protocol.Closed {
		t.Error("the relay has acted on it")
	}
}

func TestARelayThatIsCutOffTakesNoDelayedClaimToTheFloor(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) { claimLate(t, 3) })
}

func TestARelayThatWasNotCutOffTakesNoDelayedClaimToTheFloor(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) { claimLate(t, 1) })
}

// holdPongs is a line to a relay on which a client's pong waits for a call.
func holdPongs(t *testing.T, relay string, wait func()) (url string) {
	listener := relaytest.Listen(t)
	up := must(relaytest.Dial(t.Context(), "tcp", strings.TrimPrefix(relay, "http://")))
	t.Cleanup(func() { _ = up.Close() })
	go func() {
		down, err := listener.Accept()
		if err != nil {
			return
		}
		defer func() { _ = down.Close() }()
		go func() { _, _ = io.Copy(down, up) }()
		for buffer := make([]byte, 1<<16); err == nil; {
			var n int
			if n, err = down.Read(buffer); n > 0 && buffer[0] == 0x80|byte(ws.OpPong) {
				wait()
			}
			_, _ = up.Write(buffer[:n])
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestAClaimThatWaitsForItsPongUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, claimSlowly)
}

func claimSlowly(t *testing.T) {
	c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
	bo, far := speak(t, as(c, "east-1", "bo", token.Speaker)), as(c, "east-1", "ada", token.Speaker)
	claimed := make(chan error, 1)
	far.Relays = []string{holdPongs(t, c.HTTP("east-1"), sync.OnceFunc(func() {
		time.Sleep(200 * time.Millisecond)
		claimed <- bo.TakeFloor(t.Context())
		time.Sleep(300 * time.Millisecond)
	}))}
	asking, lose := context.WithCancel(t.Context())
	defer lose()
	far.OnConnection = func(_ protocol.Relay, lost error) {
		if lost != nil {
			lose()
		}
	}
	ada, viewer := speak(t, far), watch(t, as(c, "east-1", "cy", token.Audience))
	relaytest.Await(t, "both cameras", func() bool { return len(viewer.Sources()) == 2 || asking.Err() != nil })
	err := ada.TakeFloor(asking)
	if asking.Err() != nil {
		t.Fatal("the slow speaker has lost her relay")
	}
	check(t, errors.Join(err, <-claimed))
	time.Sleep(300 * time.Millisecond)
	relaytest.Await(t, "bo to keep the floor", func() bool { return viewer.Floor() == bo.ID })
}
