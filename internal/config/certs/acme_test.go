package certs

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/crypto/acme"

	"trunkline/internal/config"
)

const host = "relay.example"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// authority is just enough of RFC 8555 for one order. It checks no signature, but it does connect
// to the relay for the tls-alpn-01 challenge.
type authority struct {
	*httptest.Server
	key  *ecdsa.PrivateKey
	root *x509.Certificate

	mu     sync.Mutex
	relay  string
	proven bool
	issued []byte
	// lives are how long the next certificates last. It refuses when none is left.
	lives []time.Duration
}

const usualLife = 90 * 24 * time.Hour

func newAuthority(t *testing.T, lives ...time.Duration) *authority {
	a := &authority{key: must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), lives: lives}
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
	template.Subject.CommonName = "a test's authority"
	a.root = must(x509.ParseCertificate(must(x509.CreateCertificate(rand.Reader, template, template, &a.key.PublicKey, a.key))))
	a.Server = httptest.NewServer(a)
	t.Cleanup(a.Close)
	return a
}

func (a *authority) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	a.mu.Lock()
	defer a.mu.Unlock()
	base, status := "http://"+r.Host, map[bool][2]string{false: {"pending", "pending"}, true: {"ready", "valid"}}[a.proven]
	w.Header().Set("Replay-Nonce", rand.Text())
	w.Header().Set("Location", base+"/order")
	switch r.URL.Path {
	case "/":
		fmt.Fprintf(w, `{"newNonce":"%s/nonce","newAccount":"%[1]s/new","newOrder":"%[1]s/new"}`, base)
	case "/new":
		w.WriteHeader(http.StatusCreated)
		fallthrough
	case "/order":
		fmt.Fprintf(w, `{"status":%q,"authorizations":["%s/authz"],"finalize":"%[2]s/finalize"}`, status[0], base)
	case "/authz":
		fmt.Fprintf(w, `{"status":%q,"challenges":[{"type":"tls-alpn-01","token":"t","url":"%s/challenge"}]}`, status[1], base)
	case "/challenge":
		conn := must(tls.Dial("tcp", a.relay, &tls.Config{ServerName: host, NextProtos: []string{acme.ALPNProto}, InsecureSkipVerify: true}))
		a.proven = conn.ConnectionState().NegotiatedProtocol == acme.ALPNProto
		_ = conn.Close()
		fmt.Fprint(w, "{}")
	case "/finalize":
		if len(a.lives) == 0 {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		var signed, payload map[string]string
		_ = json.NewDecoder(r.Body).Decode(&signed)
		_ = json.Unmarshal(must(base64.RawURLEncoding.DecodeString(signed["payload"])), &payload)
		request := must(x509.ParseCertificateRequest(must(base64.RawURLEncoding.DecodeString(payload["csr"]))))
		template := &x509.Certificate{NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(a.lives[0]), DNSNames: request.DNSNames}
		a.lives = a.lives[1:]
		a.issued = must(x509.CreateCertificate(rand.Reader, template, a.root, request.PublicKey, a.key))
		fmt.Fprintf(w, `{"status":"valid","certificate":"%s/certificate"}`, base)
	case "/certificate":
		_ = pem.Encode(w, &pem.Block{Type: "CERTIFICATE", Bytes: a.issued})
	}
}

func relayOf(a *authority, dataDir string) config.Relay {
	relay := config.Relay{DataDir: dataDir, HTTP: config.HTTP{URL: "https://" + host}}
	relay.HTTP.TLS.ACME = config.ACME{Directory: a.URL, AcceptTerms: true}
	return relay
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for limit := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("waited in vain for", what)
		}
	}
}

// serve returns once the relay has its certificate, for which no client has asked.
func serve(t *testing.T, a *authority, dataDir string, log *slog.Logger) *Listener {
	a.mu.Lock()
	listener := must(Listen(must(net.Listen("tcp", "127.0.0.1:0")), relayOf(a, dataDir), log))
	a.relay = listener.Addr().String()
	a.mu.Unlock()
	server := &http.Server{Handler: http.NotFoundHandler()}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	await(t, "a certificate", func() bool { return listener.Uncertified() == nil })
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.issued == nil {
		t.Fatal("certified before any was issued")
	}
	return listener
}

