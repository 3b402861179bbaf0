package edge

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	room        = "room"
	testPayload = 96
	testRTX     = 97
	tagLen      = 16
)

var testFormats = Formats{
	Codecs:     []Format{{Codec: media.VP8, PayloadType: testPayload, RTX: testRTX}},
	Extensions: Extensions{MID: 1, RID: 2, RepairedRID: 3, TransportCC: 4, Origin: 5},
}

// world runs one Shard on virtual time, with the least cascade that will do: one that loses nothing.
type world struct {
	testing.TB
	now      mono.Time
	wakeAt   mono.Time
	starved  time.Duration // if set, the shard gets to run only this often
	keptFor  time.Duration // frames, if longer than feed.CacheSpan
	stalled  mono.Time     // until then the shard does not run, though the cascade does
	governor *shedding.Governor
	slept    time.Duration
	used     time.Duration
	ranAt    mono.Time
	random   *rand.Rand
	shard    *Shard
	cameras  []*camera
	viewers  []*viewer
	request  func(feed.Request)
	requests []feed.Request // not yet handled

	watch         feed.Watch
	wanted        map[protocol.SourceID]media.LayerSet
	directory     map[protocol.SourceID]feed.SourceChanged
	streams       map[streamID]*assembly
	keyAsks       int
	fullName      string         // of cameras
	takesMessages bool           // cameras take them
	stuck         media.LayerSet // do not reach the shard, though the directory says that they do
	overhear      func(*feed.Frames)
	onSound       func(*media.Packet)

	newest      map[streamID]media.Seq // at the home
	questions   []media.SourceKey
	homesSilent bool
	cut         bool
	lagging     bool
	late        []*media.Packet // held up while lagging
}

type streamID struct {
	source protocol.SourceID
	layer  protocol.Layer
}

type assembly struct {
	incarnation uint32
	waiting     map[media.Seq]*media.Packet
	next, last  media.Seq
	frame       media.Frame
	recent      []*media.Frame
}

func newWorld(tb testing.TB) *world {
	w := &world{
		TB: tb, now: mono.Time(time.Hour), random: rand.New(rand.NewPCG(1, 2)),
		wanted:    map[protocol.SourceID]media.LayerSet{},
		directory: map[protocol.SourceID]feed.SourceChanged{},
		streams:   map[streamID]*assembly{},
		newest:    map[streamID]media.Seq{},
	}
	w.request = func(r feed.Request) { w.requests = append(w.requests, r) }
	w.newShard(0)
	return w
}

func (w *world) newShard(maxSources int) {
	w.shard = NewShard(Config{Random: w.random, MaxSources: maxSources, Request: func(r feed.Request) { w.request(r) }})
}

// run polls the shard only when it has had input or has asked to be, so a missed deadline shows.
func (w *world) run(d time.Duration) {
	w.wakeAt = w.now
	for end := w.now.Add(d); w.now < end; w.now = w.now.Add(time.Millisecond) {
		for _, c := range w.cameras {
			c.step()
		}
		w.settle()
		for _, v := range w.viewers {
			v.step()
		}
		w.settle()
	}
}

func (w *world) settle() {
	if w.starved > 0 && time.Duration(w.now)%w.starved != 0 {
		return
	}
	for polls := 0; w.wakeAt <= w.now || len(w.requests) > 0; polls++ {
		if polls > 1000 {
			w.Fatal("the shard never rests")
		}
		requests := w.requests
		w.requests = nil
		for _, request := range requests {
			w.handle(request)
		}
		if w.now < w.stalled {
			w.wakeAt = w.stalled
			continue
		}
		w.govern()
		w.wakeAt = w.shard.Poll(w.now)
	}
}

