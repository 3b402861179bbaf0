package edge

import (
	"cmp"
	"slices"
	"testing"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

func TestASlowHandshakeDoesNotPutOffTheNoticeOfAStall(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	w.stuck = media.AllLayers
	var reasons []protocol.Reason
	session := viewerSession(1)
	session.Notify = func(n *Notice) { reasons = append(reasons, n.Reason) }
	c := w.shard.Attach(w.now, session)
	c.SetView(w.now, viewOf(1, 1))
	w.run(1700 * ms)
	c.Connect(w.now, &clearLink{rtp: func([]byte) {}, rtcp: func([]byte) {}})
	if w.run(1000 * ms); !slices.Contains(reasons, protocol.SourceStalled) {
		t.Errorf("after 2.7 s with no media it was told %q", reasons)
	}
}

func TestASourceThatMayBeBeyondACutIsNotCalledEnded(t *testing.T) {
	for name, c := range map[string]struct {
		before []feed.Event
		inCut  protocol.Reason
	}{
		"never listed":            {nil, protocol.SourceUnreachable},
		"expired":                 {listedAndGone(true, false), protocol.SourceUnreachable},
		"seen to end":             {listedAndGone(false, false), protocol.SourceUnknown},
		"ended as its relay hung": {listedAndGone(true, true), protocol.SourceUnknown},
	} {
		w := newWorld(t)
		var reason protocol.Reason
		session := viewerSession(1)
		session.Notify = func(n *Notice) { reason = cmp.Or(n.Reason, reason) }
		w.shard.Attach(w.now, session).SetView(w.now, viewOf(1, 1))
		w.run(100 * ms)
		for _, event := range c.before {
			w.shard.Handle(w.now, event)
		}
		for i, want := range []protocol.Reason{c.inCut, protocol.SourceUnknown} {
			w.shard.Handle(w.now, feed.Farthest{Meeting: room, Cut: i == 0})
			if w.run(800 * ms); reason != want {
				t.Errorf("%s: it is %q, and not %q", name, reason, want)
			}
		}
	}
}

func listedAndGone(unreachable, ended bool) []feed.Event {
	return []feed.Event{
		feed.SourceChanged{Source: feed.Source{Meeting: room, ID: 1, Incarnation: 1}, Unreachable: unreachable},
		feed.SourceGone{Meeting: room, ID: 1, Incarnation: 1, Ended: ended},
	}
}
