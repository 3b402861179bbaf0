package publish

import (
	"encoding/binary"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A sender's reports tie its microphone's clock to its camera's. Its home puts that tie in the directory, for package audio.

const (
	// A tie is restated when it has drifted by mostDrift, at most every restateEvery, and every tieLife,
	// which is far less than the clocks take to wrap.
	mostDrift = 10 * rewrite.VideoClockRate / 1000
	tieLife   = 10 * time.Minute
	// leastStall is more than two reports differ by for the size of a sender's buffers.
	leastStall = 30 * rewrite.AudioClockRate / 1000
)

// senderClock is a sender's last report on one layer.
type senderClock struct {
	ntp       uint64
	timestamp uint32
}

// startFrom lets a packet's capture time stand in for the first report, which is seconds away.
func (c *senderClock) startFrom(packet *rtp.Packet, id uint8) {
	if c.ntp != 0 {
		return
	}
	if date := transport.Extension(packet, id); len(date) >= 8 {
		*c = senderClock{binary.BigEndian.Uint64(date), packet.Timestamp}
	}
}

// at returns the timestamp of a date that is near the report's.
func (c senderClock) at(ntp uint64, rate int64) uint32 {
	return c.timestamp + uint32(int64(ntp-c.ntp)>>16*rate>>16)
}

// videoDate returns the date of a frame that is near the report's, or zero if there has been no report.
func (c senderClock) videoDate(timestamp uint32) uint64 {
	if c.ntp == 0 {
		return 0
	}
	return c.ntp + uint64(int64(int32(timestamp-c.timestamp))<<32/rewrite.VideoClockRate)
}

// stalls sums the ticks by which a microphone's timestamps have fallen behind its reports' dates.
type stalls struct {
	last  senderClock
	ticks uint32
}

func (s *stalls) note(report senderClock) {
	if behind := int32(s.last.at(report.ntp, rewrite.AudioClockRate) - report.timestamp); s.last.ntp != 0 && behind >= leastStall {
		s.ticks += uint32(behind)
	}
	s.last = report
}

// tieClocks brings what a microphone's entry says of its camera up to date.
func (m *microphone) tieClocks(now mono.Time) {
	t := m.track
	voice, own := &t.source.Voice, t.layers[protocol.Low].clock
	m.stalls.note(own)
	fresh, drifted := *voice, m.stalls.ticks != voice.Stalled
	fresh.Camera, fresh.Timed, fresh.Timestamp, fresh.Stalled = 0, 0, own.timestamp, m.stalls.ticks
	for _, camera := range t.pub.tracks {
		if !camera.announced || camera.source.Kind != media.Camera || voice.Screen {
			continue
		}
		fresh.Camera = camera.source.ID
		for i := range camera.layers {
			if clock := camera.layers[i].clock; clock.ntp != 0 && own.ntp != 0 {
				fresh.Timed |= 1 << i
				fresh.CameraTimestamps[i] = clock.at(own.ntp, rewrite.VideoClockRate)
				expected := voice.CameraTimestamps[i] + rewrite.Rescale(own.timestamp-voice.Timestamp, rewrite.AudioClockRate, rewrite.VideoClockRate)
				drifted = drifted || rewrite.Distance(expected, fresh.CameraTimestamps[i]) > mostDrift
			}
		}
	}
	age := now.Sub(m.synced)
	if fresh.Camera != voice.Camera || fresh.Timed != voice.Timed || drifted && age >= restateEvery || age >= tieLife {
		*voice, m.synced = fresh, now
	}
}
