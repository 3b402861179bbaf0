package relay_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"trunkline/internal/config"
	"trunkline/internal/relay"
	"trunkline/internal/relay/relaytest"
)

func TestARelayWhoseNameIsLoopbackDoesNotJoinOtherMachines(t *testing.T) {
	t.Parallel()
	file := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
	file.Amend(func(f *config.File) {
		ok(t, f.Regions[0].Relays[0].Link.Advertise.UnmarshalText([]byte("192.0.2.1:7000")))
	})
	ended, end := context.WithCancel(t.Context()) // so nothing is sent
	end()
	j := relay.Joiner{File: file.Config, Region: "east", Entry: config.Relay{Name: "east-7", Host: "localhost", DataDir: t.TempDir()}}
	_, err := relay.Join(ended, relaytest.Host(t), j, slog.Default())
	if _, bad := errors.AsType[relay.BadJoiner](err); !bad || !strings.Contains(err.Error(), "/etc/hosts") {
		t.Error(err)
	}
}
