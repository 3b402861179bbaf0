package edge

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/congestion"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// A voice's strength is its last peak, less a decibel for each fadeStep since. It takes a busy slot
	// when it is displaceBy stronger, so equal voices keep theirs through the pauses between words.
	fadeStep   = 66 * time.Millisecond
	displaceBy = 6 * fadeStep
	// idleAfter is the silence after which a slot is anybody's.
	idleAfter = 200 * time.Millisecond
)

// hearing is the part of a client that receives sound.
type hearing struct {
	ears        []ear
	participant string
	payloadType uint8
	extensions  Extensions
}

// voice is how a microphone sounds at this shard.
type voice struct {
	// fadesAt is its strength, as the time at which it would fade to silence.
	fadesAt, heardAt mono.Time
	wanted           bool
}

// listen gives a client its audio slots, if it has offered any.
func (c *Client) listen(session *Session) {
	if len(session.Voices) == 0 || len(session.Sound.Codecs) == 0 {
		return
	}
	h := &hearing{
		participant: session.Participant, payloadType: session.Sound.Codecs[0].PayloadType, extensions: session.Sound.Extensions,
	}
	if h.extensions.TransportCC != c.wire.transportCC {
		h.extensions.TransportCC = 0
	}
	for _, ssrc := range session.Voices[:min(len(session.Voices), protocol.MaxVoices)] {
		h.ears = append(h.ears, newEar(ssrc, c.shard.random))
	}
	m := c.meeting
	if c.hearing, m.listeners = h, append(m.listeners, c); len(m.listeners) == 1 {
		m.wantVoices()
	}
}

func (c *Client) stopListening() {
	if m := c.meeting; c.hearing != nil {
		if m.listeners = slices.DeleteFunc(m.listeners, func(other *Client) bool { return other == c }); len(m.listeners) == 0 {
			m.wantVoices()
		}
	}
}

func (m *meeting) wantVoices() {
	for _, src := range m.listed {
		src.wantVoice()
	}
}

// wantVoice asks for every microphone while anybody listens. A silent one sends nothing, and its
// first syllable finds the way open.
func (src *source) wantVoice() {
	wanted := src.listed && src.Kind == media.Microphone && len(src.meeting.listeners) > 0
	if wanted == src.voice.wanted {
		return
	}
	if src.voice.wanted = wanted; wanted {
		src.wants.move(0, media.Only(protocol.Low))
	} else {
		src.wants.move(media.Only(protocol.Low), 0)
	}
	src.markChanged()
}

// takeSound sends a microphone's packet to all who should hear it, at once: past the pacer, and ahead of any video.
func (src *source) takeSound(now mono.Time, packet *media.Packet) {
	sound, ok := media.ParseSound(packet.Payload)
	if !ok {
		return
	}
	src.voice.heardAt = now
	src.voice.fadesAt = max(src.voice.fadesAt, now.Add(time.Duration(media.Silence-sound.Level)*fadeStep))
	for _, c := range src.meeting.listeners {
		h := c.hearing
		if c.link == nil || c.handover.held || h.participant == src.Participant || c.mayHaveHeard(now, src, packet) {
			continue
		}
		if e := h.earFor(now, src); e != nil {
			c.sendSound(now, e, src, packet, sound)
		}
	}
}

func (c *Client) mayHaveHeard(now mono.Time, src *source, packet *media.Packet) bool {
	if c.move.marked && now.Sub(c.move.at) < positionSpan {
		if p := c.progress[src.key.ID]; p != nil && p[protocol.Low].known(now) {
			return !originOf(packet).After(p[protocol.Low].origin)
		}
	}
	return c.mayHaveHad(now, &src.streams[protocol.Low], packet.Seq)
}

// earFor returns the slot that a voice has, or else the one that has been idle longest, or else that of a far weaker voice.
func (h *hearing) earFor(now mono.Time, src *source) *ear {
	var weakest *ear
	least := src.voice.fadesAt.Add(-displaceBy)
	for i := range h.ears {
		e := &h.ears[i]
		var strength mono.Time
		switch {
		case e.source == src:
			return e
		case e.source == nil:
		case now.Sub(e.source.voice.heardAt) > idleAfter:
			strength = e.source.voice.heardAt.Add(-displaceBy)
		default:
			strength = e.source.voice.fadesAt
		}
		if strength < least {
			weakest, least = e, strength
		}
	}
	return weakest
}

// reserve adds the voices that have been heard lately to what shares the last mile.
func (h *hearing) reserve(wants []congestion.Want) []congestion.Want {
	want := congestion.Want{Audio: true, Wanted: media.Only(protocol.Low), Flowing: media.Only(protocol.Low)}
	for i := range h.ears {
		if src := h.ears[i].source; src != nil && src.listed {
			want.Rates[protocol.Low] += src.Rates[protocol.Low]
		}
	}
	return append(wants, want)
}
