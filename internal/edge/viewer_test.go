package edge

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/rtp/codecs"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/transport"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

// viewer is a client behind an access link. It holds every packet against the edge's promises.
type viewer struct {
	*world
	client   *Client
	path     *netem.Link
	inFlight []timed
	arrivals feedback.Arrivals
	slots    []testSlot
	version  uint64
	intact   bool     // it resumes with its chains whole
	mute     bool     // what it sends is lost
	unread   [][]byte // what it has sent to a stalled shard
	offers   []offer

	had     map[streamID]protocol.Origin // as sent
	chain   map[streamID]uint32          // the number of the last frame that was sent whole
	before  map[streamID]uint8           // bit n is whether the frame n+1 before that one was
	played  []played
	notices []protocol.Message

	wireBytes, mediaBytes, resent, overflowed, senderReports int
}

type timed struct {
	at     mono.Time
	packet rtp.Packet
}

type testSlot struct {
	// As sent.
	sent      map[uint16][]byte
	seq       uint16
	timestamp uint32
	vp8       codecs.VP8Packet
	// As received.
	started       bool
	next, highest uint16
	waiting       map[uint16]rtp.Packet
	blockedAt     mono.Time
	broken        bool
}

type played struct {
	streamID
	slot         int
	at, captured mono.Time
}

const testCNAME = "twelve bytes"

const firstSlotSSRC, firstRTXSSRC = 1000, 2000

func viewerSession(slots int) Session {
	session := Session{Meeting: room, Down: testFormats, CNAME: testCNAME}
	for i := range uint32(slots) {
		session.Slots = append(session.Slots, SlotTrack{SSRC: firstSlotSSRC + i, RTX: firstRTXSSRC + i})
	}
	return session
}

func (w *world) addViewer(session Session, shape netem.Shape) *viewer {
	v := &viewer{
		world: w, path: netem.NewLink(shape, 1, uint64(len(w.viewers))), slots: make([]testSlot, len(session.Slots)),
		had: map[streamID]protocol.Origin{}, chain: map[streamID]uint32{}, before: map[streamID]uint8{},
	}
	session.Notify = func(n *Notice) { v.notices = append(v.notices, n.Message) }
	v.client = w.shard.Attach(w.now, session)
	v.client.Connect(w.now, &clearLink{rtp: v.sentRTP, rtcp: v.sentRTCP})
	w.viewers = append(w.viewers, v)
	return v
}

// watch asks for a stage at the high layer (zero follows the floor), and tiles at the low one.
func (v *viewer) watch(stage protocol.SourceID, tiles ...protocol.SourceID) {
	v.version++
	v.client.SetView(v.now, viewOf(v.version, stage, tiles...))
}

func viewOf(version uint64, stage protocol.SourceID, tiles ...protocol.SourceID) protocol.View {
	view := protocol.View{Version: version, Stage: &protocol.Tile{Source: stage, Layer: protocol.High}}
	for _, id := range tiles {
		view.Tiles = append(view.Tiles, protocol.Tile{Source: id})
	}
	return view
}

func (v *viewer) sentRTCP(compound []byte) {
	packets, err := rtcp.Unmarshal(compound)
	if err != nil {
		v.Fatal(err)
	}
	checkNames(v, compound, packets)
	for _, packet := range packets[:len(packets)-1] {
		report, ok := packet.(*rtcp.SenderReport)
		if !ok || int32(report.RTPTime-v.slots[report.SSRC-firstSlotSSRC].timestamp) < -2*mostLead {
			v.Errorf("%v is not a sender report in step with its slot", packet)
		}
		v.senderReports++
	}
}

// checkNames fails unless the last of the packets gives the CNAME of all the others.
func checkNames(tb testing.TB, compound []byte, packets []rtcp.Packet) {
	var want rtcp.SourceDescription
	for _, report := range packets[:len(packets)-1] {
		want.Chunks = append(want.Chunks, rtcp.NewCNAMESourceDescription(report.DestinationSSRC()[0], testCNAME).Chunks...)
	}
	if !reflect.DeepEqual(packets[len(packets)-1], &want) || len(compound)+tagLen+4 > transport.MaxDatagram {
		tb.Fatalf("%d bytes of reports end with %v", len(compound), packets[len(packets)-1])
	}
}

