package edge

import (
	"cmp"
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
	// A voice is masked by one that is over 20 dB stronger, and has been near its peak within wordGap.
	maskedBy = 21 * fadeStep
	wordGap  = 300 * time.Millisecond
	// A meeting keeps its last soundsKept packets of sound for the next visits. One is of no use after soundLife.
	soundsKept = 128
	soundLife  = 400 * time.Millisecond
)

// hearing is the part of a client that receives sound.
type hearing struct {
	ears        []ear
	next        uint64 // the meeting's next sound for this client
	participant string
	stopped     *source // the microphone by which it was told that it gets no sound
	extensions  Extensions
	unreached   map[protocol.SourceID]bool // the microphones of which it has been told so
	reviewAt    mono.Time                  // for those
}

// voice is how a microphone sounds at this shard.
type voice struct {
	// fadesAt is its strength, as the time at which it would fade to silence.
	fadesAt, heardAt, peakAt mono.Time
	wanted                   bool
	unrated                  bool      // its sender states no level, so its strength is a guess
	lostAt                   mono.Time // since when it has been unreachable, or zero
	variety
}

// heard is a packet of sound that waits for its listeners' visits.
type heard struct {
	source *source
	packet *media.Packet
	sound  media.Sound
	at     mono.Time
	masker *source // if set, only its own participant is to get the packet
}

func (h *heard) isFor(participant string) bool {
	return participant != h.source.Participant && (h.masker == nil || participant == h.masker.Participant)
}

// chorus is a meeting's latest sounds.
type chorus struct {
	ring  []heard
	count uint64 // that there have ever been
	// Nobody is sent their own voice, so to the loudest's participant the loudest is the runner-up.
	loudest, runnerUp leader
}

// leader is the strongest of some voices.
type leader struct{ *source }

// listen gives a client its audio slots, if it has offered any.
func (c *Client) listen(session *Session) {
	if len(session.Voices) == 0 || len(session.Sound.Codecs) == 0 {
		return
	}
	h := &hearing{next: c.meeting.chorus.count, participant: session.Participant, extensions: session.Sound.Extensions, unreached: map[protocol.SourceID]bool{}}
	if h.extensions.TransportCC != c.wire.transportCC {
		h.extensions.TransportCC = 0
	}
	for i, ssrc := range session.Voices[:min(len(session.Voices), protocol.MaxVoices)] {
		h.ears = append(h.ears, newEar(ssrc, session.Sound.Codecs[min(i, len(session.Sound.Codecs)-1)], c.shard.random))
	}
	m := c.meeting
	c.hearing, m.listeners = h, append(m.listeners, c.place)
	if len(m.listeners) == 1 {
		m.wantVoices()
	}
}

