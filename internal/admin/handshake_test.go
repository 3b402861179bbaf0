package admin_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path/filepath"
	"testing"
	"time"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

// connect opens a connection now, and returns a function that makes a request on it.
func (w *world) connect(relay string) func(request string, want int) {
	return w.requestOn(w.dialTCP(relay))
}

func (w *world) dialTCP(relay string) net.Conn {
	return must(relaytest.Dial(w.t.Context(), "tcp", must(url.Parse(w.HTTP(relay))).Host))
}

func (w *world) requestOn(conn net.Conn) func(request string, want int) {
	w.t.Cleanup(func() { _ = conn.Close() })
	replies := bufio.NewReader(conn)
	return func(request string, want int) {
		w.t.Helper()
		must(fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: relay\r\nAuthorization: Bearer %s\r\n\r\n", request, w.admin))
		response, err := http.ReadResponse(replies, nil)
		if err != nil {
			w.t.Fatal(err)
		}
		defer func() { _ = response.Body.Close() }()
		if body := must(io.ReadAll(response.Body)); response.StatusCode != want {
			w.t.Fatalf("%s gets %s, not %d: %s", request, response.Status, want, body)
		}
	}
}

var (
	removeBo  = "DELETE " + admin.Prefix + boPath
	readmitBo = "POST " + admin.Prefix + boPath + "/readmit"
	stageBo   = "PUT " + admin.Prefix + boPath + "/role/speaker"
	endIt     = "DELETE " + admin.Prefix + meetingPath
)

func TestARequestThatIsHeldUpOnAFreshConnectionUndoesNoLaterOne(t *testing.T) {
	for i, c := range []struct{ older, later string }{{readmitBo, removeBo}, {removeBo, readmitBo}, {stageBo, endIt}, {endIt, stageBo}, {endIt, endIt}} {
		for _, through := range []string{"east-1", "east-2"} {
			for _, patience := range []time.Duration{50 * time.Millisecond, 3 * time.Second} {
				relaytest.Run(t, fmt.Sprint(i, " ", through, " ", patience), func(t *testing.T) {
					w := emptyWorld(t, 3)
					held := w.connect("east-1")
					time.Sleep(patience)
					w.connect(through)(c.later, http.StatusNoContent)
					held(c.older, http.StatusServiceUnavailable)
					if c.later == removeBo {
						w.wantBoRemoved()
					}
					held(c.older, http.StatusNoContent) // a caller that is still there repeats it
				})
			}
		}
	}
}

func TestAPinThatIsHeldUpOnAFreshConnectionUndoesNoLaterChoice(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		w := newWorld(t)
		held := w.connect("east-1")
		time.Sleep(200 * time.Millisecond)
		w.call("east-1", "DELETE", meetingPath+"/pin", http.StatusNoContent)
		held(fmt.Sprintf("PUT %s/pin/%d", admin.Prefix+meetingPath, w.speaker.ID), http.StatusServiceUnavailable)
	})
}

func TestACallerThatOpensItsConnectionsEarlyCanRule(t *testing.T) {
	virtual(t, func(w *world) {
		w.connect("east-1")(removeBo, http.StatusNoContent)
		first, second, third := w.connect("east-1"), w.connect("east-1"), w.connect("east-1")
		time.Sleep(5 * time.Second)
		first(readmitBo, http.StatusNoContent)
		second(stageBo, http.StatusNoContent)
		third("GET /healthz", http.StatusOK)
		third(removeBo, http.StatusNoContent)
		first(readmitBo, http.StatusTemporaryRedirect)
		first(readmitBo, http.StatusNoContent)
	})
}

func TestARequestThatIsHeldUpOnAKeptConnectionUndoesNoLaterOne(t *testing.T) {
	virtual(t, func(w *world) {
		held := w.connect("east-1")
		held("GET /healthz", http.StatusOK)
		w.call("east-1", "GET", boPath+"/removed", http.StatusOK)
		time.Sleep(time.Second)
		w.connect("east-1")(removeBo, http.StatusNoContent)
		held(readmitBo, http.StatusTemporaryRedirect)
		w.wantBoRemoved()
		w.call("east-1", "POST", boPath+"/readmit", http.StatusNoContent) // a caller with a pool, which is still there
	})
}

// The HTTP server gets a connection that names no protocol only with its first byte, since it may be for TURN.
func TestARequestThatIsHeldUpAfterATLSHandshakeUndoesNoLaterOne(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		w := &world{t: t, Cluster: relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})}
		files := config.TLS{CertFile: filepath.Join(t.TempDir(), "cert.pem"), KeyFile: filepath.Join(t.TempDir(), "key.pem")}
		trusting := w.WriteCertificate(files).Transport.(*http.Transport).TLSClientConfig
		trusting.ServerName = "127.0.0.1"
		w.Amend(func(file *config.File) { file.Regions[0].Relays[0].HTTP.TLS = files })
		w.StartAll()
		w.admin = w.adminToken(token.Admin, time.Hour)
		held := tls.Client(w.dialTCP("east-1"), trusting)
		must(held, held.Handshake())
		time.Sleep(time.Second)
		w.requestOn(tls.Client(w.dialTCP("east-1"), trusting))(removeBo, http.StatusNoContent)
		w.requestOn(held)(readmitBo, http.StatusServiceUnavailable)
	})
}
