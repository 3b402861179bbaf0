package feed

import (
	"hash/crc32"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// backupSoundAfter is how long an encoder must have sent no sound before its backup is heard.
const backupSoundAfter = time.Second

// liveliness is how surely an encoder's packets hold sound.
type liveliness uint8

const (
	dead    liveliness = iota // it repeats one packet, or marks its silence
	cycling                   // it repeats a few, as for a steady tone or for silence at a low complexity
	varying
)

// Programme tells an encoder's sound from silence that is not marked as such. Listeners and recorders choose a backup by it.
type Programme struct {
	sums             [32]uint32 // of the last packets that were new; libopus has cycles of up to 18
	next             int
	last             uint32
	changedAt, newAt mono.Time
}

// Note takes the next packet.
func (v *Programme) Note(now mono.Time, opus []byte) {
	sum := crc32.ChecksumIEEE(opus)
	if sum == v.last || codec.IsSilentOpus(opus) {
		return
	}
	v.last, v.changedAt = sum, now
	if !slices.Contains(v.sums[:], sum) {
		v.sums[v.next], v.next, v.newAt = sum, (v.next+1)%len(v.sums), now
	}
}

func (v *Programme) liveliness(now mono.Time) liveliness {
	switch {
	case v.changedAt == 0 || now.Sub(v.changedAt) >= backupSoundAfter:
		return dead
	case now.Sub(v.newAt) >= backupSoundAfter:
		return cycling
	}
	return varying
}

// Yields reports whether its voice, src, stands by for another of the same participant. Of two that are as lively,
// that is heard which goes with the picture on the stage.
func (v *Programme) Yields(now mono.Time, src *Source, theirs *Programme, other *Source, activeSpeaker protocol.SourceID) bool {
	if !src.Voice.Programme || !other.Voice.Programme || other.Participant != src.Participant {
		return false
	}
	onStage := func(voice *Source) bool { return activeSpeaker != 0 && voice.Voice.Camera == activeSpeaker }
	own, rival := v.liveliness(now), theirs.liveliness(now)
	return rival > own || rival == own && own != dead && !onStage(src) && (onStage(other) || other.ID < src.ID)
}