// govern gives the governor a relay that needs a fifth of a core, and gets all that it asks for while it runs.
func (w *world) govern() {
	if w.governor == nil {
		return
	}
	ran := min(w.now.Sub(w.ranAt), ms)
	w.used, w.slept, w.ranAt = w.used+ran/5, w.slept+ran*4/5, w.now
	if before := w.governor.Share(); w.governor.Turn(w.now, w.used, w.slept) {
		w.governor.Measure(shedding.Sample{Awake: 0.2, Working: 0.2, Late: w.shard.TakeLateness()})
		if share := w.governor.Share(); share != before {
			w.shard.Shed(w.now, share)
		}
	}
}

func (w *world) handle(request feed.Request) {
	switch r := request.(type) {
	case feed.Watch:
		w.watch = r
	case feed.Want:
		w.wanted[r.Source] = r.Layers
	case feed.WantKeyframe:
		w.keyAsks++
		w.shard.Handle(w.now, feed.KeyframeWanted(r))
	case feed.AskHome:
		if w.questions = append(w.questions, r.Source); !w.homesSilent {
			w.answerQuestions()
		}
	case feed.Publish:
		w.change(r.ID, func(entry *feed.SourceChanged) { entry.Source = r.Source })
	case feed.Unpublish:
		if r.Ended {
			delete(w.directory, r.Source.ID)
			w.shard.Handle(w.now, feed.SourceGone{Meeting: room, ID: r.Source.ID})
		}
	case feed.TakeFloor:
		w.shard.Handle(w.now, feed.ActiveSpeakerChanged{Meeting: room, Source: r.Source.ID, Claim: r.Claim})
	case *media.Packet:
		w.newest[streamID{r.Source.ID, r.Layer}] = r.Seq
		if w.lagging {
			w.late = append(w.late, r)
		} else {
			w.assemble(r)
		}
	}
}

// answerQuestions vouches for the sources that have been asked about, as far as their cameras have got.
func (w *world) answerQuestions() {
	for _, key := range w.questions {
		event := feed.Vouched{Source: key, Asked: w.now, Cut: w.cut}
		for layer := range protocol.Layer(protocol.LayerCount) {
			event.Datings[layer][1] = feed.Watermark{From: w.newest[streamID{key.ID, layer}] + 1, After: w.now}
		}
		if !w.directory[key.ID].Unreachable {
			w.shard.Handle(w.now, event)
		}
	}
	w.questions = slices.DeleteFunc(w.questions, func(key media.SourceKey) bool { return !w.directory[key.ID].Unreachable })
	w.wakeAt = w.now
}

func (w *world) change(id protocol.SourceID, edit func(*feed.SourceChanged)) {
	entry := w.directory[id]
	edit(&entry)
	w.directory[id] = entry
	w.shard.Handle(w.now, entry)
}

func (w *world) assemble(packet *media.Packet) {
	if packet.Kind == media.Microphone {
		w.onSound(packet)
		w.shard.Handle(w.now, &feed.Frames{Source: packet.Source, Incarnation: packet.Incarnation, Recent: []*media.Frame{{Packets: []*media.Packet{packet}, Ready: w.now}}})
		return
	}
	id := streamID{packet.Source.ID, packet.Layer}
	a := w.streams[id]
	if a == nil || a.incarnation != packet.Incarnation {
		a = &assembly{incarnation: packet.Incarnation, next: packet.Seq, waiting: map[media.Seq]*media.Packet{}}
		w.streams[id] = a
	}
	if packet.Seq < a.next || a.waiting[packet.Seq] != nil {
		w.Errorf("packet %d of %v was handed to the cascade twice", packet.Seq, id)
	}
	for a.waiting[packet.Seq] = packet; a.waiting[a.next] != nil; a.next++ {
		p := a.waiting[a.next]
		delete(a.waiting, a.next)
		if len(p.Payload) == 0 {
			continue
		}
		if p.First != (len(a.frame.Packets) == 0) {
			w.Fatalf("packet %d of %v has First wrong", p.Seq, id)
		}
		a.frame.Packets, a.frame.Bytes = append(a.frame.Packets, p), a.frame.Bytes+len(p.Payload)
		if !p.Last {
			continue
		}
		frame := a.frame
		frame.Ready, frame.Previous, a.last, a.frame = w.now, a.last, p.Seq, media.Frame{}
		for a.recent = append(a.recent, &frame); w.now.Sub(a.recent[0].Ready) > max(feed.CacheSpan, w.keptFor); {
			a.recent = a.recent[1:]
		}
		if entry := w.directory[id.source]; !(entry.Withheld | w.stuck).Has(id.layer) && !entry.Unreachable {
			event := &feed.Frames{Source: p.Source, Incarnation: p.Incarnation, Layer: p.Layer, Recent: a.recent}
			if w.shard.Handle(w.now, event); w.overhear != nil {
				w.overhear(event)
			}
		}
	}
}

