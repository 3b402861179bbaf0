// Package faults carries out a scenario's events on real relays and links, and keeps the timeline
// of what really happened.
package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/shaper"
	"trunkline/internal/mono"
)

// drainTimeout is how long a drained relay may take to exit before it is killed, as a service
// manager would.
const drainTimeout = 30 * time.Second

// Relay is a process that faults can hit. See fleet.Relay.
type Relay interface {
	State() fleet.State
	Start() error
	Kill()
	Drain() <-chan struct{}
	Pause() (resume func())
	CopyDisk(label string) error
	RestoreDisk(label string) error
	EmptyDisk() error
}

// Stage is what events act on.
type Stage struct {
	Scenario *scenario.Scenario
	Relays   []Relay // in the order of Scenario.Relays
	// Rank gives each relay's claim to be a victim such as busiest. The highest that is up is chosen.
	Rank func(victim string) []int64
	// Shape sets the state of the network.
	Shape func(*shaper.Conditions)
	// Announce tells of each start and end, in order, just before it takes effect.
	Announce func(timeline audit.Timeline, what string)
}

// director runs the events of one run, each on its own goroutine.
type director struct {
	Stage
	names []scenario.Relay

	mutex    sync.Mutex // guards what follows
	timeline audit.Timeline
	inForce  []*fault // in the order that they started
}

// fault is an event with its victims resolved.
type fault struct {
	*scenario.Event
	index  int
	victim int
	sides  [][]int
	record audit.Event
}

// Run carries out the events, counting from timeline.Start. It returns when all are over, or when
// ctx ends, which leaves those in force as they are.
func Run(ctx context.Context, stage Stage, timeline audit.Timeline) error {
	d := &director{Stage: stage, names: stage.Scenario.Relays(), timeline: timeline}
	group, ctx := errgroup.WithContext(ctx)
	for index := range stage.Scenario.Events {
		group.Go(func() error {
			if err := d.play(ctx, index, timeline.Start); err != nil {
				return fmt.Errorf("events[%d]: %w", index, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (d *director) play(ctx context.Context, index int, start mono.Time) error {
	f := &fault{Event: &d.Scenario.Events[index], index: index}
	random := rand.New(rand.NewPCG(d.Scenario.Seed, uint64(index)))
	at := f.At + time.Duration(random.Float64()*float64(f.Within))
	if f.Disk == scenario.OldDisk && f.Lasts > 0 {
		if !sleepUntil(ctx, start.Add(at/2)) {
			return nil
		}
		if err := d.copyDisks(f); err != nil {
			return err
		}
	}
	if !sleepUntil(ctx, start.Add(at)) {
		return nil
	}
	d.resolve(f, random)
	d.begin(f)
	over := func() bool { return f.Lasts > 0 && sleepUntil(ctx, f.record.Start.Add(f.Lasts)) }
	switch f.Kind {
	case scenario.Crash, scenario.Drain:
		if d.stop(ctx, f); over() {
			return d.restart(f)
		}
	case scenario.Pause:
		if resume := d.Relays[f.victim].Pause(); over() {
			d.end(f)
			resume()
		}
	default:
		if over() {
			d.end(f)
		}
	}
	return nil
}

// copyDisks copies the disk of every relay that the event may hit.
func (d *director) copyDisks(f *fault) error {
	named := d.named(f.Victim)
	for i, relay := range d.Relays {
		if named < 0 || named == i {
			if err := relay.CopyDisk(strconv.Itoa(f.index)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *director) stop(ctx context.Context, f *fault) {
	relay := d.Relays[f.victim]
	if f.Kind == scenario.Drain {
		select {
		case <-relay.Drain():
			return
		case <-ctx.Done():
			return
		case <-time.After(drainTimeout):
		}
	}
	relay.Kill()
}

func (d *director) restart(f *fault) (err error) {
	relay := d.Relays[f.victim]
	switch {
	case relay.State() != fleet.Down: // another event has restarted it
	case f.Disk == scenario.EmptyDisk:
		err = relay.EmptyDisk()
	case f.Disk == scenario.OldDisk:
		err = relay.RestoreDisk(strconv.Itoa(f.index))
	}
	if err != nil {
		return err
	}
	d.end(f)
	return relay.Start()
}

func (d *director) begin(f *fault) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	f.record = audit.Event{Index: f.index, Kind: f.Kind, Start: audit.Now()}
	if f.Victim != "" {
		f.record.Relay = d.names[f.victim].Name
	}
	d.inForce = append(d.inForce, f)
	d.apply(f)
}

func (d *director) end(f *fault) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	f.record.End = audit.Now()
	d.inForce = slices.DeleteFunc(d.inForce, func(other *fault) bool { return other == f })
	d.apply(f)
}

func (d *director) apply(changed *fault) {
	d.timeline = d.timeline.With(changed.record)
	d.Announce(d.timeline, d.describe(changed))
	d.Shape(d.conditions())
}

// conditions lays the faults in force over the normal network, the latest on top.
func (d *director) conditions() *shaper.Conditions {
	conditions := shaper.NormalConditions(d.Scenario)
	cut := func(from, to []int, bothWays bool) {
		for _, a := range from {
			for _, b := range to {
				if conditions.Cut[[2]int{a, b}] = true; bothWays {
					conditions.Cut[[2]int{b, a}] = true
				}
			}
		}
	}
	for _, f := range d.inForce {
		switch f.Kind {
		case scenario.SetTrunk:
			conditions.Trunks[f.Trunk] = f.Set.Apply(conditions.Trunks[f.Trunk])
		case scenario.Isolate:
			for other := range d.Relays {
				cut([]int{f.victim}, []int{other}, true)
			}
		case scenario.Partition:
			for i, side := range f.sides {
				cut(side, slices.Concat(f.sides[i+1:]...), !f.OneWay)
			}
		default:
		}
	}
	return conditions
}

// sleepUntil reports false if ctx ended first.
func sleepUntil(ctx context.Context, at mono.Time) bool {
	select {
	case <-ctx.Done():
	case <-time.After(at.Sub(audit.Now())):
	}
	return ctx.Err() == nil
}
