package sim_test

import (
	"regexp"
	"strconv"
	"strings"
	"testing"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// timesOf returns the seconds at which a run's log has a line that begins with a pattern.
func timesOf(log, pattern string) (times []float64) {
	for _, match := range regexp.MustCompile(`(?m)^([\d.]+)s `+pattern).FindAllStringSubmatch(log, -1) {
		at, _ := strconv.ParseFloat(match[1], 64)
		times = append(times, at)
	}
	return times
}

func stutterStory(t *testing.T, events string) string {
	t.Helper()
	s, err := scenario.Parse("stutter", []byte(`
regions: {a: 2, b: 2}
trunks: [{between: [a, b], delay: 20ms}]
duration: 16s
meetings: [{name: main, senders: {a: 4}, attendees: {a: 8, b: 8}, join_over: 500ms}]
events: `+events))
	if err != nil {
		t.Fatal(err)
	}
	var log strings.Builder
	if failure := sim.Run(s, sim.Options{Log: &log}).Failure(); failure != "" {
		t.Error(failure)
	}
	return log.String()
}

func TestClientsAndTrunksLeaveAStutteringRelayUntilItIsSteady(t *testing.T) {
	t.Parallel()
	handovers := 0
	for _, relay := range []string{"a-1", "a-2"} { // one of them is the gateway
		log := stutterStory(t, "[{at: 2s, stutter: "+relay+", stop: 300ms, run: 10ms, for: 8s}]")
		served := timesOf(log, relay+" (to|from) (sender|attendee)")
		if len(served) == 0 || served[len(served)-1] > 4.5 {
			t.Errorf("%s had clients at %v", relay, served)
		}
		if back := timesOf(log, relay+" stranded: false"); len(back) != 1 || back[0] < 10 || back[0] > 14 {
			t.Errorf("%s would take clients again at %v", relay, back)
		}
		if taken := timesOf(log, `a-\d msg="trunk taken"`); len(taken) == 1 && taken[0] < 4.5 {
			handovers++
		}
	}
	if handovers != 1 {
		t.Errorf("the trunk changed hands promptly and once in %d of the runs, want 1", handovers)
	}
}

func TestNobodyIsSentAwayInVain(t *testing.T) {
	t.Parallel()
	var everywhere []string
	for _, relay := range []string{"a-1", "a-2", "b-1", "b-2"} {
		for _, at := range []string{"2s", "2.27s", "2.54s"} {
			everywhere = append(everywhere, "{at: "+at+", pause: "+relay+", for: 250ms}")
		}
	}
	lastOfAll := ", {at: 2.81s, pause: a-1, for: 250ms}"
	for name, events := range map[string]string{
		"one stop":            "{at: 2s, pause: a-1, for: 350ms}",
		"stops far apart":     "{at: 2s, pause: a-1, for: 250ms}, {at: 3s, pause: a-1, for: 250ms}, {at: 4s, pause: a-1, for: 250ms}",
		"short stops":         "{at: 2s, stutter: a-1, stop: 50ms, run: 50ms, for: 8s}",
		"stops of all relays": strings.Join(everywhere, ", "),
		"the last to recover": strings.Join(everywhere, ", ") + lastOfAll,
	} {
		if moves := timesOf(stutterStory(t, "["+events+"]"), `\S+ to \S+ {"type":"move"`); len(moves) > 0 {
			t.Errorf("%s: clients were told to move at %v", name, moves)
		}
	}
}
