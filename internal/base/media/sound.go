package media

// Level is how loud a sound is, in decibels below full scale (RFC 6464): 0 is the loudest.
type Level uint8

// Silence is the lowest Level.
const Silence Level = 127

// Between relays a microphone's payload starts with one byte of its own, which is sealed with the
// rest: whether the packet opens a spell of sound, and its Level.
const opensSpell = 0x80

// Sound is a microphone's packet.
type Sound struct {
	Level Level
	// Opens says that the packets before it were held back as silence.
	Opens bool
	Opus  []byte
}

// Append appends s to b, as a Packet's payload.
func (s Sound) Append(b []byte) []byte {
	first := byte(s.Level)
	if s.Opens {
		first |= opensSpell
	}
	return append(append(b, first), s.Opus...)
}

// ParseSound reads a Packet's payload. It reports false for one with no Opus in it.
func ParseSound(payload []byte) (Sound, bool) {
	if len(payload) < 2 {
		return Sound{}, false
	}
	return Sound{Level: Level(payload[0]) & Silence, Opens: payload[0]&opensSpell != 0, Opus: payload[1:]}, true
}