// clearLink is a Link with no encryption.
type clearLink struct {
	buffer    [2048]byte
	rtp, rtcp func([]byte)
}

func (l *clearLink) Buffer() []byte                 { return l.buffer[:0] }
func (l *clearLink) SendRTP(header, payload []byte) { l.rtp(append(header, payload...)) }
func (l *clearLink) SendRTCP(packet []byte)         { l.rtcp(packet) }
func (l *clearLink) Overhead() int                  { return tagLen }
func (l *clearLink) Preload()                       {}

// camera is a sender of three VP8 layers, whose counters all start just before their wraps.
type camera struct {
	*world
	client      *Client
	id          protocol.SourceID
	layers      [protocol.LayerCount]encoder
	transportCC uint16
	loss        float64
	deaf        bool // to keyframe requests
	resends     []rtp.Packet
	notices     []protocol.Message
	feedback    int
	reports     int
	nacked      int
}

type encoder struct {
	interval  time.Duration
	meanBytes int
	off, key  bool
	temporal  bool // it has three temporal layers
	sinceKey  int
	baseFrame uint32
	nextAt    mono.Time
	seq       uint16
	frame     uint32
	sent      map[uint16]rtp.Packet
	asked     []mono.Time
}

// A payload is a six-byte descriptor, the VP8 frame tag, the frame's number, its capture time, and which frames it needs.
const frameAt, capturedAt, needsAt = 7, 11, 19

// threeLevels is libwebrtc's pattern: each frame's byte of the descriptor, and the frames that it needs. Bit n is the frame n+1 before.
var threeLevels = [8][2]byte{{0, 0b1000}, {0xa0, 0b1}, {0x60, 0b10}, {0x80, 0b111}, {0, 0b1000}, {0x80, 0b111}, {0x40, 0b1010}, {0x80, 0b111}}

func (w *world) addCamera(id protocol.SourceID, incarnation uint32) *camera {
	return w.addCameraWith(id, incarnation, []SendLayer{{RID: "0"}, {RID: "1"}, {RID: "2"}})
}

func (w *world) addCameraWith(id protocol.SourceID, incarnation uint32, layers []SendLayer) *camera {
	c := &camera{world: w, id: id}
	for layer, fps := range []int{15, 30, 30} {
		c.layers[layer] = encoder{
			interval: time.Second / time.Duration(fps), meanBytes: usualRates[layer].Bytes(time.Second) / fps, key: true,
			nextAt: w.now.Add(time.Duration(w.random.IntN(30)) * time.Millisecond), seq: 65500, sent: map[uint16]rtp.Packet{},
		}
	}
	c.client = w.shard.Attach(w.now, Session{
		Meeting: room, Resumed: incarnation > 1, FullName: w.fullName, Up: testFormats, KeyframeMessages: w.takesMessages,
		Tracks: []SendTrack{{MID: "0", Layers: layers}},
		Notify: func(n *Notice) { c.notices = append(c.notices, n.Message) },
	})
	c.client.Connect(w.now, &clearLink{rtcp: c.receive})
	c.client.Publish([]protocol.Publication{{MID: "0", Kind: protocol.Camera, Source: id, Incarnation: incarnation}})
	w.cameras = append(w.cameras, c)
	return c
}

func (w *world) addCameras(n int) {
	for id := range protocol.SourceID(n) {
		w.addCamera(id+1, 1)
	}
}

