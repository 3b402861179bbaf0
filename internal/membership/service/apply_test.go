package service

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
)

func serveSettings(t *testing.T, wrap func(http.Handler) http.Handler) (Client, *config.Source) {
	t.Helper()
	c := &config.Cluster{Key: cluster.Key{1}, OtherKeys: []cluster.Key{{2}}, Source: &config.Source{Text: []byte("the file")}}
	server := httptest.NewServer(wrap(new(Service).Sponsor(func() *config.Cluster { return c }, true, nil)))
	t.Cleanup(server.Close)
	return Client{Key: cluster.Key{2}, URLs: []string{server.URL}}, c.Source
}

func TestEveryAddressOfANameIsTried(t *testing.T) {
	client, source := serveSettings(t, func(sponsor http.Handler) http.Handler { return sponsor })
	system := config.LookupHost
	defer func() { config.LookupHost = system }()
	config.LookupHost = func(context.Context, string, string) ([]netip.Addr, error) {
		return []netip.Addr{netip.MustParseAddr("127.0.0.3"), netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")}, nil
	}
	client.URLs[0] = strings.Replace(client.URLs[0], "127.0.0.1", "relays.test", 1)
	for range 10 { // they are tried in a random order
		if got := client.ChangedSettings(t.Context(), new(config.Source)); got == nil || got.Digest() != source.Digest() {
			t.Fatalf("got %v", got)
		}
	}
}

func TestAnAnswerToAnEarlierApplicationIsNotTaken(t *testing.T) {
	first := httptest.NewRecorder()
	client, _ := serveSettings(t, func(sponsor http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if first.Body.Len() == 0 {
				sponsor.ServeHTTP(first, r)
			}
			_, _ = w.Write(first.Body.Bytes())
		})
	})
	if client.ChangedSettings(t.Context(), new(config.Source)) == nil || client.ChangedSettings(t.Context(), new(config.Source)) != nil {
		t.Error("the first answer must count, and its repeat must not")
	}
}
