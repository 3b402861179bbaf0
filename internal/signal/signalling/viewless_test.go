package signalling

import (
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/store/session"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// The store goes on from such a write if the session's cell turns out to be lost.
func TestARefusedSenderThatCanWatchNothingIsSavedWithNoView(t *testing.T) {
	for _, c := range []struct {
		slots   int
		saved   uint64
		written bool
	}{{0, 0, true}, {1, 0, false}, {0, 3, false}} {
		w, store := resumingWorld(t, session.State{})
		offer := must(rtc.NewOffer(identity, rtc.Shape{VideoSlots: c.slots, Uplinks: []rtc.UplinkShape{{Codec: media.VP8, Layers: 1}}}))
		entry := must(token.Issue(cluster.Key{}, token.Claims{Meeting: "m", Subject: "ada", Role: token.Speaker, Expires: epoch.AddDate(1, 0, 0)}))
		camera := []protocol.Publication{{MID: offer.UplinkMIDs[0], Kind: protocol.Camera}}
		w.joinWith(protocol.Message{Token: entry, Resume: "stored", Offer: offer.SDP, Publish: camera, Saved: c.saved})
		store.resumed(session.State{}, session.ErrNoQuorum)
		w.run(0)
		if written := len(store.saved.Publications) == 1; written != c.written || store.events.Saved != c.saved {
			t.Errorf("%+v: the store has %+v, and was told of view %d", c, store.saved, store.events.Saved)
		}
	}
}
