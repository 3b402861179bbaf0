package recording

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"trunkline/protocol"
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
	if len(played) != 650 || played[199].At != 3980*ms || played[200].At != 11*s {
		t.Errorf("it has %d samples, and a gap from %v to %v", len(played), played[199].At, played[200].At)
	}
	if _, duration, _ := c.manifest.Totals(time.Hour); duration != 20*s || c.manifest.Index(time.Hour, Ledger{}).Duration != duration {
		t.Errorf("with a ruling after the last source it lasts %v", duration)
	}
}

func TestACopyThatLacksTheNoteOfAMuteGoesByItsDate(t *testing.T) {
	matter := Matter{"ada", 3}
	c := new(memoryCopy).add([]Sample{matter.Sample(1)}, shot(Stream{Track: Voice, Source: 1}, 0, 20*time.Second, 0, AtHome))
	ledger := Ledger{Start: 1000, History: func([]Matter) []Ruled { return []Ruled{{matter, 5000, true}, {matter, 12000, false}} }}
	for _, gap := range []Gap{{From: 2, To: 12}, {From: 4}} {
		ledger.Lacks = []Gap{gap}
		if got := c.manifest.withheld(ledger); !reflect.DeepEqual(got, Mutes{1: {{4 * time.Second, 11 * time.Second}}}) {
			t.Errorf("lacking %v, it withholds %v", gap, got)
		}
	}
	if proven := c.manifest.ProvenMutes(Info{}, ledger); len(proven) > 0 {
		t.Errorf("it would erase %v", proven)
	}
	ledger.Lacks = []Gap{{From: 14, To: 16}}
	if got := c.manifest.withheld(ledger); len(got) > 0 {
		t.Errorf("with every note of that time, it withholds %v", got)
	}
}

func TestTheDateOfAMuteWithholdsNothingBeyondTheStretchThatIsNamed(t *testing.T) {
	const s = time.Second
	matter := Matter{"ada", 3}
	mute := Ruled{matter, 5000, true} // dated 4 s in
	for name, test := range map[string]struct {
		noted  time.Duration // she stops 0.2 s later
		lacks  []Gap
		silent [][2]time.Duration
	}{
		"it came into force late":       {15 * s, []Gap{{From: 2, To: 6}}, [][2]time.Duration{{4 * s, 6 * s}}},
		"it came after the stop":        {0, []Gap{{From: 2, To: 6}}, [][2]time.Duration{{4 * s, 6 * s}}},
		"a second stretch follows":      {15 * s, []Gap{{From: 2, To: 6}, {From: 8, To: 10}}, [][2]time.Duration{{4 * s, 6 * s}, {8 * s, 10 * s}}},
		"it is noted as a stretch ends": {10500 * ms, []Gap{{From: 2, To: 8}, {From: 6, To: 10}}, [][2]time.Duration{{4 * s, Forever}}},
	} {
		voice, notes := shot(Stream{Track: Voice, Source: 1}, 0, 20*s, 0, AtHome), []Sample{matter.Sample(1)}
		if test.noted != 0 {
			voice, notes = slices.DeleteFunc(voice, func(v Sample) bool { return v.At > test.noted+200*ms }), append(notes, mute.Sample(1))
			notes[1].At = test.noted
		}
		m := new(memoryCopy).add(notes, voice).manifest
		muted := m.withheld(Ledger{Start: 1000, Lacks: test.lacks, History: func([]Matter) []Ruled { return []Ruled{mute} }})
		for _, v := range voice {
			has := func(span [2]time.Duration) bool { return span[0] <= v.At && v.At < span[1] }
			if got := slices.ContainsFunc(muted[1], has); got != slices.ContainsFunc(test.silent, has) {
				t.Errorf("%s: at %v withheld is %v, by %v", name, v.At, got, muted)
				break
			}
		}
	}
}

func mutedFrom4To11(voice ...[]Sample) *memoryCopy {
	matter := Matter{"ada", 3}
	notes := []Sample{matter.Sample(1), Ruled{matter, 6, true}.Sample(1), Ruled{matter, 7, false}.Sample(1)}
	notes[1].At, notes[2].At = 4*time.Second, 11*time.Second
	return new(memoryCopy).add(append(voice, notes)...)
}

