package guard

import (
	"strings"
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/media"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestASlotIsUsedForTheCodecThatItsSectionHas(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		s := newScene(t, config.Limits{})
		a := apply(t, s.Token("attendee", token.Audience), 2)
		a.join.View = s.view()
		a.join.Offer = strings.Replace(a.join.Offer, "SAVPF 96 97 102 103", "SAVPF 102 103", 1) // the first slot has only H.264
		p := s.connect(east, a)
		if slots := p.agreed.Slots; len(slots) < 2 || slots[1].Formats[0].Codec != media.VP8 {
			t.Fatalf("the answer has no slot for VP8: %+v", slots)
		}
		time.Sleep(3 * time.Second)
		if p.received() < 20000 {
			t.Errorf("the answer accepted a slot for VP8, and it got %d bytes of a VP8 source in 3 s", p.received())
		}
	})
}
