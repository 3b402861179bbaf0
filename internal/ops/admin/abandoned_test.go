package admin_test

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/ops/admin"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/token"
	"trunkline/protocol"
)

// readmitLate delivers a readmission that is older than a removal, as a cut does when it heals, maybe with its hang-up.
func readmitLate(t *testing.T, body string, hangsUp bool) {
	w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})}
	w.admin = w.adminToken(token.Admin, time.Hour)
	old := must(http.NewRequestWithContext(t.Context(), http.MethodPost, w.HTTP("east-1")+admin.Prefix+meetingPath+"/attendees/bo/readmit", strings.NewReader(body)))
	old.Header.Set("Authorization", "Bearer "+w.admin)
	conn := must(new(net.Dialer).DialContext(t.Context(), "tcp", old.URL.Host)).(*net.TCPConn)
	defer func() { _ = conn.Close() }()
	w.call("east-1", "DELETE", meetingPath+"/attendees/bo", http.StatusNoContent)

	old.Close = true
	if err := old.Write(conn); err != nil {
		t.Fatal(err)
	}
	if hangsUp {
		_ = conn.CloseWrite()
	}
	_, _ = io.Copy(io.Discard, conn) // until the relay is done with it
	if reply := w.Dial("east-1").Ask(protocol.Message{Type: protocol.GetICEServers, Token: w.TokenFor(meeting, "bo", token.Audience)}); reply.Reason != protocol.Removed {
		t.Error("the older request has won")
	}
}

func TestARulingWhoseCallerHasHungUpIsNotMade(t *testing.T) {
	readmitLate(t, "", true)
	readmitLate(t, "{}", true)
}

func TestADelayedRulingWhoseHangUpIsLostUndoesNoLaterOne(t *testing.T) {
	known.Bug(t, "bug-delayed-request-undoes-a-ruling", "the older request has won", func(t *testing.T) { readmitLate(t, "", false) })
}