func (v *viewer) sentRTP(encoded []byte) {
	encoded = slices.Clone(encoded)
	var packet rtp.Packet
	if err := packet.Unmarshal(encoded); err != nil || len(packet.CSRC) != 1 || len(encoded)+tagLen > transport.MaxDatagram {
		v.Fatalf("bad packet of %d bytes: %v", len(encoded), err)
	}
	v.wireBytes += len(encoded) + tagLen + transport.NetworkHeaders
	if packet.SSRC >= firstRTXSSRC {
		if len(packet.Payload) > 0 {
			v.resent++
		}
	} else if s := &v.slots[packet.SSRC-firstSlotSSRC]; s.sent[packet.SequenceNumber] == nil {
		v.checkFirstTransmission(s, &packet)
		s.sent[packet.SequenceNumber] = encoded
		delete(s.sent, packet.SequenceNumber-10000)
	} else if v.resent++; !bytes.Equal(encoded, s.sent[packet.SequenceNumber]) {
		v.Fatal("a sequence number was used again for other bytes")
	}
	fate := v.path.Send(v.now, len(encoded)+tagLen+transport.NetworkHeaders)
	if len(packet.Payload) > 0 {
		id, _ := identify(&packet)
		v.offers = append(v.offers, offer{id, v.now, fate.Outcome == netem.Overflowed})
	}
	switch fate.Outcome {
	case netem.Delivered:
		v.inFlight = append(v.inFlight, timed{fate.At, packet})
	case netem.Overflowed:
		v.overflowed++
	case netem.Lost:
	}
}

func identify(packet *rtp.Packet) (streamID, protocol.Origin) {
	origin := protocol.Origin(binary.BigEndian.Uint32(packet.GetExtension(testFormats.Origin)))
	return streamID{protocol.SourceID(packet.CSRC[0]), origin.Layer()}, origin
}

func (v *viewer) checkFirstTransmission(s *testSlot, packet *rtp.Packet) {
	begun := s.vp8.Payload != nil
	if s.sent == nil {
		s.sent = map[uint16][]byte{}
	} else if packet.SequenceNumber != s.seq+1 {
		v.Fatalf("sequence number %d follows %d", packet.SequenceNumber, s.seq)
	}
	if s.seq = packet.SequenceNumber; len(packet.Payload) == 0 {
		return
	}
	id, origin := identify(packet)
	if had, ok := v.had[id]; ok && !origin.After(had) {
		v.Fatalf("%v: packet %x after %x", id, origin, had)
	}
	v.had[id] = origin
	var vp8 codecs.VP8Packet
	if _, err := vp8.Unmarshal(packet.Payload); err != nil {
		v.Fatal(err)
	}
	frame := binary.BigEndian.Uint32(packet.Payload[frameAt:])
	before := (v.before[id]<<1 | 1) << (frame - v.chain[id] - 1)
	if vp8.S == 1 {
		tl0 := s.vp8.TL0PICIDX
		if vp8.TID == 0 {
			tl0++
		}
		if needs := packet.Payload[needsAt]; vp8.Payload[0] != 0 && before&needs != needs {
			v.Fatalf("%v: frame %d after %d", id, frame, v.chain[id])
		}
		if begun && (vp8.PictureID != (s.vp8.PictureID+1)&0x7fff || vp8.TL0PICIDX != tl0 || int32(packet.Timestamp-s.timestamp) <= 0) {
			v.Fatalf("%v: picture %d/%d at %d follows %d/%d at %d", id,
				vp8.PictureID, vp8.TL0PICIDX, packet.Timestamp, s.vp8.PictureID, s.vp8.TL0PICIDX, s.timestamp)
		}
	}
	if s.vp8, s.timestamp = vp8, packet.Timestamp; packet.Marker {
		v.chain[id], v.before[id] = frame, before
	}
}

func (v *viewer) step() {
	for ; v.now >= v.stalled && len(v.unread) > 0; v.unread = v.unread[1:] {
		v.sendRTCP(v.unread[0])
	}
	for len(v.inFlight) > 0 && v.inFlight[0].at <= v.now {
		v.receive(v.inFlight[0].at, v.inFlight[0].packet)
		v.inFlight = v.inFlight[1:]
	}
	tick := time.Duration(v.now).Milliseconds()
	if tick%50 == 0 && v.arrivals.Pending() {
		v.sendRTCP(v.arrivals.Append(nil, 1, firstSlotSSRC))
	}
	for i := range v.slots {
		s := &v.slots[i]
		if len(s.waiting) > 0 && v.now.Sub(s.blockedAt) > time.Second {
			s.next = slices.MinFunc(slices.Collect(maps.Keys(s.waiting)), func(a, b uint16) int { return int(int16(a - b)) })
			s.broken = true
			v.handUp(i)
		}
		if s.broken && tick%300 == 0 {
			v.sendRTCP(feedback.AppendPLI(nil, 1, uint32(firstSlotSSRC+i)))
		}
		if len(s.waiting) > 0 && v.now.Sub(s.blockedAt)%(2*v.path.Shape().Delay+20*time.Millisecond) == 0 {
			var lost []uint16
			for seq := s.next; seq != s.highest; seq++ {
				if _, ok := s.waiting[seq]; !ok {
					lost = append(lost, seq)
				}
			}
			v.sendRTCP(feedback.AppendNACK(nil, 1, uint32(firstSlotSSRC+i), lost))
		}
	}
}

