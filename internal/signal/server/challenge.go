package server

import (
	"strconv"
	"time"

	"github.com/gobwas/ws"

	"trunkline/internal/sys/mono"
)

// When a cut heals, TCP repeats an old request alone, and its hang-up a round trip later. So the relay answers such a
// request with a WebSocket ping, and acts on the pong. A client that has hung up sends none.

// pongWait is how long a request waits for that.
const pongWait = 2300 * time.Millisecond

// challenge counts in a socket's messages that are read and not yet acted on.
type challenge struct {
	asked, passed int // how many came before the ping that is out, and before one that has been answered
	serial        uint64
	sentAt        mono.Time
	repeated      bool
}

// maxHeld is more than the limit on messages lets through.
func (s *Server) maxHeld() int { return 8 * s.config.Cluster().Limits.MaxMessagesPerSecond }

func (k *socket) sendChallenge(now mono.Time) {
	if c := &k.challenge; c.asked == 0 {
		c.asked, c.serial, c.sentAt = len(k.ahead), c.serial+1, now
		k.SendControl(now, ws.OpPing, strconv.AppendUint(nil, c.serial, 10))
		k.conn.Expect(k.ahead[0].Input)
	}
}

// answered reports whether a pong is the one that is awaited. A slow one may have waited out a cut itself, so it is asked for once more.
func (c *challenge) answered(now mono.Time, payload []byte) bool {
	if c.asked == 0 || string(payload) != strconv.FormatUint(c.serial, 10) {
		return false
	}
	c.repeated = !c.repeated && now.Sub(c.sentAt) >= longStop
	if !c.repeated {
		c.passed = c.asked
	}
	c.asked = 0
	return true
}

func (c *challenge) failed(now mono.Time) bool { return c.asked > 0 && now.Sub(c.sentAt) >= pongWait }
