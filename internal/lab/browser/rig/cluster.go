// Package rig is for tests that drive headless Chromium, or with -firefox Firefox, against relays that run as processes.
package rig

import (
	"flag"
	"fmt"
	"math"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/scenario"
)

// MeetingName is that of every token.
const MeetingName = "Quarterly all-hands"

var scratch string

// coresPerTest is for a browser and up to six relays. An encoder that is short of CPU drops layers.
const coresPerTest = 5

// Main runs a package's tests, with a folder for the binary. Unless -parallel says otherwise, each has about coresPerTest.
func Main(m *testing.M) {
	err := flag.Set("test.parallel", fmt.Sprint(max(1, math.Round(float64(runtime.NumCPU())/coresPerTest))))
	if err != nil {
		panic(err)
	}
	scratch, err = os.MkdirTemp("", "trunkline-browsertest-")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	m.Run()
}

// Build compiles the binary once, and returns its path.
var Build = sync.OnceValues(func() (string, error) {
	path := filepath.Join(scratch, "trunkline")
	if output, err := exec.Command("go", "build", "-o", path, "trunkline/cmd/trunkline").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build: %w: %s", err, output)
	}
	return path, nil
})

// Must ends the test if a call has failed.
func Must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// Cluster is relays that run until the test ends.
type Cluster struct {
	*config.Cluster
	T     *testing.T
	Fleet *fleet.Fleet
}

// StartCluster starts three relays in the east and three in the west.
func StartCluster(t *testing.T) *Cluster {
	return StartRelays(t, "regions: {east: 3, west: 3}\ntrunks: [{between: [east, west], delay: 30ms}]")
}

// StartLoneRelay starts east-1 alone.
func StartLoneRelay(t *testing.T) *Cluster { return StartRelays(t, "regions: {east: 1}") }

// StartRelays takes the regions and trunks of a scenario.
func StartRelays(t *testing.T, layout string) *Cluster {
	plan := Must(scenario.Parse("cluster", []byte(`
name: browsers
duration: 1s
meetings: [{name: unused, attendees: {east: 1}, senders: {east: 1}}]
`+layout)))(t)
	relays := Must(fleet.New(plan, fleet.Options{Binary: Must(Build())(t)}))(t)
	t.Cleanup(func() {
		for _, failure := range relays.Failures() {
			t.Error(failure)
		}
		if err := relays.Close(); err != nil {
			t.Error(err)
		}
	})
	direct := func(relay int) netip.AddrPort { return relays.LinkAddresses()[relay] }
	return &Cluster{Cluster: Must(relays.Start(t.Context(), direct))(t), T: t, Fleet: relays}
}

// URL is the address of a relay.
func (c *Cluster) URL(name string) string {
	relay, _ := c.Relay(name)
	return relay.HTTP.URL
}

// Process is that of a relay.
func (c *Cluster) Process(name string) *fleet.Relay {
	return c.Fleet.Relays[slices.IndexFunc(c.Fleet.Relays, func(relay *fleet.Relay) bool { return relay.Name == name })]
}

// Token is good for an hour.
func (c *Cluster) Token(name string, role token.Role) string {
	return c.TokenUntil(name, role, time.Now().Add(time.Hour))
}

// TokenUntil has the name as its subject.
func (c *Cluster) TokenUntil(name string, role token.Role, expires time.Time) string {
	return Must(token.Issue(c.Key, token.Claims{Meeting: MeetingName, Subject: name, Name: name, Role: role, Expires: expires}))(c.T)
}
