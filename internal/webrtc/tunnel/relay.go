package tunnel

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/prefetch"
	"trunkline/internal/webrtc/rtc"
)

const (
	// A report is asked for this often, or less while the edge wants no feedback.
	reportInterval, calmInterval = 90 * time.Millisecond, 250 * time.Millisecond
	// A client is behind once a report is so much later than its quickest. That covers one resend of TCP.
	behindAfter = 300 * time.Millisecond
	// So much later still, it is sent no sound either.
	muteAfter = time.Second
	// mostBacklog is one large keyframe that the kernel has had no room for.
	mostBacklog = 128 << 10
	// mostMessage fits one TLS record. A browser reads none of a message before its end has come.
	mostMessage = 16<<10 - 64
	mostPacket  = 1500
)

// Socket is a client's WebSocket.
type Socket interface {
	// WriteMedia sends a binary message, and returns how many bytes now wait for the kernel. It neither blocks nor keeps the message.
	WriteMedia(message []byte) (backlog int)
}

// Outbox gathers one client's packets at a time into a message. All the Relays of one goroutine share one.
type Outbox struct {
	// Now is the time of what is sent.
	Now      mono.Time
	owner    *Relay
	message  []byte
	numbered int // of its packets
	header   rtp.Header
	report   []byte
}

// Flush writes what has been gathered.
func (o *Outbox) Flush() {
	if len(o.message) > 0 {
		o.owner.write(false)
	}
	o.owner = nil
}

// Relay is the relay's end of a tunnel, and an edge's Link. It loses no video: its owner stops that while it is Clogged.
type Relay struct {
	outbox *Outbox
	socket Socket
	clog   func()
	sent   uint32

	arrivals arrivals
	reported uint16    // how many messages have been
	clock    mono.Time // the client's, at the last of those
	askedAt  mono.Time
	quickest time.Duration
	full     int // so many more must be reported, since the kernel has had no room
}

// NewRelay opens a tunnel. clog is called when a send leaves it Clogged.
func NewRelay(outbox *Outbox, socket Socket, clog func()) *Relay {
	return &Relay{outbox: outbox, socket: socket, clog: clog, quickest: time.Second, clock: mono.Time(24 * time.Hour)}
}

// Sent counts its packets.
func (r *Relay) Sent() uint32 { return r.sent }

// Clogged reports whether no new frame should be begun. Only Receive ends that.
func (r *Relay) Clogged(now mono.Time) bool { return r.full > 0 || r.Behind(now) > 0 }

// Behind is how long a report has been overdue, or zero or less.
func (r *Relay) Behind(now mono.Time) time.Duration {
	for _, m := range r.arrivals.unreported {
		if m.asks {
			return now.Sub(m.at) - r.quickest - behindAfter
		}
	}
	return 0
}

// Ask has a quiet client give a sign of life.
func (r *Relay) Ask() {
	r.Buffer()
	r.write(true)
}

func (r *Relay) write(asks bool) {
	o, a, interval, end := r.outbox, &r.arrivals, reportInterval, endOfMessage
	if len(a.packets) == 0 {
		interval = calmInterval
	}
	if asks || o.Now.Sub(r.askedAt) >= interval {
		r.askedAt, end = o.Now, askForReport
	}
	r.add([]byte{end}, nil)
	a.unreported = append(a.unreported, message{at: o.Now, bytes: len(o.message), packets: o.numbered, asks: end == askForReport})
	backlog := r.socket.WriteMedia(o.message)
	o.message, o.numbered = o.message[:0], 0
	if backlog > mostBacklog && r.full == 0 {
		r.full = len(a.unreported) + 1
		r.write(true)
	}
	if r.Clogged(o.Now) {
		r.clog()
	}
}

// Receive takes one of the client's packets, and hands over the RTCP that it is, or stands for.
func (r *Relay) Receive(now mono.Time, packet []byte, handle func(rtcp []byte)) error {
	switch {
	case rtc.IsRTCP(packet):
		handle(packet)
	case packet[0] == check && len(packet) == 1:
		r.SendRTCP(append(r.Buffer(), check))
	case packet[0] == report && len(packet) > reportHeader && (len(packet)-reportHeader)%timeSize == 0:
		if err := r.takeReport(now, binary.BigEndian.Uint16(packet[1:]), packet[reportHeader:]); err != nil {
			return err
		}
		for o := r.outbox; r.arrivals.Pending(); {
			o.report = r.arrivals.Append(o.report[:0], 0, 0)
			handle(o.report)
		}
	default:
		return errors.New("over HTTPS a client can send only checks, reports and RTCP")
	}
	return nil
}

func (r *Relay) takeReport(now mono.Time, first uint16, times []byte) error {
	a, skipped := &r.arrivals, int(first-r.reported) // by a report that found the shard's mailbox full
	count := skipped + len(times)/timeSize
	if count > len(a.unreported) {
		return errors.New("a report is out of order, or of messages that were not sent")
	}
	for range skipped {
		a.forget(a.unreported[0])
	}
	for micros := range slices.Chunk(times, timeSize) {
		elapsed := binary.BigEndian.Uint32(micros) - microsOf(r.clock)
		r.clock = r.clock.Add(time.Duration(elapsed) * time.Microsecond)
		if m := a.arrive(r.clock); m.asks {
			r.quickest = min(r.quickest, now.Sub(m.at))
		}
	}
	r.reported, r.full = r.reported+uint16(count), max(0, r.full-count)
	return nil
}

// Buffer is the next packet's place in the message.
func (r *Relay) Buffer() []byte {
	o := r.outbox
	if o.owner != r || len(o.message) > mostMessage-mostPacket {
		o.Flush()
		o.owner = r
	}
	o.message = slices.Grow(o.message, lengthSize+mostPacket)
	start := len(o.message) + lengthSize
	return o.message[start:start]
}

// SendRTP implements the Link.
func (r *Relay) SendRTP(header, payload []byte) {
	o := r.outbox
	_, _ = o.header.Unmarshal(header) // the edge wrote it
	if o.header.PayloadType == audioFormats[0].PayloadType && r.Behind(o.Now) >= muteAfter {
		return
	}
	r.add(header, payload)
	if number := o.header.GetExtension(numberID); number != nil {
		r.arrivals.packets = append(r.arrivals.packets, numbered{binary.BigEndian.Uint16(number), uint16(len(o.message))})
		o.numbered++
	}
}

// SendRTCP implements the Link.
func (r *Relay) SendRTCP(packet []byte) { r.add(packet, nil) }

// add appends a packet, which may be in its place already.
func (r *Relay) add(start, rest []byte) {
	o := r.outbox
	o.message = binary.BigEndian.AppendUint16(o.message, uint16(len(start)+len(rest)))
	o.message = append(append(o.message, start...), rest...)
	r.sent++
}

// Overhead is a packet's length.
func (r *Relay) Overhead() int { return lengthSize }

// Footprint implements the Link.
func (r *Relay) Footprint(list *prefetch.List) { prefetch.Add(list, r) }
