// Package faults carries out a scenario's events on real relays and links, and keeps the timeline
// of what really happened. Every host of a run plays every event. They pool what they see to find its
// victims, and the host that has the victim tells when it acted.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/shaper"
	"trunkline/internal/sys/mono"
)

// drainTimeout is how long a drained relay may take to exit before it is killed, as a service
// manager would.
const drainTimeout = 30 * time.Second

// Relay is a process that faults can hit. See fleet.Relay.
type Relay interface {
	State() fleet.State
	Start() error
	Kill()
	Silence()
	Drain() <-chan struct{}
	Pause() (resume func())
	Throttle(ctx context.Context, share, phase float64)
	CopyDisk(label string) error
	RestoreDisk(label string) error
	EmptyDisk() error
	FillDisk() (free func(), err error)
}

// Stage is what events act on.
type Stage struct {
	Scenario  *scenario.Scenario
	Relays    []Relay // in the order of Scenario.Relays; those of other hosts are down
	Boxes     []Relay // in the order of Scenario.Boxes
	Hosts     *hosts.Group
	Placement hosts.Placement
	// Rank gives each relay's claim to be a victim such as busiest, as this host sees it.
	Rank func(victim string) []int64
	// Shape sets the state of the network.
	Shape func(*shaper.Conditions)
	// SetClosed tells the network that a relay's process is gone, or is about to start.
	SetClosed func(relay int, closed bool) error
	// HeardAt is when a relay last sent a packet. Only those that are outside need it.
	HeardAt func(relay int) mono.Time
	// Announce tells of each start and end, in order, just before it takes effect on this host.
	Announce func(event audit.Event, at mono.Time, what string)
	// Unplanned brings further events, each to start at once. It may be nil.
	Unplanned <-chan scenario.Event
}

// director runs the events of one run, each on its own goroutine.
type director struct {
	Stage

	ports sync.Mutex // keeps SetClosed in step with the processes

	mutex   sync.Mutex // guards what follows
	inForce []*Fault   // in the order that they started
}

// Run carries out the events. They count from the launch, or from the run's start, which awaitStart waits for; that
// returns zero if there is none. Run returns when all are over and no more can come, or when ctx ends. That stops
// throttles and stutters, and leaves the other faults in force as they are.
func Run(ctx context.Context, stage Stage, launch mono.Time, awaitStart func() mono.Time) error {
	d := &director{Stage: stage}
	group, ctx := errgroup.WithContext(ctx)
	begin := func(record audit.Event) {
		group.Go(func() error {
			f, origin := plan(d.Scenario, record), launch
			if !f.Joining {
				origin = awaitStart()
			}
			if origin == 0 {
				return nil
			}
			if err := d.play(ctx, f, origin); err != nil && ctx.Err() == nil {
				return fmt.Errorf("events[%d]: %w", record.Index, err)
			}
			return nil
		})
	}
	for index := range stage.Scenario.Events {
		begin(audit.Event{Index: index})
	}
	for index := len(stage.Scenario.Events); stage.Unplanned != nil && ctx.Err() == nil; index++ {
		select {
		case event := <-stage.Unplanned:
			begin(audit.Event{Index: index, Unplanned: &event})
		case <-ctx.Done():
		}
	}
	return group.Wait()
}

func (d *director) play(ctx context.Context, f *Fault, start mono.Time) error {
	if d.hitsOutside(f) {
		return d.follow(ctx, f)
	}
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
	census, err := d.takeCensus(ctx, f)
	if err != nil {
		return err
	}
	f.Resolve(census)
	var undo func() error
	act := func() error { undo = d.hit(ctx, f); return nil }
	if f.Kind == scenario.Add {
		act = func() error { return d.restart(f) }
	}
	if err := d.mark(ctx, f, &f.Record.Start, act); err != nil {
		return err
	}
	if f.Lasts == 0 && (f.Kind == scenario.Throttle || f.Kind == scenario.Stutter) {
		<-ctx.Done() // they take work for as long as they last
	}
	if f.Lasts == 0 || !sleepUntil(ctx, f.Record.Start.Add(f.Lasts)) {
		return nil
	}
	if err := d.prepareDisk(f); err != nil {
		return err
	}
	return d.mark(ctx, f, &f.Record.End, undo)
}

// actor is the host that says when a fault starts and ends.
func (d *director) actor(f *Fault) int {
	if f.Victim == "" {
		return hosts.First
	} else if f.Box >= 0 {
		return d.Placement.Of(d.Scenario.RelayNear(d.Scenario.Boxes[f.Box].Office))
	}
	return d.Placement.Of(f.Relay)
}

