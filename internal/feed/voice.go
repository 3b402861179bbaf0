package feed

import (
	"trunkline/internal/base/media"
	"trunkline/protocol"
)

// Voice is what a microphone's home says of it.
type Voice struct {
	// Loudness is how far its holder's speech is above media.Silence, in decibels. It is zero while they do not speak.
	Loudness uint8
	// Began is when that speech began, in Unix milliseconds, and Region is where. The cascade sets them, unless an older relay is on the way.
	Began  uint64
	Region uint8
	// Opened is the RTP timestamp of its first packet since it last rested or was off air, or zero.
	// It tells a recorder how much of that start it lacks.
	Opened uint32
	// Stalled is for how many ticks in all its timestamps have stood still, by its sender's reports.
	Stalled uint32
	// Camera is the one that shares its connection, or zero.
	Camera protocol.SourceID
	// Programme says that it is of an encoder that has a picture too, even one that is withheld.
	Programme bool
	// Measured says that its sender states no level, as encoders do not. It may be music, so masking leaves it out of account.
	Measured bool
	// Screen says that it is the sound of a shared screen. That is treated as Measured, and is nobody's speech.
	Screen bool
	// Language is an interpreter's, for as long as the source lasts. Such a voice is nobody's speech, and no scene takes it off air.
	Language string
	// Timestamp and CameraTimestamps are one instant of capture, on the RTP clocks of the microphone
	// and of those layers of the camera that are Timed.
	Timestamp        uint32
	CameraTimestamps [protocol.LayerCount]uint32
	Timed            media.LayerSet
}
