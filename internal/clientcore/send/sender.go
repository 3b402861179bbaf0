package send

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/pion/rtcp"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

const reportInterval = time.Second

// Track is something that a client sends.
type Track struct {
	Kind   protocol.Kind
	Codec  media.Codec
	Layers int // 1 to 3
}

// Hooks tell of feedback. Either may be nil.
type Hooks struct {
	Keyframe func(kind protocol.Kind, layer protocol.Layer, asked bool)
	NACKed   func(kind protocol.Kind, layer protocol.Layer, packets int)
}

// Wire protects and sends plain packets, which are valid only during the call.
type Wire interface {
	SendRTP(header, payload []byte)
	SendRTCP(packet []byte)
}

// Sender sends all the tracks of one client.
type Sender struct {
	hooks        Hooks
	tracks       []track
	wire         Wire // nil between connections
	transportSeq uint16
	reportDue    mono.Time
	header, body []byte
	control      *control // of the last Open
}

type track struct {
	Track
	uplink Uplink
	layers []layer
}

// New returns a Sender that is not yet open.
func New(tracks []Track, hooks Hooks, random *rand.Rand) *Sender {
	const clearOfWrap = 1 << 15
	s := &Sender{hooks: hooks}
	for _, described := range tracks {
		layers := make([]layer, described.Layers)
		for i := range layers {
			layers[i].next, layers[i].nextRepair = uint16(random.IntN(clearOfWrap)), uint16(random.IntN(clearOfWrap))
		}
		s.tracks = append(s.tracks, track{Track: described, layers: layers})
	}
	return s
}

// Open starts sending on a connection, with an Uplink for each track, and calls for keyframes.
// What went to an earlier connection is never sent again.
func (s *Sender) Open(uplinks []Uplink, wire Wire, now mono.Time) {
	s.wire, s.reportDue, s.control = wire, now.Add(reportInterval/2), newControl(uplinks, now)
	for i := range s.tracks {
		t := &s.tracks[i]
		t.uplink = uplinks[i]
		for j, old := range t.layers {
			t.layers[j] = layer{next: old.next, unsent: old.next, nextRepair: old.nextRepair, history: make([]sentPacket, historyLen)}
		}
	}
	for i := range s.tracks {
		for j := range uplinks[i].Layers {
			s.wantKeyframe(&s.tracks[i], j, false)
		}
	}
}

// Close stops sending until the next Open.
func (s *Sender) Close() { s.wire = nil }

func (s *Sender) wantKeyframe(t *track, layer int, asked bool) {
	if s.hooks.Keyframe != nil && s.wire != nil && t.Kind != protocol.Microphone {
		s.hooks.Keyframe(t.Kind, protocol.Layer(layer), asked)
	}
}

func (s *Sender) track(kind protocol.Kind, layer protocol.Layer) *track {
	for i := range s.tracks {
		if t := &s.tracks[i]; t.Kind == kind && int(layer) < t.Layers {
			return t
		}
	}
	return nil
}

// NextSeq is the sequence number of a layer's next packet.
func (s *Sender) NextSeq(kind protocol.Kind, layer protocol.Layer) uint16 {
	if t := s.track(kind, layer); t != nil {
		return t.layers[layer].next
	}
	return 0
}

// NextSequences is NextSeq for each layer of a section, by its RID.
func (s *Sender) NextSequences(mid string) map[string]uint16 {
	next := map[string]uint16{}
	for _, t := range s.tracks {
		for layer, encoding := range t.uplink.Layers {
			if t.uplink.MID == mid {
				next[encoding.RID] = t.layers[layer].next
			}
		}
	}
	return next
}

// Write sends or queues one payload. It reports false while closed, while the layer is shed, and
// after either until the layer starts a keyframe.
func (s *Sender) Write(kind protocol.Kind, layer protocol.Layer, timestamp uint32, last bool, payload []byte, now mono.Time) bool {
	t := s.track(kind, layer)
	if t == nil || s.wire == nil || int(layer) >= len(t.uplink.Layers) {
		return false
	}
	l := &t.layers[layer]
	key, opens := l.noteWritten(t.Codec, payload, last, now)
	if l.backlogged(now) || !l.makeRoom() {
		l.restart()
		s.wantKeyframe(t, int(layer), false)
	}
	if l.shed || s.wire == nil || !l.open && !opens {
		return false
	}
	l.open = true
	packet := l.packet(l.next)
	*packet = sentPacket{payload: append(packet.payload[:0], payload...), at: now, timestamp: timestamp, seq: l.next, last: last, key: key}
	l.next++
	if timestamp != l.timestamp || l.packets == 0 {
		l.timestamp, l.timestampAt = timestamp, now
	}
	l.packets++
	l.bytes += uint32(len(payload))
	s.pump(now)
	return true
}

// WriteSound sends a microphone's packet at once: it is never paced, shed or resent. On a lossy line it carries the one before it too. It reports false while closed.
func (s *Sender) WriteSound(timestamp uint32, level media.Level, opus []byte, now mono.Time) bool {
	t := s.track(protocol.Microphone, protocol.Low)
	if t == nil || s.wire == nil {
		return false
	}
	l := &t.layers[protocol.Low]
	h := header{ssrc: t.uplink.Layers[0].SSRC, payloadType: t.uplink.PayloadType, timestamp: timestamp, seq: l.next, level: uint8(level)}
	body, earlier := opus, codec.Earlier{Payload: l.sound, By: timestamp - l.timestamp}
	if t.uplink.RED != 0 && s.control.estimator.Loss() >= codec.REDLoss && earlier.Fits(opus, codec.FitsEverywhere) {
		s.body = codec.AppendRED(s.body[:0], h.payloadType, earlier, opus)
		body, h.payloadType = s.body, t.uplink.RED
	}
	s.emit(t, h, body, now)
	l.sound = append(l.sound[:0], opus...)
	l.next++
	l.unsent, l.timestamp, l.timestampAt = l.next, timestamp, now
	l.packets, l.bytes, l.offered.bytes = l.packets+1, l.bytes+uint32(len(opus)), l.offered.bytes+len(body)+packetOverhead
	return true
}

