package edge

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/protocol"
)

// encoderRig is a sender whose packets a test writes. It keeps what the shard hands to the cascade.
type encoderRig struct {
	*world
	client   *Client
	seqs     []uint16
	handed   []*media.Packet
	rates    feed.Source
	keyAsked int
	told     []protocol.Message
	request  []byte // the last of those
	ssrc     uint32 // of the first uplink
}

func newEncoderRig(t *testing.T, format media.Codec, layers int, sets string) *encoderRig {
	r := &encoderRig{world: newWorld(t), seqs: make([]uint16, layers), ssrc: 100}
	r.world.request = func(request feed.Request) {
		switch request := request.(type) {
		case *media.Packet:
			r.handed = append(r.handed, request)
		case feed.Publish:
			r.rates = request.Source
		}
	}
	track := SendTrack{MID: "0", ParameterSets: sets}
	for i := range layers {
		track.Layers, r.seqs[i] = append(track.Layers, SendLayer{RID: strconv.Itoa(i), SSRC: uint32(100 + i)}), uint16(60000-20000*i)
	}
	r.client = r.shard.Attach(r.now, Session{
		Meeting: room, Tracks: []SendTrack{track}, Notify: func(n *Notice) { r.told = append(r.told, n.Message) },
		Up: Formats{Codecs: []Format{{Codec: format, PayloadType: testPayload}}},
	})
	r.client.Connect(r.now, &clearLink{rtcp: func(packet []byte) {
		if packet[1] == transport.TypePayloadSpecific {
			r.keyAsked, r.request = r.keyAsked+1, slices.Clone(packet)
		}
	}})
	r.client.Publish([]protocol.Publication{{MID: "0", Kind: protocol.Camera, Source: 1, Incarnation: 1}})
	return r
}

// frame numbers the payloads of one frame.
func (r *encoderRig) frame(uplink int, payloads ...[]byte) (packets [][]byte) {
	for i, payload := range payloads {
		r.seqs[uplink]++
		packet := rtp.Packet{Payload: payload, Header: rtp.Header{
			Version: 2, PayloadType: testPayload, SequenceNumber: r.seqs[uplink], SSRC: r.ssrc + uint32(uplink),
			Timestamp: uint32(time.Duration(r.now).Milliseconds()), Marker: i == len(payloads)-1,
		}}
		encoded, _ := packet.Marshal()
		packets = append(packets, encoded)
	}
	return packets
}

func (r *encoderRig) deliver(packets ...[]byte) {
	for _, packet := range packets {
		r.client.ReceiveRTP(r.now, packet)
	}
}

// look is what one uplink sends: square pictures, of so many bytes. One with no side sends nothing.
type look struct{ side, bytes int }

// film sends 20 frames a second of VP8, with a keyframe each second. A payload ends with its uplink's number.
func (r *encoderRig) film(d time.Duration, looks ...look) {
	for frame := range int(d / (50 * ms)) {
		for uplink, l := range looks {
			if l.side == 0 {
				continue
			}
			payload := []byte{0x10, byte(min(frame%20, 1)), 0, 0, 0x9d, 1, 0x2a}
			payload = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(payload, uint16(l.side)), uint16(l.side))
			r.deliver(r.frame(uplink, append(append(payload, make([]byte, l.bytes)...), byte(uplink)))...)
		}
		r.run(50 * ms)
	}
}

// carried lists for each layer the uplinks that it has had in turn. It fails if a layer's numbers do not show each change.
func (r *encoderRig) carried() (turns [protocol.LayerCount][]int) {
	var last [protocol.LayerCount]media.Seq
	for _, packet := range r.handed {
		uplink, had := int(packet.Payload[len(packet.Payload)-1]), turns[packet.Layer]
		changed := len(had) == 0 || had[len(had)-1] != uplink
		if packet.Seq <= last[packet.Layer] || changed == (packet.Seq == last[packet.Layer]+1) {
			r.Fatalf("%v: packet %d of uplink %d follows %d", packet.Layer, packet.Seq, uplink, last[packet.Layer])
		}
		if last[packet.Layer] = packet.Seq; changed {
			turns[packet.Layer] = append(had, uplink)
		}
	}
	return turns
}

