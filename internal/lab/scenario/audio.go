package scenario

import (
	"trunkline/internal/base/units"
	"trunkline/internal/config/strictyaml"
	"trunkline/protocol"
)

// The rates of a voice whose packets have room for the lab's tag, and are still valid Opus.
const (
	leastAudioRate = 16 * units.Kbps
	mostAudioRate  = 96 * units.Kbps
)

// Audio gives every sender a microphone. The speaker talks, and the others are silent or murmur.
type Audio struct {
	Rate   units.Rate
	Voices int     // the audio slots of each attendee; zero when the meeting has no sound
	Murmur float64 // the share of its time for which each other sender is heard, faintly
}

type audioKeys struct {
	Rate   units.Rate  `yaml:"rate"`
	Voices int         `yaml:"voices"`
	Murmur units.Share `yaml:"murmur"`
}

func defaultAudioKeys() audioKeys { return audioKeys{Rate: 32 * units.Kbps, Voices: 3} }

func (b *builder) audio(at strictyaml.Place, keys audioKeys) Audio {
	if !at.Present() {
		return Audio{}
	}
	b.require(keys.Rate >= leastAudioRate && keys.Rate <= mostAudioRate, at.At("rate"), "must be from %v to %v", leastAudioRate, mostAudioRate)
	b.require(keys.Voices >= 1 && keys.Voices <= protocol.MaxVoices, at.At("voices"), "must be from 1 to %d", protocol.MaxVoices)
	b.require(keys.Murmur <= 0.5, at.At("murmur"), "must be at most 50%%")
	return Audio{Rate: keys.Rate, Voices: keys.Voices, Murmur: float64(keys.Murmur)}
}