// transmit sends a packet for the first time.
func (s *Sender) transmit(t *track, layer int, packet *sentPacket, now mono.Time) {
	encoding := t.uplink.Layers[layer]
	s.emit(t, header{
		rid: encoding.RID, ridID: t.uplink.RIDID, ssrc: encoding.SSRC, payloadType: t.uplink.PayloadType,
		timestamp: packet.timestamp, seq: packet.seq, marker: packet.last,
	}, packet.payload, now)
}

// emitRTX sends s.body on a layer's stream for repairs and probes.
func (s *Sender) emitRTX(t *track, layer int, h header, now mono.Time) {
	encoding, l := t.uplink.Layers[layer], &t.layers[layer]
	l.nextRepair++
	h.rid, h.ridID, h.ssrc, h.payloadType, h.seq = encoding.RID, t.uplink.RepairedRIDID, encoding.RTXSSRC, t.uplink.RTX, l.nextRepair
	s.emit(t, h, s.body, now)
}

func (s *Sender) emit(t *track, h header, body []byte, now mono.Time) {
	s.transportSeq++
	h.transportSeq = s.transportSeq
	s.header = t.uplink.appendHeader(s.header[:0], h)
	s.control.estimator.Sent(now, s.transportSeq, len(body)+packetOverhead)
	s.control.spend(now, len(body)+packetOverhead)
	s.wire.SendRTP(s.header, body)
}

// HandleRTCP takes a decrypted compound packet, and reports whether it tells of media that has arrived.
func (s *Sender) HandleRTCP(data []byte, now mono.Time) (arrived bool) {
	packets, err := rtcp.Unmarshal(data)
	if err != nil {
		return false
	}
	for _, packet := range packets {
		switch packet := packet.(type) {
		case *rtcp.TransportLayerCC:
			arrived = true
			s.handleArrivals(packet, now)
		case *rtcp.TransportLayerNack:
			s.resend(packet, now)
		case *rtcp.PictureLossIndication, *rtcp.FullIntraRequest:
			for _, ssrc := range packet.DestinationSSRC() {
				if t, layer := s.find(ssrc); t != nil {
					s.wantKeyframe(t, layer, true)
				}
			}
		}
	}
	return arrived
}

// HandleKeyframeMessage takes a request that came by signalling.
func (s *Sender) HandleKeyframeMessage(mid, rid string) {
	for i := range s.tracks {
		for layer, encoding := range s.tracks[i].uplink.Layers {
			if s.tracks[i].uplink.MID == mid && encoding.RID == rid {
				s.wantKeyframe(&s.tracks[i], layer, true)
			}
		}
	}
}

func (s *Sender) find(ssrc uint32) (*track, int) {
	for i := range s.tracks {
		for layer, encoding := range s.tracks[i].uplink.Layers {
			if encoding.SSRC == ssrc && s.wire != nil {
				return &s.tracks[i], layer
			}
		}
	}
	return nil, 0
}

func (s *Sender) resend(nack *rtcp.TransportLayerNack, now mono.Time) {
	t, layer := s.find(nack.MediaSSRC)
	if t == nil {
		return
	}
	asked := 0
	for _, pair := range nack.Nacks {
		for seq := range pair.Range {
			asked++
			l := &t.layers[layer]
			if packet := l.sent(seq); packet != nil && !l.shed && now.Sub(packet.resentAt) >= resendGap && t.uplink.RTX != 0 {
				packet.resentAt = now
				s.body = append(binary.BigEndian.AppendUint16(s.body[:0], seq), packet.payload...)
				s.emitRTX(t, layer, header{timestamp: packet.timestamp, marker: packet.last}, now)
			}
		}
	}
	if s.hooks.NACKed != nil {
		s.hooks.NACKed(t.Kind, protocol.Layer(layer), asked)
	}
}

// Deadline is when Advance is next needed.
func (s *Sender) Deadline() mono.Time {
	if s.wire == nil {
		return mono.Never
	}
	return min(s.reportDue, s.control.deadline())
}

// Advance does what is due.
func (s *Sender) Advance(now mono.Time) {
	if s.wire != nil && now >= s.control.deadline() {
		s.advanceControl(now)
	}
	if s.wire != nil && now >= s.reportDue {
		s.report(now)
	}
}

// report sends sender reports. Their clock is the client's own, which RFC 3550 allows: it serves
// to keep one client's tracks in step.
func (s *Sender) report(now mono.Time) {
	s.reportDue = now.Add(reportInterval)
	seconds, rest := time.Duration(now)/time.Second, time.Duration(now)%time.Second
	ntp := uint64(seconds)<<32 | uint64(rest<<32/time.Second)
	for _, t := range s.tracks {
		for i, l := range t.layers {
			if l.packets == 0 {
				continue
			}
			elapsed := int64(now.Sub(l.timestampAt).Seconds() * float64(codec.ClockRate(t.Codec)))
			report := rtcp.SenderReport{
				SSRC: t.uplink.Layers[i].SSRC, NTPTime: ntp, RTPTime: l.timestamp + uint32(elapsed),
				PacketCount: l.packets, OctetCount: l.bytes,
			}
			if data, err := report.Marshal(); err == nil {
				s.wire.SendRTCP(data)
			}
		}
	}
}