func TestLayersAreRankedByWhatTheyAre(t *testing.T) {
	small, middle, large := look{200, 100}, look{400, 300}, look{800, 900}
	for name, c := range map[string]struct {
		looks []look
		want  []int
	}{
		"smallest first":       {[]look{small, middle, large}, []int{0, 1, 2}},
		"largest first":        {[]look{large, middle, small}, []int{2, 1, 0}},
		"in no order":          {[]look{middle, small, large}, []int{1, 0, 2}},
		"two":                  {[]look{large, small}, []int{1, 0}},
		"four":                 {[]look{large, {600, 500}, middle, small}, []int{3, 2, 0}},
		"of one size":          {[]look{{400, 300}, {400, 900}, {400, 100}}, []int{2, 0, 1}},
		"a small one is heavy": {[]look{{200, 900}, middle, large}, []int{0, 1, 2}},
	} {
		r := newEncoderRig(t, media.VP8, len(c.looks), "")
		r.film(3*time.Second, c.looks...)
		turns := r.carried()
		for layer, uplink := range c.want {
			rate := r.rates.Rates[layer].Bytes(50 * ms)
			if had := turns[layer]; had[len(had)-1] != uplink || rate < c.looks[uplink].bytes*3/4 || rate > c.looks[uplink].bytes*3/2 {
				t.Errorf("%s: layer %d has had uplinks %v, and is listed with %d bytes a frame", name, layer, had, rate)
			}
		}
	}
}

func TestLayersThatChangeSizeTogetherKeepTheirPlaces(t *testing.T) {
	r := newEncoderRig(t, media.VP8, 3, "")
	r.film(2*time.Second, look{100, 100}, look{200, 100}, look{400, 100})
	r.film(2*time.Second, look{500, 100}, look{1000, 100}, look{2000, 100})
	r.film(2*time.Second, look{3000, 100}, look{}, look{})
	r.film(50*ms, look{}, look{1000, 100}, look{})
	r.film(2*time.Second, look{500, 100}, look{1000, 100}, look{})
	if turns := r.carried(); len(slices.Concat(turns[:]...)) != 3 || r.keyAsked > 0 {
		t.Errorf("the layers have had uplinks %v, and %d keyframes were asked for", turns, r.keyAsked)
	}
}

var (
	testSPS, testPPS, testSEI = []byte{0x67, 0x42, 0, 0x1f, 0x80}, []byte{0x68, 0x80}, []byte{6, 1}
	testIDR, testSlice        = []byte{0x65, 0x88}, []byte{0x41, 0x9a}
)

// outline has a letter for each packet that was handed on: K or F if it starts a keyframe or another frame, else a dot.
// A gap in their numbers is a slash.
func (r *encoderRig) outline() (outline string) {
	for i, packet := range r.handed {
		if i > 0 && packet.Seq != r.handed[i-1].Seq+1 {
			outline += "/"
		}
		switch {
		case packet.Key && packet.First:
			outline += "K"
		case packet.First:
			outline += "F"
		default:
			outline += "."
		}
	}
	return outline
}

func TestH264IsFramedInWhateverOrderItComes(t *testing.T) {
	for lost := range 8 {
		r := newEncoderRig(t, media.H264, 1, "")
		var packets [][]byte
		for _, frame := range [][][]byte{{testSPS, testPPS, testSEI, testIDR}, {testSlice}, {testSEI, testSlice}, {testSlice}} {
			packets = append(packets, r.frame(0, frame...)...)
			r.run(ms)
		}
		r.deliver(slices.Concat(packets[:lost], packets[lost+1:])...)
		r.run(100 * ms)
		r.deliver(packets[lost])
		r.deliver(r.frame(0, testIDR)...)
		if got := r.outline(); got != "K..FF.FK." {
			t.Errorf("with packet %d late: %s", lost, got)
		}
	}
}

