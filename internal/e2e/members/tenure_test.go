package members

import (
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/membership"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestRelaysThatMayHaveBeenRemovedLetNoSessionBeRead(t *testing.T) {
	for region, removable := range map[string]bool{"east": true, "west": false} { // a whole region is not taken out
		relaytest.Run(t, region, func(t *testing.T) {
			f, apart := start(t, 5, 0), names(region, 6, 3)
			f.join(apart...)
			time.Sleep(10 * time.Second)
			f.cut(apart...)
			for i, wait := range []time.Duration{time.Minute, membership.DeadAfter - 80*time.Second} {
				time.Sleep(wait)
				join := protocol.Message{Type: protocol.Join, Token: f.Token("ada", token.Audience), View: &protocol.View{Version: 4}, LastResort: true}
				first := f.Attend(apart[1], join)
				second, offer := f.DialToAttend(apart[2])
				join.Offer, join.Resume, join.View = offer, first.Expect(protocol.Answer).Resume, nil
				if reply, answers := second.Ask(join), !removable || i == 0; (reply.Reason != protocol.NoQuorum) != answers || (reply.View != nil) != answers {
					t.Errorf("resume %d gets %q, and the view %+v", i, reply.Reason, reply.View)
				}
			}
			f.cut()
			f.awaitWhole("east-1", 8)
			f.comeBack(apart[2], f.goAway(apart[1], "cy", 5), 5)
		})
	}
}
