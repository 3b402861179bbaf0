package browsertest

import (
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

func TestAnUnwatchedHighLayerPausesAndComesBack(t *testing.T) {
	t.Parallel()
	w := rig.NewWorld(t, rig.StartChromium(t))
	speakers := map[string]*rig.Tab{"red": w.Speaker("red", "east-1"), "green": w.Speaker("green", "east-2"), "white": w.Speaker("white", "east-3")}
	// On a busy machine the layer may stop by itself for a moment, and then the relay's 30 s begin again.
	deadline := time.Now().Add(4 * rig.Patience)
	for colour, speaker := range speakers {
		for !rig.Eval[bool](speaker, "(await stats('outbound-rtp', 'video')).some((s) => s.rid === 'h' && s.framesSent > 0 && !s.active)") {
			if time.Sleep(time.Second); time.Now().After(deadline) {
				t.Fatalf("%s never pauses: %s", colour, rig.Eval[string](speaker, "describe()"))
			}
		}
	}
	viewer := w.Join("viewer", token.Audience, "west-1")
	viewer.Watch("red", "camera", rig.Large)
	viewer.Plays("red", "red", rig.HighWidth)

	viewer.Do("watch('stage', %s)", rig.Large)
	speakers["green"].Do("meeting.takeFloor()")
	viewer.Plays("stage", "green", rig.HighWidth)

	white := speakers["white"]
	home := white.Relay()
	w.Process(home).Kill()
	white.Await("meeting.state === 'connected' && meeting.relay.name !== %s", home)
	white.Do("tune()")
	viewer.Watch("white", "camera", rig.Large)
	viewer.Plays("white", "white", rig.HighWidth)
}
