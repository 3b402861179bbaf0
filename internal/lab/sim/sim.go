package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/lab/agenda"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/crowd"
	"trunkline/internal/lab/faults"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// origin is when a run begins. It is not where any relay's clock begins.
	origin = mono.Time(24 * time.Hour)
	// Relays start at random within startSpread.
	startSpread = 200 * time.Millisecond
	// readyLimit bounds the wait for a cluster to come up, and joinLimit that for the first joins after the last is due.
	readyLimit = 10 * time.Second
	joinLimit  = 30 * time.Second
)

// Options say how to run a scenario.
type Options struct {
	// Log, if set, gets the faults, the relays' logs, the keyframes on links and the clients' signalling.
	Log io.Writer
	// StallEvery, if set, is the mean time between the stalls of each relay. See stall.
	StallEvery time.Duration
	// OverflowEvery, if set, is the mean time between the overflows of each client's socket. See overflow.
	OverflowEvery time.Duration
	// Packed has every relay save wakes and sends as a busy one does, however little work it has.
	Packed bool
	// Moderated gives the relays their real ledgers and skewed clocks, and a meeting in which callers rule at random. See board.
	Moderated bool
	// Webhooks gives the cluster a webhook, and visitors who hold short meetings.
	Webhooks bool
	// Backlog, if set, is written to a stream during the run.
	Backlog *Backlog
}

// world is one run.
type world struct {
	Options
	scenario *scenario.Scenario
	layout   *cluster.Layout
	cluster  *config.Cluster
	random   *rand.Rand
	now      mono.Time
	agenda   agenda.Agenda[event]

	hosts       []*host // in the order of Scenario.Relays
	byID        map[cluster.RelayID]*host
	network     *network
	boxes       []*boxHost
	attaching   map[string]*boxClient // by ICE user name
	crowd       *crowd.Virtual
	application *application // nil without Webhooks

	clientWeight int

	timeline audit.Timeline
	inForce  []*faults.Fault
	watch    *watch
	board    *board // nil unless Moderated
	result   Result
}

// Run runs a scenario, has everybody leave, and waits for the relays to forget them.
func Run(s *scenario.Scenario, options Options) (result *Result) {
	w := &world{
		Options: options, clientWeight: clientWeight(s), scenario: s, layout: layoutOf(s), random: rand.New(rand.NewPCG(s.Seed, 0)), now: origin,
		byID: map[cluster.RelayID]*host{}, result: Result{Promises: newPromises()},
	}
	defer func() {
		if cause := recover(); cause != nil {
			w.violate(KeepsRunning, "panic: %v\n%s", cause, debug.Stack())
		}
		result = &w.result
	}()
	w.cluster = &config.Cluster{Layout: w.layout, Limits: config.Limits{MaxAttendees: s.MaxAttendees}.WithDefaults()}
	var urls []string
	for index, relay := range s.Relays() {
		h := &host{world: w, Relay: relayOf(relay), index: index}
		w.hosts, w.byID[h.ID], urls = append(w.hosts, h), h, append(urls, "ws://"+relay.Name+protocol.Path)
		if !relay.Added {
			w.cluster.Relays = append(w.cluster.Relays, h.entry())
			w.after(w.within(startSpread), h.start)
		}
	}
	w.network, w.watch, w.board = newNetwork(w), newWatch(w), newBoard(w)
	if w.Webhooks {
		w.application = newApplication(w)
	}
	w.crowd = crowd.NewVirtual(crowd.Config{Scenario: s, URLs: urls, Date: date, Boxes: w.addBoxes()}, w)
	if err := w.play(); err != nil {
		w.violate(KeepsRunning, "%v", err)
	}
	return nil
}

