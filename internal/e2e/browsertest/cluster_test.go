package browsertest

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/signal/token"
)

const meetingName = "Quarterly all-hands"

var scratch string

func TestMain(m *testing.M) {
	var err error
	if scratch, err = os.MkdirTemp("", "trunkline-browsertest-"); err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	m.Run()
}

var build = sync.OnceValues(func() (string, error) {
	path := filepath.Join(scratch, "trunkline")
	if output, err := exec.Command("go", "build", "-o", path, "trunkline/cmd/trunkline").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build: %w: %s", err, output)
	}
	return path, nil
})

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// cluster is three relays in the east and three in the west.
type cluster struct {
	*config.Cluster
	t     *testing.T
	fleet *fleet.Fleet
}

func startCluster(t *testing.T) *cluster {
	return startRelays(t, "regions: {east: 3, west: 3}\ntrunks: [{between: [east, west], delay: 30ms}]")
}

// startRelays takes the regions and trunks of a scenario.
func startRelays(t *testing.T, layout string) *cluster {
	plan := must(scenario.Parse("cluster", []byte(`
name: browsers
duration: 1s
meetings: [{name: unused, attendees: {east: 1}, senders: {east: 1}}]
`+layout)))(t)
	relays := must(fleet.New(plan, fleet.Options{Binary: must(build())(t)}))(t)
	t.Cleanup(func() {
		for _, failure := range relays.Failures() {
			t.Error(failure)
		}
		if err := relays.Close(); err != nil {
			t.Error(err)
		}
	})
	direct := func(relay int) netip.AddrPort { return relays.LinkAddresses()[relay] }
	return &cluster{Cluster: must(relays.Start(t.Context(), direct))(t), t: t, fleet: relays}
}

func (c *cluster) url(name string) string {
	relay, _ := c.Relay(name)
	return relay.HTTP.URL
}

func (c *cluster) process(name string) *fleet.Relay {
	return c.fleet.Relays[slices.IndexFunc(c.fleet.Relays, func(relay *fleet.Relay) bool { return relay.Name == name })]
}

func (c *cluster) token(name string, role token.Role) string {
	return c.tokenUntil(name, role, time.Now().Add(time.Hour))
}

func (c *cluster) tokenUntil(name string, role token.Role, expires time.Time) string {
	return must(token.Issue(c.Key, token.Claims{Meeting: meetingName, Subject: name, Name: name, Role: role, Expires: expires}))(c.t)
}
