package edge

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A sender's reports tie its microphone's clock to its camera's. Its home puts that tie in the
// directory, and each listener's reports restate it for the slots that the two happen to be in. So does
// the capture time in each packet of sound, which a page can read.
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

// startFrom lets a packet's capture time stand in for the first report, which is seconds away.
func (c *senderClock) startFrom(packet *rtp.Packet, id uint8) {
	if c.ntp != 0 {
		return
	}
	if date := extension(packet, id); len(date) >= 8 {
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
	return c.ntp + uint64(int64(int32(timestamp-c.timestamp))<<32/videoClockRate)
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

// ntp is the date that reports give for an instant.
func (s *Shard) ntp(at mono.Time) uint64 {
	date := s.epoch.Add(time.Duration(at))
	return uint64(date.Unix()+ntpEra)<<32 | uint64(date.Nanosecond())<<32/uint64(time.Second)
}

// videoClockOrigin makes a video slot's timestamps count from 1900, as dates do. A page cannot read reports.
func (s *Shard) videoClockOrigin() uint32 { return uint32(s.ntp(0) >> 16 * videoClockRate >> 16) }

// cameraSlot is the slot that plays a voice's camera, if one does and their clocks are tied.
func (c *Client) cameraSlot(voice *feed.Voice) *slot {
	if s := c.slotOf(voice.Camera); s != nil && s.playing != noLayer && voice.Timed.Has(s.playing) {
		return s
	}
	return nil
}

// matchesLips reports whether the client has asked for the dates of sound, and is hearing the voice that goes with a camera.
func (c *Client) matchesLips(now mono.Time, camera *source) bool {
	return c.hearing != nil && c.hearing.extensions.CaptureTime != 0 && slices.ContainsFunc(c.hearing.ears, func(e ear) bool {
		return e.source != nil && e.source.Voice.Camera == camera.key.ID && now.Sub(e.had.at) < hangover
	})
}

// captureDate dates a voice's timestamp as its camera's slot dates the picture that was captured with it, or is zero.
func (c *Client) captureDate(now mono.Time, src *source, timestamp uint32) uint64 {
	voice := &src.Voice
	s := c.cameraSlot(voice)
	if s == nil {
		return 0
	}
	picture := voice.CameraTimestamps[s.playing] + rescale(timestamp-voice.Timestamp, audioClockRate, videoClockRate) + s.timestampShift
	return c.shard.ntp(now) + uint64(int64(int32(picture-s.clock(now)))<<32/videoClockRate)
}

// clockOf is an audio slot's timestamp for now. While the voice's camera plays, that is the timestamp
// of the sound which was captured with the picture that its video slot's clock names.
func (c *Client) clockOf(now mono.Time, e *ear) uint32 {
	own, voice := e.clock(now), &e.source.Voice
	s := c.cameraSlot(voice)
	if s == nil {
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
	c.sendNamed(now, reports)
}

func appendSenderReport(b []byte, ssrc uint32, ntp uint64, timestamp, packets, octets uint32) []byte {
	b = append(b, rtpVersion, typeSenderReport, 0, senderReportLen/4-1)
	for _, word := range [...]uint32{ssrc, uint32(ntp >> 32), uint32(ntp), timestamp, packets, octets} {
		b = binary.BigEndian.AppendUint32(b, word)
	}
	return b
}
