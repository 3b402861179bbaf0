// Package certs gives a relay its TLS certificate, from files or by ACME.
package certs

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"trunkline/internal/config"
)

// rereadAfter is how old a reading of the files may be when a client connects.
const rereadAfter = time.Second

// Listener serves TLS. It offers HTTP/2, and HTTP/1.1 for WebSockets.
type Listener struct {
	net.Listener
	// current returns the certificate that a client would be given at once, or nil.
	current func() *tls.Certificate
	stop    context.CancelFunc
	served  *tls.Config
}

// Listen puts TLS in front of inner. With ACME it sets about getting a certificate, for which the
// authority connects to it.
func Listen(inner net.Listener, relay config.Relay, log *slog.Logger) (*Listener, error) {
	wanted, served := relay.HTTP.TLS, &tls.Config{MinVersion: tls.VersionTLS12, NextProtos: []string{"h2", "http/1.1"}}
	l := &Listener{Listener: tls.NewListener(inner, served), served: served, stop: func() {}}
	if wanted.CertFile == "" {
		l.serveACME(served, relay, log)
		return l, nil
	}
	f := &files{certPath: wanted.CertFile, keyPath: wanted.KeyFile, host: relay.HTTP.Host(), log: log}
	if _, err := f.read(); err != nil {
		return nil, fmt.Errorf("TLS certificate: %w", err)
	}
	f.certificate = f.latest
	served.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return f.get(), nil }
	l.current = f.get
	return l, nil
}

// CheckFiles says why a relay would not start, or not be ready, with its pair as it is on this machine.
func CheckFiles(relay config.Relay) error {
	pair, err := tls.LoadX509KeyPair(relay.HTTP.TLS.CertFile, relay.HTTP.TLS.KeyFile)
	if err != nil {
		return err
	}
	return check(&pair, "")
}

// MoveTo serves on another listener, with the same certificate and the same attempts to get one.
func (l *Listener) MoveTo(inner net.Listener) { l.Listener = tls.NewListener(inner, l.served) }

// Uncertified says why a client that connects now would get no valid certificate at once, or is nil.
// Any name will do, since a proxy may have the public certificate.
func (l *Listener) Uncertified() error { return check(l.current(), "") }

// check leaves out an empty host, and whether clients trust the issuer.
func check(certificate *tls.Certificate, host string) error {
	if certificate == nil {
		return errors.New("fetching its TLS certificate")
	}
	switch leaf := certificate.Leaf; {
	case time.Now().Before(leaf.NotBefore):
		return fmt.Errorf("its TLS certificate is not valid before %s", leaf.NotBefore.Format(time.RFC3339))
	case !time.Now().Before(leaf.NotAfter):
		return fmt.Errorf("its TLS certificate expired at %s", leaf.NotAfter.Format(time.RFC3339))
	case host != "":
		return leaf.VerifyHostname(host)
	}
	return nil
}

// Close also ends the attempts to get a certificate.
func (l *Listener) Close() error {
	l.stop()
	return l.Listener.Close()
}

// files serves the last pair that was good, so a renewal may replace one file before the other.
type files struct {
	certPath, keyPath, host string
	log                     *slog.Logger

	mu          sync.Mutex
	certificate *tls.Certificate
	latest      *tls.Certificate // the last pair that matched, which clients may refuse
	cert, key   []byte           // as last read, good or not
	readAt      time.Time
}

func (f *files) get() *tls.Certificate {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.readAt) < rereadAfter {
		return f.certificate
	}
	changed, err := f.read()
	if worse := f.worse(); worse != nil {
		err = cmp.Or(err, worse)
	} else if f.certificate != f.latest {
		f.certificate = f.latest
		f.log.Info("serving a new TLS certificate", "expires", f.certificate.Leaf.NotAfter)
	}
	if changed && err != nil {
		f.log.Warn("the TLS files have changed and cannot be used, so the old certificate stays", "error", err)
	}
	return f.certificate
}

// worse names a fault that the latest pair has, and the one that is served has not.
func (f *files) worse() error {
	for _, host := range []string{"", f.host} {
		if err := check(f.latest, host); err != nil && check(f.certificate, host) == nil {
			return err
		}
	}
	return nil
}

// read fails only once for each state of the files.
func (f *files) read() (changed bool, err error) {
	cert, certErr := os.ReadFile(f.certPath)
	key, keyErr := os.ReadFile(f.keyPath)
	f.readAt = time.Now()
	if f.certificate != nil && bytes.Equal(cert, f.cert) && bytes.Equal(key, f.key) {
		return false, nil
	}
	f.cert, f.key = cert, key
	if err := errors.Join(certErr, keyErr); err != nil {
		return true, err
	}
	pair, err := tls.X509KeyPair(cert, key)
	if err != nil {
		return true, fmt.Errorf("%s and %s: %w", f.certPath, f.keyPath, err)
	}
	f.latest = &pair
	return true, nil
}
