package recording

import (
	"slices"
	"testing"
	"time"
)

func TestABlankEndsOnlyAPictureThatTheAudienceLost(t *testing.T) {
	const s = time.Second
	slide, camera := shot(Stream{Track: Screen, Source: 1}, 0, 20*ms, 0, AtHome), shot(Stream{Source: 1}, 0, 900*ms, 0, Abroad)
	blank := func(at time.Duration, vantage Vantage) []Sample {
		b := BlankAfter(slide[0])
		b.At, b.Vantage = at, vantage
		return []Sample{b}
	}
	matter := Matter{Name: "sam"}
	for name, test := range map[string]struct {
		shots [][]Sample
		ends  bool
	}{
		"a slide":                      {[][]Sample{slide, blank(3*s, Abroad)}, true},
		"long after a host's ruling":   {[][]Sample{slide, {matter.Sample(1), Ruled{matter, 1, true}.Sample(9)}, blank(5*s, AtHome)}, true},
		"a cluster of one":             {[][]Sample{shot(slide[0].Stream, 0, 20*ms, 0, CutOff), blank(3*s, CutOff)}, true},
		"a recorder that was cut off":  {[][]Sample{slide, blank(3*s, CutOff)}, false},
		"a camera that another had":    {[][]Sample{camera, blank(300*ms, AtHome)}, false},
		"another had one more picture": {[][]Sample{camera, blank(870*ms, AtHome)}, false},
		"another's slide has come":     {[][]Sample{slide, shot(Stream{Track: Screen, Source: 2}, 0, 20*ms, 2*s, AtHome), blank(3*s, AtHome)}, false},
	} {
		played := new(memoryCopy).add(test.shots...).play(t, time.Hour)
		if got := played[len(played)-1].Blank(); got != test.ends {
			t.Errorf("%s: the stage ends blank: %v", name, got)
		}
	}
}

func TestANameTakesTheStageFromACameraAndNotFromASlide(t *testing.T) {
	card := NameCard(7, 0, "Bea", 50)
	card.At = time.Second
	for name, test := range map[string]struct {
		shots [][]Sample
		want  string
	}{
		"another recorder had more of the camera": {[][]Sample{shot(Stream{Source: 1}, 0, 1200*ms, 0, Abroad)}, "Bea"},
		"it is the first":                         {nil, "Bea"},
		"its recorder had yet to see a slide":     {[][]Sample{{Share(2, 1, true)}, shot(Stream{Track: Screen, Source: 2}, 0, 20*ms, 900*ms, AtHome)}, ""},
	} {
		played := new(memoryCopy).add(append(test.shots, []Sample{card})...).play(t, time.Hour)
		if got := played[len(played)-1].Name(); got != test.want {
			t.Errorf("%s: the stage ends with the name %q", name, got)
		}
	}
}

func TestASlideThatWasTakenDownBeyondACutEndsWithTheRuling(t *testing.T) {
	const s = time.Second
	matter := Matter{Name: "sam"}
	ruling := Ruled{matter, 1, true}.Sample(9)
	ruling.At = 3500 * ms
	voice := shot(Stream{Track: Voice, Source: 3}, 0, 20*s, 0, AtHome)
	for name, test := range map[string]struct {
		shots   [][]Sample
		blankAt []time.Duration
	}{
		"it rests":                 {[][]Sample{shot(Stream{Track: Screen, Source: 1}, 0, 20*ms, 0, AtHome)}, []time.Duration{4500 * ms}},
		"it moves":                 {[][]Sample{shot(Stream{Track: Screen, Source: 1}, 0, 20*s, 0, AtHome)}, []time.Duration{3500 * ms}},
		"it is another's":          {[][]Sample{shot(Stream{Track: Screen, Source: 2}, 0, 20*ms, 0, AtHome)}, nil},
		"another's has come since": {[][]Sample{shot(Stream{Track: Screen, Source: 1}, 0, 20*ms, 0, AtHome), shot(Stream{Source: 2}, 4*s, 9*s, 0, AtHome)}, nil},
	} {
		var got []time.Duration
		for _, sample := range new(memoryCopy).add(append(test.shots, voice, []Sample{matter.Sample(1), ruling})...).play(t, time.Hour) {
			if sample.Blank() || got != nil && sample.Track.OnStage() {
				got = append(got, sample.At)
			}
		}
		if !slices.Equal(got, test.blankAt) {
			t.Errorf("%s: the blank and the pictures after it are at %v", name, got)
		}
	}
}
