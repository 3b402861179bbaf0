package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/config"
)

// writePair saves one that is valid for a day.
func writePair(t *testing.T, files config.TLS, name string, startsIn time.Duration) {
	key, start := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), time.Now().Add(startsIn)
	template := &x509.Certificate{NotBefore: start, NotAfter: start.Add(24 * time.Hour), DNSNames: []string{name}}
	certificate := must(x509.CreateCertificate(rand.Reader, template, template, &key.PublicKey, key))
	if err := errors.Join(os.WriteFile(files.CertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))}), 0o600)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(rereadAfter)
}

func withFiles(t *testing.T) config.Relay {
	files := config.TLS{CertFile: filepath.Join(t.TempDir(), "cert.pem"), KeyFile: filepath.Join(t.TempDir(), "key.pem")}
	return config.Relay{HTTP: config.HTTP{URL: "https://" + host, TLS: files}}
}

func TestAPairThatClientsWouldRefuseIsNamedAndReplacesNoGoodOne(t *testing.T) {
	for want, bad := range map[string]struct {
		name     string
		startsIn time.Duration
	}{"<nil>": {"other.example", 0}, "expired": {host, -48 * time.Hour}, "not valid before": {host, time.Hour}} {
		synctest.Test(t, func(t *testing.T) {
			relay := withFiles(t)
			writePair(t, relay.HTTP.TLS, bad.name, bad.startsIn)
			listener := must(Listen(nil, relay, slog.New(slog.DiscardHandler)))
			if err := listener.Uncertified(); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("got %v, want %q", err, want)
			}
			writePair(t, relay.HTTP.TLS, host, 0)
			good := listener.current()
			writePair(t, relay.HTTP.TLS, bad.name, bad.startsIn)
			if err := listener.Uncertified(); err != nil || listener.current() != good {
				t.Errorf("%s: the good pair is replaced: %v", want, err)
			}
			if time.Sleep(2 * time.Hour); (listener.current() != good) != (bad.startsIn > 0) {
				t.Errorf("%s: a pair is served just when it is valid", want)
			}
		})
	}
}
