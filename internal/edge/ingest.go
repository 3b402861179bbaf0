package edge

import (
	"encoding/binary"
	"slices"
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
	// leastCharge is the least that a packet, or a unit of an H.264 aggregate, counts towards MaxSendRate.
	leastCharge    = 400
	overRateNotice = 5 * time.Second
	// replacedAfter is how long an uplink's SSRC must be silent before another may take its place.
	replacedAfter = 200 * time.Millisecond

	hasBFrames = "browsers cannot play H.264 with B-frames: turn them off in the encoder"
)

// sender is the part of a client that sends media.
type sender struct {
	participant, name  string
	fullName           string
	encoder            bool
	takesMessages      bool // as requests for keyframes
	lossy              bool // its line has lost a packet
	sendsExtras        bool // it has sent padding, or a packet again
	strayed            bool // it has sent a packet that named no track, while one was not published
	tracks             []*track
	numberings         map[protocol.SourceID]*numbering
	doubts             []feed.SenderDoubted // that its next packet may settle
	mediaAt, checkedAt mono.Time            // see silentAfter
	silent             func(mono.Time)

	formats Formats

	arrivals feedback.Arrivals
	lastSSRC uint32
	number   uint16 // the highest transport-wide one
	skipped  int    // packets that those have shown to be lost, and no gap in a layer has
	guesses  allowance
	rate     allowance
	warnings allowance
	nacks    allowance

	overRateAt mono.Time // when a packet was last dropped for that

	wakeAt, feedbackAt, reportAt mono.Time
}

// newSender shuts its gates, since a sender whose session was lost may just have been asked by another relay.
func newSender(now mono.Time, session *Session) *sender {
	s := &sender{
		participant: session.Participant, fullName: session.FullName, name: session.Name,
		encoder: session.Encoder, takesMessages: session.KeyframeMessages,
		silent: session.Silent, formats: session.Up, numberings: map[protocol.SourceID]*numbering{}, wakeAt: mono.Never, feedbackAt: mono.Never,
	}
	for _, section := range session.Tracks {
		t := &track{mid: section.MID}
		for i := range max(len(section.Layers), 1) {
			u := new(uplink)
			if i < len(section.Layers) {
				u.SendLayer = section.Layers[i]
			}
			u.gate.shut(now.Add(-u.Unasked))
			u.framer.LearnFromSDP(section.ParameterSets)
			t.uplinks = append(t.uplinks, u)
		}
		t.seat()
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
		if s.noteNumber(binary.BigEndian.Uint16(number)) {
			c.wakeSender(now)
		}
		s.lastSSRC, s.feedbackAt = packet.SSRC, min(s.feedbackAt, now.Add(feedbackInterval))
	}
	c.wakeSender(min(s.feedbackAt, s.reportAt))

	format, ok := s.formatOf(packet.PayloadType)
	if !ok {
		return
	}
	resent := format.RTX != 0 && packet.PayloadType == format.RTX
	s.sendsExtras = s.sendsExtras || resent || len(packet.Payload) == 0
	t, u := s.route(now, packet, format.Codec, resent)
	if t == nil {
		s.strayed = s.strayed || !resent && slices.ContainsFunc(s.tracks, func(t *track) bool { return t.source.ID == 0 })
		return
	}
	if t.source.ID == 0 || t.refused {
		if !resent {
			t.noteWithheld(u, packet, format.Codec)
		}
		return
	}
	u.clock.startFrom(packet, s.formats.CaptureTime)
	switch {
	case resent && len(packet.Payload) < rtxPrefix: // a probe
		return
	case resent:
		packet.SequenceNumber, packet.Payload = binary.BigEndian.Uint16(packet.Payload), packet.Payload[rtxPrefix:]
	case packet.PayloadType != format.PayloadType:
		var earlier codec.Earlier
		earlier, packet.Payload = codec.ParseRED(packet.Payload)
		if earlier.Adjacent() {
			again := *packet
			again.SequenceNumber, again.Timestamp, again.Payload = packet.SequenceNumber-1, packet.Timestamp-earlier.By, earlier.Payload
			c.ingest(now, t, u, &again, format.Codec, true)
		}
	}
	if !resent && len(packet.Payload) > 0 {
		s.mediaAt = now
		c.settleDoubts(now, func(media.SourceKey) bool { return true })
	}
	c.ingest(now, t, u, packet, format.Codec, resent)
}

// charge counts bytes that a packet has cost beyond its own. Later packets pay for them.
func (s *sender) charge(bytes int) { s.rate += allowance(MaxSendRate.Time(max(bytes, 0))) }

func (c *Client) warnOverRate(now mono.Time) {
	c.sender.overRateAt = now
	if !c.sender.warnings.take(now, overRateNotice, overRateNotice) {
		return
	}
	for _, t := range c.sender.tracks {
		if t.source.ID != 0 && !t.refused {
			t.warned = protocol.RateLimited
			c.tell(t.source.ID, status{layer: noLayer, reason: t.warned})
		}
	}
}

// endWarning takes back what a sender was told of its own source, once that is listed and has been within its rate for a while.
func (c *Client) endWarning(now mono.Time, t *track) {
	if t.warned == "" || !t.announced || t.warned == protocol.RateLimited && now.Sub(c.sender.overRateAt) < overRateNotice {
		return
	}
	t.warned = ""
	c.tell(t.source.ID, status{layer: protocol.Low})
	if s := c.slotOf(t.source.ID); s != nil {
		s.tellAgain()
	}
}