// mark sets the instant at which a fault starts or ends, unless that has been seen. Its actor sets it and acts at once, and the
// other hosts follow when they hear of it.
func (d *director) mark(ctx context.Context, f *Fault, instant *mono.Time, act func() error) error {
	topic := fmt.Sprintf("start of events[%d]", f.Record.Index)
	if instant == &f.Record.End {
		topic = fmt.Sprintf("end of events[%d]", f.Record.Index)
	}
	if d.actor(f) != d.Placement.Self {
		instants, err := hosts.Share(ctx, d.Hosts, topic, mono.Time(0))
		if err != nil {
			return err
		}
		d.apply(f, instant, instants[d.actor(f)])
		if f.Group != nil { // which has relays on any host
			return act()
		}
		return nil
	}
	d.apply(f, instant, *instant)
	var telling errgroup.Group
	telling.Go(func() error {
		_, err := hosts.Share(ctx, d.Hosts, topic, *instant)
		return err
	})
	return errors.Join(act(), telling.Wait())
}

// hit does to a relay's process what a fault says, and returns what ends that.
func (d *director) hit(ctx context.Context, f *Fault) (undo func() error) {
	resume := func() {}
	switch f.Kind {
	case scenario.Crash, scenario.Drain:
		if f.Silent {
			d.victim(f).Silence()
			return func() error { return d.restart(f) }
		}
		d.stop(ctx, f)
		err := d.closePort(f)
		return func() error { return errors.Join(err, d.restart(f)) }
	case scenario.Pause:
		resume = d.victim(f).Pause()
	case scenario.Fill:
		free, err := d.victim(f).FillDisk()
		return func() error { free(); return err }
	case scenario.Stutter:
		resume = inBackground(ctx, func(ctx context.Context) { stutter(ctx, f, d.victim(f)) })
	case scenario.Throttle:
		var throttles []func(context.Context)
		for _, name := range f.Record.Sides[0] {
			relay, phase := f.named(name), f.random.Float64() // the periods of different machines do not line up
			if d.Placement.Here(relay) {
				throttles = append(throttles, func(ctx context.Context) { d.Relays[relay].Throttle(ctx, f.Share, phase) })
			}
		}
		resume = inBackground(ctx, throttles...)
	default:
	}
	return func() error { resume(); return nil }
}

// closePort does nothing if another event has started the relay again meanwhile.
// Nor does it for one that has left for good, since nobody sends to that, and a closed port takes a socket for each sender.
func (d *director) closePort(f *Fault) error {
	if f.Box >= 0 || f.Kind == scenario.Drain && f.Lasts == 0 && f.names[f.Relay].Added {
		return nil
	}
	d.ports.Lock()
	defer d.ports.Unlock()
	return d.SetClosed(f.Relay, d.victim(f).State() == fleet.Down)
}

func (d *director) victim(f *Fault) Relay {
	if f.Box >= 0 {
		return d.Boxes[f.Box]
	}
	return d.Relays[f.Relay]
}

func (d *director) restart(f *Fault) error {
	if f.Box >= 0 {
		return d.victim(f).Start()
	}
	d.ports.Lock()
	defer d.ports.Unlock()
	return errors.Join(d.SetClosed(f.Relay, false), d.victim(f).Start())
}

// inBackground runs jobs until ctx ends or stop is called, which waits for them.
func inBackground(ctx context.Context, jobs ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	for _, job := range jobs {
		running.Go(func() { job(ctx) })
	}
	return func() { cancel(); running.Wait() }
}

// stutter stops and continues a relay in turn, and leaves it running when ctx ends.
func stutter(ctx context.Context, f *Fault, relay Relay) {
	for ctx.Err() == nil {
		stop, run := f.NextStutter()
		resume := relay.Pause()
		sleepUntil(ctx, audit.Now().Add(stop))
		resume()
		sleepUntil(ctx, audit.Now().Add(run))
	}
}

// copyDisks copies the disk of every relay that the event may hit.
func (d *director) copyDisks(f *Fault) error {
	named := f.named(f.Victim)
	for i, relay := range d.Relays {
		if d.Placement.Here(i) && (named < 0 || named == i) {
			if err := relay.CopyDisk(strconv.Itoa(f.Record.Index)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *director) stop(ctx context.Context, f *Fault) {
	relay := d.victim(f)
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

// prepareDisk gives a relay the disk that it is to restart with.
func (d *director) prepareDisk(f *Fault) error {
	relay := d.victim(f)
	switch {
	case d.actor(f) != d.Placement.Self, relay.State() != fleet.Down: // another event may have restarted it
	case f.Disk == scenario.EmptyDisk:
		return relay.EmptyDisk()
	case f.Disk == scenario.OldDisk:
		return relay.RestoreDisk(strconv.Itoa(f.Record.Index))
	}
	return nil
}

// apply sets a fault's start or end to an instant, or to now if that is zero.
func (d *director) apply(f *Fault, instant *mono.Time, at mono.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	*instant = cmp.Or(at, audit.Now())
	d.inForce = slices.DeleteFunc(d.inForce, func(other *Fault) bool { return other == f })
	if f.Record.End == 0 {
		d.inForce = append(d.inForce, f)
		slices.SortStableFunc(d.inForce, func(a, b *Fault) int { return cmp.Compare(a.Record.Start, b.Record.Start) })
	}
	d.Announce(f.Record, *instant, f.String())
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
