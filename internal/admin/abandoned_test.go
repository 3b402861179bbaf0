package admin_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

var boPath = meetingPath + "/attendees/bo"

func emptyWorld(t *testing.T, relays int) *world {
	w := &world{t: t, Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: relays})}
	w.admin = w.adminToken(token.Admin, time.Hour)
	return w
}

// virtual runs a test on virtual time, in a cluster of one.
func virtual(t *testing.T, test func(*world)) {
	t.Helper()
	relaytest.Virtual(t, func(t *testing.T) { test(emptyWorld(t, 1)) })
}

// change makes a request with headers, which are names and values in turn, and returns its ETag.
func (w *world) change(base, method, path string, want int, headers ...string) (etag string) {
	w.t.Helper()
	request := must(http.NewRequestWithContext(w.t.Context(), method, base+admin.Prefix+path, nil))
	request.Header.Set("Authorization", "Bearer "+w.admin)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		w.t.Fatal(err)
	}
	defer func() { _ = response.Body.Close() }()
	body := string(must(io.ReadAll(response.Body)))
	if response.StatusCode != want && want != 0 {
		w.t.Fatalf("%s %s with %v: %d, not %d: %s", method, path, headers, response.StatusCode, want, body)
	}
	conforms(w.t, method, path, response.StatusCode, body)
	return response.Header.Get("ETag")
}

// open sends the head of a readmission, and leaves its connection open.
func (w *world) open(headers string) net.Conn {
	conn := must(relaytest.Dial(w.t.Context(), "tcp", must(url.Parse(w.HTTP("east-1"))).Host))
	w.t.Cleanup(func() { _ = conn.Close() })
	must(fmt.Fprintf(conn, "POST %s/readmit HTTP/1.1\r\nHost: relay\r\nConnection: close\r\nAuthorization: Bearer %s\r\n%s\r\n", admin.Prefix+boPath, w.admin, headers))
	return conn
}

func (w *world) wantBoRemoved() {
	w.t.Helper()
	if reply := w.Dial("east-1").Ask(protocol.Message{Type: protocol.GetICEServers, Token: w.TokenFor(meeting, "bo", token.Audience)}); reply.Reason != protocol.Removed {
		w.t.Error("the older request has won")
	}
}

// readmitLate delivers a readmission that is older than a removal through a proxy, as a cut does when it heals.
func readmitLate(w *world, older, later []string) {
	proxy := relaytest.Serve(w.t, httputil.NewSingleHostReverseProxy(must(url.Parse(w.HTTP("east-1")))))
	w.change(w.HTTP("east-1"), "DELETE", boPath, http.StatusNoContent, later...)
	time.Sleep(time.Second)
	w.change(proxy, "POST", boPath+"/readmit", 0, older...)
	w.wantBoRemoved()
}

func TestARulingThatIsDelayedInFrontOfAProxyUndoesNoLaterOne(t *testing.T) {
	virtual(t, func(w *world) {
		seen := []string{"If-Match", w.change(w.HTTP("east-1"), "GET", boPath+"/removed", http.StatusOK)}
		readmitLate(w, seen, seen)
	})
	virtual(t, func(w *world) {
		readmitLate(w, []string{admin.SequenceHeader, "app:1"}, []string{admin.SequenceHeader, "app:2"})
	})
}

func TestADelayedRulingThatNamesNoVersionUndoesNoLaterOne(t *testing.T) {
	virtual(t, func(w *world) { readmitLate(w, nil, nil) })
}

// bareProxy adds no header.
func (w *world) bareProxy() string {
	socket := &url.URL{Scheme: "http", Host: w.Config.Relays[0].HTTP.Listen.String()}
	return relaytest.Serve(w.t, &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(socket) }})
}

// readmitThroughABareProxy is readmitLate for that.
func readmitThroughABareProxy(w *world) {
	proxy := w.bareProxy()
	must(w.Relays["east-1"].Moderation().Rule(w.t.Context(), meeting, &protocol.Message{Type: protocol.Remove, Participant: "bo"}))
	time.Sleep(time.Second)
	w.change(proxy, "POST", boPath+"/readmit", 0)
	if !must(w.Relays["east-1"].Moderation().Read(meeting, &protocol.Message{Type: protocol.Remove, Participant: "bo"})).Yes {
		w.t.Error("the older request has won")
	}
}

