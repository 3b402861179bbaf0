// Package runner runs a scenario from start to report: it brings up the shaper, the relays and the
// crowd, plays the events, and gathers what each of them saw.
package runner

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/browser"
	"trunkline/internal/lab/crowd"
	"trunkline/internal/lab/faults"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/mediaproxy"
	"trunkline/internal/lab/report"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/shaper"
	"trunkline/internal/lab/taping"
	"trunkline/internal/lab/witness"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/version"
	"trunkline/protocol"
)

// leastThreads keeps the audit and the collector from taking every Go thread on a small machine,
// which would make the shaper wait.
const leastThreads = 6

// sharedHeap has room for the bursts that wait to go to other hosts.
const sharedHeap = 128 << 20

// stopPatience is how long the relays run on once a run is over. A crowd that has not stopped by then is far too
// late for a valid run, and it and the audit need the relays' cores to finish.
const stopPatience = 5 * time.Second

// ErrInterrupted is why a run is void when its context was cancelled.
var ErrInterrupted = errors.New("the run was interrupted")

// Options say how to run a scenario. The callbacks may be nil, and must not block.
type Options struct {
	Fleet fleet.Options
	// Hosts share the run, each calling Observe. Statuses are of this host alone.
	Hosts hosts.Members
	// Browsers is how many real ones watch beside the crowd.
	Browsers int
	NoGRO    bool // for the clients' sockets
	// Unplanned brings faults beside the scenario's, once the joins are over.
	Unplanned <-chan scenario.Event
	// OpenEnded makes cancelling the context a normal end, as long as the run has started.
	OpenEnded bool
	// GuestMeeting is one in which real people may send media. The audit leaves it out.
	GuestMeeting string
	OnReady      func(*config.Cluster) // when the relays take joins
	OnStatus     func(*Status)         // twice a second
	OnEvent      func(report.Event)    // at each start and end of a fault
}

// run is one run, from when its relays are ready.
type run struct {
	Options
	scenario  *scenario.Scenario
	group     *hosts.Group
	placement hosts.Placement
	fleet     *fleet.Fleet
	shaper    *shaper.Shaper
	crowd     *crowd.Crowd
	browsers  *browser.Party // nil without any
	links     *linkWatch
	operator  *taping.Operator
	tapes     []*witness.Tape

	mutex    sync.Mutex // guards what follows
	timeline audit.Timeline
	events   []report.Event
	samples  []*sample   // the last few
	loads    []trunkLoad // one for each sample
	withheld withheld
}

// Run runs a scenario on one host. An error means that it could not begin, or that no report could be
// made; any other trouble makes the report void. The program must begin with crowd.RunIfWorker.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (*report.Report, error) {
	record, err := Observe(ctx, s, options)
	if record == nil {
		return nil, err
	}
	result, mergeErr := Merge([]*Record{record})
	return result, errors.Join(err, mergeErr)
}

// Observe runs this host's share of a scenario, and returns what it saw.
func Observe(ctx context.Context, s *scenario.Scenario, options Options) (_ *Record, err error) {
	if err := s.Runnable(); err != nil {
		return nil, err
	}
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), leastThreads))
	r := &run{Options: options, scenario: s}
	r.placement, err = hosts.Place(s, r.Hosts.Self, r.Hosts.Count())
	if err == nil {
		err = errors.Join(r.placement.Check(s), faults.CheckOutside(s, r.Fleet.Outside))
	}
	if err != nil {
		return nil, err
	}
	plan, err := json.Marshal([]any{s, r.Fleet.Outside, version.String()})
	if err != nil {
		return nil, err
	}
	r.group, err = hosts.Join(ctx, r.Hosts, plan)
	if err != nil {
		return nil, err
	}
	defer r.group.Close()
	if r.Hosts.Count() > 1 {
		crowd.ReserveHeap(sharedHeap)
	}
	r.Fleet.Placement, r.Fleet.Address = r.placement, r.Hosts.Address()
	r.fleet, err = fleet.New(s, r.Fleet)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.fleet.Close()) }()
	r.shaper, err = shaper.Start(ctx, s, r.fleet.LinkAddresses(), r.group, r.placement)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.shaper.Close()) }()
	defer fleet.PreferCaller()() // the senders' worker inherits it
	cluster, err := r.startRelays(ctx)
	if ctx.Err() != nil {
		return nil, ErrInterrupted
	} else if err != nil {
		return nil, err
	}
	if r.Hosts.Count() > 1 {
		proxy, startErr := mediaproxy.Start(ctx, r.group, mediaPorts(cluster), !r.NoGRO)
		if startErr != nil {
			return nil, startErr
		}
		defer func() { err = errors.Join(err, proxy.Close()) }()
	}
	if r.Browsers > 0 && r.Hosts.Self == hosts.First {
		r.browsers, err = browser.Start(ctx, s, cluster, r.Browsers)
		if err != nil {
			return nil, err
		}
		defer r.browsers.Close()
	}
	r.startTaping(ctx, cluster)
	if r.OnReady != nil {
		r.OnReady(cluster)
	}
	r.crowd, err = crowd.Start(crowd.Config{
		Scenario: s, URLs: signalURLs(cluster), MediaPorts: mediaPorts(cluster), Boxes: r.fleet.BoxPorts,
		Key: cluster.Key, NoGRO: r.NoGRO, Placement: r.placement, Hosts: r.Hosts.Addresses,
	})
	if err != nil {
		return nil, err
	}
	defer r.crowd.Close()
	if err := r.fleet.StartBoxes(ctx); err != nil {
		return nil, err
	}
	return r.observe(ctx)
}

