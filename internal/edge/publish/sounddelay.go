package publish

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A sender's pictures may reach its home later than the sound that was captured with them. A listener can delay a voice
// only by stretching it, which takes a second or two of each turn. So the home delays it, once for everybody.
const (
	// soundLead is how much earlier sound may leave, since it waits longer than a picture in a player.
	soundLead = 50 * time.Millisecond
	// mostSoundDelay keeps a conversation possible, whatever a camera does.
	mostSoundDelay = 500 * time.Millisecond
	// A transit falls at once, and rises by at most the time that has passed over transitCreep.
	transitCreep = 8
)

// transit is the least time that a stream's packets have lately taken from capture to the home. It includes
// the offset between the sender's clock and the relay's, so only a difference of two means anything.
type transit struct {
	least time.Duration
	at    mono.Time // zero while it is unknown
}

func (t *transit) note(now, reportAt mono.Time, clock senderClock, timestamp uint32, rate int64) {
	if clock.ntp == 0 {
		return
	}
	reported := time.Duration(clock.ntp>>32)*time.Second + time.Duration(clock.ntp&(1<<32-1))*time.Second>>32
	sample := time.Duration(now) - reported - time.Duration(int32(timestamp-clock.timestamp))*time.Second/time.Duration(rate)
	if t.at != 0 && reportAt != 0 { // a packet that seems quicker than its report is of a burst, which the report did not foresee
		sample = max(sample, min(t.least, time.Duration(reportAt)-reported))
	}
	if t.at != 0 {
		sample = min(sample, t.least+now.Sub(t.at)/transitCreep)
	}
	t.least, t.at = sample, now
}

// soundDelay is how long a microphone's packets wait for its camera's.
func (pub *Publisher) soundDelay(microphone *track) time.Duration {
	for _, t := range pub.tracks {
		if !t.announced || t.source.Kind != media.Camera {
			continue
		}
		if sound, picture := microphone.layers[protocol.Low].transit, t.layers[protocol.Low].transit; sound.at != 0 && picture.at != 0 {
			return min(max(picture.least-sound.least-soundLead, 0), mostSoundDelay)
		}
	}
	return 0
}

// delaySound puts a packet through the microphone's gate once it has waited for its picture.
func (m *microphone) delaySound(now mono.Time, h heldSound) {
	t := m.track
	if len(m.delayed) == 0 && t.pub.soundDelay(t) == 0 {
		m.gateSound(now, h)
		return
	}
	h.sound.Opus = slices.Clone(h.sound.Opus)
	m.delayed = append(m.delayed, h)
	t.pub.wake(m.releaseSound(now))
}

// releaseSound passes on the packets that have waited long enough, and returns when the next will have.
func (m *microphone) releaseSound(now mono.Time) mono.Time {
	for ; len(m.delayed) > 0; m.delayed = m.delayed[1:] {
		if due := m.delayed[0].at.Add(m.track.pub.soundDelay(m.track)); now < due {
			return due
		}
		m.gateSound(now, m.delayed[0])
	}
	return mono.Never
}
