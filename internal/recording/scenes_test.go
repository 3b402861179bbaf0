package recording

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

func TestNothingOffAirIsErasedOnceItsSceneMayHaveBeenLost(t *testing.T) {
	type note struct {
		author  uint32
		version uint64
	}
	const third = 20*time.Second - rulingSpread
	for name, c := range map[string]struct {
		notes []note
		want  time.Duration
	}{
		"a recorder is cut off":                  {[]note{{1, 1}, {2, 2}, {1, 1}}, Forever},
		"one begins beyond a cut, which heals":   {[]note{{1, 1}, {1, 2}, {2, 1}, {2, 2}}, Forever},
		"one begins after a restore":             {[]note{{1, 1}, {1, 2}, {2, 1}, {2, 3}}, third},
		"the scene lapses while one is going on": {[]note{{1, 1}, {1, 2}, {1, 0}}, third},
	} {
		var directions []Direction
		for i, n := range c.notes {
			directions = append(directions, Direction{Author: n.author, Version: n.version, at: time.Duration(i) * 10 * time.Second})
		}
		if got := sureUntil(directions); got != c.want {
			t.Errorf("%s: it is sure until %v, want %v", name, got, c.want)
		}
	}
}

// Ada talks for 100 s. The first scene is noted at 20 s and leaves her out, and the next at 60 s puts her on air.
func TestOffAirIsErasedAndWithheldByTheHistoryOfScenes(t *testing.T) {
	const ada, second = 7, time.Second
	started := time.UnixMilli(1e12)
	version := func(at time.Duration) uint64 { return uint64(started.Add(at).UnixMilli()) }
	pin := func(who string) []byte {
		return []byte(media.PinOfScene(&protocol.Scene{Layout: protocol.SpeakerLayout, People: []string{who}}).Encode())
	}
	first, next := Chosen{version(20 * second), pin("bo"), version(60 * second)}, Chosen{version(60 * second), pin("ada"), 0}
	notes := map[int]Sample{
		0:  Billing(ada, media.Microphone, false, "ada", 0),
		10: (&Direction{Author: 1, Version: first.Version, Pin: first.Pin}).Sample(),
		30: (&Direction{Author: 1, Version: next.Version, Pin: next.Pin}).Sample(),
	}
	for name, c := range map[string]struct {
		missing, unnoted Windows
		history          []Chosen
		erased, withheld Windows
	}{
		"an early piece is lost":      {Window(2), nil, []Chosen{first, next}, Windows{{10, 30}}, Windows{{10, 30}}},
		"one is lost far from an end": {Window(15), nil, []Chosen{first, next}, Windows{{10, 15}, {16, 30}}, Windows{{10, 15}, {16, 30}}},
		"one may have an earlier end": {Window(27), nil, []Chosen{first, next}, Windows{{10, 27}}, Windows{{10, 27}, {28, 30}}},
		"the end's note is lost":      {Window(30), nil, []Chosen{first, next}, Windows{{10, 25}}, Windows{{10, 30}, {31, 50}}},
		"a restore has lost it":       {Window(2), nil, nil, nil, Windows{{10, 30}}},
		"no note has come yet":        {nil, Windows{{5, 50}}, []Chosen{first, next}, nil, Windows{{10, 30}}},
	} {
		var m Manifest
		for window := range (Windows{{0, 50}}).Without(c.missing).All() {
			samples := []Sample{{Stream: Stream{Track: Voice, Source: ada}, At: second / 2, Seq: media.Seq(2*window + 1), Data: []byte{1}}}
			samples = append(samples, Sample{Stream: samples[0].Stream, At: 3 * second / 2, Seq: samples[0].Seq + 1, Previous: samples[0].Seq, Data: []byte{1}})
			if note, has := notes[window]; has && !c.unnoted.Has(window) {
				samples = append([]Sample{note}, samples...)
			}
			s, err := Summarize(window, Encode(samples))
			if err != nil {
				t.Fatal(err)
			}
			m.Put(s)
		}
		ledger := Ledger{Start: version(0), Lasts: time.Hour, Lacks: c.missing.With(c.unnoted).Gaps(), Scenes: func() []Chosen { return slices.Clone(c.history) }}
		if got := m.ProvenMutes(Info{Started: started, Missing: c.missing}, ledger).Defied(m); !slices.Equal(got, c.erased) {
			t.Errorf("%s: it erases in %v, want %v", name, got, c.erased)
		}
		if ledger.Lasts = time.Second; c.missing != nil {
			if got := m.ProvenMutes(Info{Started: started.Add(time.Hour), Missing: c.missing}, ledger).Defied(m); got != nil {
				t.Errorf("%s: a scene that may have lapsed erases in %v", name, got)
			}
		}
		if got := m.withheld(ledger).Defied(m); !slices.Equal(got, c.withheld) {
			t.Errorf("%s: it withholds in %v, want %v", name, got, c.withheld)
		}
	}
}
