package udp

import (
	"time"

	"trunkline/internal/sys/mono"
)

const (
	// IntakeBatch is the most datagrams that an Intake hands over at once.
	IntakeBatch = 32
	// intakeRounds bounds one visit to the socket, so that a flood cannot keep the loop from its other work.
	intakeRounds = 8
	// A socket is busy above busyPackets in a busySpan.
	busyPackets = 100
	busySpan    = 100 * time.Millisecond
)

// Intake reads a loop's socket. A packet wakes the loop, unless the socket is busy and the loop allows
// a tick: to wake for each of thousands of packets costs more than to read them.
type Intake struct {
	waiter *Waiter
	socket *Socket
	reader *Reader

	watched bool
	readAt  mono.Time
	packets int // in the present span
	spanEnd mono.Time
}

// NewIntake has waiter watch socket.
func NewIntake(waiter *Waiter, socket *Socket) (*Intake, error) {
	return &Intake{waiter: waiter, socket: socket, reader: NewReader(IntakeBatch), watched: true}, waiter.Add(socket, 0)
}

// Read hands over what has arrived, if it is time to, and returns when to read again without being
// woken. tick is how long a busy socket's packets may wait, which may be zero.
// With onBeat they wait however few they are, and ticks fall on multiples of tick.
func (in *Intake) Read(now mono.Time, tick time.Duration, onBeat bool, take func([]Packet)) mono.Time {
	if !in.watched && now < in.readAt.Add(-tick/2) {
		return in.readAt
	}
	if in.readAt = now.Add(tick); onBeat {
		in.readAt = now.Add(tick / 2).Ceil(tick)
	}
	for range intakeRounds {
		packets := in.reader.Read(in.socket)
		in.packets += len(packets)
		if take(packets); !in.reader.More() {
			break
		}
	}
	if now >= in.spanEnd || tick == 0 {
		in.watch(tick == 0 || !onBeat && in.packets <= busyPackets)
		in.packets, in.spanEnd = 0, now.Add(busySpan)
	}
	switch {
	case in.reader.More():
		in.readAt = now
	case in.watched:
		return mono.Never
	}
	return in.readAt
}

// Ticking reports whether packets wait for the tick.
func (in *Intake) Ticking() bool { return !in.watched }

func (in *Intake) watch(wanted bool) {
	if in.watched && !wanted {
		in.waiter.Remove(in.socket)
		in.watched = false
	} else if !in.watched && wanted {
		in.watched = in.waiter.Add(in.socket, 0) == nil
	}
}