func TestASourceThatObeysAMuteLosesNothingAtItsEdges(t *testing.T) {
	voice := slices.DeleteFunc(shot(Stream{Track: Voice, Source: 1}, 0, 20*time.Second, 0, AtHome), func(s Sample) bool { return s.At > 4300*ms && s.At < 10700*ms })
	c := mutedFrom4To11(voice)
	if played, defied := c.play(t, Forever), c.manifest.Mutes(Ledger{}).Defied(c.manifest); len(played) != len(voice) || defied != nil {
		t.Errorf("%d of %d samples are played, and %v would be erased", len(played), len(voice), defied)
	}
}

func TestJustWhatIsNotPlayedIsErasedAndNoMergeBringsItBack(t *testing.T) {
	voices := [][]Sample{shot(Stream{Track: Voice, Source: 1}, 0, 20*time.Second, 0, AtHome), shot(Stream{Track: Voice, Source: 2}, 0, 20*time.Second, 0, AtHome)}
	c := mutedFrom4To11(voices...)
	muted, before := c.manifest.Mutes(Ledger{}), c.play(t, Forever)
	for window := range muted.Defied(c.manifest).All() {
		c.pieces[window], _ = Erasure{muted, Forever, c.manifest.retractions(nil)}.Apply(window, c.pieces[window]) // or play fails
		summary, _ := Summarize(window, c.pieces[window])
		c.manifest.Put(summary)
	}
	c.takeFrom(mutedFrom4To11(voices...))
	stored := 0
	for _, piece := range c.pieces {
		samples, _ := Parse(piece)
		stored += len(slices.DeleteFunc(samples, func(s Sample) bool { return s.Data == nil }))
	}
	if after := c.play(t, Forever); !reflect.DeepEqual(before, after) || stored != len(after) {
		t.Errorf("it played %d samples, plays %d and stores %d", len(before), len(after), stored)
	}
}

func TestOnlyAMuteThatCannotHaveLapsedErases(t *testing.T) {
	m := mutedFrom4To11(shot(Stream{Track: Voice, Source: 1}, 0, 20*time.Second, 0, AtHome)).manifest
	for i, info := range []Info{{Started: time.UnixMilli(5)}, {Started: time.UnixMilli(40_006)}, {Started: time.UnixMilli(40_007)}, {Started: time.UnixMilli(5), Generation: 7}} {
		if defied := m.ProvenMutes(info, Ledger{Lasts: time.Minute}).Defied(m); (defied != nil) != (i < 2) {
			t.Errorf("of %+v, %v would be erased", info, defied)
		}
	}
	for i, info := range []Info{{Started: time.UnixMilli(6)}, {Started: time.UnixMilli(7)}, {Started: time.UnixMilli(5), Generation: 7}} {
		if defied := m.ProvenMutes(info, Ledger{Lasts: time.Second}).Defied(m); (defied != nil) != (i == 0) {
			t.Errorf("of %+v, which outlasts a ruling, %v would be erased", info, defied)
		}
	}
}

