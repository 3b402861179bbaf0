package link

import (
	"slices"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/base/tagged"
	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// Messages are a reliable stream of bytes, each message after its length.
const (
	// These are the most bytes in sending. A trunk needs more, for its round trip.
	localWindow, trunkWindow = 32 << 10, 512 << 10
	stalledWindow            = 4 << 10
	// Beyond a burst of localWindow, a trunk's messages take messageShare of its pace at most, and no more than mostMessageRate.
	messageShare    = 0.5
	mostMessageRate = 8 * units.Mbps
	// A link that has mostUnacked waiting will never catch up, and ends. The next one starts from the present state.
	mostUnacked = 16 << 20
	// While urgent bytes await their acknowledgement, and are no more than maxRepeated, every
	// control packet repeats them. On a trunk urgentRepeats extra packets follow the first,
	// urgentGap apart, so that a loss costs milliseconds and not a round trip. Of more bytes they repeat the last.
	maxRepeated   = 600
	urgentRepeats = 3
	urgentGap     = 4 * time.Millisecond
	// Repeats may run repeatBurst ahead of repeatRate. So a flurry of messages is sent once, and a
	// trunk's worst second of control hardly depends on how many attendees caused it.
	repeatRate  = 48 * units.Kbps
	repeatBurst = time.Second
	// chunkOverhead has room for two tags, an offset and a length.
	chunkOverhead = 14
	// resendSlack is added to the round trip before bytes count as lost.
	resendSlack = 3 * ackDelay
)

// Urgency says how soon a message leaves.
type Urgency bool

// Lazy messages ride with the next heartbeat. Order is kept, so an Urgent one hurries those before it.
const (
	Lazy   Urgency = false
	Urgent Urgency = true
)

// SendMessage queues a copy of message.
func (l *Link) SendMessage(message []byte, urgency Urgency) {
	o := &l.outbox
	o.unacked = pack.Writer(o.unacked).Bytes(message)
	if len(o.unacked) > mostUnacked {
		l.expires = 0
	}
	if urgency == Urgent {
		o.urgentEnd = o.end()
		if l.trunk {
			o.repeats = urgentRepeats + 1
		}
		l.due = 0
	}
}

// SendAgain follows an urgent message for which many wait. On a busy trunk the usual repeats would not make up for
// a loss among the bytes before it, so all of those are sent twice.
func (l *Link) SendAgain(now mono.Time) {
	o := &l.outbox
	if size := len(o.unacked); l.trunk && !o.lowBandwidth && size <= localWindow && (size > maxRepeated || o.overdrawn) {
		o.againAt = now.Add(urgentGap)
	}
}

// Queued is how many bytes of messages have been queued so far.
func (l *Link) Queued() int64 { return l.outbox.end() }

// Delivered is how many of those the peer has confirmed.
func (l *Link) Delivered() int64 { return l.outbox.acked }

// Backlogged reports whether messages are waiting for room. What can wait, or may be outdated meanwhile, should then be kept back.
func (l *Link) Backlogged() bool { return l.outbox.end()-l.outbox.sent > localWindow/4 }

type outbox struct {
	window       int64
	rate         units.Rate // of a trunk's messages
	spent        int        // of the burst, as of spentAt
	spentAt      mono.Time
	lowBandwidth bool // see SetLowBandwidth
	unacked      []byte
	acked        int64 // the offset of unacked in the stream
	sent         int64
	urgentEnd    int64
	repeats      int
	timeouts     int // since the last acknowledgement
	repeatAt     mono.Time
	resendAt     mono.Time
	againAt      mono.Time // see SendAgain
	paidUntil    mono.Time // when the repeats so far have been earned
	overdrawn    bool
	sendings     []sending // oldest first
	ahead        []span    // that the peer has beyond acked, in order
}

// sending says when the bytes up to an offset were sent.
type sending struct {
	end int64
	at  mono.Time
}

func (o *outbox) end() int64 { return o.acked + int64(len(o.unacked)) }

// mostInFlight spares a peer that has stalled from being sent the whole window again in each round trip.
func (o *outbox) mostInFlight() int64 {
	if o.timeouts > 1 && len(o.ahead) == 0 {
		return stalledWindow
	}
	return o.window
}

// sendFrom is when the rate allows more bytes.
func (o *outbox) sendFrom() mono.Time {
	if o.spent <= localWindow {
		return 0
	}
	return o.spentAt.Add(o.rate.Time(o.spent - localWindow))
}

func (o *outbox) repeating() bool {
	return o.acked < o.urgentEnd && !o.overdrawn && !o.lowBandwidth && (len(o.unacked) <= maxRepeated || o.repeats > 0)
}

// due is when the outbox needs a control packet of its own.
func (o *outbox) due() mono.Time {
	switch {
	case o.sent-o.acked < o.mostInFlight() && (o.sent < o.urgentEnd || o.end()-o.sent > maxRepeated):
		return o.sendFrom()
	case o.sent == o.acked:
		return mono.Never
	case o.againAt != 0:
		return max(o.sendFrom(), o.againAt)
	case o.repeating() && o.repeats > 0:
		return max(o.sendFrom(), min(o.repeatAt, o.resendAt))
	}
	return max(o.sendFrom(), o.resendAt)
}

// appendChunk appends an offset and as many bytes as the packet has room for, if any are to be sent.
func (o *outbox) appendChunk(now mono.Time, w tagged.Writer, rtt time.Duration) tagged.Writer {
	if now < o.sendFrom() {
		return w
	}
	if o.sent == o.acked || now >= o.resendAt {
		if o.sent > o.acked {
			o.timeouts++
		}
		o.sent, o.resendAt, o.sendings = o.acked, now.Add(resendAfter(rtt)), o.sendings[:0]
	}
	if o.againAt != 0 && now >= o.againAt && o.sent >= min(o.urgentEnd, o.acked+o.mostInFlight()) {
		o.sent, o.againAt, o.repeats = o.acked, 0, 0
	}
	gapEnd := o.skipAhead()
	from := o.sent
	o.overdrawn = o.paidUntil > now.Add(repeatBurst)
	if o.repeating() {
		from, gapEnd = max(o.acked, min(o.sent, o.end()-maxRepeated)), o.end()
		o.paidUntil = max(o.paidUntil, now).Add(repeatRate.Time(int(o.sent - from)))
		o.repeats, o.repeatAt = o.repeats-1, now.Add(urgentGap)
	}
	end := min(gapEnd, o.acked+o.mostInFlight(), from+int64(maxBody-len(w)-chunkOverhead))
	if end <= from {
		return w
	}
	if o.rate != 0 {
		earned := o.rate.Bytes(min(now.Sub(o.spentAt), time.Minute))
		o.spent, o.spentAt = max(0, o.spent-earned)+int(end-from), now
	}
	if end > o.sent {
		o.sent, o.sendings = end, append(o.sendings, sending{end, now})
	}
	return w.Uint(controlChunkOffset, uint64(from)).Bytes(controlChunk, o.unacked[from-o.acked:end-o.acked])
}

// acknowledge reports whether it made room for bytes that are waiting.
func (o *outbox) acknowledge(now mono.Time, received int64, rtt time.Duration) bool {
	if received <= o.acked || received > o.end() {
		return false
	}
	if received >= o.urgentEnd {
		o.againAt = 0
	}
	o.unacked = o.unacked[received-o.acked:]
	o.acked, o.sent, o.timeouts = received, max(o.sent, received), 0
	// The next bytes' round trip began when they left, and not with this acknowledgement. But while
	// acknowledgements keep coming, those bytes are more likely queued than lost.
	o.sendings = slices.DeleteFunc(o.sendings, func(f sending) bool { return f.end <= received })
	if len(o.sendings) > 0 {
		o.resendAt = max(o.sendings[0].at.Add(resendAfter(rtt)), now.Add(resendSlack))
	}
	return o.sent < o.end()
}

func resendAfter(rtt time.Duration) time.Duration {
	if rtt == 0 {
		return LocalHeartbeat
	}
	return rtt + resendSlack
}

type inbox struct {
	received int64
	partial  []byte  // the start of a message
	ahead    []chunk // beyond a gap, by offset
}

type chunk struct {
	offset int64
	data   []byte
}

func (in *inbox) receive(offset int64, data []byte, deliver func([]byte)) {
	if offset < 0 || offset > in.received+trunkWindow {
		return
	}
	if offset > in.received {
		i, found := slices.BinarySearchFunc(in.ahead, offset, func(c chunk, offset int64) int { return int(c.offset - offset) })
		if !found {
			in.ahead = slices.Insert(in.ahead, i, chunk{offset, slices.Clone(data)})
		}
		return
	}
	in.take(chunk{offset, data})
	for len(in.ahead) > 0 && in.ahead[0].offset <= in.received {
		in.take(in.ahead[0])
		in.ahead = slices.Delete(in.ahead, 0, 1)
	}
	rest := in.partial
	for {
		r := pack.NewReader(rest)
		message := r.Bytes()
		if !r.OK() {
			break
		}
		rest = r.Rest()
		deliver(message)
	}
	in.partial = append(in.partial[:0], rest...)
}

func (in *inbox) take(c chunk) {
	if known := in.received - c.offset; known < int64(len(c.data)) {
		in.partial = append(in.partial, c.data[known:]...)
		in.received += int64(len(c.data)) - known
	}
}
