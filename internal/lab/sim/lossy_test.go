package sim_test

import (
	"fmt"
	"testing"

	"trunkline/internal/lab/scenario"
)

const lossyLines = `
name: lossy
seed: 1
duration: 20s
regions: {a: 1}
meetings:
  - name: m
    senders: {a: 2}
    attendees: {a: 6}
    audio: {}
    media: {layers: [150kbps], fps: [15]}
    speaker: {every: 4s}
    sender_access: {delay: 10ms, loss: %d%%}
    views:
      - {share: 100%%, mode: follow, stage: low, tiles: 1, tile_layer: low, access: {delay: 15ms, loss: %d%%}}
`

func TestSpeechSurvivesLossOnEitherLine(t *testing.T) {
	t.Parallel()
	for _, loss := range [][2]int{{4, 0}, {0, 4}} {
		s, err := scenario.Parse("lossy", fmt.Appendf(nil, lossyLines, loss[0], loss[1]))
		if err != nil {
			t.Fatal(err)
		}
		result := run(s)
		if lost := *result.Clients.Sound.LostShare; lost > 0.01 || result.Failure() != "" {
			t.Errorf("with %d%% lost on the way up and %d%% down, %.3f of the speech is\n%s", loss[0], loss[1], lost, result.Failure())
		}
	}
}
