package mix_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pion/opus"

	"trunkline/internal/recording"
	"trunkline/internal/recording/mix"
	"trunkline/internal/recording/recordingtest"
)

// hum adds a tone to some pieces.
func hum(t *testing.T, pieces [][]recording.Sample, stream recording.Stream, hertz float64, from, to time.Duration) {
	encoder, _ := opus.NewEncoder()
	sound, packet := make([]float32, 960), make([]byte, 1000)
	for at := from; at < to; at += 20 * time.Millisecond {
		for i := range sound {
			sound[i] = float32(0.3 * math.Sin(2*math.Pi*hertz*(at.Seconds()+float64(i)/48000)))
		}
		size, err := encoder.EncodeFloat32(sound, packet)
		if err != nil {
			t.Fatal(err)
		}
		piece := &pieces[recording.WindowOf(at)]
		*piece = append(*piece, recording.Sample{Stream: stream, At: at % recording.PieceSpan, Level: 13, Data: slices.Clone(packet[:size])})
	}
}

func TestATrackHasTheInterpreterOfItsLanguageOverTheQuietenedFloor(t *testing.T) {
	pieces := make([][]recording.Sample, 4)
	hum(t, pieces, recording.Stream{Track: recording.Voice, Source: 1}, 400, 0, 8*time.Second)
	hum(t, pieces, recording.Stream{Track: recording.Interpretation, Source: 2, Language: "ja"}, 900, time.Second, 3800*time.Millisecond)
	alone, under, waiting := [2]float64{0.3, 0}, [2]float64{0.06, 0.3}, [2]float64{0.06, 0}
	for language, wants := range map[string]map[int][2]float64{ // by the packet's number
		"":      {25: alone, 75: alone, 150: alone},
		"pt-BR": {25: alone, 75: alone, 150: alone},
		"ja":    {25: alone, 75: under, 103: under, 150: under, 203: waiting, 250: waiting, 295: alone, 350: alone},
	} {
		decoder, sound := opus.NewDecoder(), make([]float32, 960)
		var before []recording.Sample
		for place, samples := range pieces {
			for i, packet := range mix.Track(before, samples, language) {
				if _, err := decoder.DecodeToFloat32(packet, sound); err != nil {
					t.Fatal(err)
				}
				floor, interpreter := recordingtest.Amplitude(sound, 400), recordingtest.Amplitude(sound, 900)
				if want, checked := wants[100*place+i]; checked && (math.Abs(floor-want[0]) > 0.03 || math.Abs(interpreter-want[1]) > 0.03) {
					t.Errorf("in %q packet %d has the floor at %.2f and the interpreter at %.2f, and not %v", language, 100*place+i, floor, interpreter, want)
				}
			}
			before = samples
		}
	}
}
