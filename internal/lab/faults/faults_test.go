package faults

import (
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/hosts/hoststest"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/shaper"
	"trunkline/internal/sys/mono"
)

// fakeRelay notes what is done to it.
type fakeRelay struct {
	mutex sync.Mutex
	state fleet.State
	done  []string
}

func (r *fakeRelay) do(what string, state fleet.State) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.done = append(r.done, what); state != "" {
		r.state = state
	}
	return nil
}

func (r *fakeRelay) State() fleet.State {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.state
}

func (r *fakeRelay) Start() error             { return r.do("start", fleet.Running) }
func (r *fakeRelay) Kill()                    { _ = r.do("kill", fleet.Down) }
func (r *fakeRelay) Silence()                 { _ = r.do("silence", fleet.Down) }
func (r *fakeRelay) CopyDisk(string) error    { return r.do("copy", "") }
func (r *fakeRelay) RestoreDisk(string) error { return r.do("restore", "") }
func (r *fakeRelay) EmptyDisk() error         { return r.do("empty", "") }

func (r *fakeRelay) Drain() <-chan struct{} {
	_ = r.do("drain", fleet.Down)
	gone := make(chan struct{})
	close(gone)
	return gone
}

func (r *fakeRelay) Pause() func() {
	_ = r.do("pause", fleet.Paused)
	return func() { _ = r.do("resume", fleet.Running) }
}

func (r *fakeRelay) Throttle(ctx context.Context, share, _ float64) {
	_ = r.do(fmt.Sprint("throttle ", share), "")
	<-ctx.Done()
	_ = r.do("release", "")
}

// play runs events on a-1, a-2 and b-1, each on a host of its own. The last ranks highest but is down.
// Of the others a-2 leads, though a-1's host sees it otherwise. It returns what the first host
// recorded, once it has checked that the others agree.
func play(t *testing.T, events string) (a2 []string, timeline audit.Timeline, conditions []*shaper.Conditions) {
	t.Helper()
	plan, err := scenario.Parse("test.yaml", fmt.Appendf(nil,
		`{regions: {a: 2, b: 1}, trunks: [{between: [a, b]}], meetings: [{name: m, senders: {a: 1}}], events: [%s]}`, events))
	if err != nil {
		t.Fatal(err)
	}
	groups, start := hoststest.Join(t, 3), audit.Now()
	own := []*fakeRelay{{state: fleet.Running}, {state: fleet.Running}, {state: fleet.Down}}
	stranger, timelines, shapes := &fakeRelay{state: fleet.Down}, make([]audit.Timeline, 3), make([][]*shaper.Conditions, 3)
	hoststest.Each(t, 3, func(host int) error {
		relays := []Relay{stranger, stranger, stranger}
		relays[host] = own[host]
		return Run(t.Context(), Stage{
			Scenario: plan, Relays: relays, Hosts: groups[host], Placement: hosts.Placement{Self: host, Homes: []int{0, 1, 2}},
			Rank:      func(string) []int64 { return [][]int64{{2, 0, 0}, {0, 1, 0}, {0, 3, 9}}[host] },
			Shape:     func(c *shaper.Conditions) { shapes[host] = append(shapes[host], c) },
			SetClosed: func(int, bool) error { return nil },
			Announce:  func(event audit.Event, _ mono.Time, _ string) { timelines[host] = timelines[host].With(event) },
		}, 0, func() mono.Time { return start })
	})
	for host, timeline := range timelines {
		slices.SortFunc(timeline.Events, func(a, b audit.Event) int { return a.Index - b.Index })
		if !reflect.DeepEqual(timeline, timelines[0]) || !reflect.DeepEqual(shapes[host][len(shapes[host])-1], shapes[0][len(shapes[0])-1]) {
			t.Errorf("%s: host %d has %+v, and the first %+v", events, host, timeline, timelines[0])
		}
	}
	if len(stranger.done) > 0 {
		t.Errorf("%s: did %v to another host's relay", events, stranger.done)
	}
	return own[1].done, timelines[0], shapes[0]
}

func TestProcessFaults(t *testing.T) {
	for event, want := range map[string][]string{
		"crash: busiest":                                {"kill"},
		"crash: a-2, restart_after: 1ms":                {"kill", "start"},
		"crash: last-ack, restart_after: 0s, disk: old": {"copy", "kill", "restore", "start"},
		"drain: a-2, restart_after: 1ms, disk: empty":   {"drain", "empty", "start"},
		"pause: speaker-home, for: 1ms":                 {"pause", "resume"},
		"throttle: busiest, to: 140%, for: 1ms":         {"throttle 1.4", "release"},
	} {
		done, timeline, _ := play(t, "{at: 1ms, "+event+"}")
		if got := timeline.Events[0]; !slices.Equal(done, want) || got.Relay != "a-2" || (got.End == 0) != (len(want) == 1) {
			t.Errorf("%s: did %v, recorded %+v", event, done, got)
		}
	}
}

