package desk

import (
	"fmt"
	"net"
	"time"

	"golang.org/x/time/rate"

	"trunkline/internal/config"
	"trunkline/protocol"
)

const (
	// bytesPerMessage turns the message rate into a byte rate. A full view is under this size.
	bytesPerMessage = 4 << 10
	// joinBurst is how many seconds' worth of new sessions may come at once.
	joinBurst = 10
	// strangerGrace is how long a connection with no join keeps its place from a newcomer.
	strangerGrace = time.Second
)

// throttled slows the reading of a client that sends too many bytes. It bounds the work that no
// count of messages sees: parsing huge ones, and frames that never end a message.
type throttled struct {
	net.Conn
	bytes *rate.Limiter
}

func newByteLimiter(limits config.Limits) *rate.Limiter {
	return rate.NewLimiter(rate.Limit(limits.MaxMessagesPerSecond)*bytesPerMessage, 2*limits.MaxMessageBytes+bytesPerMessage)
}

func (t throttled) Read(p []byte) (int, error) {
	n, err := t.Conn.Read(p[:min(len(p), bytesPerMessage)])
	time.Sleep(t.bytes.ReserveN(time.Now(), n).Delay())
	return n, err
}

// meter counts one message, and refuses it if it is over the rate.
func (c *conn) meter() *refusal {
	if c.limiter.Allow() {
		c.excess = max(0, c.excess-1)
		return nil
	}
	c.excess++
	return &refusal{protocol.RateLimited, fmt.Sprintf("more than %v messages a second", c.limiter.Limit())}
}

// meterControl counts a WebSocket ping or pong as a message, and reports whether to answer it.
func (c *conn) meterControl() bool {
	why := c.meter()
	if c.excess > c.limiter.Burst() {
		c.close(why)
	}
	return why == nil
}

// stranger is a connection that has not joined, and so has shown no token.
type stranger struct {
	conn  visitor
	since time.Time
}

// evictStranger makes room for a handshake, so that those without a token cannot shut the relay
// by sitting still. The caller holds d.mu.
func (d *Desk) evictStranger() bool {
	oldest := d.strangers.Front()
	if oldest == nil || time.Since(oldest.Value.(stranger).since) < strangerGrace {
		return false
	}
	go d.strangers.Remove(oldest).(stranger).conn.close(&refusal{protocol.TimedOut, "no join came, and others are waiting"})
	return true
}
