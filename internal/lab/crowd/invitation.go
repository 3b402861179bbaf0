package crowd

import (
	"cmp"
	"slices"

	"trunkline/internal/sys/mono"
)

// invitation is the link that a client is given: a name with health checks. It is looked up at each dial until a relay
// has answered. From then on it stands for one relay, so a client comes back only by what relays have told it.
type invitation struct {
	door     int // where it leads while that relay runs
	lookups  int
	answered bool
}

// lookUp returns the relay that an invitation leads to. Repeated lookups go round the nearest that run.
func (l *loop) lookUp(link *invitation, at mono.Time) int {
	distance := func(relay int) int64 {
		from, to := l.cast.Relays[link.door].Region, l.cast.Relays[relay].Region
		if from == to && l.Placement.Here(relay) { // the network between hosts need not carry a crowd's media
			return -2
		} else if from == to {
			return -1
		}
		return int64(l.cast.Delays[from][to])
	}
	var running []int
	for step := range l.cast.Relays {
		if relay := (link.door + step) % len(l.cast.Relays); l.collector.Runs(relay, at) {
			running = append(running, relay)
		}
	}
	if running == nil {
		return link.door
	}
	least := distance(slices.MinFunc(running, func(a, b int) int { return cmp.Compare(distance(a), distance(b)) }))
	running = slices.DeleteFunc(running, func(relay int) bool { return distance(relay) > least })
	return running[link.lookups%len(running)]
}
