package capture

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A fault breaks every layer, and each has a keyframe gate of its own. The audience plays the first that is back.
func TestAPictureGoesOnInTheFirstLayerThatIsBackAfterAFault(t *testing.T) {
	const broken, step = 3 * time.Second, 50 * ms
	for name, test := range map[string]struct {
		track recording.Track
		back  [protocol.LayerCount]time.Duration // after the break
	}{
		"a face, whose high layer is a little sooner": {recording.Face, [...]time.Duration{1400 * ms, 450 * ms, 200 * ms}},
		"a face, whose own keyframe is lost":          {recording.Face, [...]time.Duration{1400 * ms, 1300 * ms, 200 * ms}},
		"a face, whose keyframes are lost twice":      {recording.Face, [...]time.Duration{2500 * ms, 2400 * ms, 200 * ms}},
		"a face, whose base layer is a little sooner": {recording.Face, [...]time.Duration{200 * ms, 450 * ms, 1300 * ms}},
		"the stage, whose base layer is":              {recording.Camera, [...]time.Duration{200 * ms, 1300 * ms, 500 * ms}},
		"the stage, whose medium layer is":            {recording.Camera, [...]time.Duration{450 * ms, 200 * ms, 500 * ms}},
	} {
		var last recording.Sample
		var lastAt mono.Time
		var lacking time.Duration
		tap := newTap(func(at mono.Time, s recording.Sample) {
			if s.Track != test.track {
				return
			}
			if !s.Key && (s.Stream != last.Stream || s.Previous != last.Seq) {
				t.Errorf("%s: %+v cannot be decoded after %+v", name, s, last)
			}
			if lastAt != 0 {
				lacking += max(0, at.Sub(lastAt)-step)
			}
			last, lastAt = s, at
		})
		best := protocol.High
		if test.track == recording.Face {
			best = protocol.Medium
			tap.events = append(tap.events, feed.SceneChanged{Meeting: meeting, Pin: media.PinOfScene(&protocol.Scene{Layout: protocol.PanelLayout, People: []string{"ada", "bo"}}), Version: 1})
		}
		tap.list(feed.Source{ID: 1, Participant: "ada", Rates: [3]units.Rate{1, 1, 1}}, 0)
		tap.list(feed.Source{ID: 2, Participant: "bo"}, 0)
		tap.activeSpeaker(1)
		for at := time.Duration(0); at < 8*time.Second; at += step {
			for layer, back := range test.back {
				header, resumes := media.Header{Layer: protocol.Layer(layer), Timestamp: uint32(at / ms * 90)}, at == broken+back
				if broken <= at && at < broken+back {
					continue
				}
				header.Key = at == 0 || resumes
				tap.send(1, header, []byte{0x10, 1})
				if recent := tap.recent[[2]int{1, layer}]; resumes {
					recent[len(recent)-1].Previous = 0
				}
			}
			tap.pass(step)
		}
		if lacking > 200*ms || last.Layer != best || tap.now.Sub(lastAt) > 2*Tick {
			t.Errorf("%s: it lacks %v where 200ms never came, and ends in the %v layer, %v early", name, lacking, last.Layer, tap.now.Sub(lastAt))
		}
	}
}

// A screen's lower layer was wanted for a moment, seconds ago. Its cache has an earlier slide.
func TestAScreenNeverGoesBackToWhatAnotherLayerHadLongAgo(t *testing.T) {
	const step, broken, back = 50 * ms, 4 * time.Second, 4300 * ms
	for name, withheld := range map[string]media.LayerSet{"its layer breaks": 0, "its layer is withheld": media.Only(protocol.High)} {
		var newest byte
		tap := newTap(func(_ mono.Time, s recording.Sample) {
			if s.Track != recording.Screen {
				return
			}
			if s.Data[0] < newest {
				t.Errorf("%s: it has picture %d of the %v layer after picture %d", name, s.Data[0], s.Layer, newest)
			}
			newest = s.Data[0]
		})
		screen := feed.Source{ID: 1, Kind: media.Screen, Rates: [3]units.Rate{1, 1, 1}}
		tap.list(screen, 0)
		send := func(layer protocol.Layer, at time.Duration, key bool) {
			tap.send(1, media.Header{Layer: layer, Key: key, Timestamp: uint32(at / ms * 90)}, []byte{0x10, byte(at / step)})
			if recent := tap.recent[[2]int{1, int(layer)}]; key {
				recent[len(recent)-1].Previous = 0
			}
		}
		for at := time.Duration(0); at <= 5*time.Second; at += step {
			if at < 300*ms {
				send(protocol.Medium, at, at == 0)
			}
			switch {
			case at == broken:
				tap.list(screen, withheld)
			case at >= back && withheld != 0:
				send(protocol.Medium, at, at == back)
			case at < broken || at >= back:
				send(protocol.High, at, at == 0 || at == back)
			}
			tap.pass(step)
		}
		if newest < 95 {
			t.Errorf("%s: it ends with picture %d of 100", name, newest)
		}
	}
}
