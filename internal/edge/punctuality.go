package edge

import (
	"time"

	"trunkline/internal/media"
	"trunkline/internal/mono"
	"trunkline/protocol"
)

const (
	// A stream's quickest frame is remembered for one to two of these, in which clocks drift by a few milliseconds.
	punctualSpan = 30 * time.Second
	// mostLateness bounds the harm of a sender whose timestamps stand still while it pauses.
	mostLateness = 5 * time.Second
)

// punctuality tells how much longer a frame took to come than the quickest of its stream, by their RTP
// timestamps. A relay whose feed was not running late may have sent it that much sooner.
type punctuality struct {
	quickest [2]arrival // of the present span and of the last
	spanFrom mono.Time
	last     uint32
}

type arrival struct {
	ready     mono.Time
	timestamp uint32
}

func arrivalOf(frame *media.Frame) arrival { return arrival{frame.Ready, frame.Packets[0].Timestamp} }

func (a arrival) capturedAfter(other arrival) time.Duration {
	return time.Duration(int32(a.timestamp-other.timestamp)) * time.Second / videoClockRate
}

func (a arrival) slowerThan(other arrival) time.Duration {
	if other.ready == 0 {
		return 0
	}
	return a.ready.Sub(other.ready) - a.capturedAfter(other)
}

// note takes each of the stream's frames, in order.
func (p *punctuality) note(a arrival) {
	switch age := a.ready.Sub(p.spanFrom); {
	case age > 2*punctualSpan || int32(a.timestamp-p.last) <= 0:
		p.quickest, p.spanFrom = [2]arrival{a}, a.ready
	case age > punctualSpan:
		p.quickest, p.spanFrom = [2]arrival{a, p.quickest[0]}, a.ready
	case a.slowerThan(p.quickest[0]) < 0:
		p.quickest[0] = a
	}
	p.last = a.timestamp
}

func (p *punctuality) lateness(a arrival) time.Duration {
	return min(max(a.slowerThan(p.quickest[0]), a.slowerThan(p.quickest[1]), 0), mostLateness)
}

// lateness is that of one of the source's frames. A layer that has only just begun to come has nothing
// to be compared with, so the newest frame of the base layer counts too.
func (src *source) lateness(frame *media.Frame) time.Duration {
	late := src.streams[frame.Packets[0].Layer].punctuality.lateness(arrivalOf(frame))
	if base := &src.streams[protocol.Low]; len(base.recent) > 0 {
		late = max(late, base.punctuality.lateness(arrivalOf(base.recent[len(base.recent)-1])))
	}
	return late
}