func TestADelayedRulingUndoesNoLaterOneThroughAProxyThatOnlyTheFileShows(t *testing.T) {
	for _, public := range []string{"https://meet.example", "http://example.com/meet"} {
		relaytest.Virtual(t, func(t *testing.T) {
			w := &world{t: t, Cluster: relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})}
			w.Amend(func(f *config.File) { f.Regions[0].Relays[0].HTTP.URL = public })
			w.StartAll()
			w.admin = w.adminToken(token.Admin, time.Hour)
			readmitThroughABareProxy(w)
		})
	}
}

func TestThroughAProxyThatDoesNotShowOnlyAVersionStopsADelayedRuling(t *testing.T) {
	virtual(t, func(w *world) {
		proxy := w.bareProxy()
		seen := w.change(proxy, "GET", boPath+"/removed", http.StatusOK)
		w.change(w.HTTP("east-1"), "DELETE", boPath, http.StatusNoContent)
		time.Sleep(time.Second)
		w.change(proxy, "POST", boPath+"/readmit", http.StatusPreconditionFailed, "If-Match", seen)
		w.wantBoRemoved()
		w.change(proxy, "POST", boPath+"/readmit", http.StatusNoContent)
	})
}

func TestARulingWhoseCallerHasHungUpIsNotMade(t *testing.T) {
	for _, body := range []string{"", "{}"} {
		virtual(t, func(w *world) {
			w.call("east-1", "DELETE", boPath, http.StatusNoContent)
			conn := w.open(fmt.Sprintf("Content-Length: %d\r\n", len(body)))
			must(io.WriteString(conn, body))
			time.Sleep(50 * time.Millisecond)
			_ = conn.Close()
			time.Sleep(time.Second)
			w.wantBoRemoved()
		})
	}
}

func TestARequestThatArrivesJustBeforeALaterRulingDoesNotUndoIt(t *testing.T) {
	virtual(t, func(w *world) {
		conn := w.open("")
		time.Sleep(30 * time.Millisecond)
		must(w.Relays["east-1"].Moderation().Rule(w.t.Context(), meeting, &protocol.Message{Type: protocol.Remove, Participant: "bo"}))
		_, _ = io.Copy(io.Discard, conn)
		w.wantBoRemoved()
	})
}

func TestARulingWhoseBodyIsDelayedUndoesNoLaterOne(t *testing.T) {
	for _, expect := range []string{"", "Expect: 100-continue\r\n"} {
		virtual(t, func(w *world) {
			conn := w.open(expect + "Content-Length: 2\r\n")
			time.Sleep(time.Millisecond)
			w.call("east-1", "DELETE", boPath, http.StatusNoContent)
			must(io.WriteString(conn, "{}"))
			if reply := string(must(io.ReadAll(conn))); !strings.Contains(reply, "HTTP/1.1 503") {
				t.Errorf("the older request gets %q", reply)
			}
		})
	}
}

func TestAConnectionIsKeptAndItsAgeDoesNotMatter(t *testing.T) {
	virtual(t, func(w *world) {
		dials, transport := 0, &http.Transport{}
		transport.DialContext = func(ctx context.Context, kind, address string) (net.Conn, error) {
			dials++
			return relaytest.Dial(ctx, kind, address)
		}
		defer transport.CloseIdleConnections()
		for range 3 {
			removal := must(http.NewRequestWithContext(w.t.Context(), http.MethodDelete, w.HTTP("east-1")+admin.Prefix+boPath, nil))
			removal.Header.Set("Authorization", "Bearer "+w.admin)
			response, err := transport.RoundTrip(removal)
			if err != nil {
				w.t.Fatal(err)
			}
			if _ = response.Body.Close(); response.StatusCode != http.StatusNoContent || dials != 1 {
				w.t.Fatalf("a removal gets %s, on connection %d", response.Status, dials)
			}
			time.Sleep(3 * time.Second)
		}
	})
}

func TestAnEndingThatADrainCutsShortIsAnswered(t *testing.T) {
	virtual(t, func(w *world) {
		running, stop := context.WithTimeout(w.t.Context(), time.Second)
		defer stop()
		go func() { _ = w.Relays["east-1"].Run(running) }()
		if reply := w.call("east-1", "DELETE", meetingPath, http.StatusGatewayTimeout); strings.Contains(reply, "nothing was done") {
			t.Errorf("it is in force, and the reply is %s", reply)
		}
		w.Restart("east-1")
		relaytest.Await(t, "the relay", w.Relays["east-1"].Ready)
		w.change(w.HTTP("east-1"), "DELETE", meetingPath, http.StatusPreconditionFailed, "If-Match", `"1"`)
	})
}
