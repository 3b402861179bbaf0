// Package publish takes clients' media in, at their sources' home.
//
// A Publisher has tracks, and a track has an uplink for each RTP stream. A packet is routed to its uplink (ingest.go), gets
// its layer and its number in that (uplink.go), and goes to the cascade at once. Only H.264, VP8 that must be cut
// (reframing.go) and sound (microphone.go) may be held.
//
// Within an incarnation, a layer's numbers only rise, and none is used twice. Nothing that came while its track
// was withheld is forwarded or asked for (seal.go). Every request for a keyframe passes its layer's gate (gate.go).
//
// The gate starts shut, since another relay may just have asked, unless the sender says when that last happened. After a
// request by WebSocket it stays shut until a second after the sender's answer.
//
// A stream's numbers last 23 days at 20 Mbps. Then an encoder's source starts a new incarnation at its next keyframe,
// and any other sender is closed as timed_out, and resumes.
//
// No packet of H.264 says where its frame starts, so frames are read whole. A keyframe has an IDR slice or a recovery point,
// and gets the latest parameter sets. Packets that would not fit a 1,280-byte path are cut. While a sender's markers prove
// wrong, each frame ends when the next begins.
//
// # A sender that rests
//
// Its VP8 becomes one temporal layer, or a browser would hold last frames back. No later frame shows what the last has lost, so:
//
//   - If a frame has no end for 300 ms, or a sender report counts more packets than came, the numbers beyond the highest are
//     asked for, and again at each report for 10 s.
//   - If a screen's last picture stays incomplete, viewers are told source_stalled. Of a sender that pads, only the octets
//     that padding cannot explain are believed, and only without RTX.
//   - A layer that lacks the last picture is asked for a keyframe after 1 s of rest, and has stopped after 2.25 s.
//   - A source that may be sent again is asked for a keyframe. An encoder is listed at once, with its kept picture if it has
//     sent nothing meanwhile. A frame that had partly come before the mute is repaired.
//
// A slide's keyframe may take seconds. Relays keep as many bytes of the following frames as it had, and a newcomer starts at it for up to 8 s.
package publish

import (
	"slices"
	"time"

	"trunkline/internal/base/ratelimit"
	"trunkline/internal/edge/directory"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/transport"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

// Track is a section on which the client sends.
type Track struct {
	MID string
	// ParameterSets are those of H.264 that the offer has, as sprop-parameter-sets states them.
	ParameterSets string
	// Layers are lowest first, as far as the offer tells. Each is known by its RID or else by its SSRC. A lone layer with
	// neither takes the first SSRC that comes with this MID.
	Layers []Encoding
}

// Encoding names one layer of a Track.
type Encoding struct {
	RID       string
	SSRC, RTX uint32
	FIR       bool // it takes requests for keyframes only in that form
	// Unasked is how long the sender says that it has had no request, and can get none from another relay. Zero says neither.
	Unasked time.Duration
}

// Config describes a Publisher.
type Config struct {
	Conn    *transport.Conn
	Meeting *directory.Meeting
	Outbox  *notice.Outbox
	// Restate has the client told again of its own subscription to a source, which a status of that source has replaced.
	Restate func(protocol.SourceID)
	// Silent, if set, asks for a Confirm of the time that it is given.
	Silent func(mono.Time)

	Participant, Name, FullName string
	// Resumed says that another relay may have asked it for keyframes.
	Resumed bool
	// Encoder says that it cannot ask for the floor, and never resumes.
	Encoder bool
	// Studio says that its sound is a programme's, which has quiet passages.
	// Backup says that it comes after its participant's other studio feeds.
	Studio, Backup bool
	// KeyframeMessages says that it takes requests for keyframes as notices too.
	KeyframeMessages bool
	// SequenceMessages says that it answers a protocol.Sequence.
	SequenceMessages bool
	// ConfirmsLive says that it answers one only on going live, and with no numbers.
	ConfirmsLive bool
	Formats      transport.Formats
}

// Publisher is the part of a client that sends media.
type Publisher struct {
	Config
	pool       *Pool
	tracks     []*track
	numberings map[protocol.SourceID]*numbering
	gatheredAt mono.Time // when all that were in its last room, or on its last relay, are listed here

	check   uplinkCheck
	standby standby

	sends   bool // it has sent any media, even in a mute
	lossy   bool // its line has lost a packet
	pads    bool // it has sent padding
	repeats bool // it has sent a packet again
	strayed bool // it has sent a packet that named no track, while one was not published

	doubts             []feed.SenderDoubted // that its next packet may settle
	mediaAt, checkedAt mono.Time            // see silentAfter

	loss     uploadLoss
	arrivals feedback.Arrivals
	lastSSRC uint32
	number   uint16 // the highest transport-wide one
	skipped  int    // packets that those have shown to be lost, and no gap in a layer has

	guesses, rate, warnings, nacks ratelimit.Bucket
	overRateAt                     mono.Time // when a packet was last dropped for its rate

	wakeAt, feedbackAt, reportAt mono.Time
}

// Add starts with the gates shut, since a sender whose session was lost may just have been asked by another relay.
func (p *Pool) Add(now mono.Time, config Config, tracks []Track) *Publisher {
	pub := &Publisher{Config: config, pool: p, numberings: map[protocol.SourceID]*numbering{}, wakeAt: mono.Never, feedbackAt: mono.Never}
	pub.gatheredAt, pub.standby.outranked = now.Add(gatherSpan), config.Studio && config.Backup
	for _, section := range tracks {
		t := &track{pub: pub, mid: section.MID}
		for i := range max(len(section.Layers), 1) {
			u := &uplink{track: t}
			if i < len(section.Layers) {
				u.Encoding = section.Layers[i]
			}
			u.gate.shut(now.Add(-u.Unasked))
			u.framer.LearnFromSDP(section.ParameterSets)
			t.uplinks = append(t.uplinks, u)
		}
		t.seat()
		pub.tracks = append(pub.tracks, t)
	}
	p.publishers = append(p.publishers, pub)
	return pub
}

// Close takes the publisher out of its pool. ended says that its sources will not resume elsewhere.
func (pub *Publisher) Close(ended bool) {
	pub.UnpublishAll(ended)
	pub.pool.publishers = slices.DeleteFunc(pub.pool.publishers, func(other *Publisher) bool { return other == pub })
}

func (pub *Publisher) wake(at mono.Time) {
	pub.wakeAt = min(pub.wakeAt, at)
	pub.pool.wakeAt = min(pub.pool.wakeAt, at)
}

// run does the timed work, unless the connection cannot go on, and returns when more is due.
func (pub *Publisher) run(now mono.Time) (next mono.Time) {
	next = mono.Never
	defer pub.Conn.Contain()
	if pub.Conn.Err() == nil {
		next = pub.serve(now)
	}
	return next
}
