package faults

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/scenario"
)

// A relay that is outside runs on a machine of its own, which can really lose its power. The lab does not cause that
// crash. It dates it by the relay's last packet, and the restart by the next.

const (
	lostAfter  = 250 * time.Millisecond
	watchEvery = 10 * time.Millisecond
)

// CheckOutside refuses what the lab could neither do to those relays nor see.
func CheckOutside(s *scenario.Scenario, outside map[string]netip.AddrPort) error {
	for name := range outside {
		events := slices.DeleteFunc(slices.Clone(s.Events), func(e scenario.Event) bool { return e.Victim != name && !slices.Contains(e.Group, name) })
		switch {
		case !slices.ContainsFunc(s.Relays(), func(r scenario.Relay) bool { return r.Name == name }):
			return fmt.Errorf("the scenario has no relay %s to run outside", name)
		case len(events) > 1 || len(events) == 1 && (events[0].Kind != scenario.Crash || !events[0].Silent):
			return fmt.Errorf("%s runs outside, so its only event can be one silent crash", name)
		}
	}
	return nil
}

func (d *director) hitsOutside(f *Fault) bool {
	if f.named(f.Victim) < 0 {
		return false
	}
	relay, isProcess := d.Relays[f.named(f.Victim)].(*fleet.Relay)
	return isProcess && relay.Outside()
}

// follow takes the place of play for such a crash, whenever it comes.
func (d *director) follow(ctx context.Context, f *Fault) error {
	f.Resolve(Census{})
	watches, nothing := d.actor(f) == d.Placement.Self, func() error { return nil }
	for watches && f.Record.Start == 0 {
		if heard := d.HeardAt(f.Relay); audit.Now().Sub(heard) >= lostAfter {
			f.Record.Start = heard
		} else if !sleepUntil(ctx, audit.Now().Add(watchEvery)) {
			return nil
		}
	}
	if err := d.mark(ctx, f, &f.Record.Start, nothing); err != nil {
		return err
	}
	for watches && d.HeardAt(f.Relay) <= f.Record.Start {
		if !sleepUntil(ctx, audit.Now().Add(watchEvery)) {
			return nil
		}
	}
	return d.mark(ctx, f, &f.Record.End, nothing)
}
