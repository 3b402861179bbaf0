package witness

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

func TestAFrameIsDecodableOnlyWithAllThatItNeeds(t *testing.T) {
	for name, test := range map[string]struct{ leftOut, played []int }{
		"the highest layer": {[]int{1, 3, 5, 7, 9}, []int{0, 2, 4, 6, 8, 10}},
		"one frame of it":   {[]int{3}, []int{0, 1, 2, 4, 6, 8, 9, 10, 11}},
		"one of the middle": {[]int{2}, []int{0, 1, 4, 8, 9, 10, 11}},
		"one of the lowest": {[]int{4}, []int{0, 1, 2, 3}},
		"the keyframe":      {[]int{0}, nil},
	} {
		r := newRig(t, func(s *scenario.Scenario) { s.Meetings[0].Media.TemporalLayers = 3 })
		v := r.watch(stage)
		var played []int
		for frame := range 12 {
			now := time.Second + time.Duration(frame)*frameTime
			if packets := r.frame(stage, now-trunkDelay, false); !slices.Contains(test.leftOut, frame) {
				handUp(v, now, packets...)
			}
			if v.source(stage.Sender).lastFrame == at(now) {
				played = append(played, frame)
			}
		}
		if !slices.Equal(played, test.played) {
			t.Errorf("without %s, frames %v played; want %v", name, played, test.played)
		}
	}
}

func TestAThinnedLayerPlaysButIsNotTheOneAskedFor(t *testing.T) {
	r := newRig(t, func(s *scenario.Scenario) { s.Meetings[0].Media.TemporalLayers = 3 })
	v := switching(r)
	v.Notice(at(time.Second), stage.Sender, protocol.LastMileCongested)
	for now := 1100 * ms; now < 6*time.Second; now += 2 * frameTime {
		handUp(v, now, r.frame(stage, now-trunkDelay, false)...)
		r.frame(stage, now, false) // is left out
	}
	f := r.finish(6 * time.Second)
	if *f.AskedLayerShare > 0.05 || *f.FrozenShare.Max > 0 || *f.StageAllShare < 0.5 || f.SwitchMisses != 1 {
		t.Errorf("asked-layer share %v, frozen share %v, stage share %v, %d switches missed", *f.AskedLayerShare, *f.FrozenShare.Max, *f.StageAllShare, f.SwitchMisses)
	}
}
