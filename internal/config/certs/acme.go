package certs

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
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
	var open context.Context
	open, l.stop = context.WithCancel(context.Background())
	manager := &autocert.Manager{
		Prompt: autocert.AcceptTOS, Email: wanted.Email, Client: &acme.Client{DirectoryURL: wanted.Directory},
		HostPolicy: autocert.HostWhitelist(relay.HTTP.Host()), Cache: cacheFor(open, relay.DataDir, wanted.Directory, log),
	}
	var latest atomic.Pointer[tls.Certificate]
	l.current = latest.Load
	served.NextProtos = append(served.NextProtos, acme.ALPNProto)
	served.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		own := *hello // relays that join come by any name, and verify none
		own.ServerName = relay.HTTP.Host()
		certificate, err := manager.GetCertificate(&own)
		if err == nil && !slices.Contains(hello.SupportedProtos, acme.ALPNProto) { // a challenge has one of its own
			latest.Store(certificate)
		}
		return certificate, err
	}
	go watch(open, served, relay.HTTP.Host(), log)
}

// cacheFor keeps authorities apart. The first that a relay uses has acme/, and each later one a folder in that.
func cacheFor(ctx context.Context, dataDir, directory string, log *slog.Logger) autocert.DirCache {
	const firstAuthority = "directory"
	cache := autocert.DirCache(filepath.Join(dataDir, "acme"))
	first, err := cache.Get(ctx, firstAuthority)
	if errors.Is(err, autocert.ErrCacheMiss) {
		first, err = []byte(directory), cache.Put(ctx, firstAuthority, []byte(directory))
	}
	if err != nil {
		log.Error("ACME's folder cannot be used, so no certificate can be renewed", "error", err)
	}
	if string(first) == directory {
		return cache
	}
	return autocert.DirCache(filepath.Join(string(cache), fmt.Sprintf("%x", sha256.Sum256([]byte(directory)))))
}

// watch asks for the certificate that a browser would be given, until there is one. autocert then renews it,
// and tells nobody how that went.
func watch(ctx context.Context, served *tls.Config, host string, log *slog.Logger) {
	browser := &tls.ClientHelloInfo{ServerName: host, CipherSuites: []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256}}
	var expires, warned time.Time
	for retry := firstRetry; ; {
		wait := rereadAfter
		switch certificate, err := served.GetCertificate(browser); {
		case err != nil:
			wait, retry = retry, min(2*retry, longestRetry)
			log.Error("there is no TLS certificate: the authority must reach this relay on port 443", "host", host, "error", err, "retry_in", wait)
		case !certificate.Leaf.NotAfter.Equal(expires):
			expires = certificate.Leaf.NotAfter
			log.Info("serving a TLS certificate from ACME", "expires", expires)
		case overdue(certificate.Leaf) && time.Since(warned) >= longestRetry:
			warned = time.Now()
			log.Error("the TLS certificate has not been renewed: the authority must reach this relay on port 443, and data_dir must be writable", "host", host, "expires", expires)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
	}
}

// overdue reports whether half of the time for a renewal has passed. autocert takes the last third of a certificate's life, up to 30 days.
func overdue(leaf *x509.Certificate) bool {
	return time.Until(leaf.NotAfter) < min(leaf.NotAfter.Sub(leaf.NotBefore)/3, 30*24*time.Hour)/2
}
