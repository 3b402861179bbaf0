package server

import (
	"errors"
	"slices"
	"time"

	"github.com/gobwas/ws"

	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/polledws"
	"trunkline/protocol"
)

// A request can wait for any time in front of a relay that is stopped or out of reach. Its client hangs up, repeats it
// elsewhere, and may then decide otherwise. That hang-up waits right behind it, so the relay reads on before it acts.
// A hang-up may be late or lost, so after a stop of its own the relay hangs up on a host, whose client then asks again.

const (
	// maxAhead bounds that reading. A client that waits for a reply sends far less.
	maxAhead = 4 * polledws.ReadSize
	// The loop has a turn every beat. In a gap of less than longStop, no client has left it for its silence.
	beat, longStop = 100 * time.Millisecond, 400 * time.Millisecond
)

// stops tells whether what is read now may have waited for long.
type stops struct {
	beatAt mono.Time
	woken  bool // and it may not have read all that waited
}

func (s *stops) overdue(now mono.Time) bool { return s.beatAt != 0 && now.Sub(s.beatAt) >= longStop }

func (s *Server) watchStops(now mono.Time) mono.Time {
	if w := &s.stops; now.Sub(w.beatAt) >= beat {
		w.woken, w.beatAt = w.overdue(now) || w.woken && len(s.readable) > 0, now
	}
	return s.stops.beatAt.Add(beat)
}

// overruling are the requests that would undo a later one.
var overruling = []protocol.Type{
	protocol.SetRole, protocol.Mute, protocol.Unmute, protocol.Remove, protocol.Readmit, protocol.EndMeeting,
	protocol.PinFloor, protocol.UnpinFloor, protocol.TakeFloor,
}

func overrules(in signalling.Input) bool { return slices.Contains(overruling, in.Message.Type) }

// receive passes a message on, unless it has to wait for readAhead.
func (k *socket) receive(now mono.Time, in signalling.Input) {
	if len(k.ahead) > 0 || overrules(in) {
		k.ahead = append(k.ahead, in)
		return
	}
	k.conn.Receive(now, in)
}

// readAhead reads once, or all that has arrived if a request overrules. It drops such requests if their client has gone.
func (k *socket) readAhead(now mono.Time) (taken int, err error) {
	for more := true; more; {
		var n int
		n, err = k.wire.Read(&k.server.buffers, func(op ws.OpCode, payload []byte) error { return k.handle(now, op, payload) })
		taken += n
		more = len(k.ahead) > 0 && err == nil && n > 0 && taken < maxAhead
	}
	gone := err != nil && !errors.Is(err, polledws.ErrTooLong)
	for _, in := range k.ahead {
		switch stops := &k.server.stops; {
		case !overrules(in):
			k.conn.Receive(now, in)
		case gone:
		case in.Message.Type != protocol.TakeFloor && (stops.woken || stops.overdue(mono.Now())):
			k.Send(&protocol.Message{Type: protocol.Closed, Reason: protocol.TimedOut, Detail: "this relay was stopped, so the request may be old: resume, and repeat it"}, nil)
			k.conn.Disconnected()
		default:
			k.conn.Receive(now, in)
		}
	}
	k.ahead = nil
	return taken, err
}
