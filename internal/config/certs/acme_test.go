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
	"sync"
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
}

func newAuthority(t *testing.T) *authority {
	a := &authority{key: must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))}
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
		var signed, payload map[string]string
		_ = json.NewDecoder(r.Body).Decode(&signed)
		_ = json.Unmarshal(must(base64.RawURLEncoding.DecodeString(signed["payload"])), &payload)
		request := must(x509.ParseCertificateRequest(must(base64.RawURLEncoding.DecodeString(payload["csr"]))))
		template := &x509.Certificate{NotBefore: time.Now().Add(-time.Minute), NotAfter: time.Now().AddDate(0, 3, 0), DNSNames: request.DNSNames}
		a.issued = must(x509.CreateCertificate(rand.Reader, template, a.root, request.PublicKey, a.key))
		fmt.Fprintf(w, `{"status":"valid","certificate":"%s/certificate"}`, base)
	case "/certificate":
		_ = pem.Encode(w, &pem.Block{Type: "CERTIFICATE", Bytes: a.issued})
	}
}

// serve returns once the relay has its certificate, for which no client has asked.
func serve(t *testing.T, a *authority, relay config.Relay) string {
	a.mu.Lock()
	listener := must(Listen(must(net.Listen("tcp", "127.0.0.1:0")), relay, slog.Default()))
	a.relay = listener.Addr().String()
	a.mu.Unlock()
	server := &http.Server{Handler: http.NotFoundHandler()}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	for limit := time.Now().Add(time.Minute); !listener.Certified(); time.Sleep(time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("no certificate was fetched")
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.issued == nil {
		t.Fatal("certified before any was issued")
	}
	return listener.Addr().String()
}

func TestACMEAgainstALocalMock(t *testing.T) {
	a := newAuthority(t)
	relay := config.Relay{DataDir: t.TempDir(), HTTP: config.HTTP{URL: "https://" + host}}
	relay.HTTP.TLS.ACME = config.ACME{Directory: a.URL, AcceptTerms: true}
	address, roots := serve(t, a, relay), x509.NewCertPool()
	roots.AddCert(a.root)
	served := func(address, name string) []byte {
		conn, err := tls.Dial("tcp", address, &tls.Config{ServerName: name, RootCAs: roots})
		if err != nil {
			t.Log(err)
			return nil
		}
		defer conn.Close()
		return conn.ConnectionState().PeerCertificates[0].Raw
	}
	first := served(address, host)
	if first == nil || served(address, "other.example") != nil {
		t.Fatal("the relay must have a certificate for its own name, and for no other")
	}
	a.Close()
	if !bytes.Equal(served(serve(t, a, relay), host), first) {
		t.Error("the certificate did not survive a restart")
	}
}