// startRelays returns when those of every host are ready.
func (r *run) startRelays(ctx context.Context) (*config.Cluster, error) {
	rosters, err := hosts.Share(ctx, r.group, "addresses", r.fleet.Roster)
	if err != nil {
		return nil, err
	}
	r.fleet.Roster.Key, r.fleet.Roster.Offices = rosters[hosts.First].Key, nil
	for _, roster := range rosters {
		r.fleet.Roster.Offices = append(r.fleet.Roster.Offices, roster.Offices...)
		maps.Copy(r.fleet.Roster.Clients, roster.Clients)
	}
	cluster, err := r.fleet.Start(ctx, r.shaper.Advertised)
	if err == nil {
		_, err = r.meet(ctx, "relays")
	}
	return cluster, err
}

// meet waits until every host has come so far, and returns when the last one did.
func (r *run) meet(ctx context.Context, topic string) (mono.Time, error) {
	instants, err := hosts.Share(ctx, r.group, topic, audit.Now())
	return slices.Max(append(instants, 0)), err
}

func signalURLs(cluster *config.Cluster) []string {
	var urls []string
	for _, relay := range cluster.Relays {
		urls = append(urls, "ws"+strings.TrimPrefix(relay.HTTP.URL, "http")+protocol.Path)
	}
	return urls
}

func mediaPorts(cluster *config.Cluster) []uint16 {
	var ports []uint16
	for _, relay := range cluster.Relays {
		ports = append(ports, relay.Media.Listen.Port())
	}
	return ports
}

// observe launches the crowd, and watches until the run is over.
func (r *run) observe(outer context.Context) (*Record, error) {
	r.shaper.CatchUp(outer)
	launch, err := r.meet(outer, "launch")
	if err != nil {
		return nil, err
	}
	r.shaper.Reset() // starting hundreds of processes is no part of the run
	r.links, err = newLinkWatch(outer, r, launch)
	if err != nil {
		return nil, err
	}
	r.changeTimeline(func(timeline *audit.Timeline) { timeline.Launch = launch })

	ctx, stop := context.WithCancelCause(outer)
	var watchers sync.WaitGroup
	watchers.Go(func() {
		<-ctx.Done()
		r.tapes = r.operator.Finish(outer)
		if r.recordsSome() && errors.Is(context.Cause(ctx), errOver) { // the first host reads from the others' relays
			_, _ = r.meet(outer, "recordings") // a group that has ended says why when it is left
		}
		time.AfterFunc(stopPatience, r.fleet.Freeze)
	})
	watchers.Go(func() { stop(every(ctx, auditEvery, r.links.catchUp)) })
	watchers.Go(func() { stop(every(ctx, statusEvery, r.takeSample)) })
	first := r.play(ctx, stop)
	last, health := r.measure(), r.shaper.Health()
	stop(errOver)
	clients, err := r.crowd.Stop(r.currentTimeline()) // at once, since the audit of links may be seconds behind
	watchers.Wait()
	if err != nil {
		return nil, fmt.Errorf("collect the clients' records: %w", err)
	}

	var void string
	switch cause := context.Cause(ctx); {
	case errors.Is(cause, errOver), outer.Err() != nil && r.OpenEnded && r.currentTimeline().Start != 0:
	case outer.Err() != nil:
		void = ErrInterrupted.Error()
	default:
		void = cause.Error()
	}
	if void != "" {
		r.group.Close() // which stops the other hosts
	}
	return r.record(context.WithoutCancel(outer), first, last, health, clients, void)
}

