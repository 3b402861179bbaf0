package link

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// On a trunk that media fills, a bulk datagram leaves when it has waited bulkByteTime for each byte. That is 16 kbps.
	bulkByteTime = 500 * time.Microsecond
	// Its sender has given one up that has waited for maxBulkWait, or behind maxBulk others of its flow.
	maxBulkWait = 2 * time.Second
	maxBulk     = 256
)

// bulk holds the datagrams that wait until no media does. Its flows take turns, so a recording's copy holds up no chat.
type bulk struct {
	flows  []flow // that have any, the next to send first
	sentAt mono.Time
}

type flow struct {
	id    byte
	queue []queued
}

// SendBulk is SendDatagram for what can wait. On a trunk it goes behind all media, at the pacer's rate, in order with its flow.
func (l *Link) SendBulk(now mono.Time, flowID byte, datagram []byte) {
	if !l.trunk {
		l.SendDatagram(now, datagram)
		return
	}
	b := &l.bulk
	i := slices.IndexFunc(b.flows, func(f flow) bool { return f.id == flowID })
	if i < 0 {
		i, b.flows = len(b.flows), append(b.flows, flow{id: flowID})
	}
	if f := &b.flows[i]; len(f.queue) < maxBulk {
		f.queue = append(f.queue, queued{payload: slices.Clone(datagram), at: now})
		l.wakeAt(now)
	}
}

func (l *Link) flushBulk(now mono.Time) {
	for b := &l.bulk; len(b.flows) > 0; {
		f := b.flows[0]
		first := f.queue[0]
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
		} else if len(f.queue) > 1 { // it keeps its turn
			b.flows[0].queue = f.queue[1:]
			continue
		}
		b.flows = slices.Delete(b.flows, 0, 1)
		if len(f.queue) > 1 {
			b.flows = append(b.flows, flow{f.id, f.queue[1:]})
		}
	}
}
