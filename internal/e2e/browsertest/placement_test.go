package browsertest

import (
	"strconv"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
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
	t.Parallel()
	const viewers = 38 // a relay keeps 16 whatever the others have
	w := rig.NewWorldOn(t, rig.StartBrowser(t), rig.StartRelays(t, "regions: {east: 3}"))
	w.Process("east-3").Kill()
	w.Speaker("red", "east-1").Do("meeting.takeFloor()")
	p := w.Person()
	p.Describe = "JSON.stringify(crowd.map((v) => [[...v.relays], [...v.states], v.gap, v.frames]))"
	for i := range viewers {
		p.Do(joinCrowd, w.URL("east-1"), w.Token(strconv.Itoa(i), token.Audience))
	}
	p.Await("crowd.every(({ frames }) => frames > 0)")
	p.Expect(true, "crowd.some(({ relays }) => [...relays][0] === 'east-2')")

	restart(w.Cluster, "east-3")
	p.Await("crowd.filter(({ relays, frames }) => relays.has('east-3') && frames > 30).length >= 2")
	t.Log(rig.Eval[string](p, p.Describe))
	p.Expect([]string{"connected"}, "[...new Set(crowd.filter(({ relays }) => relays.has('east-3')).flatMap(({ states }) => [...states]))]")
}

func TestABrowserWhoseRelayDiesJoinsOnItsSpareWithNoDial(t *testing.T) {
	t.Parallel()
	w := rig.NewWorld(t, rig.StartBrowser(t))
	w.Speaker("red", "east-1").Do("meeting.takeFloor()")
	viewer := w.Person()
	viewer.Do(`(window.sent = [], window.WebSocket = class extends WebSocket {
		send(text) {
			super.send(text);
			const { type, relay: forRegion } = JSON.parse(text);
			if (type === "reserve" && !forRegion) this.addEventListener("message", () => (this.spare = window.reserved = true));
			if (type === "join") sent.push({ spare: Boolean(this.spare), short: text.length < 14000 }); // TCP's first flight
		}
	}, true)`)
	viewer.Do("join({relays: [%s], token: %s})", w.URL("west-1"), w.Token("viewer", token.Audience))
	viewer.Do("watch('stage', %s)", rig.Small)
	viewer.Await("window.reserved")
	w.Process(viewer.Relay()).Kill()
	viewer.Await("states.includes('reconnecting') && meeting.state === 'connected'")
	viewer.Plays("stage", "red", 0)
	viewer.Expect([]map[string]bool{{"short": true, "spare": false}, {"short": true, "spare": true}}, "sent.map(({ short, spare }) => ({ short, spare }))")
}