var errOver = errors.New("the run is over")

// play plays the events, through the joins and the duration. It returns the usage when the duration began.
func (r *run) play(ctx context.Context, stop context.CancelCauseFunc) *sample {
	stage := faults.Stage{
		Scenario: r.scenario, Hosts: r.group, Placement: r.placement,
		Rank: r.rank, Shape: r.shaper.Set, SetClosed: r.shaper.SetClosed, HeardAt: r.shaper.HeardAt, Announce: r.announce, Unplanned: r.Unplanned,
	}
	for _, relay := range r.fleet.Relays {
		stage.Relays = append(stage.Relays, relay)
	}
	for _, box := range r.fleet.Boxes {
		stage.Boxes = append(stage.Boxes, box)
	}
	var first *sample
	awaitStart := sync.OnceValue(func() mono.Time {
		start, err := r.awaitStart(ctx)
		first = r.measure()
		if err != nil {
			stop(err)
		}
		return start
	})
	playing, cancel := context.WithCancel(ctx)
	r.operator.Direct(playing, awaitStart)
	var director sync.WaitGroup
	director.Go(func() {
		if err := faults.Run(playing, stage, r.currentTimeline().Launch, awaitStart); err != nil {
			stop(err)
		}
	})
	select {
	case <-time.After(awaitStart().Add(r.scenario.Duration).Sub(audit.Now())):
	case <-ctx.Done():
	}
	cancel()
	director.Wait()
	return first
}

// awaitStart starts the duration when every first join has been answered.
func (r *run) awaitStart(ctx context.Context) (mono.Time, error) {
	if err := r.crowd.AwaitJoins(ctx); err != nil {
		return 0, err
	}
	start, err := r.meet(ctx, "joins")
	if err != nil {
		return 0, err
	}
	r.changeTimeline(func(timeline *audit.Timeline) {
		timeline.Start = start
		for i := range r.events { // which counted from the launch
			r.events[i].Seconds -= secondsBetween(timeline.Launch, start)
		}
	})
	return start, nil
}

// every calls work until it fails or ctx ends.
func every(ctx context.Context, period time.Duration, work func() error) error {
	for ticks := time.Tick(period); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticks:
			if err := work(); err != nil {
				return err
			}
		}
	}
}

func (r *run) currentTimeline() audit.Timeline {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.timeline
}

// changeTimeline calls change under the run's mutex, and tells the crowd.
func (r *run) changeTimeline(change func(*audit.Timeline)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.timeline)
	r.crowd.SetTimeline(r.timeline)
}

func (r *run) announce(happened audit.Event, at mono.Time, what string) {
	event := report.Event{What: what}
	r.changeTimeline(func(timeline *audit.Timeline) {
		*timeline = timeline.With(happened)
		event.Seconds = secondsBetween(cmp.Or(timeline.Start, timeline.Launch), at)
		r.events = append(r.events, event)
	})
	if r.OnEvent != nil {
		r.OnEvent(event)
	}
}

// rank says what the links and the clients have lately seen of each relay.
func (r *run) rank(victim string) []int64 {
	if victim == scenario.Recorder {
		return r.operator.Rank(context.Background())
	}
	if victim != scenario.BusiestTransit {
		status, _ := r.crowd.Status() // a worker that has failed ends the run at the next sample
		return status.Rank(victim)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	bytes := make([]int64, len(r.fleet.Relays))
	for relay := range bytes {
		bytes[relay] = r.shaper.TrunkBytes(relay)
		if len(r.samples) > 0 {
			bytes[relay] -= r.samples[0].trunkBytes[relay]
		}
	}
	return bytes
}

func secondsBetween(from, to mono.Time) float64 {
	return to.Sub(from).Round(time.Millisecond).Seconds()
}
