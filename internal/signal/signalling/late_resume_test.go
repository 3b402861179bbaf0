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

// refusedResume has a speaker resume with its token alone, and be refused, maybe after finding an old copy with a camera.
func refusedResume(t *testing.T, findsOldCopy bool) (*peer, *resumingStore) {
	w, store := resumingWorld(t, session.State{Meeting: "m", View: protocol.View{Version: 2}})
	offer := must(rtc.NewOffer(identity, rtc.Shape{VideoSlots: 2, Uplinks: []rtc.UplinkShape{{Codec: media.VP8, Layers: 1}}}))
	entry := must(token.Issue(cluster.Key{}, token.Claims{Meeting: "m", Subject: "ada", Role: token.Speaker, Expires: epoch.AddDate(1, 0, 0)}))
	p := w.joinWith(protocol.Message{Token: entry, Resume: "stored", Offer: offer.SDP})
	if findsOldCopy {
		camera := []protocol.Publication{{MID: offer.UplinkMIDs[0], Kind: protocol.Camera}}
		store.events.Found(session.State{Meeting: "m", View: protocol.View{Version: 1}, Publications: camera})
	}
	store.resumed(session.State{}, session.ErrNoQuorum)
	w.run(0)
	p.want(1, protocol.NoQuorum)
	return p, store
}

func (s *resumingStore) heal() {
	s.events.Found(s.saved)
	s.events.Confirmed(s.saved)
	s.world.run(0)
}

func TestAChangeAfterARefusedResumeIsSavedOnWhatAMajorityHeld(t *testing.T) {
	for _, findsOldCopy := range []bool{false, true} {
		p, store := refusedResume(t, findsOldCopy)
		p.conn.Receive(p.now, Input{Message: &protocol.Message{Type: protocol.SetView, ID: 2, View: &protocol.View{Version: 3}}})
		p.run(replyTimeout)
		store.heal()
		if got := store.saved; got.View.Version != 3 || len(got.Publications) > 0 {
			t.Errorf("view 3 was asked for, and the camera had been withdrawn; saved is %+v", got)
		}
	}
}

func TestAPublishAfterARefusedResumeIsNotSupersededByTheSavedView(t *testing.T) {
	for _, restatesView := range []bool{false, true} {
		p, store := refusedResume(t, true)
		if restatesView {
			p.conn.Receive(p.now, Input{Message: &protocol.Message{Type: protocol.SetView, ID: 2, View: &protocol.View{Version: 1}}})
		}
		store.events.Found(store.saved) // which the relay reads after the request
		p.conn.Receive(p.now, Input{Message: &protocol.Message{Type: protocol.Publish, ID: 3, Publish: []protocol.Publication{}}})
		store.heal()
		p.want(3, "")
	}
}
