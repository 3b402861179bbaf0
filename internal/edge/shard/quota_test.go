package shard

import (
	"math"
	"testing"
	"testing/fstest"
)

func files(namesAndTexts ...string) fstest.MapFS {
	root := fstest.MapFS{}
	for i := 0; i < len(namesAndTexts); i += 2 {
		root[namesAndTexts[i]] = &fstest.MapFile{Data: []byte(namesAndTexts[i+1] + "\n")}
	}
	return root
}

func TestTheTightestQuotaHolds(t *testing.T) {
	const own = "proc/self/cgroup"
	for want, root := range map[float64]fstest.MapFS{
		math.Inf(1): files(own, "0::/", "sys/fs/cgroup/cpu.max", "max 100000"),
		0.5:         files(own, "0::/pod/relay", "sys/fs/cgroup/pod/relay/cpu.max", "200000 100000", "sys/fs/cgroup/pod/cpu.max", "50000 100000"),
		1.5: files(own, "3:cpuset:/\n2:cpu,cpuacct:/docker/1\n0::/",
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us", "150000", "sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000"),
	} {
		if got := cpuQuota(root); got != want {
			t.Errorf("got %v cores, want %v", got, want)
		}
	}
}

func TestLoadCountsAQuotaAndClientsThatItHasNotFeltYet(t *testing.T) {
	l := new(loop)
	p := &Pool{loops: []*loop{l}, cores: 0.5}
	l.meter.working.set(0.25)
	l.meter.clients.set(100)
	for clients, want := range map[int32]float64{50: 0.5, 100: 0.5, 125: 0.625, 5000: 0.5 * mostGrowth} {
		if l.clients.Store(clients); p.Load() != want {
			t.Errorf("with %d clients the load is %v, want %v", clients, p.Load(), want)
		}
	}
}

func TestARelayThatShedsIsFullOnlyIfItHasClients(t *testing.T) {
	l := new(loop)
	p := &Pool{loops: []*loop{l}, cores: 1, economy: economy{overloaded: true}}
	for clients, want := range map[int32]float64{0: 0, 1: 1} {
		if l.clients.Store(clients); p.Load() != want {
			t.Errorf("with %d clients the load is %v, want %v", clients, p.Load(), want)
		}
	}
}

func FuzzQuota(f *testing.F) {
	f.Add("0::/a/../b\n1:cpu:x", "50000 100000")
	f.Fuzz(func(t *testing.T, groups, limit string) {
		if cores := cpuQuota(files("proc/self/cgroup", groups, "sys/fs/cgroup/cpu.max", limit)); !(cores > 0) {
			t.Errorf("%v cores", cores)
		}
	})
}