func (w *world) play() error {
	if err := w.scenario.Runnable(); err != nil {
		return err
	}
	if !w.await(readyLimit, 10*time.Millisecond, w.ready) {
		return errors.New("the cluster did not come up")
	}
	w.result.ColdStart = w.now.Sub(origin)
	w.timeline.Launch = w.now
	w.crowd.SetTimeline(w.timeline)
	w.watch.begin()
	w.planFaults(true)
	if !w.await(w.scenario.JoinOver()+joinLimit, 50*time.Millisecond, func() bool { return w.crowd.Status().Unanswered == 0 }) {
		return errors.New("the first joins were not all answered")
	}
	w.timeline.Start = w.now
	w.crowd.SetTimeline(w.timeline)
	w.planFaults(false)
	w.board.begin()
	if w.Webhooks {
		w.application.inviteVisitors(0)
	}
	w.runUntil(w.now.Add(w.scenario.Duration))

	w.crowd.SetTimeline(w.timeline) // with the throttles' stops
	var promises audit.Promises
	w.result.Clients, promises = w.crowd.Finish(w.now, w.watch.finish)
	w.result.Promises.Merge(promises)

	w.board.finish()
	w.checkNothingLeft()
	if w.Webhooks {
		w.application.finish()
	}
	return nil
}

func (w *world) runUntil(end mono.Time) {
	for {
		planned, due := w.agenda.Next(), w.crowd.Deadline()
		if min(planned, due) > end {
			w.now = end
			return
		}
		w.result.Steps++
		w.now = max(w.now, min(planned, due))
		if planned <= due {
			w.agenda.Take().happen()
		} else {
			w.crowd.Step(w.now)
		}
	}
}

// await runs until a condition holds, which it tests every so often, or for limit.
func (w *world) await(limit, every time.Duration, holds func() bool) bool {
	for end := w.now.Add(limit); w.now < end; {
		w.runUntil(w.now.Add(every))
		if holds() {
			return true
		}
	}
	return false
}

// ready reports whether every relay would pass its readiness check.
func (w *world) ready() bool {
	for _, relay := range w.layout.Relays() {
		if p := w.byID[relay.ID].process; p == nil || p.stranded || !p.cascade.Mesh.Joined(p.now()) || !p.sessionsReady() || p.moderated != nil && !p.moderated.current {
			return false
		}
	}
	return true
}

// event is something that is due at an instant.
type event interface{ happen() }

type call func()

func (c call) happen() { c() }

func (w *world) after(wait time.Duration, do func()) { w.agenda.Add(w.now.Add(wait), call(do)) }

func (w *world) within(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func (w *world) stamp(at mono.Time) string {
	if w.timeline.Launch == 0 {
		return fmt.Sprintf("starting+%.3fs", at.Sub(origin).Seconds())
	}
	return w.timeline.Stamp(at)
}

func (w *world) logf(format string, args ...any) {
	if w.Log != nil {
		fmt.Fprintln(w.Log, w.stamp(w.now), fmt.Sprintf(format, args...))
	}
}

func (w *world) violate(promise, format string, args ...any) {
	w.result.Promises[promise].Violate("%s: %s", w.stamp(w.now), fmt.Sprintf(format, args...))
}

func relayOf(relay scenario.Relay) cluster.Relay {
	return cluster.Relay{ID: cluster.IDOf(relay.Name), Name: relay.Name, Region: relay.Region, Zone: relay.Zone}
}

// layoutOf is that of the cluster file.
func layoutOf(s *scenario.Scenario) *cluster.Layout {
	layout := &cluster.Layout{}
	for _, region := range s.Regions {
		layout.Regions = append(layout.Regions, cluster.Region{Name: region.Name})
	}
	for _, relay := range s.Relays() {
		if region := &layout.Regions[relay.Region]; !relay.Added {
			region.Relays = append(region.Relays, relayOf(relay))
		}
	}
	for _, trunk := range s.Trunks {
		layout.Trunks = append(layout.Trunks, cluster.Trunk{Between: trunk.Between, Delay: trunk.Shape.Delay})
	}
	return layout
}
