package browsers

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/browser/rig"
)

// frame is one that a sender's page got, or that a viewer's drew. At is in milliseconds.
type frame struct {
	At                    float64
	Source, Width, Number int
	Stage                 bool
}

func frames(tab *rig.Tab, since float64) []frame {
	return rig.Eval[[]frame](tab, "probe.frames.filter(({at}) => at >= %s)", since)
}

func now(tab *rig.Tab) float64 { return rig.Eval[float64](tab, "probe.now()") }

// wait is the time until a viewer first drew a frame that matches. One that never came counts as a minute.
func wait(viewer *rig.Tab, since float64, matches func(frame) bool) float64 {
	drawn := frames(viewer, since)
	if i := slices.IndexFunc(drawn, matches); i >= 0 {
		return drawn[i].At - since
	}
	return 60_000
}

func (s speaker) onStage(f frame) bool    { return f.Stage && f.Source == s.source }
func (s speaker) atFullSize(f frame) bool { return s.onStage(f) && f.Width > 640 }

func reportDelay(name string, viewer *rig.Tab, s speaker) {
	since := now(viewer)
	time.Sleep(6 * time.Second)
	var delays []float64
	drawn, captured := frames(viewer, since), frames(s.Tab, since-2000)
	for _, f := range drawn {
		for _, c := range slices.Backward(captured) {
			if s.onStage(f) && c.Number == f.Number && c.At < f.At {
				delays = append(delays, f.At-c.At)
				break
			}
		}
	}
	report(viewer.T, name, delays)
}

func TestSwitch(t *testing.T) {
	m := newMeeting(t)
	speakers := m.cast(*crowd)
	viewer, _ := m.enter(m.browser())
	time.Sleep(6 * time.Second)
	reportDelay("stage delay, ms", viewer, speakers[0])
	keyframes := func() (sum float64) {
		for _, s := range speakers {
			sum += rig.Eval[float64](s.Tab, "probe.sent('keyFramesEncoded')")
		}
		return sum
	}
	turn := 0
	for _, way := range []string{"takeFloor", "speak"} {
		var anySize, fullSize []float64
		before := keyframes()
		for range *turns {
			turn++
			s := speakers[turn%2]
			at := rig.Eval[float64](s.Tab, "probe[%s]()", way)
			time.Sleep(3*time.Second + rand.N(300*time.Millisecond))
			anySize, fullSize = append(anySize, wait(viewer, at, s.onStage)), append(fullSize, wait(viewer, at, s.atFullSize))
		}
		report(t, way+" to any size, ms", anySize)
		report(t, way+" to full size, ms", fullSize)
		t.Logf("keyframes for each switch: %.1f", (keyframes()-before)/float64(*turns))
		reportDelay("stage delay afterwards, ms", viewer, speakers[turn%2])
	}
}

func TestJoin(t *testing.T) {
	m := newMeeting(t)
	stage, open := m.cast(0)[0], m.browser()
	var fullSize, allTiles []float64
	for range *turns {
		viewer, at := m.enter(open)
		time.Sleep(2 * time.Second)
		seen := map[int]bool{}
		fullSize = append(fullSize, wait(viewer, at, stage.atFullSize))
		allTiles = append(allTiles, wait(viewer, at, func(f frame) bool { seen[f.Source] = true; return len(seen) == 8 }))
		viewer.Do("probe.meeting.leave()")
		viewer.Act(chromedp.Navigate("about:blank"))
	}
	report(t, "Join to the full stage, ms", fullSize)
	report(t, "Join to all eight cameras, ms", allTiles)
}

func TestSlides(t *testing.T) {
	m := newMeeting(t)
	presenter := m.browser()(east + "/healthz")
	presenter.Do("probe.share(%s)", m.Token("ann", token.Speaker))
	time.Sleep(8 * time.Second)
	viewer, _ := m.enter(m.browser())
	time.Sleep(4 * time.Second)
	var waits, quality []float64
	began, before := time.Now(), rig.Eval[float64](presenter, "probe.sent('bytesSent')")
	for slide := 1; slide <= *turns; slide++ {
		at := rig.Eval[float64](presenter, "probe.turnTo(%s)", slide)
		time.Sleep(3 * time.Second)
		waits = append(waits, wait(viewer, at, func(f frame) bool { return f.Stage && f.Number == slide }))
		quality = append(quality, rig.Eval[float64](viewer, "probe.psnr(%s)", slide))
	}
	report(t, "a new slide is drawn, ms", waits)
	t.Logf("worst PSNR %.1f dB, uplink %.2f Mbps", slices.Min(quality), megabits(presenter, before, began))
	report(t, "its PSNR after 3 s, dB", quality)
}

func megabits(sender *rig.Tab, before float64, since time.Time) float64 {
	return 8e-6 * (rig.Eval[float64](sender, "probe.sent('bytesSent')") - before) / time.Since(since).Seconds()
}

func TestUnwatched(t *testing.T) {
	m := newMeeting(t)
	speakers := m.cast(0)
	viewer, _ := m.enter(m.browser())
	for turn := range min(*turns, 4) {
		s, way := speakers[(turn+1)%2], []string{"takeFloor", "speak"}[turn%2]
		time.Sleep(32 * time.Second)
		began, before := time.Now(), rig.Eval[float64](s.Tab, "probe.sent('bytesSent')")
		used := cores(s.Tab, 5*time.Second)
		uplink, at := megabits(s.Tab, before, began), rig.Eval[float64](s.Tab, "probe[%s]()", way)
		time.Sleep(3 * time.Second)
		t.Logf("as a tile %.2f Mbps and %.2f cores; %s to full size %.0f ms", uplink, used, way, wait(viewer, at, s.atFullSize))
	}
}

// Chromium is told that its encoder is overused, and then that it has room, as its own detector would.
func TestStarvedSender(t *testing.T) {
	m := newMeeting(t)
	s := m.speaker("ann", chromedp.Flag("force-fieldtrials", "WebRTC-ForceSimulatedOveruseIntervalMs/15000-50000-90000/"))
	s.Do("probe.takeFloor()")
	viewer, at := m.enter(m.browser())
	for range 10 {
		t.Logf("%.2f cores, sending %s", cores(s.Tab, 10*time.Second), rig.Eval[string](s.Tab, "probe.layers()"))
	}
	width := 0
	for _, f := range frames(viewer, at) {
		if s.onStage(f) && f.Width != width {
			width = f.Width
			t.Logf("from %4.1f s the stage is %d pixels wide", (f.At-at)/1000, width)
		}
	}
}

func TestViewersCores(t *testing.T) {
	m := newMeeting(t)
	m.cast(0)
	viewer, _ := m.enter(m.browser())
	time.Sleep(5 * time.Second)
	for range 2 {
		for _, way := range []string{"canvases", "nothing", "videos"} {
			viewer.Do("probe.drawWith(%s)", way)
			time.Sleep(time.Second)
			t.Logf("%-8s %.2f cores", way, cores(viewer, 6*time.Second))
		}
	}
}
