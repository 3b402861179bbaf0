package relaytest

import (
	"math/rand/v2"
	"net/netip"
	"testing/synctest"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/lab/simdisk"
	"trunkline/internal/sys/memnet"
	"trunkline/internal/sys/schedule"
)

// Machine is where one relay runs in Virtual. It can pause, and its disk knows what has been synced.
type Machine struct {
	*memnet.Machine
	Disk *simdisk.Disk

	cluster *Cluster
	self    config.Relay
}

// UseMachines gives each relay a Machine, before any has started. A log's sync takes up to slowestSync.
func (c *Cluster) UseMachines(slowestSync time.Duration) map[string]*Machine {
	c.t.Helper()
	c.machines = map[string]*Machine{}
	for _, self := range c.Config.Relays {
		disk, err := simdisk.Mount(self.DataDir, self.DataDir+".links", func() { time.Sleep(rand.N(slowestSync + 1)) })
		c.must(err)
		c.t.Cleanup(disk.Unmount)
		c.machines[self.Name] = &Machine{Network(c.t).NewMachine(), disk, c, self}
	}
	return c.machines
}

func (c *Cluster) hostOf(name string) schedule.Host {
	if machine := c.machines[name]; machine != nil {
		return machine
	}
	return Host(c.t)
}

// Link is the address of the relay's links, for Network.SetPath.
func (m *Machine) Link() netip.AddrPort { return m.self.Link.Listen.AddrPort }

// Remains is a disk at the instant of a crash.
type Remains struct {
	// Written is what a killed process leaves, and Synced what a loss of power does.
	Written, Synced simdisk.Image

	machine *Machine
	closed  chan error
}

// Halt ends the relay with no word to anybody, and takes no time. It calls synctest.Wait, so only one goroutine may use it.
func (m *Machine) Halt() *Remains {
	synctest.Wait()
	written, err := m.Disk.Snapshot()
	m.cluster.must(err)
	remains := &Remains{written, m.Disk.Freeze(), m, make(chan error, 1)}
	m.Sever(m.Link(), m.self.Media.Listen.AddrPort, m.self.HTTP.Listen.AddrPort)
	m.Resume()
	running := m.cluster.Relays[m.self.Name]
	go func() { remains.closed <- running.Close() }()
	synctest.Wait()
	return remains
}

// Leave waits for the relay's goroutines, and makes the disk as written, of which synced is safe. The relay may then Restart.
func (r *Remains) Leave(written, synced simdisk.Image) {
	r.machine.cluster.must(<-r.closed)
	r.machine.cluster.must(r.machine.Disk.Restore(written, synced))
}
