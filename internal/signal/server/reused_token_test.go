package server_test

import (
	"sync/atomic"
	"testing"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestASenderThatResumesTwiceWithOneTokenIsSeenInANewIncarnation(t *testing.T) {
	t.Parallel()
	for _, next := range []string{"east-1", "east-2"} {
		relaytest.Run(t, next, func(t *testing.T) {
			c := start(t, 3, config.Limits{})
			ada := speak(t, as(c, "east-1", "ada", token.Speaker))
			stale := ada.ResumeToken()
			last := uint32(1)
			for _, relay := range []string{"east-1", next} {
				ada.Close()
				again := as(c, relay, "ada", token.Speaker)
				again.Resume = stale
				ada = speak(t, again)
				var incarnation atomic.Uint32
				viewing := as(c, "east-3", "cy", token.Audience)
				viewing.View = &protocol.View{Tiles: []protocol.Tile{{Source: ada.ID, Layer: protocol.High}}}
				viewing.OnPacket = func(p client.Packet) { incarnation.Store(uint32(p.Origin) >> 24 & 0x3f) }
				watch(t, viewing)
				relaytest.Await(t, "a higher incarnation to play", func() bool { return incarnation.Load() > last })
				last = incarnation.Load()                           // a failover raises it too
				check(t, ada.SetView(t.Context(), protocol.View{})) // which is saved after all before it
			}
		})
	}
}
