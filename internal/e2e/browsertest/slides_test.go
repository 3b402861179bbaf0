package browsertest

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// slideShow shares a canvas that is drawn on only by slide(n), which marks its corner with a grey of that level.
const slideShow = `(() => {
	const canvas = Object.assign(document.createElement("canvas"), {width: 1280, height: 720});
	const context = canvas.getContext("2d");
	const [track] = canvas.captureStream().getTracks();
	window.slide = (level) => {
		context.fillStyle = "rgb(225 225 225)";
		context.fillRect(0, 0, 1280, 720);
		context.fillStyle = "rgb(" + [level, level, level] + ")";
		context.fillRect(0, 0, 300, 200);
		context.fillStyle = "black";
		for (let i = 0; i < 3000; i++) context.fillRect(Math.random() * 1280, 500 + Math.random() * 220, 2, 2);
	};
	slide(0);
	return meeting.publish("screen", track);
})()`

const showsSlide = `plays('red', 'white', 1280, 1) && Math.abs(document.querySelector('canvas').getContext('2d').getImageData(50, 50, 1, 1).data[1] - %s) < 15`

// watchAfterAMove returns the sender of a slide show that has moved, and a viewer who has its first slide.
func watchAfterAMove(t *testing.T) (red, viewer *rig.Tab) {
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartRelays(t, "regions: {east: 3}"))
	red = w.Join("red", token.Speaker, "east-1")
	red.Do(slideShow)
	first := red.Relay()
	w.Process(first).Kill()
	red.Await("meeting.state === 'connected' && meeting.relay.name !== %s", first)
	viewer = w.Join("viewer", token.Audience, red.Relay())
	viewer.Watch("red", "screen", rig.Large)
	viewer.Await(showsSlide, 0)
	return red, viewer
}

func TestACanvasAtRestShowsItsLastSlideAfterItsSenderMoves(t *testing.T) {
	t.Parallel()
	watchAfterAMove(t)
}

// An encoder drops a frame that comes right after a large one.
func TestTheSecondOfTwoQuickSlidesIsShown(t *testing.T) {
	t.Parallel()
	red, viewer := watchAfterAMove(t)
	for _, level := range []int{60, 120, 180, 40, 100, 160} {
		red.Do("(slide(255), setTimeout(() => slide(%s), 40))", level)
		viewer.Await(showsSlide, level)
	}
}

// Chromium drops a frame that exceeds the frame rate before it counts it.
func TestASlideThatFollowsAtOnceIsShown(t *testing.T) {
	t.Parallel()
	red, viewer := watchAfterAMove(t)
	for _, level := range []int{60, 120, 180} {
		red.Do("(slide(255), requestAnimationFrame(() => setTimeout(() => slide(%s))))", level)
		viewer.Await(showsSlide, level)
	}
	// The repeats end: a browser asks for a keyframe after 3 s with no frame.
	const asks = "(await stats('inbound-rtp', 'video'))[0].pliCount"
	viewer.Await(asks+" > %s", rig.Eval[int](viewer, asks))
}

func TestALastSlideThatTheVideoSkipsIsShown(t *testing.T) {
	t.Parallel()
	red, viewer := watchAfterAMove(t)
	viewer.Do("void (HTMLVideoElement.prototype.requestVideoFrameCallback = () => 0)") // after the one that is pending
	for _, level := range []int{60, 120, 180} {
		red.Do("slide(%s)", level)
		viewer.Await(showsSlide, level)
	}
}

// Its relay repeats none of the frames, which lead through slides that were never on air.
func TestSlidesThatWereTurnedOffAirComeOnAirAtRest(t *testing.T) {
	t.Parallel()
	w := rig.NewWorldOn(t, rig.StartChromium(t), rig.StartRelays(t, "regions: {east: 3}"))
	host, red := w.Join("host", token.Host, "east-1"), w.Join("red", token.Speaker, "east-1")
	host.Await("meeting.host.setScene({layout: 'panel', people: ['host']}).then(() => true, () => false)")
	red.Do(slideShow)
	host.Watch("red", "screen", rig.Large)
	for _, level := range []int{60, 120, 180} {
		red.Do("slide(%s)", level)
		host.Await(showsSlide, level)
	}
	viewer := w.Join("viewer", token.Audience, "east-2")
	host.Do("meeting.host.setScene({layout: 'screen', from: 'red'})")
	viewer.Watch("red", "screen", rig.Large)
	viewer.Await(showsSlide, 180)
}
