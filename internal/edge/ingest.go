package edge

import (
	"encoding/binary"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/edge/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

// MaxSendRate is all that one client may send. What is beyond it for more than a moment is dropped.
const MaxSendRate = 20 * units.Mbps

const (
	sendBurst = 500 * time.Millisecond
	// leastCharge is the least that a packet counts towards MaxSendRate, which bounds tiny packets too.
	leastCharge    = 400
	overRateNotice = 5 * time.Second
)

// sender is the part of a client that sends media.
type sender struct {
	participant, name string
	encoder           bool
	tracks            []*track

	formats Formats

	arrivals feedback.Arrivals
	lastSSRC uint32
	rate     allowance
	warnings allowance
	nacks    allowance

	wakeAt, feedbackAt, reportAt mono.Time
}

// uplink is one layer of a track.
type uplink struct {
	SendLayer
	layer protocol.Layer
	gate  gate

	clock      senderClock
	reception  feedback.Reception
	losses     losses
	meter      meter
	heardAt    mono.Time // when it last had media
	framesThen int       // the track's count of frames at that time

	orientation byte
	orientedAt  media.Seq

	// The newest frame whose start has been seen.
	start          media.Seq
	startTimestamp uint32
	startKey       bool
}

func (u *uplink) restart() {
	u.gate.restart()
	*u = uplink{SendLayer: u.SendLayer, layer: u.layer, gate: u.gate, losses: losses{before: max(u.losses.before, u.losses.highest)}}
}

// newSender shuts its gates, since a sender whose session was lost may just have been asked by another relay.
func newSender(now mono.Time, session *Session) *sender {
	s := &sender{participant: session.Participant, name: session.Name, encoder: session.Encoder, formats: session.Up, wakeAt: mono.Never, feedbackAt: mono.Never}
	for _, section := range session.Tracks {
		t := &track{mid: section.MID, layers: make([]uplink, min(max(len(section.Layers), 1), protocol.LayerCount))}
		for i := range min(len(section.Layers), len(t.layers)) {
			t.layers[i] = uplink{SendLayer: section.Layers[i], layer: protocol.Layer(i)}
		}
		for i := range t.layers {
			t.layers[i].gate.shut(now)
		}
		s.tracks = append(s.tracks, t)
	}
	return s
}

// ReceiveRTP takes an authentic packet in the clear, and hands its payload to the cascade.
func (c *Client) ReceiveRTP(now mono.Time, plain []byte) {
	s, packet := c.sender, &c.shard.inbound
	if s == nil || c.link == nil || packet.Unmarshal(plain) != nil {
		return
	}
	if !s.rate.take(now, MaxSendRate.Time(max(len(plain), leastCharge)), sendBurst) {
		c.warnOverRate(now)
		return
	}
	if number := extension(packet, s.formats.TransportCC); len(number) >= 2 {
		s.arrivals.Record(binary.BigEndian.Uint16(number), now)
		s.lastSSRC, s.feedbackAt = packet.SSRC, min(s.feedbackAt, now.Add(feedbackInterval))
	}
	c.wakeSender(min(s.feedbackAt, s.reportAt))

	format, resent, ok := s.formatOf(packet.PayloadType)
	if !ok {
		return
	}
	if t, u := s.route(packet, resent); t != nil && t.source.ID != 0 {
		c.ingest(now, t, u, packet, format, resent)
	}
}

func (c *Client) warnOverRate(now mono.Time) {
	if !c.sender.warnings.take(now, overRateNotice, overRateNotice) {
		return
	}
	for _, t := range c.sender.tracks {
		if t.source.ID != 0 {
			c.tell(t.source.ID, status{layer: noLayer, reason: protocol.RateLimited})
		}
	}
}

func extension(packet *rtp.Packet, id uint8) []byte {
	if id == 0 {
		return nil
	}
	return packet.GetExtension(id)
}

func (s *sender) formatOf(payloadType uint8) (format media.Codec, resent, ok bool) {
	for _, f := range s.formats.Codecs {
		if payloadType == f.PayloadType || payloadType == f.RTX && f.RTX != 0 {
			return f.Codec, payloadType != f.PayloadType, true
		}
	}
	return 0, false, false
}

// route finds a packet's layer by its SSRC, or else learns the SSRC from its MID and RID.
func (s *sender) route(packet *rtp.Packet, resent bool) (*track, *uplink) {
	ssrcOf := func(u *uplink) *uint32 {
		if resent {
			return &u.RTX
		}
		return &u.SSRC
	}
	for _, t := range s.tracks {
		for i := range t.layers {
			if u := &t.layers[i]; *ssrcOf(u) == packet.SSRC && packet.SSRC != 0 {
				return t, u
			}
		}
	}
	mid, rid := extension(packet, s.formats.MID), extension(packet, s.formats.RID)
	if repaired := extension(packet, s.formats.RepairedRID); resent && repaired != nil {
		rid = repaired
	}
	for _, t := range s.tracks {
		if t.mid != string(mid) && (mid != nil || len(s.tracks) > 1) {
			continue
		}
		for i := range t.layers {
			if u := &t.layers[i]; u.RID == string(rid) && *ssrcOf(u) == 0 {
				*ssrcOf(u) = packet.SSRC
				return t, u
			}
		}
	}
	return nil, nil
}

func (c *Client) ingest(now mono.Time, t *track, u *uplink, packet *rtp.Packet, format media.Codec, resent bool) {
	number, payload := packet.SequenceNumber, packet.Payload
	if resent {
		if len(payload) < 2 {
			return // a probe
		}
		number, payload = binary.BigEndian.Uint16(payload), payload[2:]
	}
	info, ok := codec.Inspect(format, payload)
	if len(payload) == 0 || ok && info.Filler && !packet.Marker {
		payload = nil
	} else if !ok || len(payload) > media.MaxPayload {
		return
	}
	if !t.announced {
		if payload == nil || !c.findsRoom(now, t) {
			return
		}
		c.announce(now, t, format)
	}
	if format != t.source.Codec {
		return
	}
	awaited := len(u.losses.missing)
	seq, fresh := u.losses.arrive(now, number, resent)
	if !fresh {
		return
	}
	if len(u.losses.missing) > awaited {
		c.wakeSender(now)
	}
	header := media.Header{
		Source: t.key, Incarnation: t.source.Incarnation, Seq: seq, Timestamp: packet.Timestamp,
		Layer: u.layer, Kind: t.source.Kind, Codec: format,
	}
	if !resent {
		u.reception.Record(number, packet.Timestamp, codec.ClockRate(format), now)
	}
	if t.microphone != nil {
		header.Layer = protocol.Low
		c.ingestSound(now, t, header, packet, payload)
		return
	}
	if payload != nil {
		header.Last = packet.Marker || info.Whole
		c.noteMedia(now, t, u, &header, info, len(payload))
	}
	payload = u.notesOf(seq, packet, &c.sender.formats).Attach(format, payload)
	c.shard.request(c.shard.arena.Packet(header, payload))
}

// notesOf returns what a packet must say of its picture. A sender may state the orientation only when it changes.
func (u *uplink) notesOf(seq media.Seq, packet *rtp.Packet, formats *Formats) codec.Notes {
	notes := codec.Notes{Colour: extension(packet, formats.Colour)}
	if stated := extension(packet, formats.Orientation); len(stated) > 0 {
		if notes.Orientation = stated[0]; seq > u.orientedAt {
			u.orientation, u.orientedAt = stated[0], seq
		}
	} else if packet.Marker {
		notes.Orientation = u.orientation
	}
	return notes
}

// noteMedia sets a packet's First and Key, and counts it towards its layer's life and rate.
func (c *Client) noteMedia(now mono.Time, t *track, u *uplink, header *media.Header, info codec.Info, bytes int) {
	inNewest := u.start != 0 && header.Seq > u.start && header.Timestamp == u.startTimestamp
	header.First = info.MayStart && (header.Codec != media.H264 || !inNewest)
	header.Key = header.First && info.Key
	if header.First && header.Seq > u.start {
		u.start, u.startTimestamp, u.startKey = header.Seq, header.Timestamp, header.Key
		t.frames++
	}
	if !header.First && u.losses.awaitBefore(now, header.Seq) {
		c.wakeSender(now)
	}
	if header.Key {
		u.losses.forgetBefore(u.gate.key) // the one before this, which may yet turn out broken
		u.gate.keyframe(now, header.Seq)
	}
	if u.startKey && header.Timestamp == u.startTimestamp {
		u.gate.keyAt = now
	}
	u.meter.add(now, bytes, u.startKey && !info.Whole)
	u.heardAt, u.framesThen = now, t.frames
	if t.source.Rates[u.layer] == 0 {
		t.source.Rates[u.layer] = usualRates[u.layer]
		c.shard.request(feed.Publish{Source: t.source})
	}
}
