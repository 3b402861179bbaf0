package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/feed"
	"trunkline/protocol"
)

// claimsAfter has a client ask for the floor for each of these sources, before any has sent a packet. Only its camera, source 1, then does.
func claimsAfter(t *testing.T, ids ...protocol.SourceID) []feed.TakeFloor {
	w := newWorld(t)
	camera := w.addCamera(1, 1)
	var claims []feed.TakeFloor
	request := w.request
	w.request = func(r feed.Request) {
		if claim, ok := r.(feed.TakeFloor); ok {
			claims = append(claims, claim)
		}
		request(r)
	}
	asked := w.now
	for _, id := range ids {
		camera.client.TakeFloorAsOf(asked, id, 0, 0)
	}
	w.run(100 * ms)
	if slices.ContainsFunc(claims, func(claim feed.TakeFloor) bool { return claim.Asked != asked }) {
		t.Errorf("%+v were asked for at %v", claims, asked)
	}
	return claims
}

func TestAClaimThatWaitsForItsFirstPacketKeepsItsDate(t *testing.T) {
	if claims := claimsAfter(t, 2, 1); len(claims) != 1 {
		t.Errorf("got %+v", claims)
	}
}

func TestAClaimThatWaitsForItsFirstPacketGivesWayToItsClientsNext(t *testing.T) {
	if claims := claimsAfter(t, 1, 2); len(claims) != 0 {
		t.Errorf("got %+v", claims)
	}
}

func TestAClaimsVersionReachesTheCascadeAndItsSpeaker(t *testing.T) {
	w := newWorld(t)
	camera := w.addCamera(1, 1)
	camera.client.TakeFloorAsOf(w.now, 1, time.Second, 1234)
	w.run(100 * ms)
	if !slices.ContainsFunc(camera.notices, func(m protocol.Message) bool { return m.Type == protocol.Floor && m.Claim == 1234 }) {
		t.Errorf("it was told %+v", camera.notices)
	}
}
