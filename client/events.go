package client

import (
	"slices"
	"sync"

	"trunkline/internal/clientcore"
	"trunkline/protocol"
)

// callbackQueue runs the application's callbacks in order, off the driver's goroutine, so that a
// slow one delays no feedback and no failover. It has a goroutine only while it has work.
type callbackQueue struct {
	mu      sync.Mutex
	waiting []callback
	bytes   int // of the media that waiting holds
	running bool
}

type callback struct {
	run   func()
	bytes int
}

// maxQueuedMedia is about ten seconds of a stage and eight tiles.
const maxQueuedMedia = 4 << 20

// push queues a callback that holds so many bytes of media, unless too much is waiting.
func (q *callbackQueue) push(bytes int, run func()) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if bytes > 0 && q.bytes > maxQueuedMedia {
		return false
	}
	q.waiting, q.bytes = append(q.waiting, callback{run, bytes}), q.bytes+bytes
	if !q.running {
		q.running = true
		go q.drain()
	}
	return true
}

// hasRoom reports whether the application has caught up well enough for a keyframe to be worth asking for.
func (q *callbackQueue) hasRoom() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes < maxQueuedMedia/2
}

func (q *callbackQueue) drain() {
	q.mu.Lock()
	for len(q.waiting) > 0 {
		next := q.waiting[0]
		q.waiting[0] = callback{}
		q.waiting, q.bytes = q.waiting[1:], q.bytes-next.bytes
		q.mu.Unlock()
		next.run()
		q.mu.Lock()
	}
	q.running = false
	q.mu.Unlock()
}

// The rest are the core's hooks. They run on the driver's goroutine.

func (c *Client) onMessage(message *protocol.Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch message.Type {
	case protocol.Answer, protocol.ResumeToken:
		c.state.resume = c.core.Resume()
		for _, publication := range message.Publish {
			c.state.own[publication.Kind] = publication.Source
		}
		return
	case protocol.Sources:
		if message.Full {
			clear(c.state.sources)
		}
		for _, source := range message.Sources {
			c.state.sources[source.ID] = source
		}
		for _, id := range message.Gone {
			delete(c.state.sources, id)
		}
		c.forgetUnlisted(message)
	case protocol.Floor:
		c.state.floor = message.Source
		c.forgetUnwatched()
	case protocol.Standing:
		c.state.role, c.state.muted, c.state.scene = message.Role, message.Muted, message.Scene
		c.state.backstage, c.state.event, c.state.recording = message.Backstage != 0, message.Event, message.Recording
		if message.Role != protocol.Host {
			c.state.hands, c.state.handCount = nil, 0
		}
	case protocol.NewActivity:
		c.onActivity(message.Activity)
		return
	case protocol.Hands:
		c.state.hands, c.state.handCount = message.Hands, message.Count
	case protocol.Ack:
		if len(message.Unreached) == 0 {
			return
		}
	case protocol.Count, protocol.HandLowered, protocol.HoldEnded, protocol.Status:
	default:
		return
	}
	if c.config.OnNotice != nil {
		c.callbacks.push(0, func() { c.config.OnNotice(*message) })
	}
}

func (c *Client) onConnected(_ clientcore.ConnID, relay protocol.Relay) {
	c.mu.Lock()
	c.state.relay = relay
	c.mu.Unlock()
	c.connected = true
	c.tellConnection(relay, nil)
	c.finishJoin()
}

func (c *Client) onDisconnected(_ clientcore.ConnID, why error) {
	if c.connected && !c.core.Ended() {
		c.tellConnection(c.Relay(), publicError(why))
	}
	c.connected, c.admitted = false, false
}

func (c *Client) tellConnection(relay protocol.Relay, lost error) {
	if c.config.OnConnection != nil {
		c.callbacks.push(0, func() { c.config.OnConnection(relay, lost) })
	}
}

func (c *Client) finishJoin() {
	select {
	case <-c.joined:
	default:
		if c.admitted && c.connected {
			close(c.joined)
		}
	}
}

func (c *Client) onReply(reply clientcore.Reply) {
	var err error
	if reply.Refusal != nil {
		err = publicError(reply.Refusal)
	}
	if reply.Request == protocol.Join {
		c.admitted = c.admitted || reply.Admitted
		c.finishJoin()
		if err != nil {
			return // the core tries again, or ends
		}
		reply.Request = protocol.SetView // a Join saves a view too
	}
	c.waiters = slices.DeleteFunc(c.waiters, func(w waiter) bool {
		settled := w.request == reply.Request && w.version <= reply.Version && (reply.Spared == 0 || w.version > reply.Spared)
		if settled {
			w.result <- err
		}
		return settled
	})
}

func (c *Client) onKeyframe(kind protocol.Kind, layer protocol.Layer, _ bool) {
	if c.config.OnKeyframeRequest != nil {
		c.callbacks.push(0, func() { c.config.OnKeyframeRequest(kind, layer) })
	}
}

func (c *Client) onEnded(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state.err = publicError(err)
}
