package main

import (
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestAReloadFailsIfTheRelayRefusesTheFile(t *testing.T) {
	c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
	relay := exec.Command(os.Args[0], "relay", "--config", c.File(), "--name", "east-1")
	relay.Env = append(os.Environ(), mainVariable+"=1")
	if err := relay.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = relay.Process.Kill(), relay.Wait() }()
	relaytest.Await(t, "the relay", func() bool {
		reply, err := (&http.Client{Timeout: statusPatience}).Get(c.HTTP("east-1") + "/healthz")
		return err == nil && reply.Body.Close() == nil
	})
	reload := []string{"reload", "--config", c.File(), "--name", "east-1", "--pid", strconv.Itoa(relay.Process.Pid)}
	c.Amend(func(f *config.File) { f.Epoch = 5 })
	command(t, reload, 0)
	c.Amend(func(f *config.File) { f.Epoch = 4 })
	command(t, reload, exitFailed, "already has 5")
	c.Amend(func(f *config.File) { f.Epoch = 6 })
	command(t, reload, 0)
}
