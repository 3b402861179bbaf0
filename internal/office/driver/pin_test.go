package driver_test

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/office/driver"
	"trunkline/protocol"
)

func TestAnOfficeIsToldOfAPinWhicheverRelayFeedsIt(t *testing.T) {
	for _, relay := range []string{"east-1", "east-2", "east-3"} {
		t.Run(relay, func(t *testing.T) {
			onSite(t, func(t *testing.T, s *site) {
				box := s.start(driver.RelayConfig{})
				viewer := s.Attend(relay, protocol.Message{
					Type: protocol.Join, Office: true, Token: s.Token("bo", token.Audience), View: &protocol.View{Stage: &protocol.Tile{Layer: protocol.High}},
				})
				box.Serves(1)
				ok(t, s.speaker.PinFloor(t.Context(), s.speaker.Source(protocol.Camera)))
				viewer.Next("a pinned floor", func(m protocol.Message) bool { return m.Pinned })
			})
		})
	}
}
