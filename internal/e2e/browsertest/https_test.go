package browsertest

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

func TestOverHTTPSOneSlotPlaysEachCodecAndLayerInItsColours(t *testing.T) {
	t.Parallel()
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartLoneRelay(t))
	red := w.Person()
	red.Do("join({relays: [%s], token: %s, codec: 'H264'})", w.URL("east-1"), w.Token("red", token.Speaker))
	red.Do("startCamera().then(() => tune())")
	speakers := map[string]*rig.Tab{"red": red, "green": w.Speaker("green", "east-1")}
	viewer := w.Person()
	viewer.Do("join({relays: [%s], token: %s, transport: 'https', slots: 1})", w.URL("east-1"), w.Token("viewer", token.Audience))
	for _, size := range [][2]int{{rig.Large, rig.HighWidth}, {rig.Small, rig.LowWidth}} {
		viewer.Do("watch('stage', %s)", size[0])
		for _, colour := range []string{"red", "green"} {
			speakers[colour].Do("meeting.takeFloor()")
			viewer.Plays("stage", colour, size[1])
		}
	}
	viewer.Expect(true, "meeting.overHTTPS && !connection()")
}
