package browsertest

import (
	"strconv"
	"testing"

	"trunkline/internal/signal/token"
)

// joinCrowd adds a viewer of the floor to window.crowd, and notes its states, its relays and its longest wait for a frame.
const joinCrowd = `(async () => {
	const meeting = new Meeting({ relays: [%s], token: %s, slots: 1, voices: 0 }), viewer = { states: new Set(), relays: new Set(), gap: 0, frames: 0 };
	meeting.show(document.createElement("canvas"), { layer: "low" });
	await meeting.join();
	meeting.on("change", () => {
		if (!viewer.relays.has(meeting.relay.name)) viewer.frames = 0;
		viewer.states.add(meeting.state);
		viewer.relays.add(meeting.relay.name);
	});
	meeting.on("frame", () => Object.assign(viewer, { gap: Math.max(viewer.gap, Date.now() - (viewer.at ?? Date.now())), at: Date.now(), frames: viewer.frames + 1 }));
	(window.crowd ??= []).push(viewer);
})()`

func TestBrowsersSpreadOverARegionAsAdvised(t *testing.T) {
	const viewers = 38 // a relay keeps 16 whatever the others have
	w := newWorldOn(t, startBrowser(t), startRelays(t, "regions: {east: 3}"))
	w.process("east-3").Kill()
	w.speaker("red", "east-1").do("meeting.takeFloor()")
	p := w.person()
	p.describe = "JSON.stringify(crowd.map((v) => [[...v.relays], [...v.states], v.gap, v.frames]))"
	for i := range viewers {
		p.do(joinCrowd, w.url("east-1"), w.token(strconv.Itoa(i), token.Audience))
	}
	p.await("crowd.every(({ frames }) => frames > 0)")
	p.expect(true, "crowd.some(({ relays }) => [...relays][0] === 'east-2')")

	w.restart("east-3")
	p.await("crowd.filter(({ relays, frames }) => relays.has('east-3') && frames > 30).length >= 2")
	t.Log(eval[string](p, p.describe))
	p.expect([]string{"connected"}, "[...new Set(crowd.filter(({ relays }) => relays.has('east-3')).flatMap(({ states }) => [...states]))]")
}
