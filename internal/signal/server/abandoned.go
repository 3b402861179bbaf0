package server

import (
	"errors"
	"slices"

	"github.com/gobwas/ws"

	"trunkline/internal/signal/signalling"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/polledws"
	"trunkline/protocol"
)

// A request can wait for any time in front of a relay that is stopped or out of reach. Its client hangs up, repeats it
// elsewhere, and may then decide otherwise. That hang-up waits right behind it, so the relay reads on before it acts.

// maxAhead bounds that reading. A client that waits for a reply sends far less.
const maxAhead = 4 * polledws.ReadSize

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
		if !gone || !overrules(in) {
			k.conn.Receive(now, in)
		}
	}
	k.ahead = nil
	return taken, err
}
