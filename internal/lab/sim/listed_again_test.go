package sim_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/sim"
)

// At 10 s a sender joins east-1, which is paused before it has acknowledged the join. The sender resumes on west-1,
// whose trunk to the viewer in the north lags by 4.8 s, and leaves its session there at 13 s. When east-1 wakes it
// ends the first incarnation, and that news overtakes the second's entry.
const listedAgainScenario = `
name: listed-again
seed: 1
duration: 19s
regions: {east: 1, west: 1, north: 1}
trunks:
  - {between: [east, west], delay: 5ms}
  - {between: [east, north], delay: 150ms}
  - {between: [west, north], delay: 20ms}
meetings:
  - name: m
    attendees: {north: 1, west: 1}
    join_over: 200ms
    senders: {east: 1}
    sender_turnover: 5s
    media: {layers: [50kbps], fps: [5]}
    views: [{share: 100%, mode: follow, stage: low, tiles: 0}]
events:
  - {at: 0s, trunk: [east, west], set: {loss: 100%}}
`

// It reads the signalling, since the audit goes by the sender and not by the source's id.
func TestASourceThatHasEndedIsNotListedAgain(t *testing.T) {
	t.Parallel()
	text := listedAgainScenario
	for step := 1; step <= 24; step++ {
		text += fmt.Sprintf("  - {at: %dms, trunk: [west, north], set: {delay: %dms}}\n", 400*step, 200*step)
	}
	s, err := scenario.Parse("listed again", []byte(text+"  - {at: 10250ms, pause: east-1, for: 2600ms}\n"))
	if err != nil {
		t.Fatal(err)
	}
	var log strings.Builder
	sim.Run(s, sim.Options{Log: &log})
	notice := regexp.MustCompile(`(?m)^(\S+) \S+ to (attendee-\d+) \{"type":"sources","(gone|sources)":\[(?:\{"id":)?(\d+)`)
	goneAt := map[[2]string]string{}
	for _, found := range notice.FindAllStringSubmatch(log.String(), -1) {
		at, seen := found[1], [2]string{found[2], found[4]}
		if found[3] == "gone" {
			goneAt[seen] = at
		} else if goneAt[seen] != "" {
			t.Errorf("%s was told at %s that source %s had gone, and at %s that it is there", seen[0], goneAt[seen], seen[1], at)
		}
	}
	if len(goneAt) == 0 {
		t.Error("no source has ended")
	}
}
