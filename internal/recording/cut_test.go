package recording

import (
	"slices"
	"testing"
	"time"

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
	for name, test := range map[string]struct {
		key   time.Duration // of the first screen
		notes []time.Duration
		want  protocol.SourceID
	}{
		"by an earlier release":       {3800 * ms, nil, 1},
		"briefer, by such a release":  {3200 * ms, nil, 1},
		"for one picture":             {3040 * ms, []time.Duration{3000 * ms, 3030 * ms}, 1},
		"whose end was heard of late": {3300 * ms, []time.Duration{3000 * ms, 3700 * ms}, 1},
		"but not if it stays":         {3800 * ms, []time.Duration{3000 * ms}, 2},
		"nor if it ends later":        {3800 * ms, []time.Duration{3000 * ms, 6000 * ms}, 2},
		"nor if it is shared again":   {3800 * ms, []time.Duration{500 * ms, 1000 * ms, 3000 * ms}, 2},
	} {
		first := shot(Stream{Track: Screen, Source: 1}, 0, 40*ms, 0, AtHome)
		first[1].At, first[1].Key = test.key, true
		var notes []Sample
		for i, at := range test.notes {
			notes = append(notes, Share(2, int64(i), i%2 == 0))
			notes[i].At = at
		}
		played := new(memoryCopy).add(first, notes, shot(Stream{Track: Screen, Source: 2}, 3000*ms, 3020*ms, 0, AtHome)).play(t, Forever)
		if last := played[len(played)-1]; last.Source != test.want {
			t.Errorf("%s: it ends with source %d", name, last.Source)
		}
	}
}

// A copy has each picture from whichever recorder gave it first, so the next speaker's may all be from abroad.
func TestTheLastSpeakersKeyframeFromALateRecorderDoesNotFreezeTheNext(t *testing.T) {
	const change, end = 3 * time.Second, 5 * time.Second
	for _, vantages := range [][2]Vantage{{AtHome, AtHome}, {AtHome, Abroad}, {Abroad, AtHome}, {Abroad, Abroad}} {
		for lag := 40 * ms; lag <= changeSpread; lag += 40 * ms {
			for key := change; key < change+lag; key += 20 * ms {
				last := shot(Stream{Source: 1}, 0, change+lag, 0, vantages[0])
				for i := range last {
					last[i].Key = i == 0 || last[i].At == key
				}
				next := shot(Stream{Source: 2}, change, end, 5*ms, vantages[1])
				for i := range next {
					next[i].Key = i == 0
				}
				played := new(memoryCopy).add(last, next).play(t, Forever)
				if final := played[len(played)-1]; final.Source != 2 {
					t.Fatalf("from %v, with a lag of %v and a keyframe at %v, it ends at %v with source %d", vantages, lag, key, final.At, final.Source)
				}
			}
		}
	}
}
