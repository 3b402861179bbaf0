package main

import (
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"testing"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

// describePair has a file that lists only the first.
func describePair(t *testing.T) (c *relaytest.Cluster, listed, joiner config.Relay) {
	c = relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2})
	listed, joiner = c.Config.Relays[0], c.Config.Relays[1]
	c.Amend(func(f *config.File) { f.Regions[0].Relays = f.Regions[0].Relays[:1] })
	return c, listed, joiner
}

func startReloadable(t *testing.T, c *relaytest.Cluster, self config.Relay) (reload []string) {
	var flags []string
	if _, err := c.Config.Relay(self.Name); err != nil {
		flags = []string{"--region", "east", "--data-dir", self.DataDir, "--link-listen", self.Link.Listen.String(),
			"--media-listen", self.Media.Listen.String(), "--http-listen", self.HTTP.Listen.String()}
	}
	which := []string{"--config", c.File(), "--name", self.Name}
	relay := exec.Command(os.Args[0], slices.Concat([]string{"relay"}, which, flags)...)
	relay.Env = append(os.Environ(), mainVariable+"=1")
	if err := relay.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = relay.Process.Kill(), relay.Wait() })
	return append([]string{"reload", "--pid", strconv.Itoa(relay.Process.Pid)}, which...)
}

func TestARelayThatWaitsToJoinTakesAReload(t *testing.T) {
	c, listed, joiner := describePair(t)
	c.Amend(func(f *config.File) { f.Epoch, f.Regions[0].Relays[0].HTTP.URL = 5, joiner.HTTP.URL+"/elsewhere" })
	reload := startReloadable(t, c, joiner)
	command(t, reload, 0)
	c.Amend(func(f *config.File) { f.Epoch = 4 })
	command(t, reload, exitFailed, "already has 5")
	c.Amend(func(f *config.File) { f.Epoch, f.Regions[0].Relays[0].HTTP.URL = 6, listed.HTTP.URL })
	command(t, reload, 0)
	startReloadable(t, c, listed)
	relaytest.Await(t, "it to join", func() bool {
		return run(t.Context(), []string{"status", "--config", c.File(), "--url", joiner.HTTP.URL}, io.Discard, io.Discard) == 0
	})
}

func TestAReloadFailsOnlyIfTheRelayRefusesTheFile(t *testing.T) {
	c, listed, joiner := describePair(t)
	reloads := [][]string{startReloadable(t, c, listed), startReloadable(t, c, joiner)}
	reloadBoth := func(code int, says ...string) {
		t.Helper()
		for _, reload := range reloads {
			command(t, reload, code, says...)
		}
	}
	reloadBoth(0) // as they start
	command(t, append(slices.Clone(reloads[0][:3]), "--name", joiner.Name), exitBadInput, "another relay")
	c.Amend(func(f *config.File) { f.Epoch = 5 })
	reloadBoth(0)
	c.Amend(func(f *config.File) { f.Epoch = 4 })
	reloadBoth(exitFailed, "already has 5")
	c.Amend(func(f *config.File) { f.Epoch, f.Regions[0].Relays[0].DataDir = 6, t.TempDir() })
	reloadBoth(0)
}
