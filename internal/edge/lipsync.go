package edge

import (
	"encoding/binary"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A sender's reports tie its microphone's clock to its camera's. Its home puts that tie in the
// directory, and each listener's reports restate it for the slots that the two happen to be in.
const (
	// A tie is restated when it has drifted by mostDrift, at most every restateEvery, and every tieLife,
	// which is far less than the clocks take to wrap.
	mostDrift = 10 * videoClockRate / 1000
	tieLife   = 10 * time.Minute
	// mostSkew is how far a report may move a slot's clock. Any more comes of a tie that is out of date.
	mostSkew = audioClockRate / 2
)

// senderClock is a sender's last report on one layer.
type senderClock struct {
	ntp       uint64
	timestamp uint32
}

// at returns the timestamp of a date that is near the report's.
func (c senderClock) at(ntp uint64, rate int64) uint32 {
	return c.timestamp + uint32(int64(ntp-c.ntp)>>16*rate>>16)
}

// rescale turns a difference of timestamps into that of another clock.
func rescale(ticks uint32, from, to int64) uint32 { return uint32(int64(int32(ticks)) * to / from) }

func distance(a, b uint32) uint32 { return min(a-b, b-a) }

// tieClocks brings what a microphone's entry says of its camera up to date.
func (c *Client) tieClocks(now mono.Time, t *track) {
	voice, own := &t.source.Voice, t.layers[protocol.Low].clock
	fresh, drifted := *voice, false
	fresh.Camera, fresh.Timed, fresh.Timestamp = 0, 0, own.timestamp
	for _, camera := range c.sender.tracks {
		if !camera.announced || camera.source.Kind != media.Camera {
			continue
		}
		fresh.Camera = camera.source.ID
		for i := range camera.layers {
			if clock := camera.layers[i].clock; clock.ntp != 0 && own.ntp != 0 {
				fresh.Timed |= 1 << i
				fresh.CameraTimestamps[i] = clock.at(own.ntp, videoClockRate)
				expected := voice.CameraTimestamps[i] + rescale(own.timestamp-voice.Timestamp, audioClockRate, videoClockRate)
				drifted = drifted || distance(expected, fresh.CameraTimestamps[i]) > mostDrift
			}
		}
	}
	age := now.Sub(t.microphone.synced)
	if fresh.Camera != voice.Camera || fresh.Timed != voice.Timed || drifted && age >= restateEvery || age >= tieLife {
		*voice, t.microphone.synced = fresh, now
	}
}

// clockOf is an audio slot's timestamp for now. While the voice's camera plays, that is the timestamp
// of the sound which was captured with the picture that its video slot's clock names.
func (c *Client) clockOf(now mono.Time, e *ear) uint32 {
	own, voice := e.clock(now), &e.source.Voice
	s := c.slotOf(voice.Camera)
	if s == nil || s.playing == noLayer || !voice.Timed.Has(s.playing) {
		return own
	}
	elapsed := s.clock(now) - s.timestampShift - voice.CameraTimestamps[s.playing]
	if tied := voice.Timestamp + e.timestampShift + rescale(elapsed, videoClockRate, audioClockRate); distance(tied, own) <= mostSkew {
		return tied
	}
	return own
}

// reportSound sends the audio slots' sender reports, for the same date as the video slots'.
func (c *Client) reportSound(now mono.Time, ntp uint64) {
	reports := c.link.Buffer()
	for i := range c.hearing.ears {
		if e := &c.hearing.ears[i]; e.source != nil {
			reports = appendSenderReport(reports, e.ssrc, ntp, c.clockOf(now, e), e.packets, e.octets)
		}
	}
	c.sendNamed(reports)
}

func appendSenderReport(b []byte, ssrc uint32, ntp uint64, timestamp, packets, octets uint32) []byte {
	b = append(b, rtpVersion, typeSenderReport, 0, senderReportLen/4-1)
	for _, word := range [...]uint32{ssrc, uint32(ntp >> 32), uint32(ntp), timestamp, packets, octets} {
		b = binary.BigEndian.AppendUint32(b, word)
	}
	return b
}
