package shard

import (
	"sync"

	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

// mostMailBytes bounds the packets that wait for a shard, as a socket's buffer would.
const mostMailBytes = 4 << 20

// mail is what other goroutines have left for a loop.
type mail struct {
	calls   []func(mono.Time)
	events  []feed.Event
	packets []addressed
	bytes   []byte // behind the packets' data
}

type addressed struct {
	client *Client
	udp.Packet
}

func (m *mail) reset() {
	clear(m.calls)
	clear(m.events)
	clear(m.packets)
	*m = mail{calls: m.calls[:0], events: m.events[:0], packets: m.packets[:0], bytes: m.bytes[:0]}
}

// mailbox is filled by any goroutine, and emptied by its loop.
type mailbox struct {
	mu     sync.Mutex
	held   mail
	closed bool
}

func (b *mailbox) addCall(call func(mono.Time)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.closed {
		b.held.calls = append(b.held.calls, call)
	}
}

func (b *mailbox) addEvents(events []feed.Event) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.closed {
		b.held.events = append(b.held.events, events...)
	}
}

func (b *mailbox) addPacket(c *Client, packet udp.Packet) {
	b.mu.Lock()
	defer b.mu.Unlock()
	start := len(b.held.bytes)
	if b.closed || start > mostMailBytes {
		return
	}
	b.held.bytes = append(b.held.bytes, packet.Data...)
	packet.Data = b.held.bytes[start:len(b.held.bytes):len(b.held.bytes)]
	b.held.packets = append(b.held.packets, addressed{c, packet})
}

// swap exchanges what is held for emptied mail, so that neither side allocates.
func (b *mailbox) swap(emptied *mail) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.held, *emptied = *emptied, b.held
}

func (b *mailbox) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.held, b.closed = mail{}, true
}
