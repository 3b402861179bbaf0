package mixer

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/pion/opus"

	"trunkline/protocol"
)

// hum adds a tone for a span.
func hum(t *testing.T, m *Mixer, source protocol.Source, hertz float64, from, to time.Duration) {
	encoder, _ := opus.NewEncoder()
	samples, packet := make([]float32, rtpRate/50), make([]byte, 1000)
	for at := from; at < to; at += 20 * time.Millisecond {
		for i := range samples {
			samples[i] = float32(0.3 * math.Sin(2*math.Pi*hertz*(at.Seconds()+float64(i)/rtpRate)))
		}
		size, err := encoder.EncodeFloat32(samples, packet)
		if err != nil {
			t.Fatal(err)
		}
		m.Add(source, uint32(at.Milliseconds()*48), packet[:size], Window{at, at, at})
	}
}

func amplitude(pcm []byte, hertz float64) float64 {
	var sine, cosine float64
	for i := range len(pcm) / 2 {
		s, c := math.Sincos(2 * math.Pi * hertz * float64(i) / rtpRate)
		sample := float64(int16(binary.LittleEndian.Uint16(pcm[2*i:]))) / math.MaxInt16
		sine, cosine = sine+s*sample, cosine+c*sample
	}
	return 4 * math.Hypot(sine, cosine) / float64(len(pcm))
}

func TestTheFloorIsQuietenedWhileAnInterpreterSpeaks(t *testing.T) {
	m := New(rtpRate, 1)
	hum(t, m, protocol.Source{ID: 1}, 400, 0, 5*time.Second)
	hum(t, m, protocol.Source{ID: 2, Language: "ja"}, 900, time.Second, 2*time.Second)
	for second, want := range [][2]float64{{0.3, 0}, {0.06, 0.3}, {0.06, 0}, {}, {0.3, 0}} {
		m.TakeUpTo(time.Duration(second)*time.Second + time.Second/2)
		pcm := m.TakeUpTo(time.Duration(second+1) * time.Second)
		floor, interpreter := amplitude(pcm, 400), amplitude(pcm, 900)
		if want[0] != 0 && (math.Abs(floor-want[0]) > 0.02 || math.Abs(interpreter-want[1]) > 0.02) {
			t.Errorf("in second %d the floor is at %.2f and the interpreter at %.2f, and not at %v", second, floor, interpreter, want)
		}
	}
}
