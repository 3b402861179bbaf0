package link

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// On a trunk that media fills, a bulk datagram leaves when it has waited bulkByteTime for each byte. That is 16 kbps.
	bulkByteTime = 500 * time.Microsecond
	// Its sender has given one up that has waited for maxBulkWait, or behind maxBulk others.
	maxBulkWait = 2 * time.Second
	maxBulk     = 256
)

// bulk holds the datagrams that wait until no media does.
type bulk struct {
	queue  []queued
	sentAt mono.Time
}

// SendBulk is SendDatagram for what can wait. On a trunk it goes behind all media, at the pacer's rate.
func (l *Link) SendBulk(now mono.Time, datagram []byte) {
	if !l.trunk {
		l.SendDatagram(now, datagram)
	} else if len(l.bulk.queue) < maxBulk {
		l.bulk.queue = append(l.bulk.queue, queued{payload: slices.Clone(datagram), at: now})
		l.wakeAt(now)
	}
}

func (l *Link) flushBulk(now mono.Time) {
	for b := &l.bulk; len(b.queue) > 0; b.queue = b.queue[1:] {
		first := b.queue[0]
		due := max(first.at, b.sentAt).Add(time.Duration(len(first.payload)+ipOverhead) * bulkByteTime)
		if l.next(classAudio) == nil {
			due = min(due, l.pacer.Next())
		}
		if now < due {
			l.wakeAt(due)
			return
		}
		if now.Sub(first.at) < maxBulkWait {
			guardInterval := l.guardInterval
			l.SendDatagram(now, first.payload)
			l.guardInterval, b.sentAt = guardInterval, now // or the next base packet would wait for its sake
		}
	}
}