func TestEachHostThrottlesItsOwnRelaysOfAGroup(t *testing.T) {
	for group, want := range map[string][]string{"all": {"throttle 0.5", "release"}, "a": {"throttle 0.5", "release"}, "b": nil} {
		done, timeline, _ := play(t, "{at: 0s, to: 50%, for: 1ms, throttle: "+group+"}")
		if got := timeline.Events[0]; !slices.Equal(done, want) || got.Relay != "" || got.End == 0 {
			t.Errorf("%s: did %v, recorded %+v", group, done, got)
		}
	}
}

func TestAThrottleDrawsItsShareOfTheRelaysByTheSeed(t *testing.T) {
	s, err := scenario.Parse("s", []byte("regions: {a: 20, b: 20}\nmeetings: [{name: m, senders: {a: 1}}]\nevents: [{at: 0s, throttle: 10%, to: 35%}]"))
	if err != nil {
		t.Fatal(err)
	}
	draw := func(seed uint64) []string {
		s.Seed = seed
		f := Plan(s, 0)
		f.Resolve(Census{})
		return slices.Compact(slices.Sorted(slices.Values(f.Record.Sides[0])))
	}
	if first := draw(1); len(first) != 4 || slices.Equal(first, draw(2)) || !slices.Equal(first, draw(1)) {
		t.Errorf("seed 1 drew %v, and seed 2 %v", first, draw(2))
	}
}

func TestAStutterTakesTurnsAndLeavesTheRelayRunning(t *testing.T) {
	done, _, _ := play(t, "{at: 0s, stutter: a-2, stop: 2ms, run: 1ms, for: 300ms}")
	if len(done) < 4 || !slices.Equal(done, slices.Repeat([]string{"pause", "resume"}, len(done)/2)) {
		t.Errorf("did %v", done)
	}
}

func TestAStutterDrawsFromAQuarterToAllOfEachTime(t *testing.T) {
	const ms = time.Millisecond
	f := Plan(&scenario.Scenario{Events: []scenario.Event{{Kind: scenario.Stutter, Stop: 400 * ms, Run: 40 * ms}}}, 0)
	var stops, runs []time.Duration
	for range 2000 {
		stop, run := f.NextStutter()
		stops, runs = append(stops, stop.Round(4*ms)), append(runs, run.Round(ms))
	}
	got := []time.Duration{slices.Min(stops), slices.Max(stops), slices.Min(runs), slices.Max(runs)}
	if !slices.Equal(got, []time.Duration{100 * ms, 400 * ms, 10 * ms, 40 * ms}) {
		t.Errorf("the ranges are %v", got)
	}
}

func TestCuts(t *testing.T) {
	for event, want := range map[string][][2]int{
		"isolate: a-1":                           {{0, 0}, {0, 1}, {0, 2}, {1, 0}, {2, 0}},
		"partition: [[a-1], [b]]":                {{0, 2}, {2, 0}},
		"partition: [[b], [a]], one_way: true":   {{2, 0}, {2, 1}},
		"partition: [[a, b], [busiest-transit]]": {{0, 1}, {1, 0}, {1, 2}, {2, 1}},
	} {
		_, _, conditions := play(t, "{at: 0s, for: 1ms, "+event+"}")
		got := slices.SortedFunc(maps.Keys(conditions[0].Cut), func(x, y [2]int) int { return slices.Compare(x[:], y[:]) })
		if !reflect.DeepEqual(got, want) || len(conditions[1].Cut) > 0 {
			t.Errorf("%s: cut %v, and then %v", event, got, conditions[1].Cut)
		}
	}
}

func TestOverlappingTrunkEventsEndApart(t *testing.T) {
	_, _, conditions := play(t, "{at: 0s, trunk: [a, b], set: {loss: 5%}, for: 20ms}, {at: 5ms, trunk: [a, b], set: {capacity: 1Mbps}}")
	if last := conditions[len(conditions)-1].Trunks[0]; last.Loss != 0 || last.Capacity != 1e6 {
		t.Errorf("ended with %+v", last)
	}
}

func (*fakeRelay) FillDisk() (func(), error) { return func() {}, nil }
