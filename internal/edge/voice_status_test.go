package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/feed"
	"trunkline/internal/lab/known"
	"trunkline/protocol"
)

func TestAListenerIsToldOfAVoiceThatIsOutOfReach(t *testing.T) {
	p := newParty(t, 1, 0)
	listen := func() *[]protocol.Reason {
		told, session := new([]protocol.Reason), viewerSession(0)
		session.Participant, session.Sound, session.Voices = "listener", soundFormats, []uint32{firstVoiceSRC}
		session.Notify = func(n *Notice) {
			if n.Type == protocol.Status && n.Source == 101 {
				*told = append(*told, n.Reason)
			}
		}
		c := p.shard.Attach(p.now, session)
		c.Connect(p.now, &clearLink{rtp: func([]byte) {}, rtcp: func([]byte) {}})
		return told
	}
	reach := func(reachable bool, d time.Duration) {
		p.change(101, func(e *feed.SourceChanged) { e.Unreachable = !reachable })
		p.talk(d)
	}
	expect := func(when string, told *[]protocol.Reason, want ...protocol.Reason) {
		t.Helper()
		if !slices.Equal(*told, want) {
			t.Fatalf("%s it has been told %q, not %q", when, *told, want)
		}
	}
	early := listen()
	reach(false, 300*time.Millisecond)
	reach(true, 2*time.Second)
	expect("after its sender has moved", early)

	reach(false, 2*time.Second)
	expect("in a partition", early, protocol.SourceUnreachable)
	late := listen()
	p.talk(time.Second)
	expect("as a newcomer", late, protocol.SourceUnreachable)
	reach(true, time.Second)
	expect("after the partition", early, protocol.SourceUnreachable, "")

	reach(false, 2*time.Second)
	p.people[0].publish(false)
	p.talk(time.Second)
	expect("once the voice has gone", late, protocol.SourceUnreachable, "", protocol.SourceUnreachable, "")
}

func TestAListenerWhoResumesBeyondACutIsToldWhyItHearsNothing(t *testing.T) {
	known.Bug(t, "bug-a-source-beyond-a-cut-is-called-ended", "no notice", func(t *testing.T) {
		w, session, told := newWorld(t), viewerSession(0), false
		session.Resumed, session.Sound, session.Voices = true, soundFormats, []uint32{firstVoiceSRC}
		session.Notify = func(n *Notice) { told = told || n.Reason == protocol.SourceUnreachable }
		w.shard.Attach(w.now, session).Connect(w.now, &clearLink{rtp: func([]byte) {}, rtcp: func([]byte) {}})
		w.shard.Handle(w.now, feed.Farthest{Meeting: room, Cut: true})
		if w.run(3 * time.Second); !told {
			t.Error("it has had no sound for 3 s, and no notice")
		}
	})
}
