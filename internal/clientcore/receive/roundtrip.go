package receive

import (
	"cmp"
	"encoding/binary"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/feedback"
)

// assumedRoundTrip stands for one that a relay has not shown.
const assumedRoundTrip = 100 * time.Millisecond

// roundTrip learns it from the echoes of its reference times (RFC 3611), as a browser that sends no media does.
type roundTrip struct {
	last, before time.Duration
	due          mono.Time
}

// get is the longer of the last two, since a browser goes by the longest of its last 1.5 s.
func (t *roundTrip) get() time.Duration { return cmp.Or(max(t.last, t.before), assumedRoundTrip) }

// appendReference adds a reference time to a compound packet that has a report, if one is due.
func (t *roundTrip) appendReference(compound []byte, ssrc uint32, now mono.Time) []byte {
	if len(compound) == 0 || now < t.due {
		return compound
	}
	t.due = now.Add(reportInterval)
	return feedback.AppendReferenceTime(compound, ssrc, now)
}

// note takes an RTCP packet, which may be an echo.
func (t *roundTrip) note(packet []byte, arrived mono.Time) {
	const extendedReport, delayBlock, echoLen = 207, 5, 24
	if len(packet) < echoLen || packet[1] != extendedReport || packet[8] != delayBlock {
		return
	}
	ticks := int32(feedback.ShortTime(arrived) - binary.BigEndian.Uint32(packet[16:]) - binary.BigEndian.Uint32(packet[20:]))
	t.before, t.last = t.last, max(time.Duration(ticks)*time.Second>>16, time.Millisecond)
}
