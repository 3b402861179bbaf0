package certs

import (
	"context"
	"crypto/tls"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/crypto/acme"
	"golang.org/x/crypto/acme/autocert"

	"trunkline/internal/config"
)

// The wait after a failure doubles from firstRetry, which outlasts autocert's memory of it, to
// longestRetry. Let's Encrypt allows a name five failures an hour.
const (
	firstRetry   = 2 * time.Minute
	longestRetry = 16 * time.Minute
)

func (l *Listener) serveACME(served *tls.Config, relay config.Relay, log *slog.Logger) {
	wanted := relay.HTTP.TLS.ACME
	manager := &autocert.Manager{
		Prompt: autocert.AcceptTOS, Email: wanted.Email, Client: &acme.Client{DirectoryURL: wanted.Directory},
		HostPolicy: autocert.HostWhitelist(relay.HTTP.Host()), Cache: autocert.DirCache(filepath.Join(relay.DataDir, "acme")),
	}
	served.NextProtos = append(served.NextProtos, acme.ALPNProto)
	served.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		certificate, err := manager.GetCertificate(hello)
		if err == nil && !slices.Contains(hello.SupportedProtos, acme.ALPNProto) { // a challenge has one of its own
			l.certified.Store(true)
		}
		return certificate, err
	}
	var open context.Context
	open, l.stop = context.WithCancel(context.Background())
	go fetch(open, served, relay.HTTP.Host(), log)
}

// fetch asks for the certificate that a browser would be given, until there is one. autocert then renews it.
func fetch(ctx context.Context, served *tls.Config, host string, log *slog.Logger) {
	browser := &tls.ClientHelloInfo{ServerName: host, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}}
	for wait := firstRetry; ; wait = min(2*wait, longestRetry) {
		certificate, err := served.GetCertificate(browser)
		if err == nil {
			log.Info("serving a TLS certificate from ACME", "expires", certificate.Leaf.NotAfter)
			return
		}
		log.Error("there is no TLS certificate: the authority must reach this relay on port 443", "host", host, "error", err, "retry_in", wait)
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
	}
}
