package link

import "trunkline/internal/base/wire"

var wakeUp = wire.WakeUpPacket()

// WakePeer wakes the peer for what has been sent. While express packets or their FEC still wait, it does nothing and returns false.
// A trunk that is short of room gets no wake-up.
func (l *Link) WakePeer() (done bool) {
	if l.guard.lean {
		return true
	}
	if l.queue[classExpress].Len() > 0 || l.guard.keyframe >= 1 {
		return false
	}
	l.handler.Transmit(wakeUp)
	return true
}