func extension(packet *rtp.Packet, id uint8) []byte {
	if id == 0 {
		return nil
	}
	return packet.GetExtension(id)
}

func (s *sender) formatOf(payloadType uint8) (Format, bool) {
	for _, f := range s.formats.Codecs {
		if payloadType != 0 && (payloadType == f.PayloadType || payloadType == f.RTX || payloadType == f.RED) {
			return f, true
		}
	}
	return Format{}, false
}

// route finds a packet's uplink by its SSRC, or else learns the SSRC.
func (s *sender) route(now mono.Time, packet *rtp.Packet, format media.Codec, resent bool) (*track, *uplink) {
	for _, t := range s.tracks {
		for _, u := range t.uplinks {
			if resent && u.RTX == packet.SSRC && u.RTX != 0 {
				return t, u
			}
			if !resent && u.SSRC == packet.SSRC && u.SSRC != 0 {
				u.packetAt = now
				return t, u
			}
		}
	}
	t, u := s.named(packet, format, resent)
	switch {
	case u == nil || resent && u.RTX != 0:
		return nil, nil
	case resent:
		u.RTX = packet.SSRC
		return t, u
	case u.SSRC != 0 && (packet.SSRC == 0 || now.Sub(u.packetAt) < replacedAfter):
		return nil, nil
	case u.losses.highest != 0: // its encoder has started anew
		u.restart()
		u.gate.want(now, 0)
		u.RTX = 0
	}
	u.SSRC, u.packetAt, u.past = packet.SSRC, now, past{}
	return t, u
}

// named returns the one uplink that fits a packet's MID, RID and kind, as far as it states them, or nil.
func (s *sender) named(packet *rtp.Packet, format media.Codec, resent bool) (found *track, uplink *uplink) {
	mid, rid := extension(packet, s.formats.MID), extension(packet, s.formats.RID)
	if repaired := extension(packet, s.formats.RepairedRID); resent && repaired != nil {
		rid = repaired
	}
	for _, t := range s.tracks {
		if t.mid != string(mid) && (mid != nil || t.source.ID == 0 || (t.source.Kind == media.Microphone) != (format == media.Opus)) {
			continue
		}
		for _, u := range t.uplinks {
			if u.RID != string(rid) {
				continue
			}
			if uplink != nil {
				return nil, nil
			}
			found, uplink = t, u
		}
	}
	return found, uplink
}

func (c *Client) ingest(now mono.Time, t *track, u *uplink, packet *rtp.Packet, format media.Codec, resent bool) {
	number, payload := packet.SequenceNumber, packet.Payload
	info, ok := codec.Inspect(format, payload)
	if len(payload) == 0 || ok && info.Filler && !packet.Marker {
		payload = nil
	} else if !ok {
		return
	}
	if format == media.H264 && payload != nil {
		c.sender.charge(codec.CountUnits(payload)*leastCharge - max(len(payload), leastCharge))
	}
	c.renumberIfDue(now, t, u, number, format, payload != nil)
	if c.err != nil || u.mayBeWithheld(packet, resent) {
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
	newest := fresh && seq == u.losses.highest
	c.sender.noteOrder(t, newest)
	if !fresh {
		return
	}
	if newest && t.mayRest() {
		c.sender.noteTally(u, info.Key)
		c.noteNewest(now, u, packet, payload != nil)
	}
	if u.passSeal(now, seq, packet.Marker) {
		c.wakeSender(now)
	}
	c.sender.skipped -= max(0, len(u.losses.missing)-awaited)
	if len(u.losses.missing) > awaited || seq == u.losses.first && u.gate.tries > 0 {
		c.wakeSender(now)
	}
	header := media.Header{
		Source: t.key, Incarnation: t.source.Incarnation, Seq: seq, Timestamp: packet.Timestamp,
		Kind: t.source.Kind, Codec: format,
	}
	if !resent {
		u.reception.Record(number, packet.Timestamp, codec.ClockRate(format), now)
		if payload != nil {
			u.transit.note(now, u.clock, packet.Timestamp, int64(codec.ClockRate(format)))
		}
	}
	if t.microphone != nil {
		header.Seq = t.layers[protocol.Low].number(t, seq)
		c.ingestSound(now, t, header, packet, payload)
		return
	}
	c.ingestVideo(now, t, u, arrival{Header: header, payload: payload}, packet, info)
}

func (c *Client) ingestVideo(now mono.Time, t *track, u *uplink, a arrival, packet *rtp.Packet, info codec.Info) {
	if a.payload != nil && u.startKey && packet.Timestamp == u.startTimestamp {
		u.gate.keyAt = now
	}
	a.Last, a.notes = a.payload != nil && packet.Marker, u.notesOf(a.Seq, packet, &c.sender.formats)
	u.cuts = u.cuts || len(a.payload) > codec.FitsEverywhere
	switch {
	case a.Codec == media.Opus: // it was published as video
	case a.Codec == media.H264 && a.payload != nil && codec.OpensBFrame(a.payload):
		c.refuse(t, hasBFrames)
	case a.Codec == media.H264 || u.cuts:
		c.ingestInOrder(now, t, u, a, info)
	default:
		c.ingestVP8(now, t, u, a, info)
	}
}

// pass gives the cascade a copy of a sender's packet.
func (s *Shard) pass(arrived mono.Time, header media.Header, payload []byte) {
	packet := s.arena.Packet(header, payload)
	packet.Arrived = arrived
	s.request(packet)
}
