package recording

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

func TestOnlyWhatWouldBeMissedIsAShortfall(t *testing.T) {
	run := func(s Stream, from, to media.Seq) Run {
		return Run{Stream: s, Previous: from, First: from + 1, Last: to + 1, From: time.Duration(from) * time.Millisecond, To: time.Duration(to) * time.Millisecond}
	}
	low, high, other := Stream{Source: 1}, Stream{Source: 1, Layer: protocol.High}, Stream{Source: 2}
	voice, slide := Stream{Track: Voice, Source: 3}, Stream{Track: Screen, Source: 4}
	named := []Run{run(high, 0, 1000), run(NameCard(3, 0, "bea", 1).Stream, 1150, 1150)}
	late := run(voice, 0, 500)
	late.From, late.To = 1400*time.Millisecond, 1900*time.Millisecond
	for name, c := range map[string]struct {
		own    []Run
		theirs Run
		short  bool
	}{
		"a higher layer":     {[]Run{run(low, 0, 1990)}, run(high, 0, 1990), true},
		"a lower layer":      {[]Run{run(high, 0, 1990)}, run(low, 0, 1990), false},
		"another camera":     {[]Run{run(other, 0, 1990)}, run(high, 0, 1990), false},
		"a name, seen late":  {named, run(high, 0, 1600), false},
		"a name instead":     {named, run(high, 0, 1990), true},
		"a slide":            {[]Run{run(other, 0, 1990)}, run(slide, 900, 900), true},
		"another voice":      {[]Run{run(Stream{Track: Voice}, 0, 1990)}, run(voice, 0, 1990), true},
		"a few packets":      {[]Run{run(voice, 0, 900), run(voice, 1000, 1990)}, run(voice, 0, 1990), false},
		"some words":         {[]Run{run(voice, 0, 400), run(voice, 1000, 1990)}, run(voice, 0, 1990), true},
		"the same, but late": {[]Run{late}, run(voice, 0, 500), false},
	} {
		if got := (Manifest{{Window: 5, Runs: c.own}}).Shortfall(Summary{Window: 5, Runs: []Run{c.theirs}}); (len(got) > 0) != c.short {
			t.Errorf("%s: the shortfall is %v", name, got)
		}
	}
}
