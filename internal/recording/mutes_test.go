package recording

import (
	"testing"
	"time"
)

func TestAMuteLastsFromItsFirstHearingToThatOfALaterRuling(t *testing.T) {
	const s = time.Second
	short, full := Matter{"ada", 3}, Matter{"issuer|ada", 3}
	heard := func(at time.Duration, relay uint32, r Ruled) []Sample {
		sample := r.Sample(relay)
		sample.At = at
		return []Sample{sample}
	}
	c := new(memoryCopy).add([]Sample{short.Sample(1), full.Sample(1)}, shot(Stream{Track: Voice, Source: 1}, 0, 20*s, 0, AtHome),
		heard(2*s, 1, Ruled{Matter{"ada", 4}, 5, true}), // of her camera
		heard(4*s, 1, Ruled{short, 6, true}), heard(11*s, 1, Ruled{full, 7, false}),
		heard(14*s, 2, Ruled{short, 6, true}), // late, beyond a cut
		heard(30*s, 2, Ruled{full, 7, false}))
	played := c.play(t, time.Hour)
	if len(played) != 750 || played[249].At != 4980*ms || played[250].At != 10*s {
		t.Errorf("it has %d samples, and a gap from %v to %v", len(played), played[249].At, played[250].At)
	}
	if _, duration, _ := c.manifest.Totals(time.Hour); duration != 20*s || c.manifest.Index(time.Hour).Duration != duration {
		t.Errorf("with a ruling after the last source it lasts %v", duration)
	}
}
