package desk

import (
	"context"
	"encoding/json"
	"net"
	"sync"
	"time"

	"github.com/coder/websocket"

	"trunkline/protocol"
)

const (
	// maxQueuedBytes is minutes of a busy meeting's notices, on top of what the kernel holds.
	maxQueuedBytes = 512 << 10
	// closeGrace is how long a closing connection has to take its last messages.
	closeGrace = time.Second
)

// outbox writes a connection's messages in order. Its methods never block.
type outbox struct {
	socket *websocket.Conn
	tcp    net.Conn // under socket

	mu      sync.Mutex
	queue   [][]byte
	bytes   int
	writing bool
	held    bool
	closing bool
}

func encode(message *protocol.Message) []byte {
	text, _ := json.Marshal(message) // a Message holds nothing that can fail to encode
	return text
}

func (o *outbox) send(message *protocol.Message) { o.push(encode(message)) }

// push queues text, which may be shared. A client that has fallen too far behind is cut off.
func (o *outbox) push(text []byte) {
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
		o.startWriting()
	}
}

// close ends the WebSocket after what is queued.
func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.closing {
		o.closing = true
		o.startWriting()
		time.AfterFunc(closeGrace, o.abort)
	}
}

// abort fails every read and write, also one that is stuck. The reader then closes the connection.
func (o *outbox) abort() { _ = o.tcp.SetDeadline(time.Unix(1, 0)) }

// hold keeps what is queued from being written, until release.
func (o *outbox) hold() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.held = true
}

func (o *outbox) release() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.held = false
	o.startWriting()
}

func (o *outbox) startWriting() {
	if !o.writing && !o.held {
		o.writing = true
		go o.write()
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
		for _, text := range batch {
			if o.socket.Write(context.Background(), websocket.MessageText, text) != nil {
				o.abort()
				break
			}
		}
	}
}
