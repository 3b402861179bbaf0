package sim

import (
	"bytes"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/webrtc/tunnel"
)

// tunnelLink is the relay's end of the media of a viewer on HTTPS, as an edge.Link. What one turn sends is one message.
type tunnelLink struct {
	*tunnel.Relay // nil until the client's first message
	conn          *conn
	outbox        tunnel.Outbox
	flushing      bool
}

func (t *tunnelLink) Buffer() []byte {
	p := t.conn.process
	t.outbox.Now = p.now()
	if !t.flushing {
		t.flushing = true
		p.host.after(0, func() {
			t.flushing = false
			if !t.conn.closed {
				t.outbox.Flush()
			}
		})
	}
	return t.Relay.Buffer()
}

func (t *tunnelLink) WriteMedia(message []byte) {
	c, kept := t.conn, bytes.Clone(message)
	c.process.addChore(&c.process.chores, flushCost+sendCost(message), func() { c.client.Datagram(c.process.host.now, kept) })
}

// probe stands in for a shard's sweep.
func (t *tunnelLink) probe(mono.Time) {
	t.Buffer()
	t.Probe()
	t.conn.process.host.after(250*time.Millisecond, func() { t.conn.post(schedule.ToAll, t.probe) })
}

func (t *tunnelLink) receive(message []byte) {
	c := t.conn
	c.post(schedule.ToAll, func(now mono.Time) {
		if t.Relay == nil {
			t.Relay = tunnel.NewRelay(&t.outbox, t, c.media.Clog)
			t.probe(now)
			c.media.Connect(now, t)
			c.onConnect()
			c.onConnect = nil
		}
		c.process.host.spend(feedbackCost)
		t.Buffer() // for the echo of a check
		must(0, tunnel.Split(message, func(packet []byte) {
			if rtcp := must(t.Receive(now, packet)); rtcp != nil {
				c.media.ReceiveRTCP(now, rtcp)
			}
		}))
		c.media.Heard(now)
		if !t.Clogged(now) {
			c.media.Unclog(now)
		}
	})
}
