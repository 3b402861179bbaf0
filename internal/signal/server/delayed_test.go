package server_test

import (
	"encoding/json"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/signalling"
	"trunkline/internal/signal/token"
	"trunkline/protocol"
)

// bareLine is a host's connection that answers no WebSocket ping by itself, as one that has hung up does not.
type bareLine struct {
	t    *testing.T
	conn net.Conn
	from io.Reader
}

func joinBare(t *testing.T, c *relaytest.Cluster) *bareLine {
	conn, early, _, err := ws.Dial(t.Context(), c.URL("east-1"))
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
	c := start(t, 1, config.Limits{})
	abandoned := joinBare(t, c)
	removeBo(t, c)
	abandoned.send(protocol.Message{Type: protocol.Readmit, ID: 2, Participant: "bo"})
	wantReason(t, abandoned.outcome(2, nil), protocol.TimedOut)
	wantStillRemoved(t, c)
}

// The cut begins between the request and its pong.
func TestAPongThatTheNetworkDelaysUndoesNoLaterRuling(t *testing.T) {
	c := start(t, 1, config.Limits{})
	abandoned, answered := joinBare(t, c), false
	abandoned.send(protocol.Message{Type: protocol.Readmit, ID: 2, Participant: "bo"})
	wantReason(t, abandoned.outcome(2, func(payload []byte) {
		if !answered {
			answered = true
			removeBo(t, c)
			time.Sleep(500 * time.Millisecond)
			check(t, wsutil.WriteClientMessage(abandoned.conn, ws.OpPong, payload))
		}
	}), protocol.TimedOut)
	wantStillRemoved(t, c)
}

func TestAHostWithALongRoundTripStillRules(t *testing.T) {
	far := joinBare(t, start(t, 1, config.Limits{}))
	far.send(protocol.Message{Type: protocol.Remove, ID: 2, Participant: "bo"})
	far.send(protocol.Message{Type: protocol.Readmit, ID: 3, Participant: "bo"})
	reply := far.outcome(3, func(payload []byte) {
		time.Sleep(500 * time.Millisecond)
		check(t, wsutil.WriteClientMessage(far.conn, ws.OpPong, payload))
	})
	if reply.Type != protocol.Ack {
		t.Errorf("got %s %q", reply.Type, reply.Reason)
	}
}

// claimLate delivers a claim to the floor from a client that has gone. A relay that acts on it gives a reply. Its fellows are lost first.
func claimLate(t *testing.T, relays int) {
	c := start(t, relays, config.Limits{})
	abandoned := joinBare(t, c)
	if relays > 1 {
		check(t, errors.Join(c.Relays["east-2"].Close(), c.Relays["east-3"].Close()))
		relaytest.Await(t, "being stranded", func() bool { return c.Dial("east-1").Hello.Reason == protocol.Stranded })
	}
	abandoned.send(protocol.Message{Type: protocol.TakeFloor, ID: 2})
	if abandoned.outcome(2, nil).Type != protocol.Closed {
		t.Error("the relay has acted on it")
	}
}

func TestARelayThatIsCutOffTakesNoDelayedClaimToTheFloor(t *testing.T) { claimLate(t, 3) }

func TestARelayThatWasNotCutOffTakesNoDelayedClaimToTheFloor(t *testing.T) {
	known.Bug(t, "bug-delayed-request-undoes-a-ruling", "the relay has acted on it", func(t *testing.T) { claimLate(t, 1) })
}
