package browsertest

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"trunkline/internal/signal/token"
)

// stutter lets a relay run for only a moment at a time, until the test ends.
func (c *cluster) stutter(name string) {
	var stuttering sync.WaitGroup
	c.t.Cleanup(stuttering.Wait)
	stuttering.Go(func() {
		for ; c.t.Context().Err() == nil; time.Sleep(2 * time.Millisecond) {
			resume := c.process(name).Pause()
			time.Sleep(370 * time.Millisecond)
			resume()
		}
	})
}

// watching has a viewer in the west play a speaker in the east.
func (w *world) watching() *tab {
	w.speaker("red", "east-1").do("meeting.takeFloor()")
	viewer := w.person()
	viewer.do(fullQueue)
	viewer.do("join({relays: [%s], token: %s})", w.url("west-1"), w.token("viewer", token.Audience))
	viewer.do("watch('stage', %s)", small)
	viewer.plays("stage", "red", 0)
	return viewer
}

func TestARelayThatStuttersIsLeft(t *testing.T) {
	w := newWorld(t, startBrowser(t))
	viewer := w.watching()
	home, began := viewer.relay(), time.Now()
	w.stutter(home)
	viewer.do("window.queued = 1") // no whole frame, as from a relay with a crowd to serve in each moment
	viewer.await("meeting.state === 'connected' && meeting.relay.name !== %s", home)
	t.Logf("left after %v", time.Since(began))
	viewer.do("window.queued = 0")
	viewer.plays("stage", "red", 0)
}

// fullQueue stands in for a line that a download fills. While window.queued is set, every relay's messages come that
// much later, a hello after several such trips. Media packets arrive, but make no frame, as when a loss awaits repair.
const fullQueue = `(() => {
	window.WebSocket = class extends WebSocket {
		line = Promise.resolve();
		set onmessage(listener) {
			super.onmessage = listener && ((event) => {
				const due = performance.now() + (window.queued ?? 0) * (event.data.includes('"hello"') ? 2.5 : 1);
				this.line = this.line.then(() => new Promise((pass) => setTimeout(pass, due - performance.now()))).then(() => super.onmessage && listener(event));
			});
		}
	};
	const { prototype } = HTMLVideoElement, { requestVideoFrameCallback: request } = prototype;
	prototype.requestVideoFrameCallback = function (callback) {
		return request.call(this, (...frame) => (window.queued ? this.requestVideoFrameCallback(callback) : callback(...frame)));
	};
})()`

func TestAScreenWhoseFramesDoNotComeHasANotice(t *testing.T) {
	w := newWorld(t, startBrowser(t))
	w.join("red", token.Speaker, "east-1").do("startScreen(200)")
	viewer := w.person()
	viewer.do(fullQueue)
	viewer.do("join({relays: [%s], token: %s})", w.url("west-1"), w.token("viewer", token.Audience))
	viewer.watch("red", "screen", small)
	viewer.plays("red", "white", 0)
	viewer.do("window.queued = 1") // no whole frame, and no word of that, as from a relay that keeps stalling
	viewer.await("meeting.status(sourceOf('red', 'screen').id)?.reason === 'not_arriving'")
}

func TestAFullQueueCausesANoticeAndNoFailover(t *testing.T) {
	w := newWorld(t, startBrowser(t))
	viewer := w.watching()
	home := viewer.relay()
	viewer.do("(states.length = 0, window.queued = 1000)")
	viewer.await("meeting.status(meeting.floor.id)?.reason === 'not_arriving'")
	time.Sleep(4 * time.Second) // for several pings, and a search if one has begun
	viewer.do("window.queued = 0")
	viewer.plays("stage", "red", 0)
	viewer.expect([]any{home, []string{"connected"}, nil}, "[meeting.relay.name, states, meeting.status(meeting.floor.id)]")
}

func TestAPictureThatStandsKeepsItsNoticeAcrossAMove(t *testing.T) {
	w := newWorldOn(t, startBrowser(t), startRelays(t, "regions: {east: 1, west: 2}\ntrunks: [{between: [east, west]}]"))
	red, viewer := w.speaker("red", "east-1"), w.join("viewer", token.Audience, "west-1")
	red.do("startScreen(200)")
	viewer.watch("red", "camera", small)
	viewer.await("sourceOf('red', 'screen')")
	viewer.do("watch('screen', %s, sourceOf('red', 'screen'))", small)
	viewer.plays("red", "red", 0)
	viewer.plays("screen", "white", 0)
	const told = "['camera', 'screen'].every((kind) => meeting.status(sourceOf('red', kind).id)?.reason %s)"
	red.do("void (RTCPeerConnection.prototype.setLocalDescription = () => new Promise(() => {}))") // so that the sender stays away

	defer w.process(red.relay()).Pause()()
	viewer.await(fmt.Sprintf(told, "?.startsWith('source_')"))
	viewer.await("Date.now() - shownAt.red.at(-1) > 3000") // for so long a picture may stand with no notice
	viewer.do("(window.lapses = 0, meeting.on('change', () => " + fmt.Sprintf(told, "") + " || lapses++), true)")
	home := viewer.relay()
	w.process(home).Kill()
	viewer.await("meeting.state === 'connected' && meeting.relay.name !== %s", home)
	viewer.expect(0, "lapses")
}
