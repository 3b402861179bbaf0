package crowd

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"syscall"

	"trunkline/internal/lab/audit"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/polledws"
	"trunkline/protocol"
)

// A loop decodes a message of up to sharedLength once, and remembers up to sharedCount of them.
// Floor notices and acknowledgements are the same for many. So are news of activity and lists of sources, of any length.
const (
	sharedLength = 96
	sharedCount  = 1024
)

// switchboard is a loop's open WebSockets.
type switchboard struct {
	lines   map[int]line // by descriptor
	buffers polledws.Buffers
	decoded map[string]*protocol.Message
}

type line struct {
	member *member
	call   *call
}

// decode returns a message that nobody may change.
func (s *switchboard) decode(encoded []byte) (*protocol.Message, error) {
	shared := len(encoded) <= sharedLength || bytes.HasPrefix(encoded, []byte(`{"type":"activity"`)) || bytes.HasPrefix(encoded, []byte(`{"type":"sources"`))
	if shared {
		if message := s.decoded[string(encoded)]; message != nil {
			return message, nil
		}
	}
	message := new(protocol.Message)
	if err := json.Unmarshal(encoded, message); err != nil || !shared {
		return message, err
	}
	if s.decoded == nil || len(s.decoded) == sharedCount {
		s.decoded = map[string]*protocol.Message{}
	}
	s.decoded[string(encoded)] = message
	return message, nil
}

// dial opens a call's WebSocket, and hands it to the loop. It has its own goroutine.
func (m *member) dial(ctx context.Context, c *call) {
	conn, err := polledws.Dial(ctx, m.source(c.Relay), m.loop.URLs[c.Relay], nil)
	at := audit.Now()
	m.loop.post(func() {
		if err == nil {
			c.webSocket = conn
			err = m.loop.waiter.AddDescriptor(conn.Descriptor(), conn.Descriptor())
			if err != nil {
				m.loop.fail(m.person.Name, err)
			}
		} else if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
			m.loop.fail(m.person.Name, err)
		}
		switch {
		case ctx.Err() != nil: // it has hung up meanwhile
			m.closeWebSocket(c)
		case err != nil:
			m.loseWebSocket(c, at, err)
			m.reschedule()
		default:
			m.loop.switchboard.lines[conn.Descriptor()] = line{m, c}
			m.listen(c)
		}
	})
}

// listen puts all that has come on a call's WebSocket on the last mile.
func (m *member) listen(c *call) {
	board := &m.loop.switchboard
	var malformed error
	err := c.webSocket.Read(&board.buffers, func(encoded []byte, at mono.Time) {
		if c.tunnelled && !bytes.HasPrefix(encoded, []byte("{")) { // no packet is that long
			m.offerMessage(c, audit.FromMono(at), encoded)
			return
		}
		var message *protocol.Message
		if malformed == nil {
			message, malformed = board.decode(encoded)
		}
		if malformed == nil {
			m.role.signalled(len(encoded))
			m.descend(c, audit.FromMono(at), parcel{kind: text, message: m.loop.keepOnHost(message)})
		}
	}, func(payload []byte, at mono.Time) {
		m.descend(c, audit.FromMono(at), parcel{kind: ping, data: bytes.Clone(payload)})
	})
	err = errors.Join(malformed, err)
	if err != nil {
		m.loseWebSocket(c, audit.Now(), err)
	}
	m.reschedule()
}

// descend puts signalling on the last mile, which it entered at an instant.
func (m *member) descend(c *call, at mono.Time, p parcel) {
	p.at, p.call = m.down.signal(at, c.detour, &c.lastDown), c
	m.down.put(p)
}

func (m *member) loseWebSocket(c *call, at mono.Time, why error) {
	m.closeWebSocket(c)
	m.descend(c, at, parcel{kind: closing, why: why})
}

func (m *member) closeWebSocket(c *call) {
	if conn := c.webSocket; conn != nil {
		delete(m.loop.switchboard.lines, conn.Descriptor())
		m.loop.waiter.RemoveDescriptor(conn.Descriptor())
		_ = conn.Close()
		c.webSocket = nil
	}
}

// speak sends a message that has reached the relay's end of the last mile.
func (m *member) speak(p *parcel) {
	encoded, err := json.Marshal(p.message)
	if err != nil || p.call.webSocket == nil {
		return
	}
	// A write that fails ends the reading too, which tells the client.
	_ = p.call.webSocket.Write(&m.loop.switchboard.buffers, encoded)
	if p.message.Type != protocol.Ping {
		now := audit.Now()
		m.loop.strain.RequestLag.AddDuration(now.Sub(p.at))
		m.role.spoke(p.message, p.at, now)
	}
}
