package audio

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/edge/cursor"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/preload"
	"trunkline/protocol"
)

// Video is what a listener knows of its client's pictures.
type Video interface {
	// OnStage reports whether the stage shows a participant.
	OnStage(participant string) bool
	// Playing returns the layer of a camera that plays and the timing of its slot, or media.NoLayer.
	Playing(camera protocol.SourceID) (protocol.Layer, *rewrite.Video)
	// Uses reports whether a source's cursor is in use.
	Uses(id protocol.SourceID) bool
	// Crew reports whether the client also has what is off air.
	Crew() bool
}

// Config describes a Listener.
type Config struct {
	Participant string
	// Place is the client's number for the Meeting's wake.
	Place int32
	// SSRCs are those of the slots, each in the format that has its place, or else the last.
	SSRCs   []uint32
	Formats transport.Formats
	Video   Video
	Cursors *cursor.Set
	Outbox  *notice.Outbox
	Epoch   rewrite.Epoch
}

// Listener is the part of a client that receives sound.
type Listener struct {
	meeting *Meeting
	slots   []slot
	next    uint64 // the meeting's next packet for this client

	channel       *channel // nil unless it has a language, and has not stopped
	nextInChannel uint64
	language      string

	reviewAt  mono.Time                  // for unreached
	stopped   *Source                    // the microphone by which it was told that it gets no sound
	unreached map[protocol.SourceID]bool // the microphones of which it has been told so
	Config
}

// slot is one outgoing RTP stream.
type slot struct {
	source      *Source // the last that it carried
	incarnation uint32
	opus        []byte           // of the last packet
	had         *cursor.Position // the client's, in that source

	rewrite.Audio
	ssrc            uint32
	format          transport.Format
	packets, octets uint32
}

// Listen gives a client its audio slots. It is nil if the client has offered none.
func (m *Meeting) Listen(config Config, random *rand.Rand) *Listener {
	codecs := config.Formats.Codecs
	if len(config.SSRCs) == 0 || len(codecs) == 0 {
		return nil
	}
	l := &Listener{Config: config}
	for i, ssrc := range config.SSRCs[:min(len(config.SSRCs), protocol.MaxVoices)] {
		l.slots = append(l.slots, slot{ssrc: ssrc, format: codecs[min(i, len(codecs)-1)], Audio: rewrite.NewAudio(random)})
	}
	l.Enter(m)
	return l
}

// Enter has a listener that is new, or has stopped, hear a meeting from now on.
func (l *Listener) Enter(m *Meeting) {
	l.TellGivenUp(false) // of a microphone in its last room
	l.meeting, l.next, l.stopped = m, m.mix.count, nil
	for i := range l.slots {
		l.slots[i].source = nil
	}
	m.places, m.participants = append(m.places, l.Place), append(m.participants, l.Participant)
	if len(m.places) == 1 {
		m.wantVoices()
	}
	l.enterChannel()
}

// Stop ends the client's sound. Do not Gather afterwards.
func (l *Listener) Stop() {
	m := l.meeting
	l.leaveChannel()
	if i := slices.Index(m.places, l.Place); i >= 0 {
		m.places, m.participants = slices.Delete(m.places, i, i+1), slices.Delete(m.participants, i, i+1)
	}
	if len(m.places) == 0 {
		m.wantVoices()
		m.mix = mix{}
	}
}

// Preload reads the memory that Gather will.
func (l *Listener) Preload() {
	preload.Of(l)
	preload.Slice(l.slots)
	for i := range l.slots {
		preload.Of(l.slots[i].had)
	}
}

// Skip passes over what the client has yet to hear.
func (l *Listener) Skip() {
	l.next = max(l.next, l.meeting.mix.count)
	if l.channel != nil {
		l.nextInChannel = l.channel.mix.count
	}
}

// Gather appends what the client has yet to hear. overhead is what protection adds to a packet.
// A resend would come too late to be played, so with redundant each packet carries the one before it too, if it can.
func (l *Listener) Gather(now mono.Time, packets []Packet, overhead int, redundant bool) []Packet {
	if l.channel != nil {
		packets = l.gather(now, &l.channel.mix, &l.nextInChannel, packets, overhead, redundant)
	}
	return l.gather(now, &l.meeting.mix, &l.next, packets, overhead, redundant)
}

func (l *Listener) gather(now mono.Time, k *mix, place *uint64, packets []Packet, overhead int, redundant bool) []Packet {
	for *place = max(*place, k.count-min(k.count, soundsKept)); *place < k.count; *place++ {
		next := &k.ring[*place%soundsKept]
		if now.Sub(next.at) > soundLife || !next.isFor(l.Participant) || !l.mayHear(next) || l.mayHaveHeard(now, next.source, next.packet) {
			continue
		}
		if s := l.slotFor(now, next.source); s != nil {
			packets = append(packets, l.number(now, s, next, overhead, redundant))
		}
	}
	return packets
}

// mayHear keeps from the audience what was said off air, also if its speaker has come on air since.
func (l *Listener) mayHear(h *queued) bool {
	return !h.offAir && !h.source.OffAir || l.Video.Crew()
}

// isOwed reports whether a microphone is for this listener.
func (l *Listener) isOwed(src *Source) bool {
	return src.Participant != l.Participant && (!src.OffAir || l.Video.Crew()) && (src.Voice.Language == "" || src.Voice.Language == l.language)
}

func (l *Listener) mayHaveHeard(now mono.Time, src *Source, packet *media.Packet) bool {
	if had := l.Cursors.Marked(now, src.Key.ID, protocol.Low); had != nil {
		return !cursor.OriginOf(packet).After(had.Origin)
	}
	if packet.Incarnation != src.Incarnation { // the datings are of another's numbers
		return l.Cursors.Moved()
	}
	return l.Cursors.MayHaveHad(now, src.Datings[protocol.Low], packet.Seq)
}

// slotFor returns the slot that a voice has, or else the one that has been idle longest, or else that of a far weaker voice.
// A voice that goes on for others alone leaves its slot idle. A measured voice gives way to that of the stage.
func (l *Listener) slotFor(now mono.Time, src *Source) *slot {
	var weakest, measured *slot
	least := src.strength().Add(-displaceBy)
	for i := range l.slots {
		s := &l.slots[i]
		var strength mono.Time
		switch {
		case s.source == src:
			return s
		case s.source == nil:
		case now.Sub(s.source.voice.heardAt) > idleAfter || !l.isOwed(s.source):
			strength = s.source.voice.heardAt.Add(-displaceBy)
		case src.Voice.Language != "" || s.source.Voice.Language != "":
			strength = s.source.strength()
		case src.Voice.Measured && l.Video.OnStage(s.source.Participant):
			continue
		default:
			strength = s.source.voice.fadesAt
			if s.source.Voice.Measured && l.Video.OnStage(src.Participant) && !l.Video.OnStage(s.source.Participant) {
				measured = s
			}
		}
		if strength < least {
			weakest, least = s, strength
		}
	}
	return cmp.Or(weakest, measured)
}

// Rate is that of the voices that have been heard lately.
func (l *Listener) Rate() (rate units.Rate) {
	for i := range l.slots {
		if src := l.slots[i].source; src != nil && src.Listed && l.isOwed(src) {
			rate += src.Rates[protocol.Low]
		}
	}
	return rate
}
