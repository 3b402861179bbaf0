package driver_test

import (
	"testing"
	"time"

	"github.com/coder/websocket/wsjson"

	"trunkline/internal/auth/token"
	"trunkline/internal/office/driver"
	"trunkline/protocol"
)

func TestAnOfficeHasNothingThatIsOffAirWhicheverRelayFeedsIt(t *testing.T) {
	for _, relay := range []string{"east-1", "east-2", "east-3"} {
		t.Run(relay, func(t *testing.T) {
			onSite(t, func(t *testing.T, s *site) {
				air := func(who string) {
					ok(t, s.speaker.SetScene(t.Context(), protocol.Scene{Layout: protocol.SpeakerLayout, People: []string{who}}))
				}
				air("nobody")
				box := s.start(driver.RelayConfig{})
				viewer := s.Attend(relay, protocol.Message{Type: protocol.Join, Office: true, Token: s.Token("bo", token.Audience)})
				box.Serves(1)
				time.Sleep(3 * time.Second)
				ok(t, wsjson.Write(t.Context(), viewer.Socket, protocol.Message{Type: protocol.Ping}))
				if first := viewer.Next("a pong", func(m protocol.Message) bool {
					return len(m.Sources) > 0 || m.Source != 0 || m.Type == protocol.Pong
				}); first.Type != protocol.Pong {
					t.Errorf("before Ada is on air, the viewer is told %+v", first)
				}
				// The scene comes from the viewer's relay, and her camera through the office's parent, in either order.
				air("ada")
				viewer.Next("the scene", func(m protocol.Message) bool { return m.Scene != nil && m.Scene.People[0] == "ada" })
				viewer.Next("her camera", func(m protocol.Message) bool { return len(m.Sources) > 0 })
				air("nobody")
				viewer.Next("its end", func(m protocol.Message) bool { return len(m.Gone) > 0 })
			})
		})
	}
}
