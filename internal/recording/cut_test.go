package recording

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

func TestAStillSlideOutlastsWhatALateRecorderTookOfTheLastSource(t *testing.T) {
	const s = time.Second
	slide := func(vantage Vantage) []Sample {
		return shot(Stream{Track: Screen, Source: 2}, 3*s, 3*s+20*ms, 5*ms, vantage)
	}
	moving := func(track Track, until time.Duration, keysAt ...time.Duration) []Sample {
		samples := shot(Stream{Track: track, Source: 1}, 0, until, 0, AtHome)
		for i := range samples {
			samples[i].Key = i == 0 || slices.Contains(keysAt, samples[i].At)
		}
		return samples
	}
	for name, test := range map[string]struct {
		shots [][]Sample
		want  []protocol.SourceID
	}{
		"a screen's last frames":    {[][]Sample{moving(Screen, 3100*ms), slide(AtHome)}, []protocol.SourceID{1, 2}},
		"a screen's keyframe":       {[][]Sample{moving(Screen, 3100*ms, 3040*ms), slide(AtHome)}, []protocol.SourceID{1, 2}},
		"a camera's keyframe":       {[][]Sample{moving(Camera, 3100*ms, 3040*ms), slide(Abroad)}, []protocol.SourceID{1, 2}},
		"a recorder that paused":    {[][]Sample{moving(Camera, 5*s, 4*s), slide(AtHome)}, []protocol.SourceID{1, 2}},
		"a still screen's keyframe": {[][]Sample{append(moving(Screen, 20*ms), moving(Screen, 3060*ms, 3040*ms)[152]), slide(AtHome)}, []protocol.SourceID{1, 2}},
		"a slide that went":         {[][]Sample{moving(Camera, 3*s), slide(AtHome), shot(Stream{Source: 1}, 5*s, 6*s, 0, AtHome)}, []protocol.SourceID{1, 2, 1}},
		"one that went at once":     {[][]Sample{moving(Camera, 20*s, 3200*ms), slide(AtHome)}, []protocol.SourceID{1, 2, 1}},
		"a slide beyond a cut":      {[][]Sample{moving(Camera, 5*s), slide(CutOff)}, []protocol.SourceID{1}},
	} {
		var got []protocol.SourceID
		for _, sample := range new(memoryCopy).add(test.shots...).play(t, Forever) {
			got = append(got, sample.Source)
		}
		if got := slices.Compact(got); !slices.Equal(got, test.want) {
			t.Errorf("%s: the stage has %v", name, got)
		}
	}
}

func TestASlideReturnsAfterAScreenThatWasSharedForAMoment(t *testing.T) {
	known.Bug(t, "bug-a-brief-share-stays-in-a-recording", "it ends with", func(t *testing.T) {
		first := shot(Stream{Track: Screen, Source: 1}, 0, 40*ms, 0, AtHome)
		first[1].At, first[1].Key = 3800*ms, true
		played := new(memoryCopy).add(first, shot(Stream{Track: Screen, Source: 2}, 3000*ms, 3020*ms, 0, AtHome)).play(t, Forever)
		if last := played[len(played)-1]; last.Source != 1 {
			t.Errorf("it ends with source %d", last.Source)
		}
	})
}
