package main

import (
	"bytes"
	"net/http"
	"os"
	"os/exec"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestARelayWhoseLogIsNotReadGoesOn(t *testing.T) {
	outlivesItsLog(t, func(_, log *os.File) {
		go func() { _, _ = log.Write(bytes.Repeat([]byte{'\n'}, 4<<20)) }() // more than a pipe holds
	})
}

func TestARelayOutlivesTheReaderOfItsLog(t *testing.T) {
	outlivesItsLog(t, func(unread, _ *os.File) { _ = unread.Close() })
}

// outlivesItsLog spoils a relay's standard error, and then gives it something to log.
func outlivesItsLog(t *testing.T, spoil func(unread, log *os.File)) {
	const blocked, leaving = "east-1", "east-3"
	c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	unread, log, err := os.Pipe()
	check(err)
	defer func() { _, _ = unread.Close(), log.Close() }()
	relay := exec.Command(os.Args[0], "relay", "--config", c.File(), "--name", blocked)
	relay.Env, relay.Stderr = append(os.Environ(), mainVariable+"=1"), log
	check(relay.Start())
	defer func() { _, _ = relay.Process.Kill(), relay.Wait() }()
	c.Restart("east-2")
	c.Restart(leaving)
	ready := func() bool {
		reply, err := (&http.Client{Timeout: 3 * time.Second}).Get(c.HTTP(blocked) + "/readyz")
		return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
	}
	relaytest.Await(t, blocked, ready)

	speaker, err := relaytest.Speak(t.Context(), client.Config{Relays: []string{c.HTTP(blocked)}, Token: c.Token("speaker", token.Speaker), SendOnly: true})
	check(err)
	defer speaker.Close()
	viewer, err := relaytest.Watch(t.Context(), client.Config{
		Relays: []string{c.HTTP(blocked)}, Token: c.Token("viewer", token.Audience), View: &protocol.View{Stage: &protocol.Tile{Source: speaker.ID}},
	})
	check(err)
	defer viewer.Close()
	viewer.Sees(t, speaker, protocol.Low)

	spoil(unread, log)
	time.Sleep(200 * time.Millisecond)
	check(c.Relays[leaving].Close())
	time.Sleep(3 * time.Second)
	if answers := ready(); !answers || viewer.Losses.Load() > 0 {
		t.Errorf("since a neighbour stopped, its viewer has lost it %d times, and /readyz answers: %v", viewer.Losses.Load(), answers)
	}
}
