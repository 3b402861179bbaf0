package membership

import (
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// A voter whose disk fails is silent, and the log may then lack the majority to remove it. So such a relay says so, and is not chosen.

// A write that takes hungAfter has failed. A relay's word on that holds for failingFor.
const hungAfter, failingFor = 2 * time.Second, 3 * idleLook

type disks struct {
	saving, failed bool
	idleAt, tellAt mono.Time
	failingUntil   map[cluster.RelayID]mono.Time
}

// Saved takes the outcome of the last Config.Save.
func (n *Node) Saved(now mono.Time, err error) {
	n.disks.saving, n.disks.failed, n.disks.idleAt = false, err != nil, now
	n.log.Saved(now, err)
}

func (n *Node) watchDisk(now mono.Time) {
	d := &n.disks
	if !d.saving {
		d.idleAt = now
	}
	if (d.failed || now.Sub(d.idleAt) >= hungAfter) && now >= d.tellAt {
		d.tellAt = now.Add(idleLook)
		for _, id := range slices.Sorted(maps.Keys(n.reachable)) {
			n.send(now, id, []byte{kindFailing})
		}
	}
}

// saving leaves out the relays whose disks fail.
func (n *Node) saving(now mono.Time, relays []cluster.Relay) []cluster.Relay {
	return slices.DeleteFunc(slices.Clone(relays), func(relay cluster.Relay) bool { return now < n.disks.failingUntil[relay.ID] })
}
