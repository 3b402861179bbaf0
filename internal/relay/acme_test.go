package relay_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"trunkline/internal/config"
	"trunkline/internal/relay"
	"trunkline/internal/relay/relaytest"
)

func TestARelayAsksForItsCertificateAtStartAndIsNotReadyWithoutIt(t *testing.T) {
	var asked atomic.Bool
	authority := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Store(true)
		w.WriteHeader(http.StatusForbidden)
	}))
	defer authority.Close()
	c := lone(t)
	c.Amend(func(file *config.File) {
		own := &file.Regions[0].Relays[0].HTTP
		own.URL, own.TLS.ACME = "https://relay.example", config.ACME{Directory: authority.URL, AcceptTerms: true}
	})
	uncertified, err := relay.Start(c.Config, "east-1", slog.Default())
	ok(t, err)
	defer func() { ok(t, uncertified.Close()) }()

	// One that starts later and needs no certificate shows how long all else takes.
	relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "west", Relays: 1}).StartAll()
	relaytest.Await(t, "the authority to be asked", asked.Load)
	if uncertified.Ready() {
		t.Error("the relay is ready with no certificate")
	}
}
