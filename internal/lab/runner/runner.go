// Package runner runs a scenario from start to report: it brings up the shaper, the relays and the
// crowd, plays the events, and gathers what each of them saw.
package runner

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/browser"
	"trunkline/internal/lab/crowd"
	"trunkline/internal/lab/faults"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/report"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/shaper"
	"trunkline/internal/mono"
	"trunkline/protocol"
)

// leastThreads keeps the audit and the collector from taking every Go thread on a small machine,
// which would make the shaper wait.
const leastThreads = 6

// ErrInterrupted is why a run is void when its context was cancelled.
var ErrInterrupted = errors.New("the run was interrupted")

// Options say how to run a scenario. The callbacks may be nil, and must not block.
type Options struct {
	Fleet fleet.Options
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
	scenario *scenario.Scenario
	fleet    *fleet.Fleet
	shaper   *shaper.Shaper
	crowd    *crowd.Crowd
	browsers *browser.Party // nil without any
	links    *linkWatch

	mutex    sync.Mutex // guards what follows
	timeline audit.Timeline
	events   []report.Event
	samples  []*sample   // the last few
	loads    []trunkLoad // one for each sample
}

// Run runs a scenario. An error means that it could not begin, or that no report could be made;
// any other trouble makes the report void. The program must begin with crowd.RunIfWorker.
func Run(ctx context.Context, s *scenario.Scenario, options Options) (_ *report.Report, err error) {
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), leastThreads))
	r := &run{Options: options, scenario: s}
	if r.fleet, err = fleet.New(s, options.Fleet); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.fleet.Close()) }()
	if r.shaper, err = shaper.Start(s, r.fleet.LinkAddresses()); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.shaper.Close()) }()
	cluster, err := r.fleet.Start(ctx, r.shaper.Advertised)
	if ctx.Err() != nil {
		return nil, ErrInterrupted
	} else if err != nil {
		return nil, err
	}
	if r.Browsers > 0 {
		if r.browsers, err = browser.Start(ctx, s, cluster, r.Browsers); err != nil {
			return nil, err
		}
		defer r.browsers.Close()
	}
	if r.OnReady != nil {
		r.OnReady(cluster)
	}
	defer fleet.PreferCaller()() // the senders' worker inherits it
	if r.crowd, err = crowd.Start(crowd.Config{Scenario: s, URLs: signalURLs(cluster), Key: cluster.Key, NoGRO: options.NoGRO}); err != nil {
		return nil, err
	}
	defer r.crowd.Close()
	return r.observe(ctx)
}

func signalURLs(cluster *config.Cluster) []string {
	var urls []string
	for _, relay := range cluster.Relays {
		urls = append(urls, "ws"+strings.TrimPrefix(relay.HTTP.URL, "http")+protocol.Path)
	}
	return urls
}

// observe launches the crowd, and watches until the run is over.
func (r *run) observe(outer context.Context) (*report.Report, error) {
	r.shaper.Reset() // starting hundreds of processes is no part of the run
	launch := audit.Now()
	r.links = newLinkWatch(r, launch)
	r.setTimeline(audit.Timeline{Launch: launch})

	ctx, stop := context.WithCancelCause(outer)
	var watchers sync.WaitGroup
	watchers.Go(func() { stop(every(ctx, auditEvery, r.links.catchUp)) })
	watchers.Go(func() { stop(every(ctx, statusEvery, r.takeSample)) })
	first := r.play(ctx, stop)
	last, health := r.measure(), r.shaper.Health()
	stop(errOver)
	watchers.Wait()

	result, err := r.report(first, last, health)
	if err != nil {
		return nil, err
	}
	switch cause := context.Cause(ctx); {
	case errors.Is(cause, errOver), outer.Err() != nil && r.OpenEnded && r.currentTimeline().Start != 0:
	case outer.Err() != nil:
		result.Void(ErrInterrupted.Error())
	default:
		result.Void(cause.Error())
	}
	return result, nil
}

var errOver = errors.New("the run is over")

