// Package faults carries out a scenario's events on real relays and links, and keeps the timeline
// of what really happened.
package faults

import (
	"context"
	"fmt"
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
	// Unplanned brings further events, each to start at once. It may be nil.
	Unplanned <-chan scenario.Event
}

// director runs the events of one run, each on its own goroutine.
type director struct {
	Stage

	mutex    sync.Mutex // guards what follows
	timeline audit.Timeline
	inForce  []*Fault // in the order that they started
}

// Run carries out the events, counting from timeline.Start. It returns when all are over and no more can come, or when
// ctx ends, which leaves those in force as they are.
func Run(ctx context.Context, stage Stage, timeline audit.Timeline) error {
	d := &director{Stage: stage, timeline: timeline}
	group, ctx := errgroup.WithContext(ctx)
	launch := func(record audit.Event) {
		group.Go(func() error {
			if err := d.play(ctx, plan(d.Scenario, record), timeline.Start); err != nil {
				return fmt.Errorf("events[%d]: %w", record.Index, err)
			}
			return nil
		})
	}
	for index := range stage.Scenario.Events {
		launch(audit.Event{Index: index})
	}
	for index := len(stage.Scenario.Events); stage.Unplanned != nil && ctx.Err() == nil; index++ {
		select {
		case event := <-stage.Unplanned:
			launch(audit.Event{Index: index, Unplanned: &event})
		case <-ctx.Done():
		}
	}
	return group.Wait()
}

func (d *director) play(ctx context.Context, f *Fault, start mono.Time) error {
	if f.Disk == scenario.OldDisk && f.Lasts > 0 {
		if !sleepUntil(ctx, start.Add(f.Due/2)) {
			return nil
		}
		if err := d.copyDisks(f); err != nil {
			return err
		}
	}
	if !sleepUntil(ctx, start.Add(f.Due)) {
		return nil
	}
	f.Resolve(Census{Rank: d.Rank, Running: func(relay int) bool { return d.Relays[relay].State() == fleet.Running }})
	d.begin(f)
	over := func() bool { return f.Lasts > 0 && sleepUntil(ctx, f.Record.Start.Add(f.Lasts)) }
	switch f.Kind {
	case scenario.Crash, scenario.Drain:
		if d.stop(ctx, f); over() {
			return d.restart(f)
		}
	case scenario.Pause:
		if resume := d.Relays[f.Relay].Pause(); over() {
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
func (d *director) copyDisks(f *Fault) error {
	named := f.named(f.Victim)
	for i, relay := range d.Relays {
		if named < 0 || named == i {
			if err := relay.CopyDisk(strconv.Itoa(f.Record.Index)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *director) stop(ctx context.Context, f *Fault) {
	relay := d.Relays[f.Relay]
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

func (d *director) restart(f *Fault) (err error) {
	relay := d.Relays[f.Relay]
	switch {
	case relay.State() != fleet.Down: // another event has restarted it
	case f.Disk == scenario.EmptyDisk:
		err = relay.EmptyDisk()
	case f.Disk == scenario.OldDisk:
		err = relay.RestoreDisk(strconv.Itoa(f.Record.Index))
	}
	if err != nil {
		return err
	}
	d.end(f)
	return relay.Start()
}

func (d *director) begin(f *Fault) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	f.Record.Start = audit.Now()
	d.inForce = append(d.inForce, f)
	d.apply(f)
}

func (d *director) end(f *Fault) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	f.Record.End = audit.Now()
	d.inForce = slices.DeleteFunc(d.inForce, func(other *Fault) bool { return other == f })
	d.apply(f)
}

func (d *director) apply(changed *Fault) {
	d.timeline = d.timeline.With(changed.Record)
	d.Announce(d.timeline, changed.String())
	d.Shape(Conditions(d.Scenario, d.inForce))
}

// sleepUntil reports false if ctx ended first.
func sleepUntil(ctx context.Context, at mono.Time) bool {
	select {
	case <-ctx.Done():
	case <-time.After(at.Sub(audit.Now())):
	}
	return ctx.Err() == nil
}
