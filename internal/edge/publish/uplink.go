package publish

import (
	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

// uplink is one RTP stream of a track.
type uplink struct {
	track *track
	Encoding
	layer   protocol.Layer // media.NoLayer if the track has more uplinks than a source has layers
	gate    gate
	pace    pace
	reports pace // of the dates in an encoder's reports

	clock         senderClock
	transit       transit
	reception     feedback.Reception
	losses        losses
	past          past
	meter         meter
	heardAt       mono.Time // when it last had media
	packetAt      mono.Time // when its SSRC last had a packet
	lastTimestamp uint32    // of any media
	firs          uint8     // counts its requests by FIR
	framesThen    int       // the track's count of frames at that time
	reframing
	still
	recall
	lag
	pause
	tally  tally
	octets octetTally

	// shelved is an encoder's uplink as it was when its track was withheld, until it sends more.
	shelved      *uplink
	muteBoundary muteBoundary

	// What it is ranked by.
	area int // of its pictures; zero while that is not known
	peak units.Rate

	// shift leads from the sender's numbers to the layer's. Once rebased, those are beyond any that the layer has had.
	shift   media.Seq
	rebased bool

	orientation byte
	orientedAt  media.Seq

	// The newest frame whose start has been forwarded.
	start          media.Seq
	startTimestamp uint32
	startKey       bool
	startAt        mono.Time
	lastKey        media.Seq // where the newest keyframe starts, by the sender's numbers
}

// arrival is a packet of video under its sender's number. One with no payload only uses that up.
type arrival struct {
	media.Header
	payload []byte
	notes   codec.Notes
	gradual bool // as in codec.Piece
}

// restart forgets a publication. The encoder goes on, so its parameter sets still hold.
func (u *uplink) restart() {
	u.allowPause(false)
	u.gate.restart()
	sets := u.framer.ParameterSets
	*u = uplink{track: u.track, Encoding: u.Encoding, layer: u.layer, gate: u.gate, pace: u.pace, reports: u.reports, firs: u.firs}
	u.framer.ParameterSets = sets
}

// past is how far an uplink's packets had got when they were last not published. None up to there may be forwarded.
type past struct {
	any    bool
	stated bool // by the sender
	number uint16
}

func (p *past) note(number uint16) {
	if !p.has(number) {
		*p = past{any: true, number: number}
	}
}

// has is false of a number so far back that the sender must have jumped, unless it has said where it stands.
func (p *past) has(number uint16) bool {
	back := p.number - number
	return p.any && back <= 4*maxMissing || p.stated && int16(back) >= 0
}

// awaitBefore is that of losses, unless what came before may be from a time when the uplink was not published.
func (pub *Publisher) awaitBefore(now mono.Time, u *uplink, seq media.Seq) bool {
	return !u.past.any && !pub.strayed && u.losses.awaitBefore(now, seq)
}

// notesOf returns what a packet must say of its picture. A sender may state the orientation only when it changes.
func (u *uplink) notesOf(seq media.Seq, packet *rtp.Packet, formats *transport.Formats) codec.Notes {
	notes := codec.Notes{Colour: transport.Extension(packet, formats.Colour)}
	if stated := transport.Extension(packet, formats.Orientation); len(stated) > 0 {
		notes.Orientation = stated[0]
		if seq > u.orientedAt {
			u.orientation, u.orientedAt = stated[0], seq
		}
	} else if packet.Marker {
		notes.Orientation = u.orientation
	}
	return notes
}

func (u *uplink) ingestVP8(now mono.Time, a arrival, info codec.Info) {
	a.First, a.Key = info.MayStart, info.Key
	if a.Key {
		u.noteArea(now, codec.VP8Area(a.payload))
	}
	if a.payload != nil && !a.First && u.track.pub.awaitBefore(now, u, a.Seq) {
		u.track.pub.wake(now)
	}
	u.forward(now, &a)
}

// forward gives a packet its layer and its number in that, and hands it to the cascade.
func (u *uplink) forward(now mono.Time, a *arrival) {
	t := u.track
	if a.payload != nil {
		u.heardAt, u.framesThen, u.gate.mediaAt = now, t.frames, now
	}
	if u.layer == media.NoLayer {
		return
	}
	header := a.Header
	header.Layer, header.Seq = u.layer, u.number(a.Seq)
	if header.Key {
		u.losses.forgetBefore(u.lastKey) // not before this one, which may yet turn out broken
		u.lastKey = max(u.lastKey, a.Seq)
	}
	if header.Key && !a.gradual {
		u.gate.keyframe(now, header.Seq)
	}
	if a.payload != nil {
		u.noteMedia(now, &header, len(a.payload))
	}
	payload := a.notes.Attach(header.Codec, a.payload)
	if t.source.MayRest() {
		u.keep(header, payload, t.offAir())
	}
	t.pub.pool.pass(now, header, payload)
}

// noteMedia counts a packet towards its layer's life and rate.
func (u *uplink) noteMedia(now mono.Time, header *media.Header, bytes int) {
	t := u.track
	if header.First && header.Seq > u.start {
		u.start, u.startTimestamp, u.startKey, u.startAt = header.Seq, header.Timestamp, header.Key, now
		t.frames++
		u.noteFrame(now, u.clock.videoDate(header.Timestamp))
	}
	u.setVerdict(false, false)
	u.meter.add(now, bytes, u.startKey || header.Timestamp != u.startTimestamp) // a frame whose start is late may be a keyframe
	if t.source.Rates[u.layer] == 0 {
		t.source.Rates[u.layer] = usualRates[u.layer]
		t.pub.pool.request(feed.Publish{Source: t.source})
	}
}
