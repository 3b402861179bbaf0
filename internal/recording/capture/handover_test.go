package capture

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// changeScenes records 9 s of a speaker whose keyframes come a while after each request, with a panel in the middle three.
// It gives the longest that the noted shots have no new picture of her, and how late the last of the notes is.
func changeScenes(t *testing.T, layers protocol.Layer, roundTrip time.Duration) (gap, late time.Duration) {
	const step = 50 * ms
	pictures, panels := map[recording.Track][]mono.Time{}, map[mono.Time]bool{}
	tap := newTap(func(at mono.Time, s recording.Sample) {
		if d := new(recording.Direction); s.Track == recording.Scene && s.Source == 0 && json.Unmarshal([]byte(s.Text), d) == nil {
			panels[at] = len(d.Shots) == 2
		} else if s.Track.IsPicture() && s.Source == 1 && !s.Blank() {
			pictures[s.Track] = append(pictures[s.Track], at)
		}
	})
	tap.Author = 1
	began, ada := tap.now, feed.Source{ID: 1, Participant: "ada"}
	copy(ada.Rates[:layers], []units.Rate{1, 1, 1})
	tap.list(ada, 0)
	tap.list(feed.Source{ID: 2, Participant: "bo"}, 0)
	tap.activeSpeaker(1)
	var keyAt [protocol.LayerCount]time.Duration
	for at := time.Duration(0); at < 9*time.Second; at += step {
		if scene := (feed.SceneChanged{Meeting: meeting, Version: uint64(at)}); at == 3*time.Second {
			scene.Pin = media.PinOfScene(&protocol.Scene{Layout: protocol.PanelLayout, People: []string{"ada", "bo"}})
			tap.events = append(tap.events, scene)
		} else if at == 6*time.Second {
			tap.events = append(tap.events, scene)
		}
		for _, request := range tap.requests {
			if want, is := request.(feed.WantKeyframe); is && want.Source.ID == 1 && at-keyAt[want.Layer] > feed.KeyframeInterval {
				keyAt[want.Layer] = at + roundTrip
			}
		}
		tap.requests = nil
		for layer := range layers {
			tap.send(1, media.Header{Layer: layer, Key: at == keyAt[layer], Timestamp: uint32(at / ms * 90)}, []byte{0x10, 1})
		}
		tap.pass(step)
	}
	track, last, changes := recording.Camera, began, 0
	for at := began; at < tap.now; at = at.Add(ms) {
		if panel, noted := panels[at]; noted && panel != (track == recording.Face) {
			track, changes = recording.Camera+recording.Face-track, changes+1
			late = max(late, at.Sub(began)-time.Duration(changes)*3*time.Second)
		}
		if slices.Contains(pictures[track], at) {
			gap, last = max(gap, at.Sub(last)), at
		}
	}
	if changes != 2 || tap.now.Sub(last) > 2*Tick {
		t.Errorf("the shots change %d times, and her pictures end %v early", changes, tap.now.Sub(last))
	}
	return gap, late
}

func TestASpeakerHasNoGapWhereAPanelBeginsOrEnds(t *testing.T) {
	for layers := protocol.Layer(1); layers <= protocol.LayerCount; layers++ {
		for _, roundTrip := range []time.Duration{50 * ms, 250 * ms, 500 * ms} {
			if gap, late := changeScenes(t, layers, roundTrip); gap > Tick || late > roundTrip+Tick {
				t.Errorf("with %d layers, %v away: a gap of %v, and the shots change %v late", layers, roundTrip, gap, late)
			}
		}
	}
}

func TestAPanelDoesNotWaitLongForAKeyframe(t *testing.T) {
	if _, late := changeScenes(t, protocol.LayerCount, 1500*ms); late >= time.Second {
		t.Errorf("the shots change %v late", late)
	}
}
