package server

import (
	"context"
	"sync"
	"time"

	"github.com/coder/websocket"

	"trunkline/internal/signal/signalling"
	"trunkline/protocol"
)

const (
	// maxQueuedBytes is minutes of a busy meeting's notices, on top of what the kernel holds.
	maxQueuedBytes = 512 << 10
	// closeGrace is how long a closing connection has to take its last messages.
	closeGrace = time.Second
)

// outbox is a signalling.Socket. A goroutine runs for it only while there is something to write.
type outbox struct {
	server *Server
	socket *websocket.Conn
	tcp    *stream // under socket

	mu      sync.Mutex
	queue   [][]byte
	bytes   int
	writing bool // the goroutine runs, or will when this turn ends
	closing bool
}

// Send cuts off a client that has fallen too far behind.
func (o *outbox) Send(message *protocol.Message, text []byte) {
	if text == nil {
		text = signalling.Encode(message)
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	switch {
	case o.closing:
	case o.bytes > maxQueuedBytes:
		o.queue, o.closing = nil, true
		o.abort()
	default:
		o.queue = append(o.queue, text)
		o.bytes += min(len(text), maxQueuedBytes/4) // a large meeting's directory alone is no backlog
		o.writeAfterTurn()
	}
}

func (o *outbox) Close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.closing {
		o.closing = true
		o.writeAfterTurn()
		time.AfterFunc(closeGrace, o.abort)
	}
}

// abort fails every read and write, also one that is stuck. The reader then closes the connection.
func (o *outbox) abort() { _ = o.tcp.SetDeadline(time.Unix(1, 0)) }

func (o *outbox) writeAfterTurn() {
	if !o.writing {
		o.writing = true
		o.server.filled = append(o.server.filled, o)
	}
}

func (o *outbox) write() {
	for {
		o.mu.Lock()
		batch, closing := o.queue, o.closing
		o.queue, o.bytes, o.writing = nil, 0, len(batch) > 0
		o.mu.Unlock()
		if len(batch) == 0 {
			if closing {
				_ = o.socket.Close(websocket.StatusNormalClosure, "")
			}
			return
		}
		err := o.tcp.gather(func() {
			for _, text := range batch {
				_ = o.socket.Write(context.Background(), websocket.MessageText, text) // it fails only once closed
			}
		})
		if err != nil {
			o.abort()
		}
	}
}
