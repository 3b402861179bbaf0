package server_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/signalling"
	"trunkline/protocol"
)

// All comes in one piece, as it does when a relay wakes.
func TestARulingThatIsReadWithItsClientsHangUpIsDropped(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := start(t, 1, config.Limits{})
		must(c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.Remove, Participant: "bo"}))
		conn, _, _, err := ws.Dialer{NetDial: relaytest.Dial}.Dial(t.Context(), c.URL("east-1"))
		check(t, err)
		defer func() { _ = conn.Close() }()

		join := attendee(c, "")
		join.ID, join.Token = 1, c.Token("host", token.Host)
		var waiting bytes.Buffer
		check(t, wsutil.WriteClientText(&waiting, signalling.Encode(&join)))
		check(t, wsutil.WriteClientText(&waiting, signalling.Encode(&protocol.Message{Type: protocol.Readmit, ID: 2, Participant: "bo"})))
		check(t, wsutil.WriteClientMessage(&waiting, ws.OpClose, nil))
		must(conn.Write(waiting.Bytes()))
		_, _ = io.Copy(io.Discard, conn) // until the relay has hung up too

		// A later ruling is acknowledged only after all before it.
		must(c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.Remove, Participant: "cy"}))
		wantReason(t, c.Dial("east-1").Ask(protocol.Message{Type: protocol.GetICEServers, Token: c.Token("bo", token.Audience)}), protocol.Removed)
	})
}