// served returns the certificate that a client who trusts a accepts, or nil.
func (a *authority) served(t *testing.T, listener *Listener, name string) []byte {
	roots := x509.NewCertPool()
	roots.AddCert(a.root)
	conn, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{ServerName: name, RootCAs: roots})
	if err != nil {
		t.Log(err)
		return nil
	}
	defer conn.Close()
	return conn.ConnectionState().PeerCertificates[0].Raw
}

func TestACMEAgainstALocalMock(t *testing.T) {
	a, dataDir := newAuthority(t, usualLife), t.TempDir()
	listener := serve(t, a, dataDir, slog.Default())
	first := a.served(t, listener, host)
	if first == nil || a.served(t, listener, "other.example") != nil {
		t.Fatal("the relay must have a certificate for its own name, and for no other")
	}
	for _, name := range []string{"relays.internal", ""} { // as a relay that joins
		conn, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{ServerName: name, InsecureSkipVerify: true})
		if err != nil {
			t.Fatalf("at the name %q: %v", name, err)
		}
		_ = conn.Close()
	}
	a.Close()
	if !bytes.Equal(a.served(t, serve(t, a, dataDir, slog.Default()), host), first) {
		t.Error("the certificate did not survive a restart")
	}
	if err := os.Remove(filepath.Join(dataDir, "acme", "directory")); err != nil { // as earlier releases left it
		t.Fatal(err)
	}
	if !bytes.Equal(a.served(t, serve(t, a, dataDir, slog.Default()), host), first) {
		t.Error("the certificate did not survive an upgrade")
	}
}

func TestAChangeOfAuthorityChangesTheCertificate(t *testing.T) {
	staging, production, dataDir := newAuthority(t, usualLife), newAuthority(t, usualLife), t.TempDir()
	for i, a := range []*authority{staging, production, staging, production} {
		if a.served(t, serve(t, a, dataDir, slog.Default()), host) == nil {
			t.Errorf("start %d has another authority's certificate", i+1)
		}
	}
}

func TestARenewalIsNoticedWithNoClient(t *testing.T) {
	listener := serve(t, newAuthority(t, 10*time.Minute, usualLife), t.TempDir(), slog.Default())
	await(t, "the renewal", func() bool { return time.Until(listener.current().Leaf.NotAfter) > time.Hour })
}

type errorCounter struct{ atomic.Int32 }

func (c *errorCounter) Write(line []byte) (int, error) {
	c.Add(1)
	return len(line), nil
}

func TestAFailedRenewalIsLoggedAndEndsReadiness(t *testing.T) {
	var logged errorCounter
	listener := serve(t, newAuthority(t, 8*time.Second), t.TempDir(), slog.New(slog.NewTextHandler(&logged, &slog.HandlerOptions{Level: slog.LevelError})))
	await(t, "an error in the log", func() bool { return logged.Load() > 0 })
	await(t, "the certificate to expire", func() bool { return listener.Uncertified() != nil })
}

func TestAnExpiredCertificateFileIsNotReadyUntilItIsReplaced(t *testing.T) {
	var relay config.Relay
	wanted, key := &relay.HTTP.TLS, must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	wanted.CertFile, wanted.KeyFile = filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
	write := func(life time.Duration) {
		template := &x509.Certificate{NotAfter: time.Now().Add(life)}
		for path, block := range map[string]*pem.Block{
			wanted.CertFile: {Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key))},
			wanted.KeyFile:  {Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))},
		} {
			if err := os.WriteFile(path, pem.EncodeToMemory(block), 0o600); err != nil {
				t.Fatal(err)
			}
		}
	}
	write(-time.Hour)
	listener := must(Listen(must(net.Listen("tcp", "127.0.0.1:0")), relay, slog.Default()))
	defer listener.Close()
	if listener.Uncertified() == nil {
		t.Error("it is ready with a certificate that no client accepts")
	}
	write(time.Hour)
	await(t, "the new certificate", func() bool { return listener.Uncertified() == nil })
}
