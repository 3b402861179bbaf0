package client_test

import (
	"testing"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
)

func join(t *testing.T, config client.Config) *client.Client {
	t.Helper()
	c, err := relaytest.Join(t.Context(), config)
	must(t, err)
	t.Cleanup(c.Close)
	return c
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSpeaker(t *testing.T, cluster *relaytest.Cluster, relay string) *relaytest.Speaker {
	t.Helper()
	s, err := relaytest.Speak(t.Context(), client.Config{Relays: []string{cluster.HTTP(relay)}, Token: cluster.Token("speaker", token.Speaker)})
	must(t, err)
	t.Cleanup(s.Close)
	return s
}

func newViewer(t *testing.T, cluster *relaytest.Cluster, relay string, config client.Config) *relaytest.Viewer {
	t.Helper()
	config.Relays, config.Token = []string{cluster.HTTP(relay)}, cluster.Token("viewer", token.Audience)
	v, err := relaytest.Watch(t.Context(), config)
	must(t, err)
	t.Cleanup(func() {
		v.Close()
		must(t, v.Wrong())
	})
	return v
}
