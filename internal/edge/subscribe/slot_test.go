package subscribe

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/edge/cursor"
	"trunkline/internal/edge/directory"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/edge/switching"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/prefetch"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

const (
	ms     = time.Millisecond
	now    = mono.Time(time.Hour)
	tagLen = 16
)

// link keeps the last packet of RTP. Tests that need senders and a last mile are in package edge.
type link struct{ last []byte }

func (l *link) Buffer() []byte                 { return make([]byte, 0, 2048) }
func (l *link) SendRTP(header, payload []byte) { l.last = slices.Concat(header, payload) }
func (l *link) SendRTCP([]byte)                {}
func (l *link) Overhead() int                  { return tagLen }
func (l *link) Footprint(*prefetch.List)       {}

// newSubscriber has two slots, which show sources 1 and 2.
func newSubscriber(extensions transport.Extensions) (*Subscriber, *link) {
	request, sub, l := func(feed.Request) {}, new(Subscriber), new(link)
	dir := directory.NewMeeting("room", directory.NewDemand(request), nil)
	meeting := NewScheduler(request, rand.New(rand.NewPCG(1, 2)), time.Time{}).NewMeeting(dir)
	outbox := &notice.Outbox{Send: func(*notice.Notice) {}, Cache: notice.Cache{}}
	sub.Start(now, meeting, dir.Admit(now, directory.Client{Outbox: outbox, View: sub}, nil), nil, Config{
		Conn: &transport.Conn{Link: l}, Outbox: outbox, Slots: []Track{{SSRC: 1}, {SSRC: 2}},
		Formats: transport.Formats{Codecs: []transport.Format{{Codec: media.VP8, PayloadType: 96}}, Extensions: extensions},
	})
	sub.Connect(now)
	sub.SetView(now, protocol.View{Stage: &protocol.Tile{Source: 1, Layer: protocol.High}, Tiles: []protocol.Tile{{Source: 2}}})
	return sub, l
}

// framesSince returns frames of one packet, five a second up to now. The first is a keyframe.
func framesSince(age time.Duration, layer protocol.Layer) (frames []*media.Frame) {
	for at := now.Add(-age); at <= now; at = at.Add(200 * ms) {
		packet := &media.Packet{Header: media.Header{Layer: layer, Seq: media.FirstCycle + media.Seq(len(frames)), Key: frames == nil}}
		frames = append(frames, &media.Frame{Packets: []*media.Packet{packet}, Bytes: 300, Ready: at})
	}
	return frames
}

func TestSequenceNumbersStartWellBeforeTheirWrap(t *testing.T) {
	sub, _ := newSubscriber(transport.Extensions{})
	for range 100 {
		if s := newSlot(sub, 0, Track{}); s.seq >= 1<<15 || s.rtxSeq >= 1<<15 {
			t.Fatalf("a slot starts at %d, and its resends at %d", s.seq, s.rtxSeq)
		}
	}
}

func TestASlotInTheMiddleOfAKeyframeKeepsWhatFollows(t *testing.T) {
	sub, _ := newSubscriber(transport.Extensions{})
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
		sub, _ := newSubscriber(transport.Extensions{})
		s, frames := &sub.slots[0], framesSince(c.age, protocol.Medium)
		frames[0].Bytes, s.source.streams[protocol.Medium].Recent = c.keyBytes, frames
		if starts := s.entry(now, protocol.Medium) == frames[0]; starts != c.starts {
			t.Errorf("%+v: starts: %v", c, starts)
		}
	}
}

func TestOnlyAFrameThatIsTooLateAnywayIsPassedByShorterOnes(t *testing.T) {
	sub := new(Subscriber)
	sub.mile.pace = 800 * units.Kbps
	waiting := func(since time.Duration, bytes int) mono.Time {
		s := slot{sub: sub, finishedAt: now.Add(-since), Reader: switching.Reader{Frame: &media.Frame{Packets: make([]*media.Packet, 1), Bytes: bytes}}}
		return s.turn(now)
	}
	if short := waiting(70*ms, 1000); waiting(80*ms, 10_000) > short || waiting(80*ms, 20_000) < short {
		t.Error("a keyframe that can still come in time must go first, and one that cannot must not")
	}
}

func TestRememberedFailuresHideNoPacket(t *testing.T) {
	sub, _ := newSubscriber(transport.Extensions{})
	random, at := rand.New(rand.NewPCG(3, 4)), now
	for range 20 {
		for range 100 {
			at = at.Add(3 * ms)
			sub.send(at, &sub.slots[random.IntN(8)/7], &record{packet: &media.Packet{Header: media.Header{Codec: media.VP8}}, flags: empty}, 0)
		}
		for range 500 {
			s := &sub.slots[random.IntN(2)]
			seq := s.seq - uint16(random.IntN(1000)) + 10
			want, _ := sub.history.find(s.number, seq)
			if got, _ := sub.findSent(s, seq); got != want {
				t.Fatalf("packet %d of %d: found %v, and the history has %v", seq, s.seq, got, want)
			}
		}
	}
	if sub.slots[0].forgotten == 0 {
		t.Error("no search failed")
	}
}

func TestAColourSpaceIsWrittenForTheViewersThatAskForIt(t *testing.T) {
	frame := []byte{0x90, 0x80, 0x81, 2, 0, 0xaa, 0xbb, 0xcc, 0xdd, 0xee}
	for _, colour := range [][]byte{{1, 13, 1, 0x20}, nil} {
		carried := &media.Packet{Header: media.Header{Codec: media.VP8, Last: true}, Payload: codec.Notes{Colour: colour}.Attach(media.VP8, slices.Clone(frame))}
		for _, extensions := range []transport.Extensions{{}, {TransportCC: 4}, {Colour: 9}, {TransportCC: 4, Colour: 9}, {TransportCC: 4, Origin: 5, Colour: 14}} {
			sub, l := newSubscriber(extensions)
			r := record{packet: carried, descriptor: rewrite.DescriptorOf(carried), pictureID: 0x102}
			sub.write(&sub.slots[0], &r, new(parcelOf(carried)), 1, 0)

			var want []byte
			if extensions.Colour != 0 {
				want = colour
			}
			var got rtp.Packet
			if err := got.Unmarshal(l.last); err != nil || !bytes.Equal(got.Payload, frame) ||
				!bytes.Equal(transport.Extension(&got, extensions.Colour), want) || len(l.last)+tagLen != sub.wire.size(&r) {
				t.Errorf("%x with %+v became %x, reckoned as %d bytes (%v)", colour, extensions, l.last, sub.wire.size(&r)-tagLen, err)
			}
		}
	}
}
