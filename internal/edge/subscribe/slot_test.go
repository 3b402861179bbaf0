package subscribe

import (
	"math/rand/v2"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/cursor"
	"trunkline/internal/edge/directory"
	"trunkline/internal/edge/fanout"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	ms  = time.Millisecond
	now = mono.Time(time.Hour)
)

// newSubscriber has two slots, which show sources 1 and 2. Tests that need senders and an access link are in package edge.
func newSubscriber() *Subscriber {
	request, sub := func(feed.Request) {}, new(Subscriber)
	dir := directory.NewMeeting("room", directory.NewDemand(request), nil)
	meeting := NewScheduler(request, rand.New(rand.NewPCG(1, 2)), time.Time{}).NewMeeting(dir)
	outbox := &notice.Outbox{Send: func(*notice.Notice) {}, Cache: notice.Cache{}}
	sub.Start(now, meeting, dir.Admit(now, directory.Client{Outbox: outbox, View: sub}, nil), nil, Config{
		Conn: new(transport.Conn), Outbox: outbox, Slots: []fanout.Track{{SSRC: 1}, {SSRC: 2}},
		Formats: transport.Formats{Codecs: []transport.Format{{Codec: media.VP8, PayloadType: 96}}},
	})
	sub.SetView(now, protocol.View{Stage: &protocol.Tile{Source: 1, Layer: protocol.High}, Tiles: []protocol.Tile{{Source: 2}}})
	return sub
}

// framesSince returns frames of one packet, five a second up to now. The first is a keyframe.
func framesSince(age time.Duration, layer protocol.Layer) (frames []*media.Frame) {
	for at := now.Add(-age); at <= now; at = at.Add(200 * ms) {
		packet := &media.Packet{Header: media.Header{Layer: layer, Seq: media.FirstCycle + media.Seq(len(frames)), Key: frames == nil}}
		frames = append(frames, &media.Frame{Packets: []*media.Packet{packet}, Bytes: 300, Ready: at})
	}
	return frames
}

func TestASlotInTheMiddleOfAKeyframeKeepsWhatFollows(t *testing.T) {
	sub := newSubscriber()
	s, later := &sub.slots[0], now.Add(5*time.Second)
	cache := &s.source.streams[protocol.High]
	cache.Recent = framesSince(400*ms, protocol.High)
	s.Playing, s.Frame, s.Sent = protocol.High, cache.Recent[0], 1
	sub.requestKeyframe(later, s)
	if s.source.DropStale(later); s.keys.wanted || cache.Recent == nil {
		t.Errorf("it wants another keyframe: %v; %d frames are kept", s.keys.wanted, len(cache.Recent))
	}
	s.Frame = nil
	if s.source.DropStale(later); cache.Recent != nil {
		t.Error("frames are kept that nobody will play")
	}
}

func TestANewcomerStartsAtAnOldKeyframeOnlyIfThatOutweighsAllSince(t *testing.T) {
	for _, c := range []struct {
		keyBytes int
		age      time.Duration
		starts   bool
	}{{400_000, 5 * time.Second, true}, {4000, 5 * time.Second, false}, {400_000, cursor.Span, false}} {
		sub := newSubscriber()
		s, frames := &sub.slots[0], framesSince(c.age, protocol.Medium)
		frames[0].Bytes, s.source.streams[protocol.Medium].Recent = c.keyBytes, frames
		if starts := s.entry(now, protocol.Medium) == frames[0]; starts != c.starts {
			t.Errorf("%+v: starts: %v", c, starts)
		}
	}
}