func (c *camera) step() {
	for _, packet := range c.resends {
		c.send(packet, testFormats.RepairedRID)
	}
	c.resends = nil
	for layer := range c.layers {
		if e := &c.layers[layer]; c.now >= e.nextAt {
			if e.nextAt = e.nextAt.Add(e.interval); !e.off {
				c.encode(e, layer)
			}
		}
	}
}

func (c *camera) encode(e *encoder, layer int) {
	size, tag := e.meanBytes*(70+c.random.IntN(60))/100, byte(1)
	if e.key {
		size, tag, e.key, e.sinceKey = 6*e.meanBytes, 0, false, 0
	}
	place := [2]byte{0, 1}
	if e.temporal {
		place = threeLevels[e.sinceKey%len(threeLevels)]
	}
	if e.frame, e.sinceKey = e.frame+1, e.sinceKey+1; place[0] == 0 {
		e.baseFrame++
	}
	count := (size + 1187) / 1188
	for i := range count {
		payload := make([]byte, (size+i)/count)
		picture := e.frame + 32760
		copy(payload, []byte{0x80, 0xe0, byte(picture>>8) | 0x80, byte(picture), byte(e.baseFrame + 32760 + uint32(c.id)*50), place[0], tag})
		payload[needsAt] = place[1]
		if i == 0 {
			payload[0] |= 0x10
		}
		binary.BigEndian.PutUint32(payload[frameAt:], e.frame)
		binary.BigEndian.PutUint64(payload[capturedAt:], uint64(c.now))
		packet := rtp.Packet{Payload: payload, Header: rtp.Header{
			Version: 2, PayloadType: testPayload, SequenceNumber: e.seq, SSRC: uint32(100 + layer), Marker: i == count-1,
			Timestamp: e.frame*uint32(e.interval*rewrite.VideoClockRate/time.Second) - 50000*uint32(c.id),
		}}
		e.sent[e.seq] = packet
		e.seq++
		c.send(packet, testFormats.RID)
	}
}

func (c *camera) send(packet rtp.Packet, ridExtension uint8) {
	c.transportCC++
	_ = packet.SetExtension(testFormats.MID, []byte("0"))
	_ = packet.SetExtension(ridExtension, []byte{'0' + byte(packet.SSRC%100)})
	_ = packet.SetExtension(testFormats.TransportCC, binary.BigEndian.AppendUint16(nil, c.transportCC))
	encoded, err := packet.Marshal()
	if err != nil {
		c.Fatal(err)
	}
	if c.random.Float64() >= c.loss {
		c.client.ReceiveRTP(c.now, encoded)
		c.wakeAt = c.now
	}
}

func (c *camera) receive(compound []byte) {
	packets, err := rtcp.Unmarshal(slices.Clone(compound))
	if err != nil {
		c.Fatal(err)
	}
	for _, packet := range packets {
		switch p := packet.(type) {
		case *rtcp.PictureLossIndication:
			e := &c.layers[p.MediaSSRC%100]
			if n := len(e.asked); n > 0 && c.now.Sub(e.asked[n-1]) < feed.KeyframeInterval {
				c.Errorf("keyframe requests came %v apart", c.now.Sub(e.asked[n-1]))
			}
			e.asked, e.key = append(e.asked, c.now), !c.deaf
		case *rtcp.TransportLayerNack:
			for _, pair := range p.Nacks {
				for _, seq := range pair.PacketList() {
					again, sent := c.layers[p.MediaSSRC%100].sent[seq]
					if !sent {
						continue
					}
					again.SSRC, again.PayloadType = p.MediaSSRC+100, testRTX
					again.Payload = append(binary.BigEndian.AppendUint16(nil, seq), again.Payload...)
					c.resends = append(c.resends, again, again)
					c.nacked++
				}
			}
		case *rtcp.TransportLayerCC:
			c.feedback++
		case *rtcp.ReceiverReport:
			c.reports++
		}
	}
}
