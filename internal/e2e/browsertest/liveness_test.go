package browsertest

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
	"trunkline/internal/lab/realtime"
)

// stutter lets a relay run for only a moment at a time, until the test ends.
func stutter(c *rig.Cluster, name string) {
	var stuttering sync.WaitGroup
	c.T.Cleanup(stuttering.Wait)
	stuttering.Go(func() {
		for ; c.T.Context().Err() == nil; time.Sleep(2 * time.Millisecond) {
			resume := c.Process(name).Pause()
			time.Sleep(370 * time.Millisecond)
			resume()
		}
	})
}

// watching has a viewer in the west play a speaker in the east.
func watching(w *rig.World) *rig.Tab {
	w.Speaker("red", "east-1").Do("meeting.takeFloor()")
	viewer := w.Person()
	viewer.Do(fullQueue)
	viewer.Do("join({relays: [%s], token: %s})", w.URL("west-1"), w.Token("viewer", token.Audience))
	viewer.Do("watch('stage', %s)", rig.Small)
	viewer.Plays("stage", "red", 0)
	return viewer
}

func TestARelayThatStuttersIsLeft(t *testing.T) {
	t.Parallel()
	w := rig.NewWorld(t, rig.StartBrowser(t))
	viewer := watching(w)
	home, began := viewer.Relay(), time.Now()
	stutter(w.Cluster, home)
	viewer.Do("window.queued = 1") // no whole frame, as from a relay with a crowd to serve in each moment
	viewer.Await("meeting.state === 'connected' && meeting.relay.name !== %s", home)
	t.Logf("left after %v", time.Since(began))
	viewer.Do("window.queued = 0")
	viewer.Plays("stage", "red", 0)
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
	t.Parallel()
	w := rig.NewWorld(t, rig.StartBrowser(t))
	w.Join("red", token.Speaker, "east-1").Do("startScreen(200)")
	viewer := w.Person()
	viewer.Do(fullQueue)
	viewer.Do("join({relays: [%s], token: %s})", w.URL("west-1"), w.Token("viewer", token.Audience))
	viewer.Watch("red", "screen", rig.Small)
	viewer.Plays("red", "white", 0)
	viewer.Do("window.queued = 1") // no whole frame, and no word of that, as from a relay that keeps stalling
	viewer.Await("meeting.status(sourceOf('red', 'screen').id)?.reason === 'not_arriving'")
}

func TestAFullQueueCausesANoticeAndNoFailoverInRealTime(t *testing.T) {
	t.Parallel()
	realtime.Judge(t, fillTheQueue)
}

func fillTheQueue(t *testing.T) (found error) {
	w := rig.NewWorld(t, rig.StartBrowser(t))
	viewer := watching(w)
	home := viewer.Relay()
	viewer.Do("(states.length = 0, window.queued = 1000)")
	viewer.Await("meeting.status(meeting.floor.id)?.reason === 'not_arriving'")
	time.Sleep(4 * time.Second) // for several pings, and a search if one has begun
	viewer.Do("window.queued = 0")
	viewer.Plays("stage", "red", 0)
	found = viewer.Finding([]any{home, []string{"connected"}, nil}, "[meeting.relay.name, states, meeting.status(meeting.floor.id)]")
	return found
}

func TestAPictureThatStandsKeepsItsNoticeAcrossAMove(t *testing.T) {
	t.Parallel()
	w := rig.NewWorldOn(t, rig.StartBrowser(t), rig.StartRelays(t, "regions: {east: 1, west: 2}\ntrunks: [{between: [east, west]}]"))
	red, viewer := w.Speaker("red", "east-1"), w.Join("viewer", token.Audience, "west-1")
	red.Do("startScreen(200)")
	viewer.Watch("red", "camera", rig.Small)
	viewer.Await("sourceOf('red', 'screen')")
	viewer.Do("watch('screen', %s, sourceOf('red', 'screen'))", rig.Small)
	viewer.Plays("red", "red", 0)
	viewer.Plays("screen", "white", 0)
	const told = "['camera', 'screen'].every((kind) => meeting.status(sourceOf('red', kind).id)?.reason %s)"
	red.Do("void (RTCPeerConnection.prototype.setLocalDescription = () => new Promise(() => {}))") // so that the sender stays away

	defer w.Process(red.Relay()).Pause()()
	viewer.Await(fmt.Sprintf(told, "?.startsWith('source_')"))
	viewer.Await("Date.now() - shownAt.red.at(-1) > 3000") // for so long a picture may stand with no notice
	viewer.Do("(window.lapses = 0, meeting.on('change', () => " + fmt.Sprintf(told, "") + " || lapses++), true)")
	home := viewer.Relay()
	w.Process(home).Kill()
	viewer.Await("meeting.state === 'connected' && meeting.relay.name !== %s", home)
	viewer.Expect(0, "lapses")
}
