package edge

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func TestOnlyMediaShowsThatASenderIsStillHereUnlessItMayRest(t *testing.T) {
	for kind, rests := range map[protocol.Kind]bool{protocol.Camera: false, protocol.Screen: true} {
		w := newWorld(t)
		sender := w.addCamera(1, 1)
		sender.client.Publish([]protocol.Publication{{MID: "0", Kind: kind, Source: 2, Incarnation: 1}})
		w.run(time.Second)
		heard, pass := false, w.request
		w.request = func(request feed.Request) {
			_, is := request.(feed.SenderHeard)
			heard = heard || is
			pass(request)
		}
		w.shard.Handle(w.now, feed.SenderDoubted{Source: media.KeyOf(room, 2), Incarnation: 1, Since: w.now})
		if sender.client.Heard(w.now); heard != rests {
			t.Errorf("a keepalive vouches for a %s: %t", kind, heard)
		}
		if w.run(100 * time.Millisecond); !heard {
			t.Errorf("media does not vouch for a %s", kind)
		}
	}
}

func TestAKeepaliveVouchesForAScreenBesideASilentMicrophone(t *testing.T) {
	p := newParty(t, 1, 0)
	sender := p.people[0].client
	sender.Publish([]protocol.Publication{
		{MID: "0", Kind: protocol.Screen, Source: 2, Incarnation: 1}, {MID: "1", Kind: protocol.Microphone, Source: 101, Incarnation: 1},
	})
	p.talk(time.Second)
	for _, id := range []protocol.SourceID{2, 101} {
		p.shard.Handle(p.now, feed.SenderDoubted{Source: media.KeyOf(room, id), Incarnation: 1, Since: p.now})
	}
	p.requests = nil
	if sender.Heard(p.now); len(p.requests) != 1 || p.requests[0] != (feed.SenderHeard{Source: media.KeyOf(room, 2), At: p.now}) {
		t.Errorf("it led to %+v", p.requests)
	}
}

func TestASilentCameraIsVouchedForOnceItsSessionIsConfirmed(t *testing.T) {
	w := newWorld(t)
	c := w.addCamera(1, 1).client
	w.run(time.Second)
	var checks []mono.Time
	var heard []feed.SenderHeard
	c.publisher.Silent = func(at mono.Time) { checks = append(checks, at) }
	w.request = func(request feed.Request) {
		if h, is := request.(feed.SenderHeard); is {
			heard = append(heard, h)
		}
	}
	w.shard.Handle(w.now, feed.SenderDoubted{Source: media.KeyOf(room, 1), Incarnation: 1, Since: w.now})
	for _, after := range []time.Duration{0, time.Second, time.Second + ms} {
		c.Heard(w.now.Add(after))
	}
	if len(checks) != 1 || checks[0] != w.now.Add(time.Second) || len(heard) > 0 {
		t.Fatalf("keepalives led to the checks %v, and to %v", checks, heard)
	}
	if c.Confirm(w.now.Add(-ms)); len(heard) > 0 {
		t.Error("a check from before the question vouches")
	}
	if c.Confirm(checks[0]); len(heard) != 1 {
		t.Errorf("the check led to %v", heard)
	}
}
