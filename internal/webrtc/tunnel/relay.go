package tunnel

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
)

const (
	// A report is asked for this often, and after each half of the window.
	reportInterval = 190 * time.Millisecond
	// The window is what the line has proved that it carries in a round trip and windowSpan, within these bytes.
	windowSpan              = 300 * time.Millisecond
	leastWindow, mostWindow = 24 << 10, 1 << 20
	// A client is behind once a report is so much later than its quickest. That covers one resend of TCP.
	behindAfter = 300 * time.Millisecond
	// So much later still, it is sent no sound either.
	muteAfter = time.Second
	// mostMessage fits one TLS record. A client hears nothing before a message's end has come, so that is also only a part of the window.
	mostMessage = 16<<10 - 64
	windowParts = 8
	mostPacket  = 1500
)

var paddingPacket = [1000]byte{padding}

// Socket is a client's WebSocket.
type Socket interface {
	// WriteMedia sends a binary message. It neither blocks nor keeps the message.
	WriteMedia(message []byte)
}

// Outbox gathers one client's packets at a time into a message. All the Relays of one goroutine share one.
type Outbox struct {
	// Now is the time of what is sent.
	Now     mono.Time
	owner   *Relay
	message []byte
}

// Flush writes what has been gathered.
func (o *Outbox) Flush() {
	if len(o.message) > 0 {
		o.owner.write(false)
	}
	o.owner = nil
}

// message is one that has been sent, and not reported yet.
type message struct {
	at    mono.Time
	bytes int
	asks  bool // for a report
}

// Relay is the relay's end of a tunnel, and an edge's Link. It loses no video: its owner stops that while it is Clogged.
type Relay struct {
	outbox *Outbox
	socket Socket
	clog   func()
	sent   uint32

	unreported        []message
	inFlight, unasked int    // their bytes, and those since the last that asks
	reported          uint16 // how many messages have been
	window            int
	askedAt           mono.Time
	quickest          time.Duration
	clock             mono.Time // the client's, at the last that it has reported
	meter             meter
}

// NewRelay opens a tunnel. clog is called when a send leaves it Clogged.
func NewRelay(outbox *Outbox, socket Socket, clog func()) *Relay {
	return &Relay{outbox: outbox, socket: socket, clog: clog, window: leastWindow, quickest: time.Second, clock: mono.Time(time.Hour)}
}

// Sent counts its packets.
func (r *Relay) Sent() uint32 { return r.sent }

// Capacity is what its line carries, or zero while that has shown no limit.
func (r *Relay) Capacity() units.Rate { return r.meter.capacity }

// Clogged reports whether no new frame should be begun. Only Receive ends that.
func (r *Relay) Clogged(now mono.Time) bool { return r.inFlight > r.window || r.Behind(now) > 0 }

// Window is how many bytes may be on their way.
func (r *Relay) Window() int { return r.window }

// Behind is how long a report has been overdue, or zero or less.
func (r *Relay) Behind(now mono.Time) time.Duration {
	for _, m := range r.unreported {
		if m.asks {
			return now.Sub(m.at) - r.quickest - behindAfter
		}
	}
	return 0
}

// Probe now and then has a quiet client give a sign of life, and finds out whether a limited line has more room. Call it a few times a second.
func (r *Relay) Probe() {
	if r.Clogged(r.outbox.Now) {
		return
	}
	if bytes, due := r.meter.probe(r.outbox.Now); due {
		r.Buffer()
		r.write(bytes == 0)
		for range bytes / len(paddingPacket) {
			r.add(r.Buffer(), paddingPacket[:])
		}
		if bytes > 0 {
			r.write(true)
		}
	}
}

func (r *Relay) write(asks bool) {
	o, end := r.outbox, endOfMessage
	r.unasked += len(o.message)
	if asks || o.Now.Sub(r.askedAt) >= reportInterval || 2*r.unasked > r.window {
		r.askedAt, r.unasked, end = o.Now, 0, askForReport
	}
	r.add([]byte{end}, nil)
	r.unreported, r.inFlight = append(r.unreported, message{o.Now, len(o.message), end == askForReport}), r.inFlight+len(o.message)
	r.socket.WriteMedia(o.message)
	o.message = o.message[:0]
	if r.Clogged(o.Now) {
		r.clog()
	}
}

// Receive takes one of the client's packets, and returns it if it is RTCP.
func (r *Relay) Receive(now mono.Time, packet []byte) ([]byte, error) {
	switch {
	case rtc.IsRTCP(packet):
		return packet, nil
	case packet[0] == check && len(packet) == 1:
		r.SendRTCP(append(r.Buffer(), check))
		r.write(r.sent == 1) // the first shows the least delay
		return nil, nil
	case packet[0] == report && len(packet) > reportHeader && (len(packet)-reportHeader)%timeSize == 0:
		return nil, r.takeReport(now, binary.BigEndian.Uint16(packet[1:]), packet[reportHeader:])
	}
	return nil, errors.New("over HTTPS a client can send only checks, reports and RTCP")
}

func (r *Relay) takeReport(now mono.Time, first uint16, times []byte) error {
	skipped := int(first - r.reported) // by a report that found the shard's mailbox full
	count := skipped + len(times)/timeSize
	if count > len(r.unreported) {
		return errors.New("a report is out of order, or of messages that were not sent")
	}
	for i, m := range r.unreported[:count] {
		r.inFlight -= m.bytes
		if i >= skipped {
			elapsed := binary.BigEndian.Uint32(times[(i-skipped)*timeSize:]) - microsOf(r.clock)
			r.clock = r.clock.Add(time.Duration(elapsed) * time.Microsecond)
			r.meter.arrive(m.at, r.clock, m.bytes)
		}
	}
	r.quickest = min(r.quickest, now.Sub(r.unreported[count-1].at))
	r.window = min(max(r.meter.proved.Bytes(r.quickest+windowSpan), leastWindow), mostWindow)
	r.reported, r.unreported = r.reported+uint16(count), slices.Delete(r.unreported, 0, count)
	if r.inFlight > r.window && r.unasked > 0 { // the window has shrunk
		r.Buffer()
		r.write(true)
	}
	return nil
}

// Buffer is the next packet's place in the message.
func (r *Relay) Buffer() []byte {
	o := r.outbox
	if o.owner != r || len(o.message) > min(mostMessage, r.window/windowParts)-mostPacket {
		o.Flush()
		o.owner = r
	}
	o.message = slices.Grow(o.message, lengthSize+mostPacket)
	start := len(o.message) + lengthSize
	return o.message[start:start]
}

// SendRTP implements the Link.
func (r *Relay) SendRTP(header, payload []byte) {
	const payloadType = 0x7f
	if header[1]&payloadType != audioFormats[0].PayloadType || r.Behind(r.outbox.Now) < muteAfter {
		r.add(header, payload)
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

// Preload implements the Link.
func (r *Relay) Preload() {}
