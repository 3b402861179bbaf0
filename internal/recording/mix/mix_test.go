package mix_test

import (
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/pion/opus"

	"trunkline/internal/lab/known"
	"trunkline/internal/recording"
	"trunkline/internal/recording/mix"
	"trunkline/internal/recording/recordingtest"
)

func pieces(t testing.TB) (all [][]recording.Sample) {
	show := recordingtest.NewShow(t, recordingtest.Span)
	for place := range show.Whole.Pieces {
		piece, _ := show.Piece(t.Context(), "", "", strconv.Itoa(place))
		samples, err := recording.Parse(piece)
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, samples)
	}
	return all
}

// Errors of amplitude.
const halfADecibel, twoDecibels = 0.02, 0.08

func TestEveryVoiceIsHeardAtItsTimeAndOnlyOverlapsAreEncoded(t *testing.T) { listen(t, twoDecibels) }

func TestAVoiceKeepsItsLevelWhereMixingBeginsAndEnds(t *testing.T) {
	pieces(t) // skips without ffmpeg
	known.Bug(t, "bug-a-seam-in-a-recordings-sound", "at 8.00 s", func(t *testing.T) { listen(t, halfADecibel) })
}

// listen allows an error of its own in the first two packets after mixing begins or ends.
func listen(t *testing.T, atSeams float64) {
	const splice = 120 // samples by which the encoder delays a mixed piece, and over which a copied one fades in
	decoder, sound := opus.NewDecoder(), make([]float32, 960)
	var before []recording.Sample
	for place, samples := range pieces(t) {
		if _, copied := mix.Copy(samples); copied != (place != 2 && place != 3) {
			t.Errorf("piece %d is copied: %v", place, copied)
		}
		track := mix.Track(before, samples, "")
		if len(track) != 100 {
			t.Fatalf("piece %d has %d packets", place, len(track))
		}
		for i, packet := range track {
			if count, err := decoder.DecodeToFloat32(packet, sound); err != nil || count != len(sound) {
				t.Fatal(count, err)
			}
			at := 2*float64(place) + 0.02*float64(i)
			most := halfADecibel
			if (place == 2 || place == 4) && i < 2 {
				most = atSeams
			}
			for hertz, span := range map[float64][2]float64{440: {0.5, 7}, 1000: {5, 11}} {
				want, edge := 0.0, min(math.Abs(at-span[0]), math.Abs(at-span[1])) < 0.05
				if at > span[0] && at < span[1] {
					want = 0.375
				}
				if got := recordingtest.Amplitude(sound[splice:], hertz); !edge && math.Abs(got-want) > most {
					t.Errorf("at %.2f s, %v Hz has %.3f, want %v", at, hertz, got, want)
				}
			}
		}
		before = samples
	}
}

func TestAnyPacketsGiveAWholeTrack(t *testing.T) {
	var samples []recording.Sample
	for first := range 256 {
		at := recording.PieceSpan * time.Duration(first) / 255
		for _, data := range [][]byte{nil, {byte(first)}, {byte(first), 0x3f, 7, 7, 7}, {byte(first), 2, 9, 9, 9, 9}} {
			samples = append(samples, recording.Sample{Stream: recording.Stream{Track: recording.Voice}, At: at, Data: data})
		}
	}
	if track := mix.Track(samples, samples, ""); len(track) != 100 {
		t.Errorf("%d packets", len(track))
	}
}

func BenchmarkTwoVoices(b *testing.B) {
	all := pieces(b)
	for b.Loop() {
		mix.Track(all[2], all[3], "")
	}
}
