package crowd

import (
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// stall is what a loss costs signalling: TCP's least retransmission timeout.
	stall = 200 * time.Millisecond
	// maxStalls in a row stand for a line that is dead.
	maxStalls = 300
	// foresight is how many packets ahead a lane looks for its next loss.
	foresight = 4096
)

// parcelKind says what crosses a last mile.
type parcelKind uint8

const (
	datagram parcelKind = iota
	text
	binaryMessage // media on the WebSocket
	opening       // the WebSocket's request, going up
	closing
	ping // of the WebSocket, and going up its pong
)

// parcel is something on its way over a last mile.
type parcel struct {
	at       mono.Time // when it arrives
	kind     parcelKind
	urgent   bool // a datagram that must not wait for the next sweep
	answered bool // a notice that was acted on before its turn
	retried  bool // an opening that has had no answer
	call     *call
	data     []byte // of a datagram, a binary message or a ping
	message  *protocol.Message
	why      error // of a closing that comes down
}

// lane is one way of a last mile. Nothing sleeps in it: parcels wait in order for their instant.
type lane struct {
	parcels    []parcel
	first      int  // those before it have arrived
	untilLoss  int  // packets that will pass first, at least
	plain      bool // it passes every datagram at once
	keenOnAcks bool // an acknowledgement does not wait for a sweep
	link       *netem.Link
	shape      netem.Shape
	random     *rand.Rand // for signalling

	office *office     // whose line is part of the way, or nil
	uplink *netem.Link // that line, on the way up; feedback is too little to queue behind a neighbour's
}

func newLane(shape netem.Shape, random *rand.Rand) lane {
	return lane{
		plain: shape.Transparent(), shape: shape, link: netem.NewLink(shape, random.Uint64(), 0),
		random: rand.New(rand.NewPCG(random.Uint64(), random.Uint64())),
	}
}

// send decides the fate of a datagram that enters at an instant. On the way down, it has passed any office's line.
func (l *lane) send(at mono.Time, packet []byte) netem.Fate {
	fate := l.sendOwn(at, packet)
	if l.uplink == nil || fate.Outcome != netem.Delivered {
		return fate
	}
	shape := l.office.shape(fate.At)
	shape.Download = false
	l.uplink.SetShape(shape)
	return then(fate, l.uplink.Send(fate.At, len(packet)))
}

// then is the fate of a datagram on two links in a row, if the first delivers it.
func then(first, second netem.Fate) netem.Fate {
	second.Queued, second.Twice = first.Queued+second.Queued, first.Twice || second.Twice
	return second
}

func (l *lane) sendOwn(at mono.Time, packet []byte) netem.Fate {
	if l.plain {
		return netem.Fate{At: at}
	}
	fate := l.link.Send(at, len(packet))
	l.untilLoss--
	if l.untilLoss < 0 && l.shape.Loss > 0 && l.shape.Outage+l.shape.Stall == 0 { // those depend on when packets come
		l.foresee()
	}
	return fate
}

// foresee counts the packets before the next random loss, on a copy of the link.
func (l *lane) foresee() {
	future, unlimited := *l.link, l.shape
	unlimited.Capacity = 0
	future.SetShape(unlimited)
	for l.untilLoss = 0; l.untilLoss < foresight && future.Send(0, 0).Outcome == netem.Delivered; {
		l.untilLoss++
	}
}

// signal returns when signalling that enters at an instant arrives: after all that went before it
// on its connection, which last holds.
func (l *lane) signal(at mono.Time, detour time.Duration, last *mono.Time) mono.Time {
	at = l.cross(at.Add(detour), func(mono.Time) netem.Shape { return l.shape })
	if l.office != nil {
		at = l.cross(at, l.office.shape)
	}
	*last = max(*last, at)
	return *last
}

// cross returns when signalling has passed one link.
func (l *lane) cross(at mono.Time, shapeAt func(mono.Time) netem.Shape) mono.Time {
	shape := shapeAt(at)
	takes := shape.Delay + cast.Within(l.random, shape.Jitter)
	for stalls := 0; stalls < maxStalls && l.random.Float64() < shapeAt(at).Loss; stalls++ {
		at = at.Add(stall)
	}
	return at.Add(takes)
}

// delay is the least that the way takes.
func (l *lane) delay(at mono.Time) time.Duration {
	if l.office == nil {
		return l.shape.Delay
	}
	return l.shape.Delay + l.office.shape(at).Delay
}

func (l *lane) put(p parcel) {
	if l.first > len(l.parcels)/2 {
		l.parcels, l.first = slices.Delete(l.parcels, 0, l.first), 0
	}
	l.parcels = append(l.parcels, p)
	for i := len(l.parcels) - 1; i > l.first && l.parcels[i-1].at > p.at; i-- {
		l.parcels[i], l.parcels[i-1] = l.parcels[i-1], p
	}
}

// next is when the first parcel arrives.
func (l *lane) next() mono.Time {
	if l.first == len(l.parcels) {
		return mono.Never
	}
	return l.parcels[l.first].at
}

// firstUrgent returns the first parcel that may need an answer, or nil.
func (l *lane) firstUrgent() *parcel {
	for i := l.first; i < len(l.parcels); i++ {
		switch p := &l.parcels[i]; {
		case p.kind == datagram && !p.urgent:
		case p.kind == text && (l.keenOnAcks || p.call.handsOver || p.message.Item != nil) && p.message.Type == protocol.Ack:
			return p // the next post may wait for this one's
		case p.kind == text && (p.answered || p.message.View == nil && slices.Contains(needNoAnswer, p.message.Type)):
		default:
			return p
		}
	}
	return nil
}

var needNoAnswer = []protocol.Type{protocol.Ack, protocol.Count, protocol.Status, protocol.Heartbeat}

func (l *lane) holdsAnswered() bool {
	return slices.ContainsFunc(l.parcels[l.first:], func(p parcel) bool { return p.answered })
}

// nextUrgent is when that parcel arrives.
func (l *lane) nextUrgent() mono.Time {
	if p := l.firstUrgent(); p != nil {
		return p.at
	}
	return mono.Never
}

func (l *lane) take() parcel {
	l.first++
	return l.parcels[l.first-1]
}
