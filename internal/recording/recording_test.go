package recording

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

const ms = time.Millisecond

func fixture() []Sample {
	return []Sample{
		{Stream: Stream{Track: Screen, Codec: media.H264, Layer: protocol.High, Source: 7, Incarnation: 2}, At: ms, Seq: 70000, Key: true, Turns: 3, Data: []byte{0, 0, 0, 1, 0x65}},
		{Stream: Stream{Track: Voice, Codec: media.Opus, Source: 8, Incarnation: 1}, At: 20 * ms, Seq: 66000, Previous: 65999, Vantage: CutOff, Level: 30, Data: []byte{0xfc, 1}},
		{Stream: Stream{Track: Caption, Source: 9, Text: "Bonjour à tous", Language: "fr"}, At: 1999 * ms, Seq: 1},
	}
}

func TestAPieceOfFormat1Opens(t *testing.T) {
	stored, err := os.ReadFile("testdata/format-1.piece")
	if err != nil {
		t.Fatal(err)
	}
	for _, piece := range [][]byte{stored, Encode(fixture())} {
		if got, err := Parse(piece); err != nil || !reflect.DeepEqual(got, fixture()) {
			t.Errorf("got %+v, %v", got, err)
		}
	}
}

// Earlier releases read a table as far as its samples go, and must find there what they would have written.
func TestColoursFollowAllThatEarlierReleasesRead(t *testing.T) {
	samples := fixture()
	samples[0].Colour = protocol.ColourSpace{1, 13, 1, 0x20}
	earlier, err := os.ReadFile("testdata/format-1.piece")
	if err != nil || !bytes.Equal(Encode(fixture()), earlier) {
		t.Fatal("a piece with no colours is not as it was, or", err)
	}
	end, _ := HeadSize(earlier)
	piece := Encode(samples)
	if want := slices.Concat(earlier[HeaderSize:end], []byte{1, 0, 1, 13, 1, 0x20}, earlier[end:]); !bytes.Equal(piece[HeaderSize:], want) {
		t.Errorf("after its header it has %v, want %v", piece[HeaderSize:], want)
	}
	if got, err := Parse(piece); err != nil || !reflect.DeepEqual(got, samples) {
		t.Errorf("got %+v, %v", got, err)
	}
	piece[end+1] = byte(len(samples))
	binary.BigEndian.PutUint64(piece[HeaderSize-8:], xxh3.Hash(piece[HeaderSize:end+6]))
	if _, err := Parse(piece); !errors.Is(err, ErrDamaged) {
		t.Errorf("the colour of a sample that it lacks gives %v", err)
	}
}

func TestAnyDamageIsFound(t *testing.T) {
	piece := Encode(fixture())
	for i := range piece {
		flipped := slices.Clone(piece)
		flipped[i] ^= 4
		for _, bad := range [][]byte{flipped, piece[:i]} {
			if _, err := Parse(bad); err == nil {
				t.Fatalf("damage at byte %d went unseen", i)
			}
		}
	}
}

// memoryCopy is a copy with no disk.
type memoryCopy struct {
	manifest Manifest
	pieces   map[int][]byte
}

// add takes samples whose At is on the recording's clock.
func (c *memoryCopy) add(samples ...[]Sample) *memoryCopy {
	windows := map[int][]Sample{}
	for _, s := range slices.Concat(samples...) {
		window := WindowOf(s.At)
		s.At -= StartOf(window)
		windows[window] = append(windows[window], s)
	}
	for _, window := range slices.Sorted(maps.Keys(windows)) {
		c.put(window, windows[window])
	}
	return c
}

func (c *memoryCopy) put(window int, samples []Sample) {
	if c.pieces == nil {
		c.pieces = map[int][]byte{}
	}
	_ = c.manifest.Merge(window, samples, func(s Summary) ([]byte, error) { return c.pieces[s.Window], nil }, func(s Summary, piece []byte) error {
		c.pieces[s.Window] = piece
		c.manifest.Put(s)
		return nil
	})
}

func (c *memoryCopy) takeFrom(other *memoryCopy) (fetched int) {
	for _, theirs := range other.manifest {
		if spans, lacks := c.manifest.Lacks(theirs); lacks {
			samples, _ := Parse(Excerpt(other.pieces[theirs.Window], spans))
			c.put(theirs.Window, samples)
			fetched++
		}
	}
	return fetched
}

func (c *memoryCopy) play(t *testing.T, end time.Duration) (played []Sample) {
	t.Helper()
	var picture Sample
	for _, piece := range c.manifest.Index(end, Ledger{}).Pieces {
		edit, badName := ParseName(piece.Name)
		edited, badEdit := edit.Apply(c.pieces[edit.Window])
		samples, err := Parse(edited)
		if err := errors.Join(badName, badEdit, err); err != nil {
			t.Fatal(err)
		}
		for _, s := range samples {
			s.At += piece.Start
			if s.Track.OnStage() {
				if !s.Key && (s.Stream != picture.Stream || s.Previous != picture.Seq) {
					t.Fatalf("the picture at %v cannot be decoded", s.At)
				}
				picture = s
			}
			played = append(played, s)
		}
	}
	return played
}

// shot is what a recorder takes down between two times, of a stream that has a sample every 20 ms and a keyframe every second.
func shot(stream Stream, from, to, delay time.Duration, vantage Vantage) (samples []Sample) {
	for at := from; at < to; at += 20 * ms {
		seq := media.FirstCycle + media.Seq(at/(20*ms))
		key := stream.Track.OnStage() && at%time.Second == 0
		samples = append(samples, Sample{Stream: stream, At: at + delay, Seq: seq, Previous: seq - 1, Key: key, Vantage: vantage, Data: []byte{1}})
	}
	return samples
}

