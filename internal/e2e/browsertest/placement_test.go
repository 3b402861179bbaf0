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

func TestABrowserWhoseRelayDiesJoinsOnItsSpareWithNoDial(t *testing.T) {
	w := newWorld(t, startBrowser(t))
	w.speaker("red", "east-1").do("meeting.takeFloor()")
	viewer := w.person()
	viewer.do(`(window.sent = [], window.WebSocket = class extends WebSocket {
		send(text) {
			super.send(text);
			const { type } = JSON.parse(text);
			if (type === "reserve") this.addEventListener("message", () => (this.spare = window.reserved = true));
			if (type === "join") sent.push({ spare: Boolean(this.spare), short: text.length < 14000 }); // TCP's first flight
		}
	}, true)`)
	viewer.do("join({relays: [%s], token: %s})", w.url("west-1"), w.token("viewer", token.Audience))
	viewer.do("watch('stage', %s)", small)
	viewer.await("window.reserved")
	w.process(viewer.relay()).Kill()
	viewer.await("states.includes('reconnecting') && meeting.state === 'connected'")
	viewer.plays("stage", "red", 0)
	viewer.expect([]map[string]bool{{"short": true, "spare": false}, {"short": true, "spare": true}}, "sent.map(({ short, spare }) => ({ short, spare }))")
}
