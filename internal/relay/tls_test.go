package relay_test

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"trunkline/client"
	"trunkline/internal/config"
	"trunkline/internal/relay"
	"trunkline/internal/relay/relaytest"
)

func TestHTTPSAndMediaShareAPortAndTheCertificateIsReloaded(t *testing.T) {
	c, dir := lone(t), t.TempDir()
	files := config.TLS{CertFile: filepath.Join(dir, "cert.pem"), KeyFile: filepath.Join(dir, "key.pem")}
	c.Amend(func(file *config.File) { file.Regions[0].Relays[0].HTTP.TLS = files })
	o := newOffice(t, c)
	o.useTCP.Store(true)
	if _, err := relay.Start(c.Config, "east-1", slog.Default()); err == nil || !strings.Contains(err.Error(), "cert.pem") {
		t.Fatalf("with no certificate: %v", err)
	}
	first := c.WriteCertificate(files)
	c.StartAll()
	if url := "https://" + o.relay.Media.TCP.Advertise[0].String(); url != c.HTTP("east-1") {
		t.Fatalf("media is at %s, and HTTP at %s", url, c.HTTP("east-1"))
	}
	speaker := speakInEast(t, c, client.Config{HTTPClient: first})
	viewer := watchAt(t, c, "east-1", speaker, client.Config{HTTPClient: first})

	healthy := func(asker *http.Client) bool {
		response, err := asker.Get(c.HTTP("east-1") + "/healthz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	ok(t, os.WriteFile(files.KeyFile, []byte("half written"), 0o600))
	had := viewer.Frames.Load()
	relaytest.Await(t, "the files to be read again", func() bool { return viewer.Frames.Load() > had+45 })
	if !healthy(first) {
		t.Error("a bad key file took the place of the good certificate")
	}
	second := c.WriteCertificate(files)
	relaytest.Await(t, "the new certificate", func() bool { return healthy(second) })
	watchAt(t, c, "east-1", speaker, client.Config{HTTPClient: second})
}
