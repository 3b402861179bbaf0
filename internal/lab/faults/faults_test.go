package faults

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"testing"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/lab/hosts"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/shaper"
	"trunkline/internal/mono"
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

// play runs events on a-1, a-2 and b-1. The last ranks highest but is down, and a-2 comes next.
func play(t *testing.T, events string) (a2 []string, timeline audit.Timeline, conditions []*shaper.Conditions) {
	t.Helper()
	plan, err := scenario.Parse("test.yaml", fmt.Appendf(nil,
		`{regions: {a: 2, b: 1}, trunks: [{between: [a, b]}], meetings: [{name: m, senders: {a: 1}}], events: [%s]}`, events))
	if err != nil {
		t.Fatal(err)
	}
	alone, err := hosts.Join(t.Context(), hosts.Members{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	second := &fakeRelay{state: fleet.Running}
	err = Run(t.Context(), Stage{
		Scenario: plan, Hosts: alone, Relays: []Relay{&fakeRelay{state: fleet.Running}, second, &fakeRelay{state: fleet.Down}},
		Rank:     func(string) []int64 { return []int64{1, 2, 3} },
		Shape:    func(c *shaper.Conditions) { conditions = append(conditions, c) },
		Announce: func(now audit.Timeline, _ mono.Time, _ string) { timeline = now },
	}, audit.Timeline{Start: audit.Now()})
	if err != nil {
		t.Fatal(err)
	}
	return second.done, timeline, conditions
}

func TestProcessFaults(t *testing.T) {
	for event, want := range map[string][]string{
		"crash: busiest":                                {"kill"},
		"crash: a-2, restart_after: 1ms":                {"kill", "start"},
		"crash: last-ack, restart_after: 0s, disk: old": {"copy", "kill", "restore", "start"},
		"drain: a-2, restart_after: 1ms, disk: empty":   {"drain", "empty", "start"},
		"pause: speaker-home, for: 1ms":                 {"pause", "resume"},
	} {
		done, timeline, _ := play(t, "{at: 1ms, "+event+"}")
		if got := timeline.Events[0]; !slices.Equal(done, want) || got.Relay != "a-2" || (got.End == 0) != (len(want) == 1) {
			t.Errorf("%s: did %v, recorded %+v", event, done, got)
		}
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
