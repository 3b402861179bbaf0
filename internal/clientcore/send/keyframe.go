package send

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
)

// keyframe follows a layer's keyframes. One may take seconds on the line, and a layer that is cut off
// for that reason starts again with another, which fares no better.
type keyframe struct {
	writing   bool      // the frame that is being written is one
	routine   bool      // and it came so soon after the last that it is part of the layer's rate
	writtenAt mono.Time // of the latest

	leavingSince mono.Time     // zero unless one has begun to leave
	delay        time.Duration // by which the last one has held up the packets that wait
}

// noteWritten takes a payload before it is queued or dropped, and reports whether it belongs to a keyframe, and can open the layer.
func (l *layer) noteWritten(format media.Codec, payload []byte, last bool, now mono.Time) (key, opens bool) {
	k := &l.keyframe
	info, _ := codec.Inspect(format, payload)
	opens = info.MayStart && info.Key
	if opens && !k.writing {
		k.routine = (l.open || l.shed) && now.Sub(k.writtenAt) < meterSteps*meterStep
		k.writing, k.writtenAt = true, now
	}
	if !k.writing || k.routine {
		l.offered.bytes += len(payload) + packetOverhead
	}
	key, k.writing = k.writing, k.writing && !last
	return key, opens
}

// noteSent takes a packet as it leaves the queue.
func (l *layer) noteSent(packet *sentPacket, now mono.Time) {
	k := &l.keyframe
	packet.at = now
	if packet.key && k.leavingSince == 0 {
		k.leavingSince = now
	}
	if packet.key && packet.last {
		k.delay, k.leavingSince = now.Sub(k.leavingSince), 0
	}
	if packet.seq+1 == l.next {
		k.delay = 0
	}
}

// sendingKeyframe reports whether the packet that has waited longest belongs to one.
func (l *layer) sendingKeyframe() bool { return l.unsent != l.next && l.packet(l.unsent).key }
