package synth

import (
	"encoding/binary"
	"time"

	"trunkline/internal/sys/mono"
)

// SoundInterval is the length of one packet of sound.
const SoundInterval = 20 * time.Millisecond

// A packet of sound is one silent Opus frame, with the tag at the end of its padding (RFC 6716, section 3.2.5).
//
//	0xfb 0x41 | length of the padding:8 | 0xff 0xfe | zeros | sender:32 seq:32 spoken:32 captured:64 | checksum:32
const (
	opusHead     = 5
	soundTagSize = 20
)

// Sound says what a microphone's packet is.
type Sound struct {
	Sender   int
	Seq      uint32 // counts the sender's packets from 1, over all of its connections
	Spoken   uint32 // counts those of its turn as the speaker from 1; zero outside one
	Captured mono.Time
}

// Payload returns a packet of 29 to 259 bytes.
func (s Sound) Payload(size int) []byte {
	payload := make([]byte, size-soundTagSize-checksumSize, size)
	copy(payload, []byte{0xfb, 0x41, byte(size - opusHead), 0xff, 0xfe})
	for _, word := range []uint32{uint32(s.Sender), s.Seq, s.Spoken} {
		payload = binary.BigEndian.AppendUint32(payload, word)
	}
	payload = binary.BigEndian.AppendUint64(payload, uint64(s.Captured))
	return binary.BigEndian.AppendUint32(payload, checksum(payload))
}

// ReadSound checks a payload, and returns what it is.
func ReadSound(payload []byte) (Sound, error) {
	end := len(payload) - checksumSize
	if end < opusHead+soundTagSize || checksum(payload[:end]) != binary.BigEndian.Uint32(payload[end:]) {
		return Sound{}, ErrDamaged
	}
	tag := payload[end-soundTagSize:]
	return Sound{
		Sender: int(binary.BigEndian.Uint32(tag)), Seq: binary.BigEndian.Uint32(tag[4:]), Spoken: binary.BigEndian.Uint32(tag[8:]),
		Captured: mono.Time(binary.BigEndian.Uint64(tag[12:])),
	}, nil
}
