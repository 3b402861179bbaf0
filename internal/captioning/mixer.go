package captioning

import (
	"encoding/binary"
	"maps"
	"math"
	"sync"

	"github.com/pion/opus"

	"trunkline/client"
	"trunkline/protocol"
)

// Lengths are in samples.
const (
	// SampleRate is that of the sound which a recogniser gets.
	SampleRate = 16000
	rtpRate    = 48000
	// A voice starts lead ahead of what is written, which absorbs jitter. One that falls behind, or gets mostLead ahead, starts again.
	lead, mostLead = SampleRate * 3 / 10, 2 * SampleRate
	longestPacket  = SampleRate * 120 / 1000
	// forgetAfter is how long a silent voice keeps its decoder.
	forgetAfter = 60 * SampleRate
)

// mixer decodes voices, and adds them up on one timeline. Any goroutine may call it.
type mixer struct {
	mu      sync.Mutex
	voices  map[protocol.SourceID]*voice
	written int
	ahead   []int32 // from written on
}

type voice struct {
	decoder opus.Decoder
	// Its last packet had this timestamp, and began at this sample.
	timestamp uint32
	at        int
}

// add leaves out a packet that cannot be decoded, as if it were lost.
func (m *mixer) add(sound client.Sound) {
	m.mu.Lock()
	defer m.mu.Unlock()
	v := m.voices[sound.Source]
	if v == nil {
		v = &voice{at: -1, timestamp: sound.Timestamp}
		v.decoder, _ = opus.NewDecoderWithOutput(SampleRate, 1) // only another rate fails
		m.voices[sound.Source] = v
	}
	v.at, v.timestamp = v.at+int(int32(sound.Timestamp-v.timestamp))/(rtpRate/SampleRate), sound.Timestamp
	if v.at < m.written || v.at > m.written+mostLead {
		v.at = m.written + lead
	}
	var samples [longestPacket]int16
	count, err := v.decoder.DecodeToInt16(sound.Data, samples[:])
	if err != nil {
		return
	}
	start := v.at - m.written
	m.reach(start + count)
	for i, sample := range samples[:count] {
		m.ahead[start+i] += int32(sample)
	}
}

func (m *mixer) reach(length int) {
	m.ahead = append(m.ahead, make([]int32, max(0, length-len(m.ahead)))...)
}

// takeUpTo returns the samples before one, as 16-bit little-endian numbers.
func (m *mixer) takeUpTo(end int) (pcm []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	count := end - m.written
	m.reach(count)
	for _, sum := range m.ahead[:count] {
		pcm = binary.LittleEndian.AppendUint16(pcm, uint16(min(max(sum, math.MinInt16), math.MaxInt16)))
	}
	m.written, m.ahead = end, m.ahead[count:]
	maps.DeleteFunc(m.voices, func(_ protocol.SourceID, v *voice) bool { return v.at < end-forgetAfter })
	return pcm
}
