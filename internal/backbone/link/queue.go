package link

import (
	"encoding/binary"
	"time"

	"trunkline/internal/backbone/fec"
	"trunkline/internal/base/media"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/window"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// class is a packet's priority; the lowest goes first.
type class uint8

const (
	classAudio class = iota
	classBase
	classBaseReplay // a newcomer's second of backlog must not hold up the streams that play
	classExpress    // a large meeting's speaker does not wait for those of fifty small ones
	classSpeaker
	classOther
	classCount
)

const (
	// A packet that has waited this long is no use to anybody.
	maxQueueWait = 700 * time.Millisecond
	// A base layer's packet waits longer. Its loss would draw a keyframe, which can take a low-bandwidth trunk half a second and so cause the next loss.
	maxBaseWait = 1200 * time.Millisecond
	// A base layer's replay yields only to live packets that came within replayYields of it. On a full trunk it would
	// otherwise wait until it is dropped, and its stream's live packets would cross for nothing.
	replayYields = 250 * time.Millisecond
	// The peer asks again for a repair that has waited this long, so rows would pile up and starve what is live.
	repairWait = 150 * time.Millisecond
	// While live base layers wait this long, FEC ahead of loss would only hold them up.
	fecWait = 100 * time.Millisecond
	// Inside a region the tiles' packets wait this long at most, for others to leave with. A send costs more than
	// all else that is done with a packet.
	tileBeat = mono.Time(16 * time.Millisecond)
	// Padding never takes a packet beyond wire.MaxDatagram.
	padLengthSize = 2
	mediaOverhead = wire.MediaStart + wire.MediaHeaderSize + wire.TagSize
	mostPadded    = wire.MaxDatagram - mediaOverhead - padLengthSize
)

func classOf(header *wire.MediaHeader) class {
	switch {
	case header.Kind == media.Microphone:
		return classAudio
	case header.Layer == protocol.Low && header.Replay:
		return classBaseReplay
	case header.Layer == protocol.Low:
		return classBase
	case header.ActiveSpeaker && header.Express:
		return classExpress
	case header.ActiveSpeaker:
		return classSpeaker
	}
	return classOther
}

func (c class) maxWait() time.Duration {
	if c == classBase || c == classBaseReplay {
		return maxBaseWait
	}
	return maxQueueWait
}

// queued is a media packet, or else a row of FEC over repair.
type queued struct {
	header  wire.MediaHeader
	payload []byte
	repair  run
	at      mono.Time
}

// run is a range of link seqs.
type run struct{ first, end int64 }

// queue holds what the pacer has not let out, so that the relay and not the trunk picks what waits.
type queue [classCount]window.Window[queued]

func (q *queue) push(c class, item queued) { *q[c].Cover(q[c].End()) = item }

func (q *queue) replayIsOverdue() bool {
	live, replay := &q[classBase], &q[classBaseReplay]
	return live.Len() > 0 && replay.Len() > 0 && live.At(live.First()).at.Sub(replay.At(replay.First()).at) >= replayYields
}

// next returns the line, from a class on, whose first item is to leave next, or nil. A repair goes before the media of
// its class once the ration allows it, and holds none up until then.
func (l *Link) next(from class) *window.Window[queued] {
	for c := from; c < classCount; c++ {
		if rows := &l.repairs[c]; rows.Len() > 0 && l.controlBudget.allows(l.sent.rowCost(rows.At(rows.First()).repair)) {
			return rows
		}
		if c == classBase && l.queue.replayIsOverdue() {
			return &l.queue[classBaseReplay]
		}
		if l.queue[c].Len() > 0 {
			return &l.queue[c]
		}
	}
	return nil
}

// SendMedia queues a packet. The payload must not change afterwards.
func (l *Link) SendMedia(now mono.Time, header *wire.MediaHeader, payload []byte) {
	c := classOf(header)
	l.queue.push(c, queued{header: *header, payload: payload, at: now})
	if header.Key && (c == classExpress || c == classSpeaker) && header.Source != l.guardInterval.speaker {
		l.guardInterval.speaker, l.guardInterval.openedAt = header.Source, now
	}
	if l.trunk || isUrgent(header) {
		l.wakeAt(l.pacer.Next())
	} else {
		l.wakeAt(now + tileBeat)
	}
}

// isUrgent reports whether a packet leaves at once inside a region too. Viewers get only whole frames, so a stage's
// packets wait for the last of theirs, unless they have another trunk to cross.
func isUrgent(header *wire.MediaHeader) bool {
	if header.Key || header.Replay || header.Kind != media.Camera {
		return true // a keyframe that waited could reach a relay after a client that has had it, and be taken for new
	}
	return (header.ActiveSpeaker || header.Layer == protocol.High) && (header.Last || header.Regions != 0)
}

// Hurry sends the media that is queued without waiting for company.
func (l *Link) Hurry() { l.wakeAt(l.pacer.Next()) }

func (l *Link) queueDue() mono.Time {
	line := l.next(classAudio)
	if line == nil {
		return mono.Never
	}
	return max(l.pacer.Next(), l.guardIntervalEnds(l.soonerOfBases(line)))
}

// longest is the size of the longest payload that waits.
func (q *queue) longest() (size int) {
	for c := range q {
		for i := q[c].First(); i < q[c].End(); i++ {
			size = max(size, len(q[c].At(i).payload))
		}
	}
	return size
}

func (l *Link) flushMedia(now mono.Time) {
	padTo := 0
	if !l.trunk {
		padTo = l.queue.longest()
	}
	var behindBase, inGuardInterval bool
	for l.pacer.Ready(now) {
		line := l.nextAt(now)
		if now < l.guardIntervalEnds(line) {
			if !behindBase && !l.speakerPassesGuardInterval(now, line) {
				inGuardInterval = true
				break
			}
			line = l.next(classExpress)
		}
		if l.guard.wantsRow(now) {
			l.guard.spend(l.sendFEC(now, l.sent.recent(now), repairReserve))
			continue
		}
		if l.guard.wantsSoundRow() {
			l.guard.spendOnSound(l.sendFEC(now, run{l.sent.End() - 2, l.sent.End()}, repairReserve))
			continue
		}
		if line == nil {
			break
		}
		item := *line.At(line.First())
		line.DropBefore(line.First() + 1)
		l.header = item.header
		l.header.Late += now.Sub(item.at)
		if l.trunk && item.repair == (run{}) && l.strain.observe(now, now.Sub(item.at)) {
			l.budgetNew = true
		}
		waited := now.Sub(item.at)
		if waited > fecWait && item.repair == (run{}) && classOf(&item.header) <= classBase {
			l.guard.forgo()
		}
		switch {
		case waited > classOf(&item.header).maxWait() || l.header.Late > wire.MaxLate:
		case item.repair != run{} && waited > repairWait:
		case item.repair != run{}:
			l.sendFEC(now, item.repair, 0)
		case waited <= time.Duration(tileBeat) || l.handler.Carries(&l.header):
			l.sendMedia(now, &l.header, item.payload, padTo)
			if c := classOf(&item.header); c >= classExpress {
				l.guardInterval.higherAt = now
			} else if c != classAudio {
				behindBase = true
			}
		}
	}
	l.pacer.SetBacklog(l.queueDue() != mono.Never)
	due := l.queueDue()
	if !inGuardInterval {
		due = min(due, l.guard.due())
	}
	l.wakeAt(max(l.pacer.Next(), due))
}

// Inside a region bandwidth is cheap and sends are not. So packets that leave together are padded to
// one size, which makes them one segmented send. Each ends in the length of its padding.
func (l *Link) sendMedia(now mono.Time, header *wire.MediaHeader, payload []byte, padTo int) {
	seq := l.sent.End()
	packet := header.Append(append(l.begin(wire.Media), byte(seq>>8), byte(seq)))
	*l.sent.Cover(seq) = sentPacket{
		Symbol:  fec.Symbol{Header: [wire.MediaHeaderSize]byte(packet[wire.MediaStart:]), Payload: payload},
		at:      now,
		counter: l.sealer.next,
	}
	if l.trunk {
		oldest := l.sent.At(seq - fec.MaxRun)
		l.pulse.mediaAt, l.guard.dense = now, oldest != nil && now.Sub(oldest.at) < denseSpan
		l.guard.protect(now, header, l.transmit(now, packet, payload))
		return
	}
	pad := max(0, min(padTo, mostPadded)-len(payload))
	l.transmit(now, packet, pack.Writer(append(append(l.scratch.body[:0], payload...), padding[:pad]...)).Uint16(uint16(pad)))
}

func unpad(padded []byte) (payload []byte, ok bool) {
	end := len(padded) - padLengthSize
	if end >= 0 {
		end -= int(binary.BigEndian.Uint16(padded[end:]))
	}
	return padded[:max(0, end)], end >= 0
}
