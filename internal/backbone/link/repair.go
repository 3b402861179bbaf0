package link

import (
	"encoding/binary"
	"slices"
	"time"

	"trunkline/internal/backbone/fec"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/window"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

// A loss that FEC has not mended is reported, and answered with fresh FEC. A report may be
// premature or repeated at no risk, since no answer is ever a copy.
const (
	// repairSpan is how long a loss is worth repairing. The decoder remembers for longer.
	repairSpan  = time.Second
	decoderSpan = repairSpan * 5 / 4
	// On a trunk the first report waits for overtaken packets, and for the FEC that is on its way.
	trunkAskDelay = 15 * time.Millisecond
	localAskDelay = time.Millisecond
	// FEC seldom mends longBurst packets in a row in that time, so they are reported at once.
	longBurst = 3
	askSlack  = 25 * time.Millisecond
	// No FEC goes ahead inside a region, so a loss is reported localAsks times in a round trip. Should the path
	// become slow, a second round trip is too late.
	localAsks = 4
	maxLosses = 2048
	// maxLossRuns fits one report into a quarter of a control packet.
	maxLossRuns = maxBody / 4 / 3
	// repairRun keeps the rows of one answer short enough to solve cheaply.
	repairRun = 32
	// mostRepairs is how many rows of one class may wait.
	mostRepairs = 256
	// recentSpan is how far back the rows reach that are sent ahead of any loss.
	recentSpan = 150 * time.Millisecond
)

type sentPacket struct {
	fec.Symbol
	at      mono.Time
	counter int64
	shed    bool // its stream has been, since
}

// history is the media that was sent, by link seq.
type history struct {
	window.Window[sentPacket]
	row uint8
}

// expire keeps the newest of the old packets, so that a lone packet has a neighbour to be combined with.
func (h *history) expire(now mono.Time) {
	for next := h.First() + 1; next < h.End() && now.Sub(h.At(next).at) > repairSpan; next++ {
		h.DropBefore(next)
	}
	h.Shrink()
}

func (h *history) recent(now mono.Time) run {
	first := max(h.First(), h.End()-fec.MaxRun)
	for first < h.End()-2 && now.Sub(h.At(first).at) > recentSpan {
		first++
	}
	return run{first, h.End()}
}

// sendFEC returns the size of the row. That is zero if there is none, or if it would leave less than reserve of the ration.
func (l *Link) sendFEC(now mono.Time, over run, reserve int) int {
	cost := l.sent.rowCost(over)
	if cost == 0 || !l.controlBudget.allows(cost+reserve) {
		return 0
	}
	l.sent.row = (l.sent.row + 1) % fec.MaxRun
	sum := l.scratch.body[:0]
	for seq := over.first; seq < over.end; seq++ {
		sum = fec.Add(sum, l.sent.row, seq, &l.sent.At(seq).Symbol)
	}
	header := wire.FECHeader{First: uint16(over.first), Count: uint8(over.end - over.first), Row: l.sent.row}
	return l.transmit(now, header.Append(l.begin(wire.FEC)), sum)
}

// loss is a packet that this end awaits.
type loss struct {
	seq          int64
	askAt, until mono.Time
}

// expect notes that the peer has sent all packets below end.
func (l *Link) expect(now mono.Time, end int64) {
	askAt := now.Add(localAskDelay)
	if l.trunk && end-l.decoder.End() < longBurst {
		askAt = now.Add(trunkAskDelay)
	}
	for seq := l.decoder.End(); seq < end && len(l.losses) < maxLosses; seq++ {
		l.losses = append(l.losses, loss{seq, askAt, now.Add(repairSpan - min(l.RTT(), repairSpan/2))})
		l.wakeAt(askAt)
	}
	l.decoder.Extend(now, end)
}

func (l *Link) receiveMedia(now mono.Time, readable, payload []byte) {
	if !l.trunk {
		var ok bool
		payload, ok = unpad(payload)
		if !ok {
			return
		}
	}
	seq := window.Nearest(l.decoder.End(), uint32(binary.BigEndian.Uint16(readable)), 16)
	l.expect(now, seq)
	symbol := fec.Symbol{Header: [wire.MediaHeaderSize]byte(readable[2:]), Payload: l.scratch.arena.Bytes(len(payload))}
	copy(symbol.Payload, payload)
	l.decoder.Packet(now, seq, symbol, l.deliver)
	if l.arrivals.times.Len() >= earlyReport {
		l.controlBy(now.Add(time.Millisecond))
	}
}

func (l *Link) receiveFEC(now mono.Time, readable, sum []byte) {
	if header, err := wire.ParseFECHeader(readable); err == nil {
		first := window.Nearest(l.decoder.End(), uint32(header.First), 16)
		l.expect(now, first+int64(header.Count))
		l.decoder.FEC(now, first, int(header.Count), header.Row, sum, l.deliver)
	}
}

func (l *Link) deliver(symbol *fec.Symbol) {
	var err error
	l.header, err = wire.ParseMediaHeader(symbol.Header[:])
	if err == nil {
		l.handler.Media(l.now, &l.header, symbol.Payload)
	}
}

// nextAsk is when a loss must next be reported.
func (l *Link) nextAsk() mono.Time {
	l.losses = slices.DeleteFunc(l.losses, func(lost loss) bool { return lost.askAt > lost.until || !l.decoder.Missing(lost.seq) })
	next := mono.Never
	for _, lost := range l.losses {
		next = min(next, lost.askAt)
	}
	return next
}

// reportLosses appends runs of missing packets, each a length and its first link seq; then zero.
func (l *Link) reportLosses(now mono.Time, w pack.Writer) pack.Writer {
	runs := 0
	for i := 0; i < len(l.losses) && runs < maxLossRuns; {
		first, count := l.losses[i].seq, 0
		for ; i < len(l.losses) && l.losses[i].askAt <= now && l.losses[i].seq == first+int64(count) && count < repairRun; i++ {
			l.losses[i].askAt = now.Add(l.reportGap())
			count++
		}
		if count == 0 {
			i++
			continue
		}
		w, runs = w.Byte(byte(count)).Uint16(uint16(first)), runs+1
	}
	if runs == 0 {
		return w
	}
	return w.Byte(0)
}

// reportGap is the time between two reports of a loss.
func (l *Link) reportGap() time.Duration {
	if l.trunk {
		return l.RTT() + askSlack
	}
	return l.RTT()/localAsks + askSlack
}

// receiveLosses queues the answers to a report, but for the streams that have been shed since.
func (l *Link) receiveLosses(now mono.Time, r *pack.Reader) {
	for count := r.Byte(); count > 0 && count <= repairRun; count = r.Byte() {
		first := window.Nearest(l.sent.End(), uint32(r.Uint16()), 16)
		lost := run{first, first + int64(count)}
		for seq := lost.first; seq < lost.end; seq++ {
			part, priority := run{seq, seq}, classCount
			for ; seq < lost.end && l.worthRepair(seq); seq++ {
				part.end, priority = seq+1, min(priority, classOf(&l.header))
			}
			if part.end > part.first {
				l.queueRepair(now, part, lost, priority)
			}
		}
	}
}

// worthRepair leaves the packet's header in l.header.
func (l *Link) worthRepair(seq int64) bool {
	sent := l.sent.At(seq)
	if sent == nil || sent.shed {
		return false
	}
	l.header, _ = wire.ParseMediaHeader(sent.Header[:]) // this link wrote it
	return l.handler.Carries(&l.header) && (!l.guard.scant || classOf(&l.header) != classAudio)
}

// queueRepair answers for part of a lost run. A row must combine two packets or more, so a lone
// packet takes a neighbour, and costs one more row if that was lost too.
func (l *Link) queueRepair(now mono.Time, part, lost run, priority class) {
	rows := int(part.end - part.first)
	if rows == 1 {
		switch before, after := part.first > l.sent.First(), part.end < l.sent.End(); {
		case before && part.first == lost.first:
			part.first--
		case after && part.end == lost.end:
			part.end++
		case after:
			part.end, rows = part.end+1, 2
		case before:
			part.first, rows = part.first-1, 2
		}
	}
	if l.trunk && !l.guard.lean && l.guard.strength() > 0 {
		rows++ // a second round trip would be a freeze
	}
	if l.repairs[priority].Len()+rows > mostRepairs {
		return
	}
	for range rows {
		l.repairs.push(priority, queued{repair: part, at: now})
	}
	l.wakeAt(l.pacer.Next())
}