func (v *viewer) sendRTCP(packet []byte) {
	if v.mute {
		return
	}
	if v.now < v.stalled {
		v.unread = append(v.unread, packet)
		return
	}
	v.client.ReceiveRTCP(v.now, packet)
	v.wakeAt = v.now
}

func (v *viewer) receive(at mono.Time, packet rtp.Packet) {
	if number := packet.GetExtension(testFormats.TransportCC); number != nil {
		v.arrivals.Record(binary.BigEndian.Uint16(number), at)
	}
	if packet.SSRC >= firstRTXSSRC {
		if len(packet.Payload) == 0 {
			return
		}
		packet.SequenceNumber, packet.Payload = binary.BigEndian.Uint16(packet.Payload), packet.Payload[2:]
	}
	i, seq := int(packet.SSRC%firstSlotSSRC), packet.SequenceNumber
	s := &v.slots[i]
	if !s.started {
		s.started, s.broken, s.next, s.highest, s.waiting = true, !v.intact, seq, seq, map[uint16]rtp.Packet{}
	}
	if int16(seq-s.next) < 0 {
		return
	}
	if opensKeyframe(packet.Payload) { // like a browser, stop waiting for what came before it
		maps.DeleteFunc(s.waiting, func(held uint16, _ rtp.Packet) bool { return int16(held-seq) < 0 })
		s.next = seq
	}
	if len(s.waiting) == 0 {
		s.blockedAt = v.now
	}
	if s.waiting[seq] = packet; int16(seq-s.highest) > 0 {
		s.highest = seq
	}
	v.handUp(i)
}

func opensKeyframe(payload []byte) bool {
	return len(payload) > 6 && payload[0]&0x10 != 0 && payload[6] == 0
}

func (v *viewer) handUp(slot int) {
	s := &v.slots[slot]
	for packet, ok := s.waiting[s.next]; ok; packet, ok = s.waiting[s.next] {
		delete(s.waiting, s.next)
		s.next, s.blockedAt = s.next+1, v.now
		if len(packet.Payload) == 0 {
			continue
		}
		v.mediaBytes += len(packet.Payload)
		s.broken = s.broken && !opensKeyframe(packet.Payload)
		if id, _ := identify(&packet); packet.Marker && !s.broken {
			v.played = append(v.played, played{id, slot, v.now, mono.Time(binary.BigEndian.Uint64(packet.Payload[capturedAt:]))})
		}
	}
}

// frames returns what the viewer has played of a source since an instant.
func (v *viewer) frames(id protocol.SourceID, since mono.Time) (frames []played) {
	for _, p := range v.played {
		if p.source == id && p.at >= since {
			frames = append(frames, p)
		}
	}
	return frames
}

// longestGap is the longest time since an instant in which no frame of a source played.
func (v *viewer) longestGap(id protocol.SourceID, since mono.Time) (gap time.Duration) {
	for _, p := range v.frames(id, since) {
		gap, since = max(gap, p.at.Sub(since)), p.at
	}
	return max(gap, v.now.Sub(since))
}

// expect fails unless a source is playing at a layer, or not at all, and the last notice agrees.
func (v *viewer) expect(id protocol.SourceID, layer protocol.Layer, reason protocol.Reason) {
	v.Helper()
	if err := v.differs(id, layer, reason); err != nil {
		v.Fatal(err)
	}
}

func (v *viewer) differs(id protocol.SourceID, layer protocol.Layer, reason protocol.Reason) error {
	playing := media.NoLayer
	if frames := v.frames(id, v.now.Add(-150*time.Millisecond)); len(frames) > 0 {
		playing = frames[len(frames)-1].layer
	}
	told := notice.Status{Layer: layer}
	for _, n := range v.statuses(id) {
		if told = (notice.Status{Layer: media.NoLayer, Reason: n.Reason}); n.Layer != nil {
			told.Layer = *n.Layer
		}
	}
	if playing != layer || told.Reason != reason || reason != "" && told.Layer != layer {
		return fmt.Errorf("source %d plays %v and was told %v; want %v, %q", id, playing, told, layer, reason)
	}
	return nil
}

func (v *viewer) statuses(id protocol.SourceID) []protocol.Message {
	return slices.DeleteFunc(slices.Clone(v.notices), func(m protocol.Message) bool { return m.Type != protocol.Status || m.Source != id })
}
