package main

import (
	"os"
	"os/exec"
	"slices"
	"strconv"
	"testing"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestAReloadFailsOnlyIfTheRelayRefusesTheFile(t *testing.T) {
	c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2})
	listed, joiner := c.Config.Relays[0], c.Config.Relays[1]
	c.Amend(func(f *config.File) { f.Regions[0].Relays = f.Regions[0].Relays[:1] })
	start := func(self config.Relay, flags ...string) (reload []string) {
		which := []string{"--config", c.File(), "--name", self.Name}
		relay := exec.Command(os.Args[0], slices.Concat([]string{"relay"}, which, flags)...)
		relay.Env = append(os.Environ(), mainVariable+"=1")
		if err := relay.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = relay.Process.Kill(), relay.Wait() })
		return append([]string{"reload", "--pid", strconv.Itoa(relay.Process.Pid)}, which...)
	}
	reloads := [][]string{start(listed), start(joiner, "--region", "east", "--data-dir", joiner.DataDir, "--link-listen", joiner.Link.Listen.String(),
		"--media-listen", joiner.Media.Listen.String(), "--http-listen", joiner.HTTP.Listen.String())}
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