func TestH264GoesOnAfterALossThatIsNeverRepaired(t *testing.T) {
	for name, keyframe := range map[string][][]byte{"sets in the SDP": {testIDR}, "sets with each keyframe": {testSPS, testPPS, testIDR}} {
		r := newEncoderRig(t, media.H264, 1, "Z0IAH4A=,aIA=")
		send := func(payloads ...[]byte) {
			r.deliver(r.frame(0, payloads...)...)
			r.run(300 * ms)
		}
		r.run(2 * time.Second)
		send(keyframe...)
		r.frame(0, testSlice)
		for range 3 {
			send(testSlice)
		}
		if r.keyAsked != 1 {
			t.Errorf("%s: %d requests for a keyframe", name, r.keyAsked)
		}
		r.deliver(r.frame(0, keyframe...)...)
		if got := r.outline(); got != "K./FFFK." {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestAResendMayWaitBehindASlowKeyframe(t *testing.T) {
	r := newEncoderRig(t, media.VP8, 1, "")
	packets := r.frame(0, append([][]byte{{0x10, 0}}, slices.Repeat([][]byte{{0, 0}}, 99)...)...)
	for _, packet := range slices.Concat(packets[:5], packets[6:], packets[5:6]) {
		r.deliver(packet)
		r.run(30 * ms)
	}
	if len(r.handed) != len(packets) {
		t.Errorf("%d of %d packets were handed on", len(r.handed), len(packets))
	}
}

func TestAFeedWithOneLayerIsNotLowered(t *testing.T) {
	w := newWorld(t)
	camera := w.addCameraWith(1, 1, []SendLayer{{RID: "0"}})
	camera.layers[protocol.Medium].off, camera.layers[protocol.High].off = true, true
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(3 * time.Second)
	if v.expect(1, protocol.Low, ""); len(v.statuses(1)) > 0 {
		t.Errorf("it was told %+v", v.statuses(1))
	}
	w.stuck = media.AllLayers
	w.run(3 * time.Second)
	v.expect(1, media.NoLayer, protocol.SourceStalled)
	w.stuck = 0
	w.run(3 * time.Second)
	v.expect(1, protocol.Low, "")
}

func TestASenderMayChangeItsSSRC(t *testing.T) {
	r := newEncoderRig(t, media.VP8, 1, "")
	u := inner[SendLayer](r.client, "publisher.tracks.0.uplinks.0.Encoding")
	u.RID, u.FIR = "", true
	send := func(ssrc uint32, payload ...byte) {
		r.ssrc = ssrc
		r.deliver(r.frame(0, payload)...)
		r.run(150 * ms)
	}
	r.run(2 * time.Second)
	send(7, 0x10, 0) // not the one that it offered
	send(8, 0x10, 0) // too soon
	r.seqs[0] -= 5000
	send(8, 0x10, 1)
	var request rtcp.FullIntraRequest
	if err := request.Unmarshal(r.request); err != nil || request.FIR[0] != (rtcp.FIREntry{SSRC: 8, SequenceNumber: 1}) {
		t.Errorf("the new stream was asked for a keyframe with %x (%v)", r.request, err)
	}
	if send(8, 0x10, 0); r.outline() != "K/FK" || r.handed[1].Seq < r.handed[0].Seq {
		t.Errorf("%s from %d and %d", r.outline(), r.handed[0].Seq, r.handed[1].Seq)
	}
}

func TestLargeVP8PacketsAreCutInWhateverOrderTheyCome(t *testing.T) {
	large := make([]byte, 1300)
	for late, want := range []string{"K.F..F..", "K.F..F..", "K.F..F..", "K.F..F..", "K.F..F.."} {
		r := newEncoderRig(t, media.VP8, 1, "")
		packets := r.frame(0, []byte{0x10, 0}, []byte{0, 0})
		for range 2 {
			r.run(ms)
			packets = append(packets, r.frame(0, append([]byte{0x10, 1}, large...), large)...)
		}
		r.deliver(slices.Concat(packets[:late], packets[late+1:], packets[late:late+1])...)
		slices.SortFunc(r.handed, func(a, b *media.Packet) int { return int(a.Seq) - int(b.Seq) })
		if got := r.outline(); got != want {
			t.Errorf("with packet %d late: %s", late, got)
		}
	}
}

func TestAKeyframeWhoseStartIsLateDoesNotInflateTheRate(t *testing.T) {
	r := newEncoderRig(t, media.VP8, 1, "")
	r.film(time.Second, look{200, 1000})
	packets := r.frame(0, append([][]byte{{0x10, 0}}, slices.Repeat([][]byte{make([]byte, 1000)}, 200)...)...)
	r.deliver(slices.Concat(packets[1:], packets[:1])...)
	if r.film(time.Second, look{200, 1000}); r.rates.Rates[protocol.Low].Bytes(50*ms) > 2000 {
		t.Errorf("frames of 1,000 bytes are listed at %v", r.rates.Rates[protocol.Low])
	}
}

func TestTheDirectoryHasASendersRotationAndTheLayersThatItLacks(t *testing.T) {
	r := newEncoderRig(t, media.VP8, 3, "")
	state := func(layers uint8) {
		r.client.Publish([]protocol.Publication{{MID: "0", Kind: protocol.Camera, Source: 1, Incarnation: 1, Layers: layers}})
	}
	state(2)
	r.film(50*ms, look{200, 100}, look{400, 300})
	if r.rates.Absent != media.Only(protocol.High) || r.rates.Rates[protocol.High] != 0 {
		t.Errorf("with two layers it is announced as %+v", r.rates)
	}
	state(3)
	for i := range 3 {
		*inner[byte](r.client, "publisher.tracks.0.uplinks."+strconv.Itoa(i)+".orientation") = 0b1011
	}
	if r.film(time.Second, look{200, 100}, look{400, 300}); r.rates.Absent != 0 || r.rates.Turns != 3 {
		t.Errorf("with a third, and turned, it is listed as %+v", r.rates)
	}
}

func TestBFramesAreRefusedWithTheReason(t *testing.T) {
	r := newEncoderRig(t, media.H264, 1, "")
	for _, frame := range [][][]byte{{testSPS, testPPS, testIDR}, {testSlice}, {{0x7c, 0x81, 0x9e}, {0x7c, 0x41, 0}}, {testSlice}} {
		r.deliver(r.frame(0, frame...)...)
		r.run(ms)
	}
	if last := r.told[len(r.told)-1]; r.outline() != "K.F" || last.Reason != protocol.CodecUnsupported || !strings.Contains(last.Detail, "B-frames") {
		t.Errorf("%s was handed on, and it was told %+v", r.outline(), last)
	}
}

func TestARestingScreensLastPictureIsSentAgainForWhoeverWaits(t *testing.T) {
	for name, c := range map[string]struct {
		kind   media.Kind
		frames int
		counts uint32 // more packets in each report
		want   string
	}{
		"a screen":             {media.Screen, 2, 0, "KFFKFFF"},
		"a camera":             {media.Camera, 2, 0, "KFFF"},
		"its packets are lost": {media.Screen, 2, 1, "KFFF"},
		"too much to keep":     {media.Screen, mostKept / leastCharge, 0, "K" + strings.Repeat("F", mostKept/leastCharge+1)},
	} {
		r := newEncoderRig(t, media.VP8, 1, "")
		r.client.Publish([]protocol.Publication{{MID: "0", Kind: c.kind.Name(), Source: 2, Incarnation: 1}})
		for frame := range 1 + c.frames {
			r.deliver(r.frame(0, []byte{0x10, byte(min(frame, 1))})...)
			r.run(ms)
		}
		for second := range uint32(6) {
			if r.run(time.Second); second == 3 {
				r.shard.Handle(r.now, feed.KeyframeWanted{Source: media.KeyOf(room, 2), Incarnation: 1, After: r.handed[len(r.handed)-1].Seq})
			}
			r.client.ReceiveRTCP(r.now, transport.AppendSenderReport(nil, r.ssrc, 1, 0, 9+second*c.counts, 0))
		}
		if r.deliver(r.frame(0, []byte{0x10, 1})...); r.outline() != c.want {
			t.Errorf("%s: %.20s", name, r.outline())
		}
	}
}
