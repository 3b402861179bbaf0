package main

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestCheckTellsOfACertificateThatCannotBeRead(t *testing.T) {
	c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
	files := config.TLS{CertFile: filepath.Join(t.TempDir(), "cert.pem"), KeyFile: filepath.Join(t.TempDir(), "key.pem")}
	c.Amend(func(f *config.File) { f.Defaults.HTTP.TLS = files })
	for _, missing := range []bool{true, false} {
		var stdout, stderr strings.Builder
		if code := run(t.Context(), []string{"check", "--config", c.File()}, &stdout, &stderr); code != 0 || strings.Contains(stdout.String(), "cert.pem") != missing {
			t.Errorf("exit %d: %s%s", code, &stdout, &stderr)
		}
		c.WriteCertificate(files)
	}
}

func TestACertificateOfAnotherNameFailsTheStatusAndLeavesItsRelayReady(t *testing.T) {
	c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2})
	files := config.TLS{CertFile: filepath.Join(t.TempDir(), "cert.pem"), KeyFile: filepath.Join(t.TempDir(), "key.pem")}
	c.WriteCertificate(files)
	c.Amend(func(f *config.File) {
		second := &f.Regions[0].Relays[1].HTTP
		second.TLS, second.URL = files, fmt.Sprint("https://localhost:", second.Listen.Port())
	})
	c.StartAll()
	relaytest.Await(t, "the status to name the certificate", func() bool {
		var stdout, stderr strings.Builder
		code := run(t.Context(), []string{"status", "--config", c.File()}, &stdout, &stderr)
		return code == exitFailed && strings.Contains(stdout.String(), "east-2: clients refuse its certificate")
	})
}