func TestCopiesWithHolesMakeOneWholeRecording(t *testing.T) {
	const length = 30 * time.Second
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		a, b, delay := new(memoryCopy), new(memoryCopy), time.Duration(random.IntN(150))*ms
		for _, stream := range []Stream{{Track: Camera, Source: 1}, {Track: Voice, Source: 2}} {
			for at := time.Duration(0); at < length; {
				to, who := min(length, at+time.Duration(1+random.IntN(1<<random.IntN(9)))*20*ms), random.IntN(3)
				if who != 0 {
					a.add(shot(stream, at, to, 0, AtHome))
				}
				if who != 1 {
					b.add(shot(stream, at, to, delay, Abroad))
				}
				at = to
			}
		}
		a.takeFrom(b)
		b.takeFrom(a)
		if again := a.takeFrom(b) + b.takeFrom(a); again != 0 {
			t.Fatalf("seed %d: %d pieces were fetched by copies that lack nothing", seed, again)
		}
		for _, c := range []*memoryCopy{a, b} {
			counts := map[Track]media.Seq{}
			for _, s := range c.play(t, time.Hour) {
				if s.Seq != media.FirstCycle+counts[s.Track] {
					t.Fatalf("seed %d: track %d has sample %d in place %d", seed, s.Track, s.Seq-media.FirstCycle, counts[s.Track])
				}
				counts[s.Track]++
			}
			if counts[Camera] != 1500 || counts[Voice] != 1500 {
				t.Fatalf("seed %d: of 1,500 samples each, it has %v", seed, counts)
			}
		}
	}
}

func TestTheStageIsChosenFromCopiesThatDisagree(t *testing.T) {
	const s = time.Second
	ada, small, bob, eve := Stream{Source: 1, Layer: protocol.High}, Stream{Source: 1}, Stream{Source: 2, Layer: protocol.High}, Stream{Source: 3, Layer: protocol.High}
	for name, test := range map[string]struct {
		shots [][]Sample
		want  string // source/layer@start
	}{
		"one saw the change later":     {[][]Sample{shot(ada, 0, 3*s+100*ms, 30*ms, AtHome), shot(bob, 3*s, 6*s, 0, AtHome)}, " 1/2@30ms 2/2@3s"},
		"a low layer only fills gaps":  {[][]Sample{shot(ada, 0, 2500*ms, 0, AtHome), shot(ada, 4*s, 6*s, 0, AtHome), shot(small, 0, 6*s, 50*ms, Abroad)}, " 1/2@0s 1/0@2.05s 1/2@4s"},
		"home's side of a cut":         {[][]Sample{shot(ada, 0, 3*s, 0, AtHome), shot(bob, 3*s, 6*s, 0, AtHome), shot(eve, s, 5*s, 700*ms, Abroad)}, " 1/2@0s 2/2@3s"},
		"the far side of a dark cut":   {[][]Sample{shot(ada, 0, 2*s, 0, AtHome), shot(bob, 5*s, 6*s, 0, AtHome), shot(eve, s, 5*s, 200*ms, Abroad)}, " 1/2@0s 3/2@2.2s 2/2@5s"},
		"a freeze at home in a cut":    {[][]Sample{shot(ada, 0, 2400*ms, 0, AtHome), shot(bob, 3*s, 5*s, 0, AtHome), shot(eve, 2*s, 3*s, 100*ms, CutOff)}, " 1/2@0s 2/2@3s"},
		"a recorder that was cut off":  {[][]Sample{shot(ada, 0, 1200*ms, 0, AtHome), shot(ada, 1200*ms, 4*s, 0, CutOff), shot(bob, s, 5*s, 400*ms, Abroad)}, " 1/2@0s 2/2@1.4s"},
		"a picture that is dated late": {[][]Sample{shot(ada, 0, 1500*ms, 0, AtHome), shot(bob, s, 2500*ms, 490*ms, AtHome), shot(ada, 1500*ms, 1520*ms, 1500*ms, AtHome)}, " 1/2@0s 2/2@1.49s"},
		"a screen of one picture":      {[][]Sample{shot(ada, 0, 2100*ms, 10*ms, AtHome), shot(Stream{Track: Screen, Source: 4}, 2*s, 2020*ms, 30*ms, AtHome)}, " 1/2@10ms 4/0@2.03s"},
	} {
		got, last := "", Stream{}
		for _, picture := range new(memoryCopy).add(test.shots...).play(t, time.Hour) {
			if picture.Stream != last {
				got, last = got+fmt.Sprintf(" %d/%d@%v", picture.Source, picture.Layer, picture.At), picture.Stream
			}
		}
		if got != test.want {
			t.Errorf("%s: the stage is%s, want%s", name, got, test.want)
		}
	}
}

func TestTheIndexLeavesOutAnIntervalAndWhatFollowsTheEnd(t *testing.T) {
	slide := shot(Stream{Track: Screen, Source: 1}, 0, 20*ms, 0, AtHome)
	caption := []Sample{{Stream: Stream{Track: Caption, Text: "Welcome back"}, At: 61 * time.Second, Seq: 1}}
	c := new(memoryCopy).add(slide, caption, shot(Stream{Track: Voice, Source: 2}, time.Minute, 2*time.Minute, 0, AtHome))
	const end = 63 * time.Second
	index, played := c.manifest.Index(end, Ledger{}), c.play(t, end)
	if index.Duration != 5*time.Second || played[len(played)-1].At != 4980*ms {
		t.Errorf("it lasts %v, and its last sample is at %v", index.Duration, played[len(played)-1].At)
	}
	if index.Captions[0].At != 3*time.Second || index.Pieces[2].KeyPiece != 0 {
		t.Errorf("got %+v", index)
	}
}
