package main

import (
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestRecoverGoesByTheRelayThatReachesTheMost(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 5})
		time.Sleep(5 * time.Second)
		c.Crash("east-5")
		relaytest.Network(t).Cut(c.Config.Relays[0].Link.Listen.AddrPort)
		time.Sleep(5 * time.Second)
		command(t, []string{"recover", "--config", c.File()}, 0, "taken out: east-1, east-5\n")
	})
}

func TestRecoverTakesOutNoRelayThatHasJustStarted(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}, relaytest.Region{Name: "west", Relays: 3})
		for _, relay := range c.Config.Relays[:4] {
			c.Restart(relay.Name)
		}
		command(t, []string{"recover", "--config", c.File()}, 0, "taken out: west-3\n")
	})
}

func TestAFileThatListsNoRelayProvesNothingOfThoseThatHaveJoined(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east"})
		command(t, []string{"check", "--config", c.File(), "--peers"}, exitBadInput, "none was tried")
		down := "http://" + relaytest.Network(t).FreePort().String()
		command(t, []string{"drain", "--config", c.File(), "--url", down, "--name", "east-1"}, exitFailed, "no relay answered")
	})
}
