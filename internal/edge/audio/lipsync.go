package audio

import (
	"slices"

	"trunkline/internal/edge/rewrite"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A sender's reports tie its microphone's clock to its camera's. Its home puts that tie in the
// directory, and each listener's reports restate it for the slots that the two happen to be in. So does
// the capture time in each packet of sound, which a page can read.

// mostSkew is how far a report may move a slot's clock. Any more comes of a tie that is out of date.
const mostSkew = rewrite.AudioClockRate / 2

// camera returns the timing of the slot that plays a voice's camera, and the camera's timestamp for the voice's.
// It is nil unless the camera plays, and their clocks are tied.
func (l *Listener) camera(voice *feed.Voice) (*rewrite.Video, uint32) {
	if layer, video := l.Video.Playing(voice.Camera); voice.Timed.Has(layer) {
		return video, voice.CameraTimestamps[layer]
	}
	return nil, 0
}

// MatchesLips reports whether the client has asked for the dates of sound, and is hearing the voice that goes with a camera.
func (l *Listener) MatchesLips(now mono.Time, camera protocol.SourceID) bool {
	return l.Formats.CaptureTime != 0 && slices.ContainsFunc(l.slots, func(s slot) bool {
		return s.source != nil && s.source.Voice.Camera == camera && now.Sub(s.had.At) < feed.Hangover
	})
}

// captureDate dates a voice's timestamp as its camera's slot dates the picture that was captured with it, or is zero.
func (l *Listener) captureDate(now mono.Time, src *Source, timestamp uint32) uint64 {
	video, tie := l.camera(&src.Voice)
	if video == nil {
		return 0
	}
	picture := tie + rewrite.Rescale(timestamp-src.Voice.Timestamp, rewrite.AudioClockRate, rewrite.VideoClockRate) + video.Shift
	return l.Epoch.NTP(now) + uint64(int64(int32(picture-video.Clock(now)))<<32/rewrite.VideoClockRate)
}

// clockOf is an audio slot's timestamp for now. While the voice's camera plays, that is the timestamp
// of the sound which was captured with the picture that its video slot's clock names.
func (l *Listener) clockOf(now mono.Time, s *slot) uint32 {
	own, voice := s.Clock(now), &s.source.Voice
	video, tie := l.camera(voice)
	if video == nil {
		return own
	}
	elapsed := video.Clock(now) - video.Shift - tie
	if tied := voice.Timestamp + s.Shift + rewrite.Rescale(elapsed, rewrite.VideoClockRate, rewrite.AudioClockRate); rewrite.Distance(tied, own) <= mostSkew {
		return tied
	}
	return own
}

// AppendReports appends the slots' sender reports, for the same date as the video slots'.
func (l *Listener) AppendReports(now mono.Time, reports []byte, ntp uint64) []byte {
	for i := range l.slots {
		if s := &l.slots[i]; s.source != nil {
			reports = transport.AppendSenderReport(reports, s.ssrc, ntp, l.clockOf(now, s), s.packets, s.octets)
		}
	}
	return reports
}
