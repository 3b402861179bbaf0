package shard

import (
	"fmt"
	"io/fs"
	"math"
	"path"
	"strings"
)

// cpuQuota is how many cores this process's control groups allow it, or infinity. GOMAXPROCS does
// not tell: Go rounds a quota up, and to at least two. root is the root of the file system.
func cpuQuota(root fs.FS) float64 {
	read := func(names ...string) string {
		text, _ := fs.ReadFile(root, path.Join(names...)) // a missing file sets no quota
		return strings.TrimSpace(string(text))
	}
	cores := math.Inf(1)
	note := func(quotaAndPeriod string) {
		var quota, period int64
		if _, err := fmt.Sscan(quotaAndPeriod, &quota, &period); err == nil && quota > 0 && period > 0 {
			cores = min(cores, float64(quota)/float64(period))
		}
	}
	for line := range strings.Lines(read("proc/self/cgroup")) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 {
			continue
		}
		// Every ancestor's quota holds too, and in a container the group is mounted as the top.
		for group, below := path.Join("/", fields[2]), ""; group != below; group, below = path.Dir(group), group {
			if controllers := fields[1]; controllers == "" {
				note(read("sys/fs/cgroup", group, "cpu.max"))
			} else if strings.Contains(","+controllers+",", ",cpu,") {
				note(read("sys/fs/cgroup/cpu", group, "cpu.cfs_quota_us") + " " + read("sys/fs/cgroup/cpu", group, "cpu.cfs_period_us"))
			}
		}
	}
	return cores
}
