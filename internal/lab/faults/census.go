package faults

import (
	"context"
	"fmt"
	"slices"

	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/scenario"
)

// headcount is one host's part of a census. Relays that it has nothing to say of are left out.
type headcount struct {
	Running []int
	Ranks   map[string]map[int]int64 // by kind of victim
}

// takeCensus pools what the hosts see now, so that each of them resolves a fault's victims alike.
func (d *director) takeCensus(ctx context.Context, f *Fault) (Census, error) {
	own := headcount{Ranks: map[string]map[int]int64{}}
	for _, victim := range append(slices.Concat(f.Sides...), f.Victim) {
		if victim == "" || victim == scenario.Random || f.named(victim) >= 0 {
			continue
		}
		own.Ranks[victim] = map[int]int64{}
		for relay, rank := range d.Rank(victim) {
			if rank != 0 {
				own.Ranks[victim][relay] = rank
			}
		}
	}
	for index, relay := range d.Relays {
		if relay.State() == fleet.Running {
			own.Running = append(own.Running, index)
		}
	}
	all, err := hosts.Share(ctx, d.Hosts, fmt.Sprintf("census for events[%d]", f.Record.Index), own)
	return Census{
		Running: func(relay int) bool { return slices.Contains(all[d.Placement.Of(relay)].Running, relay) },
		Rank: func(victim string) []int64 {
			ranks := make([]int64, len(d.Relays))
			for _, host := range all {
				for relay := range ranks {
					if rank := host.Ranks[victim][relay]; victim == scenario.LastAck {
						ranks[relay] = max(ranks[relay], rank) // instants do not add up
					} else {
						ranks[relay] += rank
					}
				}
			}
			return ranks
		},
	}, err
}
