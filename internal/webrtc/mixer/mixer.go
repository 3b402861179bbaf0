// Package mixer decodes live voices, and adds them up on one timeline.
package mixer

import (
	"encoding/binary"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/pion/opus"

	"trunkline/internal/webrtc/ducking"
	"trunkline/protocol"
)

const (
	rtpRate       = 48000
	longestPacket = 120 * time.Millisecond
	// forgetAfter is how long a silent voice keeps its decoder.
	forgetAfter = time.Minute
	// An interpreter speaks while any sample is above this, which is 40 dB below full scale.
	audible = math.MaxInt16 / 100
)

// Mixer may be called from any goroutine. Its positions are in samples of one channel.
type Mixer struct {
	rate, channels int

	mu      sync.Mutex
	voices  map[protocol.SourceID]*voice
	taken   int
	ahead   []sum // from taken on
	ducker  *ducking.Ducker
	decoded []int16
}

// sum is one sample of all voices.
type sum struct{ floor, interpreters int32 }

type voice struct {
	decoder opus.Decoder
	// Its last packet had this timestamp, and began at this position.
	timestamp uint32
	at        int
}

// Window is where a packet may begin. It follows on from its voice's last if that is in the window, and otherwise goes at Best.
type Window struct{ Earliest, Best, Latest time.Duration }

// New takes one of Opus's rates, and one channel or two.
func New(rate, channels int) *Mixer {
	m := &Mixer{rate: rate, channels: channels, voices: map[protocol.SourceID]*voice{}, ducker: ducking.New(rate * channels)}
	m.decoded = make([]int16, m.samples(longestPacket)*channels)
	return m
}

func (m *Mixer) samples(span time.Duration) int {
	return int(span.Microseconds()) * (m.rate / 1000) / 1000
}

// Taken is how far TakeUpTo has got.
func (m *Mixer) Taken() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Duration(m.taken*1000/(m.rate/1000)) * time.Microsecond
}

// Add leaves out a packet that is too late or cannot be decoded, as if it were lost. An interpreter quietens the rest.
func (m *Mixer) Add(source protocol.Source, timestamp uint32, packet []byte, within Window) {
	m.mu.Lock()
	defer m.mu.Unlock()
	v := m.voices[source.ID]
	if v == nil {
		v = &voice{at: m.samples(within.Best), timestamp: timestamp}
		v.decoder, _ = opus.NewDecoderWithOutput(m.rate, m.channels) // only other numbers fail
		m.voices[source.ID] = v
	}
	v.at, v.timestamp = v.at+int(int32(timestamp-v.timestamp))/(rtpRate/m.rate), timestamp
	if v.at < m.samples(within.Earliest) || v.at > m.samples(within.Latest) {
		v.at = m.samples(within.Best)
	}
	count, err := v.decoder.DecodeToInt16(packet, m.decoded)
	if err != nil || v.at < m.taken {
		return
	}
	start, sound := (v.at-m.taken)*m.channels, m.decoded[:count*m.channels]
	m.reach(start + len(sound))
	for i, sample := range sound {
		if source.Language != "" {
			m.ahead[start+i].interpreters += int32(sample)
		} else {
			m.ahead[start+i].floor += int32(sample)
		}
	}
}

func (m *Mixer) reach(length int) {
	m.ahead = append(m.ahead, make([]sum, max(0, length-len(m.ahead)))...)
}

// TakeUpTo returns the sound since the last call, as 16-bit little-endian numbers.
func (m *Mixer) TakeUpTo(at time.Duration) (pcm []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	end := m.samples(at)
	count := (end - m.taken) * m.channels
	m.reach(count)
	for _, s := range m.ahead[:count] {
		all := s.interpreters + int32(float32(s.floor)*m.ducker.Next(s.interpreters > audible))
		pcm = binary.LittleEndian.AppendUint16(pcm, uint16(min(max(all, math.MinInt16), math.MaxInt16)))
	}
	m.taken, m.ahead = end, m.ahead[count:]
	maps.DeleteFunc(m.voices, func(_ protocol.SourceID, v *voice) bool { return v.at < end-m.samples(forgetAfter) })
	return pcm
}
