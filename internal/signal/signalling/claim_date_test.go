package signalling

import (
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/store/session"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

type datingMedia struct {
	Media
	dated   *mono.Time
	version *uint64
}

func (m datingMedia) TakeFloor(asked mono.Time, _ protocol.SourceID, ago time.Duration, version uint64) {
	*m.dated, *m.version = asked.Add(-ago), version
}

// The relay reads each request 700 ms after its answer.
func TestARestatedClaimIsNoYoungerForHavingBeenDelayed(t *testing.T) {
	offer := must(rtc.NewOffer(identity, rtc.Shape{Uplinks: []rtc.UplinkShape{{Codec: media.VP8, Layers: 1}}}))
	for name, c := range map[string]struct {
		agoMs, afterMs uint32
		want           time.Duration // from the answer
	}{
		"it was delayed":            {1000, 100, -900 * time.Millisecond},
		"the client's clock races":  {1000, 5000, -300 * time.Millisecond},
		"it does not say when sent": {1000, 0, -300 * time.Millisecond},
		"it is a new claim":         {0, 100, 700 * time.Millisecond},
	} {
		w, _ := resumingWorld(t, session.State{})
		entry := must(token.Issue(cluster.Key{}, token.Claims{Meeting: "m", Subject: "ada", Role: token.Speaker, Expires: epoch.AddDate(1, 0, 0)}))
		p := w.joinWith(protocol.Message{Token: entry, Offer: offer.SDP, Publish: []protocol.Publication{{MID: offer.UplinkMIDs[0], Kind: protocol.Camera}}})
		answered, dated, version := w.now, mono.Time(0), uint64(0)
		p.conn.session.media = datingMedia{p.conn.session.media, &dated, &version}
		w.run(700 * time.Millisecond)
		p.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.TakeFloor, ID: 2, AgoMs: c.agoMs, AfterMs: c.afterMs, Claim: 1234}})
		if p.want(2, ""); dated.Sub(answered) != c.want {
			t.Errorf("%s: it is dated %v from the answer, want %v", name, dated.Sub(answered), c.want)
		}
		if version != 1234 {
			t.Errorf("%s: it has version %d", name, version)
		}
	}
}

func TestAMicrophoneCannotHaveTheFloor(t *testing.T) {
	offer := must(rtc.NewOffer(identity, rtc.Shape{Uplinks: []rtc.UplinkShape{{Codec: media.Opus, Layers: 1}}}))
	w, _ := resumingWorld(t, session.State{})
	entry := must(token.Issue(cluster.Key{}, token.Claims{Meeting: "m", Subject: "ada", Role: token.Speaker, Expires: epoch.AddDate(1, 0, 0)}))
	p := w.joinWith(protocol.Message{Token: entry, Offer: offer.SDP, Publish: []protocol.Publication{{MID: offer.UplinkMIDs[0], Kind: protocol.Microphone}}})
	s := p.conn.session
	s.media = datingMedia{s.media, new(mono.Time), new(uint64)}
	p.conn.Receive(w.now, Input{Message: &protocol.Message{Type: protocol.TakeFloor, ID: 2, Source: s.identify(s.state.Publications)[0].Source}})
	p.want(2, protocol.BadRequest)
}
