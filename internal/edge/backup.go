package edge

import (
	"hash/crc32"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// backupSoundAfter is how long an encoder must have sent no sound before its backup is heard.
const backupSoundAfter = time.Second

// standsBy reports whether a voice is a backup's, whose programme is being heard from another encoder of the same participant.
func (src *source) standsBy(now mono.Time) bool {
	return src.Voice.Programme && slices.ContainsFunc(src.meeting.listed, func(other *source) bool {
		return other.Participant == src.Participant && other.Voice.Programme && !other.Unreachable && other.voice.varies(now) &&
			(other.isHeardBefore(src) || !src.voice.varies(now))
	})
}

// variety tells sound from silence that is not marked as such, for which an encoder repeats a few packets.
type variety struct {
	sums     [32]uint32 // of the last that were new; libopus has cycles of up to 18
	next     int
	variedAt mono.Time
}

func (v *variety) note(now mono.Time, opus []byte) {
	if sum := crc32.ChecksumIEEE(opus); !slices.Contains(v.sums[:], sum) {
		v.sums[v.next], v.next, v.variedAt = sum, (v.next+1)%len(v.sums), now
	}
}

func (v *variety) varies(now mono.Time) bool {
	return v.variedAt != 0 && now.Sub(v.variedAt) < backupSoundAfter
}

// isHeardBefore puts first the voice that goes with the picture on the stage.
func (src *source) isHeardBefore(other *source) bool {
	floor := src.meeting.floor
	onStage := func(voice *source) bool { return floor != 0 && voice.Voice.Camera == floor }
	return !onStage(other) && (onStage(src) || src.ID < other.ID)
}
