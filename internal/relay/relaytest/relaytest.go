// Package relaytest runs a cluster of real relays inside a test: on loopback, or in Virtual on virtual time.
package relaytest

import (
	"fmt"
	"io"
	"path/filepath"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/ports"
	"trunkline/internal/relay"
)

// Patience is how long a test waits for something that should take a moment.
const Patience = 30 * time.Second

// Meeting is the meeting that Token opens.
const Meeting = "all-hands"

// Region has relays named Name-1, Name-2 and so on.
type Region struct {
	Name   string
	Relays int
}

// Cluster is a set of running relays, which stop when the test ends.
type Cluster struct {
	Config *config.Cluster
	Relays map[string]*relay.Relay
	// Log takes the relays' logs in place of the test's output, unless it is nil.
	Log io.Writer

	t        testing.TB
	path     string // of the cluster file
	machines map[string]*Machine
}

// Start returns when every relay is ready. Trunks join the regions in a chain.
func Start(t testing.TB, limits config.Limits, regions ...Region) *Cluster {
	t.Helper()
	c := Describe(t, limits, regions...)
	c.StartAll()
	return c
}

// Describe writes a cluster file, and starts nothing.
func Describe(t testing.TB, limits config.Limits, regions ...Region) *Cluster {
	t.Helper()
	if Network(t) == nil {
		watchStops()
	}
	dir := t.TempDir()
	file := config.File{Key: config.NewKey(), Limits: limits}
	for i, region := range regions {
		described := config.Region{Name: region.Name}
		for n := range region.Relays {
			name := fmt.Sprintf("%s-%d", region.Name, n+1)
			described.Relays = append(described.Relays, config.Relay{
				Name: name, DataDir: filepath.Join(dir, name),
				Link:  config.Link{Listen: freeAddress(t)},
				Media: config.Media{Listen: freeAddress(t)},
				HTTP:  config.HTTP{Listen: freeAddress(t)},
			})
		}
		file.Regions = append(file.Regions, described)
		if i > 0 {
			file.Trunks = append(file.Trunks, config.Trunk{Between: [2]string{regions[i-1].Name, region.Name}})
		}
	}
	path := filepath.Join(dir, "cluster.yaml")
	c := &Cluster{Relays: make(map[string]*relay.Relay), t: t, path: path}
	c.must(file.Write(path))
	var err error
	c.Config, err = config.Load(path)
	c.must(err)
	return c
}

// StartAll starts the relays of Config in this process, and returns when all are ready.
func (c *Cluster) StartAll() {
	c.t.Helper()
	for _, member := range c.Config.Relays {
		c.Restart(member.Name)
	}
	for name, running := range c.Relays {
		Await(c.t, name+" to be ready", running.Ready)
	}
}

// freeAddress keeps a port for the whole test, since it is free while its relay is stopped.
func freeAddress(t testing.TB) config.Address {
	if network := Network(t); network != nil {
		return config.Address{AddrPort: network.FreePort()}
	}
	pair, err := ports.Reserve(ports.Loopback)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = pair.Release() })
	return config.Address{AddrPort: pair.Clients}
}

func (c *Cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// Restart closes a relay if it runs, and starts it on the same disk. It does not wait until it is ready.
func (c *Cluster) Restart(name string) {
	c.t.Helper()
	if old := c.Relays[name]; old != nil {
		c.must(old.Close())
	}
	running, err := relay.StartOn(c.hostOf(name), c.Config, name, c.logger())
	c.must(err)
	c.t.Cleanup(func() { c.must(running.Close()) })
	c.Relays[name] = running
}

// Crash ends a relay in Virtual with no word to other relays or to its clients. Its disk is as after Close.
func (c *Cluster) Crash(name string) {
	c.t.Helper()
	member, err := c.Config.Relay(name)
	c.must(err)
	Network(c.t).Sever(member.Link.Listen.AddrPort, member.Media.Listen.AddrPort, member.HTTP.Listen.AddrPort)
	c.must(c.Relays[name].Close())
}

// File is the path of the cluster file.
func (c *Cluster) File() string { return c.path }

// HTTP is a relay's base URL.
func (c *Cluster) HTTP(name string) string {
	c.t.Helper()
	member, err := c.Config.Relay(name)
	c.must(err)
	return member.HTTP.URL
}

// URL is a relay's WebSocket.
func (c *Cluster) URL(name string) string { return config.SignalURL(c.HTTP(name)) }

// Token lets subject into Meeting for an hour.
func (c *Cluster) Token(subject string, role token.Role) string {
	c.t.Helper()
	return c.TokenFor(Meeting, subject, role)
}

// TokenFor lets subject into any meeting for an hour.
func (c *Cluster) TokenFor(meeting, subject string, role token.Role) string {
	c.t.Helper()
	signed, err := token.Issue(c.Config.Key, token.Claims{Meeting: meeting, Subject: subject, Role: role, Expires: time.Now().Add(time.Hour)})
	c.must(err)
	return signed
}

// InterpretersToken lets subject into Meeting for an hour, to interpret into a language.
func (c *Cluster) InterpretersToken(subject, language string) string {
	c.t.Helper()
	signed, err := token.Issue(c.Config.Key, token.Claims{Meeting: Meeting, Subject: subject, Role: token.Interpreter, Language: language, Expires: time.Now().Add(time.Hour)})
	c.must(err)
	return signed
}

// Await polls until done is true, and fails the test after Patience.
func Await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}
