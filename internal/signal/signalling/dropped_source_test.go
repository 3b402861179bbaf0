package signalling

import (
	"slices"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/store/session"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

func TestAResumeEndsTheSourcesThatItDoesNotSend(t *testing.T) {
	offer := must(rtc.NewOffer(identity, rtc.Shape{Uplinks: []rtc.UplinkShape{{Codec: media.VP8, Layers: 1}}}))
	camera := []protocol.Publication{{MID: offer.UplinkMIDs[0], Kind: protocol.Camera}}
	for name, c := range map[string]struct {
		role          protocol.Role
		saved, stated []protocol.Publication
		ends          bool
	}{
		"stated again":           {token.Speaker, camera, camera, false},
		"left to the saved list": {token.Speaker, camera, nil, false},
		"an empty list":          {token.Speaker, camera, []protocol.Publication{}, true},
		"it was never saved":     {token.Speaker, nil, nil, true},
		"now in the audience":    {token.Audience, camera, nil, true},
		"always in the audience": {token.Audience, nil, nil, false},
	} {
		w, store := resumingWorld(t, session.State{Meeting: "m", Publications: c.saved})
		var ended []protocol.SourceID
		w.node.config.EndEarlier = func(source feed.Source) { ended = append(ended, source.ID) }
		entry := must(token.Issue(cluster.Key{}, token.Claims{Meeting: "m", Subject: "ada", Role: c.role, Expires: epoch.AddDate(1, 0, 0)}))
		p := w.joinWith(protocol.Message{Token: entry, Resume: "stored", Offer: offer.SDP, Publish: c.stated})
		if len(ended) > 0 {
			t.Errorf("%s: a resume that may have been given up has ended sources", name)
		}
		store.finish()
		p.want(1, "")
		if got := slices.Contains(ended, p.conn.session.identify(camera)[0].Source); got != c.ends {
			t.Errorf("%s: the camera was ended: %t", name, got)
		}
	}
}
