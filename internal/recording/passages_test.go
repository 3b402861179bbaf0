package recording

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/media"
)

func TestCutsAreWidenedJoinedAndStored(t *testing.T) {
	cuts, err := CutsOf([]Gap{{From: 9000.1}, {To: 0.1}, {From: 7, To: 9}, {From: 3.9, To: 6}})
	if want := (Windows{{0, 5}, {4500, endless}}); err != nil || !reflect.DeepEqual(cuts, want) {
		t.Fatalf("got %v, %v", cuts, err)
	}
	const stored = "\x01\x00\x05\x8f\x23\x00"
	if cuts.Pack() != stored || !reflect.DeepEqual(UnpackCuts(stored), cuts) || !UnpackCuts("\x02").Has(7) || !UnpackCuts(stored[:4]).Has(7) {
		t.Errorf("%v is stored as %q", cuts, cuts.Pack())
	}
	var many []Gap
	for i := range MaxCuts + 1 {
		many = append(many, Gap{From: float64(1000 * i), To: float64(1000*i + 500)})
	}
	for _, bad := range [][]Gap{{{From: -1}}, {{From: 4, To: 4}}, {{From: 4, To: -2}}, {{From: 1e300}}, many} {
		if cuts, err := CutsOf(bad); err == nil {
			t.Errorf("%v gives %v", bad, cuts)
		}
	}
	if most := mustCut(t, many[:MaxCuts]...); len(most.Pack()) > 128 {
		t.Errorf("the most cuts take %d bytes", len(most.Pack()))
	}
}

func mustCut(t *testing.T, passages ...Gap) Windows {
	t.Helper()
	cuts, err := CutsOf(passages)
	if err != nil {
		t.Fatal(err)
	}
	return cuts
}

// sparse has a keyframe every so many seconds, half way through one.
func sparse(stream Stream, length, every time.Duration) []Sample {
	samples := shot(stream, 0, length, 0, AtHome)
	for i := range samples {
		samples[i].Key = i == 0 || samples[i].At%every == 500*ms
	}
	return samples
}

// playWithout gives samples on the recording's clock.
func (c *memoryCopy) playWithout(t *testing.T, cuts Windows) (index *Index, played []Sample) {
	index = c.manifest.IndexWithout(cuts, Forever, Ledger{})
	for _, piece := range index.Pieces {
		edit, _ := ParseName(piece.Name)
		edited, err := edit.Apply(c.pieces[edit.Window])
		samples, _ := Parse(edited)
		if err != nil || edit.Betrays(cuts, edited) {
			t.Fatalf("with the cuts %v, the piece of window %d is refused: %v", cuts, edit.Window, err)
		}
		for _, s := range samples {
			s.At += StartOf(edit.Window)
			played = append(played, s)
		}
	}
	return index, played
}

func TestNothingOfACutIsPlayedAndAllElseIsThatCanBeDecoded(t *testing.T) {
	const length = 60 * time.Second
	var notes []Sample
	for at := time.Duration(0); at < length; at += 3 * time.Second {
		notes = append(notes, Sample{Stream: Stream{Track: Caption, Source: 9, Incarnation: uint32(at / time.Second), Text: at.String()}, At: at, Seq: 1})
	}
	all := slices.Concat(sparse(Stream{Track: Screen, Source: 1}, length, 7*time.Second), sparse(Stream{Track: Face, Source: 2}, length, 5*time.Second),
		shot(Stream{Track: Voice, Codec: media.Opus, Source: 3}, 0, length, 0, AtHome), notes)
	slices.SortStableFunc(all, inOrder)
	c := new(memoryCopy).add(all)
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var cuts Windows
		for range 1 + random.IntN(4) {
			from := random.IntN(30)
			cuts = cuts.With(Windows{{from, from + 1 + random.IntN(5)}})
		}
		var want []Sample
		broken := map[Stream]bool{}
		for _, s := range all {
			window := WindowOf(s.At)
			broken[s.Stream] = s.Track.IsPicture() && (cuts.Has(window) || broken[s.Stream] && !s.Key)
			if !cuts.Has(window) && !broken[s.Stream] && (s.Track != Caption || !cuts.Quoted().Has(window)) {
				want = append(want, s)
			}
		}
		index, played := c.playWithout(t, cuts)
		blanks := len(played)
		played = slices.DeleteFunc(played, func(s Sample) bool { return s.Blank() })
		blanks -= len(played)
		captions := slices.DeleteFunc(slices.Clone(want), func(s Sample) bool { return s.Track != Caption })
		resumptions := len(slices.DeleteFunc(slices.Clone(cuts), func(r [2]int) bool { return r[1] >= 30 }))
		if !reflect.DeepEqual(played, want) || len(index.Captions) != len(captions) || blanks != resumptions || index.Duration+index.CutOut != length {
			t.Fatalf("the cuts %v leave %d samples, %d captions, %d blanks and %v, for %d, %d and %d", cuts, len(played), len(index.Captions), blanks, index.Duration, len(want), len(captions), resumptions)
		}
	}
}

func TestACutKeepsASlideThatRestsAndTheSpeakerWhoGoesOn(t *testing.T) {
	chapter := func(at time.Duration, name string) Sample {
		return Sample{Stream: Stream{Track: Chapter, Source: 3, Text: name}, At: at, Seq: 1}
	}
	slides := Stream{Track: Screen, Source: 1}
	c := new(memoryCopy).add(shot(slides, 0, time.Second, 0, AtHome), shot(slides, 13*time.Second, 14*time.Second, 0, AtHome), shot(slides, 19*time.Second, 20*time.Second, 0, AtHome),
		shot(Stream{Track: Voice, Source: 3}, 0, 20*time.Second, 0, AtHome), []Sample{chapter(0, "Ada"), chapter(4*time.Second, "Crew"), chapter(7*time.Second, "Gil")})
	index, _ := c.playWithout(t, mustCut(t, Gap{From: 4, To: 8}, Gap{From: 12, To: 16}))
	if want := []Note{{Text: "Ada"}, {At: 4 * time.Second, Text: "Gil"}}; !reflect.DeepEqual(index.Chapters, want) {
		t.Errorf("the chapters are %+v", index.Chapters)
	}
	if want := []Blackout{{At: 8, Seconds: 3, Resumes: 16, Keyframe: 12}}; !reflect.DeepEqual(index.Blackouts, want) || index.Pieces[2].KeyPiece != 0 {
		t.Errorf("the blackouts are %+v, and the pieces %+v", index.Blackouts, index.Pieces)
	}
}