func (c *Client) stopListening() {
	m := c.meeting
	m.listeners = slices.DeleteFunc(m.listeners, func(place int32) bool { return place == c.place })
	if c.hearing != nil && len(m.listeners) == 0 {
		m.wantVoices()
		m.chorus = chorus{}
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
	src.voice.wanted = wanted
	if wanted {
		src.wants.move(0, media.Only(protocol.Low))
	} else {
		src.wants.move(media.Only(protocol.Low), 0)
	}
	src.markChanged()
}

// takeSound has a microphone's packet sent with each listener's next visit, unless a far louder voice masks it.
func (src *source) takeSound(now mono.Time, packet *media.Packet) {
	m := src.meeting
	sound, ok := media.ParseSound(packet.Payload)
	if !ok || len(m.listeners) == 0 {
		return
	}
	src.voice.note(now, sound.Opus)
	if src.standsBy(now) {
		return
	}
	src.voice.hear(now, sound.Level)
	masker, audible := m.chorus.mask(now, src)
	if !audible {
		return
	}
	h, wanted := heard{src, packet, sound, now, masker}, false
	for _, place := range m.listeners {
		if masker != nil && !h.isFor(m.shard.clients[place].hearing.participant) {
			continue
		}
		wanted = true
		if !m.shard.givenUp(place) {
			m.shard.visitWithin(now, place, m.shard.cadence.sound)
		}
	}
	if wanted {
		m.chorus.add(h)
	}
}

func (v *voice) hear(now mono.Time, level media.Level) {
	fadesAt := now.Add(time.Duration(media.Silence-level) * fadeStep)
	if fadesAt.Add(displaceBy) >= v.fadesAt {
		v.peakAt = now
	}
	v.heardAt, v.fadesAt, v.unrated = now, max(v.fadesAt, fadesAt), level == unknownLevel
}

// mask returns the voice that masks another, or nil, and whether anybody could still hear that other.
func (k *chorus) mask(now mono.Time, src *source) (masker *source, audible bool) {
	masked := k.loudest.masks(now, src)
	if k.runnerUp.source != nil && k.runnerUp.Participant == k.loudest.Participant {
		k.runnerUp = leader{}
	}
	audible = src.Participant != k.loudest.Participant && !k.runnerUp.masks(now, src)
	if !masked {
		return nil, true
	}
	return k.loudest.source, audible
}

// masks takes a voice into account, and reports whether it could not be heard beside the leader.
func (l *leader) masks(now mono.Time, src *source) bool {
	if l.source == nil || now.Sub(l.voice.peakAt) > wordGap || src.voice.fadesAt > l.voice.fadesAt {
		l.source = src
	}
	return !src.voice.unrated && src.voice.fadesAt.Add(maskedBy) <= l.voice.fadesAt
}

func (k *chorus) add(h heard) {
	if k.ring == nil {
		k.ring = make([]heard, soundsKept)
	}
	k.ring[k.count%soundsKept] = h
	k.count++
}

// gatherSound adds what the client has yet to hear to the batch. Sound passes the pacer.
func (c *Client) gatherSound(now mono.Time, b *batch) {
	h, k := c.hearing, &c.meeting.chorus
	if h == nil || c.handover.given {
		return
	}
	c.tellOfSound()
	c.tellOfVoices(now)
	for h.next = max(h.next, k.count-min(k.count, soundsKept)); h.next < k.count; h.next++ {
		next := &k.ring[h.next%soundsKept]
		src := next.source
		if c.link == nil || c.handover.held || c.shard.givenUp(c.place) || now.Sub(next.at) > soundLife || !next.isFor(h.participant) || c.mayHaveHeard(now, src, next.packet) {
			continue
		}
		if e := c.earFor(now, src); e != nil {
			b.sounds = append(b.sounds, c.numberSound(now, e, next))
		}
	}
}

func (c *Client) mayHaveHeard(now mono.Time, src *source, packet *media.Packet) bool {
	if c.move.marked && now.Sub(c.move.at) < positionSpan {
		if p := c.progress[src.key.ID]; p != nil && p[protocol.Low].known(now) {
			return !originOf(packet).After(p[protocol.Low].origin)
		}
	}
	if packet.Incarnation != src.Incarnation { // the datings are of another's numbers
		return c.move.at != 0
	}
	return c.mayHaveHad(now, &src.streams[protocol.Low], packet.Seq)
}

// earFor returns the slot that a voice has, or else the one that has been idle longest, or else that of a far weaker voice.
// A voice of unknown level gives way to that of the stage.
func (c *Client) earFor(now mono.Time, src *source) *ear {
	var weakest, unrated *ear
	least := src.voice.fadesAt.Add(-displaceBy)
	for i := range c.hearing.ears {
		e := &c.hearing.ears[i]
		var strength mono.Time
		switch {
		case e.source == src:
			return e
		case e.source == nil:
		case now.Sub(e.source.voice.heardAt) > idleAfter:
			strength = e.source.voice.heardAt.Add(-displaceBy)
		case src.voice.unrated && c.hasOnStage(e.source):
			continue
		default:
			strength = e.source.voice.fadesAt
			if e.source.voice.unrated && c.hasOnStage(src) && !c.hasOnStage(e.source) {
				unrated = e
			}
		}
		if strength < least {
			weakest, least = e, strength
		}
	}
	return cmp.Or(weakest, unrated)
}

// hasOnStage reports whether the client's stage shows the sender of a voice.
func (c *Client) hasOnStage(voice *source) bool {
	return len(c.showing) > 0 && c.showing[0].stage && c.showing[0].source.Participant == voice.Participant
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
