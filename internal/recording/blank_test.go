package recording

import (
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
