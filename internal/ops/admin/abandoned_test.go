package admin_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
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
func readmitLate(t *testing.T, body string, hangsUp, proxied bool) {
	w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})}
	w.admin = w.adminToken(token.Admin, time.Hour)
	old := must(http.NewRequestWithContext(t.Context(), http.MethodPost, w.HTTP("east-1")+admin.Prefix+meetingPath+"/attendees/bo/readmit", strings.NewReader(body)))
	old.Header.Set("Authorization", "Bearer "+w.admin)
	if proxied {
		proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(must(url.Parse(w.HTTP("east-1")))))
		defer proxy.Close()
		old.URL.Host = proxy.Listener.Addr().String()
	}
	remove := sync.OnceFunc(func() { w.call("east-1", "DELETE", meetingPath+"/attendees/bo", http.StatusNoContent) })
	if hangsUp { // on a new connection, as from a proxy, so that only the hang-up can tell
		remove()
	}
	conn := must(new(net.Dialer).DialContext(t.Context(), "tcp", old.URL.Host)).(*net.TCPConn)
	defer func() { _ = conn.Close() }()
	remove()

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
	readmitLate(t, "", true, false)
	readmitLate(t, "{}", true, false)
}

func TestADelayedRulingWhoseHangUpIsLostUndoesNoLaterOne(t *testing.T) {
	readmitLate(t, "", false, false)
}

func TestARulingThatIsDelayedInFrontOfAProxyUndoesNoLaterOne(t *testing.T) {
	known.Bug(t, "bug-delayed-request-undoes-a-ruling", "the older request has won", func(t *testing.T) { readmitLate(t, "", false, true) })
}

func TestARequestThatArrivesJustBeforeALaterRulingDoesNotUndoIt(t *testing.T) {
	w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})}
	w.admin = w.adminToken(token.Admin, time.Hour)
	conn := must(new(net.Dialer).DialContext(t.Context(), "tcp", must(url.Parse(w.HTTP("east-1"))).Host))
	defer func() { _ = conn.Close() }()
	time.Sleep(300 * time.Millisecond) // the request is held up, and its caller gives up
	must(io.WriteString(conn, "POST "+admin.Prefix+meetingPath+"/attendees/bo/readmit HTTP/1.1\r\nHost: relay\r\nAuthorization: Bearer "+w.admin+"\r\n\r\n"))
	time.Sleep(30 * time.Millisecond)
	must(w.Relays["east-1"].Moderation().Rule(t.Context(), meeting, &protocol.Message{Type: protocol.Remove, Participant: "bo"}))
	_, _ = io.Copy(io.Discard, conn)
	if reply := w.Dial("east-1").Ask(protocol.Message{Type: protocol.GetICEServers, Token: w.TokenFor(meeting, "bo", token.Audience)}); reply.Reason != protocol.Removed {
		t.Error("the older request has won")
	}
}

func TestADelayedPinWhoseHangUpIsLostUndoesNoLaterChoice(t *testing.T) {
	w := newWorld(t)
	conn := must(new(net.Dialer).DialContext(t.Context(), "tcp", must(url.Parse(w.HTTP("east-1"))).Host))
	defer func() { _ = conn.Close() }()
	time.Sleep(200 * time.Millisecond) // the request is held up, and its caller gives up
	w.call("east-1", "DELETE", meetingPath+"/pin", http.StatusNoContent)
	must(fmt.Fprintf(conn, "PUT %s/pin/%d HTTP/1.1\r\nHost: relay\r\nAuthorization: Bearer %s\r\n\r\n", admin.Prefix+meetingPath, w.speaker.ID, w.admin))
	if reply := string(must(io.ReadAll(conn))); !strings.Contains(reply, "HTTP/1.1 503") {
		t.Errorf("the older request gets %q", reply)
	}
}

// The relay may not have heard of the later ruling yet, if it was cut off too.
func TestAChangeThatHasWaitedOnItsConnectionIsRefused(t *testing.T) {
	w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})}
	w.admin = w.adminToken(token.Admin, time.Hour)
	for _, path := range []string{"/attendees/bo", "/pin"} {
		old := must(http.NewRequestWithContext(t.Context(), http.MethodDelete, w.HTTP("east-1")+admin.Prefix+meetingPath+path, nil))
		old.Header.Set("Authorization", "Bearer "+w.admin)
		conn := must(new(net.Dialer).DialContext(t.Context(), "tcp", old.URL.Host))
		time.Sleep(1200 * time.Millisecond)
		if err := old.Write(conn); err != nil {
			t.Fatal(err)
		}
		response, err := http.ReadResponse(bufio.NewReader(conn), old)
		if err != nil {
			t.Fatal(err)
		}
		if response.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("%s gets %s", path, response.Status)
		}
		_ = response.Body.Close()
		_ = conn.Close()
	}
}

func TestACallerThatPoolsItsConnectionsIsNotTakenForLate(t *testing.T) {
	for _, path := range []string{"/readyz", "/", admin.Prefix + "/relays"} {
		relaytest.Undisturbed(t, func(t *testing.T) error {
			w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})}
			w.admin = w.adminToken(token.Admin, time.Hour)
			w.request("east-1", "GET", path, w.admin)
			time.Sleep(1200 * time.Millisecond)
			removal := must(http.NewRequestWithContext(t.Context(), http.MethodDelete, w.HTTP("east-1")+admin.Prefix+meetingPath+"/attendees/bo", nil))
			removal.Header.Set("Authorization", "Bearer "+w.admin)
			response, err := http.DefaultClient.Do(removal) // once only
			if err != nil {
				t.Fatal(err)
			}
			if _ = response.Body.Close(); response.StatusCode != http.StatusNoContent {
				return fmt.Errorf("after %s, a removal gets %s", path, response.Status)
			}
			w.call("east-1", "POST", meetingPath+"/attendees/bo/readmit", http.StatusNoContent)
			return nil
		})
	}
}

func TestARulingWhoseBodyIsDelayedUndoesNoLaterOne(t *testing.T) {
	w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})}
	w.admin = w.adminToken(token.Admin, time.Hour)
	for _, expect := range []string{"", "Expect: 100-continue\r\n"} {
		conn := must(new(net.Dialer).DialContext(t.Context(), "tcp", must(url.Parse(w.HTTP("east-1"))).Host))
		must(io.WriteString(conn, "POST "+admin.Prefix+meetingPath+"/attendees/bo/readmit HTTP/1.1\r\nHost: relay\r\n"+
			"Authorization: Bearer "+w.admin+"\r\n"+expect+"Content-Length: 2\r\n\r\n"))
		w.call("east-1", "DELETE", meetingPath+"/attendees/bo", http.StatusNoContent)
		must(io.WriteString(conn, "{}"))
		if reply := string(must(io.ReadAll(conn))); !strings.Contains(reply, "HTTP/1.1 503") {
			t.Errorf("the older request gets %q", reply)
		}
		_ = conn.Close()
		w.call("east-1", "POST", meetingPath+"/attendees/bo/readmit", http.StatusNoContent)
	}
}