// play waits for the joins and plays the events. It returns the usage when the duration began.
func (r *run) play(ctx context.Context, stop context.CancelCauseFunc) *sample {
	err := r.crowd.AwaitJoins(ctx)
	first := r.measure()
	if err != nil {
		stop(err)
		return first
	}
	timeline := r.currentTimeline()
	timeline.Start = audit.Now()
	r.setTimeline(timeline)

	ctx, cancel := context.WithTimeout(ctx, r.scenario.Duration)
	defer cancel()
	stage := faults.Stage{Scenario: r.scenario, Rank: r.rank, Shape: r.shaper.Set, Announce: r.announce, Unplanned: r.Unplanned}
	for _, relay := range r.fleet.Relays {
		stage.Relays = append(stage.Relays, relay)
	}
	if err := faults.Run(ctx, stage, timeline); err != nil {
		stop(err)
	}
	<-ctx.Done()
	return first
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

func (r *run) setTimeline(timeline audit.Timeline) {
	r.mutex.Lock()
	r.timeline = timeline
	r.mutex.Unlock()
	r.crowd.SetTimeline(timeline)
}

func (r *run) announce(timeline audit.Timeline, what string) {
	r.setTimeline(timeline)
	event := report.Event{Seconds: secondsBetween(timeline.Start, audit.Now()), What: what}
	r.mutex.Lock()
	r.events = append(r.events, event)
	r.mutex.Unlock()
	if r.OnEvent != nil {
		r.OnEvent(event)
	}
}

// rank says what the links and the clients have lately seen of each relay.
func (r *run) rank(victim string) []int64 {
	if victim != scenario.BusiestTransit {
		status, _ := r.crowd.Status() // a worker that has failed ends the run at the next sample
		return status.Rank(victim)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	bytes := make([]int64, len(r.fleet.Relays))
	for relay := range bytes {
		if bytes[relay] = r.shaper.TrunkBytes(relay); len(r.samples) > 0 {
			bytes[relay] -= r.samples[0].trunkBytes[relay]
		}
	}
	return bytes
}

func (r *run) report(first, last *sample, health *shaper.Health) (*report.Report, error) {
	timeline := r.currentTimeline()
	clients, err := r.crowd.Finish(timeline)
	if err != nil {
		return nil, fmt.Errorf("collect the clients' records: %w", err)
	}
	links, err := r.links.finish(last.at)
	if err != nil {
		return nil, err
	}
	result := &report.Report{
		Scenario: r.scenario.Name, Seed: r.scenario.Seed, Seconds: secondsBetween(first.at, last.at), Valid: true,
		Relays: len(r.fleet.Relays), Promises: audit.NewPromises(), Events: r.events, Clients: *clients, Links: *links,
		ShaperLag: health.Lag.Summary(), NoTrunkPackets: health.NoTrunk,
		ShaperCPUCores: last.cores(first, last.ownCPU-first.ownCPU),
		LabCPUCores:    last.cores(first, last.ownCPU+last.crowdCPU-first.ownCPU-first.crowdCPU),
	}
	result.TrunkLoad = r.trunkSeries(timeline.Start)
	result.Promises.Merge(r.links.auditor.Promises())
	result.Promises.Merge(clients.Promises)
	result.RelayDetail, result.RelayCPUCores = r.describeRelays(first, last, r.latestCrowd())
	for _, relay := range result.RelayDetail {
		result.RelayRSSMBMax = max(result.RelayRSSMBMax, relay.RSSMBMax)
	}
	if result.RelayCPUCores > 0 {
		result.AttendeesPerCore = float64(result.Attendees) / result.RelayCPUCores
	}
	if r.browsers != nil && timeline.Start != 0 {
		result.Browsers = r.browsers.Finish(timeline, last.at)
	}
	result.Void(health.Void())
	result.Void(clients.Lab.Void)
	return result, nil
}

func secondsBetween(from, to mono.Time) float64 {
	return to.Sub(from).Round(time.Millisecond).Seconds()
}