func TestNothingIsErasedThatAMissingPieceMayHaveUnmuted(t *testing.T) {
	matter := Matter{"ada", 3}
	mute := Ruled{matter, 200_000, true}
	note := mute.Sample(1)
	note.At = 200 * time.Second
	m := new(memoryCopy).add([]Sample{matter.Sample(1), note}, shot(Stream{Track: Voice, Source: 1}, 190*time.Second, 240*time.Second, 0, AtHome)).manifest
	history := func(rulings ...Ruled) Ledger { return Ledger{History: func([]Matter) []Ruled { return rulings }} }
	later, sentBack := history(Ruled{matter, 210_000, true}), history(mute)
	sentBack.SparesHosts = matter.Topic
	noHost, host := sentBack, sentBack
	noHost.Hosts, host.Hosts = []protocol.SourceID{0}, []protocol.SourceID{0, 1}
	for name, test := range map[string]struct {
		missing int
		ledger  Ledger
		want    Windows
	}{
		"it is the last ruling":             {110, history(mute), Windows{{100, 120}}},
		"there is a later one":              {110, later, Windows{{100, 110}}},
		"the ledger has forgotten it":       {110, Ledger{}, Windows{{100, 110}}},
		"the gap is long before it":         {1, later, Windows{{100, 120}}},
		"it is within the dates' skew":      {90, later, nil},
		"she may have become a host":        {1, sentBack, nil},
		"she has become one":                {1, host, nil},
		"she has not":                       {1, noHost, Windows{{100, 120}}},
		"only stops have followed":          {110, history(mute, Ruled{matter, 210_000, true}), Windows{{100, 120}}},
		"an unmute came long after the gap": {102, history(mute, Ruled{matter, 250_000, false}), Windows{{100, 120}}},
		"an unmute came near the gap":       {110, history(mute, Ruled{matter, 225_000, false}), Windows{{100, 110}}},
	} {
		if got := m.ProvenMutes(Info{Started: time.UnixMilli(0), Missing: Window(test.missing)}, test.ledger).Defied(m); !slices.Equal(got, test.want) {
			t.Errorf("%s: %v would be erased", name, got)
		}
	}
}

func TestARestoreEndsOnlyAStopThatNobodyHearsOfAgain(t *testing.T) {
	free, mute, unmute := Ruled{}, Ruled{Version: 5, Stops: true}, Ruled{Version: 6}
	for name, test := range map[string]struct {
		heard []Ruled // one each 10 s
		want  [2]time.Duration
	}{
		"it was lost":         {[]Ruled{mute, free}, [2]time.Duration{time.Second, 9 * time.Second}},
		"it was beyond a cut": {[]Ruled{mute, free, mute}, [2]time.Duration{time.Second, Forever}},
		"it came later":       {[]Ruled{free, mute, unmute}, [2]time.Duration{11 * time.Second, 19 * time.Second}},
	} {
		var hearings []hearing
		for i, ruling := range test.heard {
			hearings = append(hearings, hearing{ruling, time.Duration(i) * 10 * time.Second})
		}
		if spans := stoppedBy(hearings, []Ruled{mute}); name == "it was lost" && spans[0][1] != Forever {
			t.Errorf("a stop that the ledger's history has ends at %v", spans[0][1])
		}
		if spans := stoppedBy(hearings, nil); len(spans) != 1 || spans[0] != test.want {
			t.Errorf("%s: it is stopped in %v", name, spans)
		}
	}
}

func TestNoMergeBringsBackAnErasedCaption(t *testing.T) {
	item := protocol.Item{Place: protocol.Place{ID: 7}, Language: "en", Text: "Wrong"}
	quoting := func() *memoryCopy { return new(memoryCopy).add([]Sample{CaptionOf(item)}) }
	c := quoting()
	erasure := c.manifest.Erasure(Info{}, Forever, Ledger{Retracted: []protocol.ItemID{item.ID}})
	c.pieces[0], _ = erasure.Apply(0, c.pieces[0]) // or it has no summary
	summary, _ := Summarize(0, c.pieces[0])
	c.manifest.Put(summary)
	c.takeFrom(quoting())
	if listed := c.manifest.Index(Forever, Ledger{}).Captions; erasure.Quotes(c.manifest) || len(c.manifest[0].Runs) != 1 || listed != nil {
		t.Errorf("it has %+v, and lists %v", c.manifest, listed)
	}
}

func TestAMuteFromBeforeTheStartCountsFromThere(t *testing.T) {
	m := mutedFrom4To11(shot(Stream{Track: Voice, Source: 1}, 0, 4500*ms, 0, AtHome)).manifest
	for start, want := range map[uint64]Windows{6: nil, 7: {{0, 3}}} {
		if got := m.Mutes(Ledger{Start: start}).Defied(m); !slices.Equal(got, want) {
			t.Errorf("with a start at version %d, %v are muted", start, got)
		}
	}
}
