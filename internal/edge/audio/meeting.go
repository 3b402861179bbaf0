// Package audio chooses the voices that each listener hears, and writes their packets. docs/media.md describes the policies.
//
// A Meeting keeps the last packets of all microphones that are loud enough to matter, once for all listeners. A Listener
// is a place in those. It puts the strongest voices into its slots, and never its own participant's. Nothing is decoded.
package audio

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/directory"
	"trunkline/internal/feed"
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
	// A meeting keeps its last soundsKept packets of sound for the next flushes. One is of no use after soundLife.
	soundsKept = 128
	soundLife  = 400 * time.Millisecond
)

// Meeting is the sound of one meeting at one shard.
type Meeting struct {
	directory   *directory.Meeting
	wake        func(now mono.Time, places []int32)
	sources     map[protocol.SourceID]*Source
	listed      []*Source // in the directory's order
	unreachable int       // of those
	mix         mix
	channels    map[string]*channel // by language
	// Of each listener.
	places       []int32
	participants []string
}

// NewMeeting takes the way to have listeners flushed for a new packet.
func NewMeeting(dir *directory.Meeting, wake func(now mono.Time, places []int32)) *Meeting {
	return &Meeting{directory: dir, wake: wake, sources: map[protocol.SourceID]*Source{}, channels: map[string]*channel{}}
}

// Source is a directory entry, and how it sounds if it is a microphone.
type Source struct {
	*directory.Entry
	meeting *Meeting
	voice   voice
}

// List takes an entry that has just been listed.
func (m *Meeting) List(entry *directory.Entry) *Source {
	src := m.sources[entry.ID]
	if src == nil {
		src = &Source{Entry: entry, meeting: m}
		m.sources[entry.ID] = src
	}
	m.listed = append(m.listed, src)
	src.wantVoice()
	return src
}

// Unlist says that a source's entry is no longer listed.
func (m *Meeting) Unlist(id protocol.SourceID) {
	src := m.sources[id]
	m.listed = slices.DeleteFunc(m.listed, func(other *Source) bool { return other == src })
	src.forgetLoss()
	src.wantVoice()
}

// Forget drops a source whose entry has been dropped.
func (m *Meeting) Forget(id protocol.SourceID) { delete(m.sources, id) }

// voice is how a microphone sounds at this shard.
type voice struct {
	// fadesAt is its strength, as the time at which it would fade to silence.
	fadesAt, heardAt, peakAt mono.Time
	wanted                   bool
	lostAt                   mono.Time // since when it has been unreachable, or zero
	feed.Programme
}

// queued is a packet of sound that waits for its listeners' flushes.
type queued struct {
	source *Source
	packet *media.Packet
	sound  media.Sound
	at     mono.Time
	masker *Source // if set, only its own participant is to get the packet
	offAir bool    // when it came
}

func (h *queued) isFor(participant string) bool {
	return participant != h.source.Participant && (h.masker == nil || participant == h.masker.Participant)
}

// mix is a meeting's latest sounds.
type mix struct {
	ring  []queued
	count uint64 // that there have ever been
	// Nobody is sent their own voice, so to the loudest's participant the loudest is the runner-up.
	loudest, runnerUp leader
}

// leader is the strongest of some voices.
type leader struct{ *Source }

func (m *Meeting) wantVoices() {
	for _, src := range m.listed {
		src.wantVoice()
	}
}

// wantVoice asks for every microphone while anybody listens. A silent one sends nothing, and its
// first syllable finds the way open. An interpreter's is asked for only while its language is chosen.
func (src *Source) wantVoice() {
	wanted := src.Listed && src.Kind == media.Microphone && len(src.meeting.places) > 0 &&
		(src.Voice.Language == "" || src.meeting.channels[src.Voice.Language] != nil)
	if wanted == src.voice.wanted {
		return
	}
	src.voice.wanted = wanted
	if wanted {
		src.Want(0, media.Only(protocol.Low))
	} else {
		src.Want(media.Only(protocol.Low), 0)
	}
}

// Take has a microphone's packet sent with each listener's next flush, unless a far louder voice masks it.
func (src *Source) Take(now mono.Time, packet *media.Packet) {
	m := src.meeting
	sound, ok := media.ParseSound(packet.Payload)
	if !ok || len(m.places) == 0 {
		return
	}
	if src.Voice.Language != "" {
		src.interpret(queued{source: src, packet: packet, sound: sound, at: now})
		return
	}
	src.voice.Note(now, sound.Opus)
	if src.standsBy(now) {
		return
	}
	src.voice.hear(now, sound.Level)
	masker, audible := m.mix.mask(now, src)
	if !audible {
		return
	}
	h := queued{src, packet, sound, now, masker, src.OffAir || packet.OffAir}
	if masker == nil {
		m.wake(now, m.places)
	} else if !m.wakeFor(now, &h) {
		return
	}
	m.mix.add(h)
}

// wakeFor wakes the listeners of a masked packet, and reports whether it has any.
func (m *Meeting) wakeFor(now mono.Time, h *queued) (wanted bool) {
	for i, participant := range m.participants {
		if h.isFor(participant) {
			m.wake(now, m.places[i:i+1])
			wanted = true
		}
	}
	return wanted
}

func (v *voice) hear(now mono.Time, level media.Level) {
	fadesAt := now.Add(time.Duration(media.Silence-level) * fadeStep)
	if fadesAt.Add(displaceBy) >= v.fadesAt {
		v.peakAt = now
	}
	v.heardAt, v.fadesAt = now, max(v.fadesAt, fadesAt)
}

// mask returns the voice that masks another, or nil, and whether anybody could still hear that other.
func (k *mix) mask(now mono.Time, src *Source) (masker *Source, audible bool) {
	if src.Voice.Measured || src.OffAir {
		return nil, true
	}
	masked := k.loudest.masks(now, src)
	if k.runnerUp.Source != nil && k.runnerUp.Participant == k.loudest.Participant {
		k.runnerUp = leader{}
	}
	audible = src.Participant != k.loudest.Participant && !k.runnerUp.masks(now, src)
	if !masked {
		return nil, true
	}
	return k.loudest.Source, audible
}

// masks takes a voice into account, and reports whether it could not be heard beside the leader.
func (l *leader) masks(now mono.Time, src *Source) bool {
	if l.Source == nil || l.Voice.Measured || l.OffAir || now.Sub(l.voice.peakAt) > wordGap || src.voice.fadesAt > l.voice.fadesAt {
		l.Source = src
	}
	return src.voice.fadesAt.Add(maskedBy) <= l.voice.fadesAt
}

func (k *mix) add(h queued) {
	if k.ring == nil {
		k.ring = make([]queued, soundsKept)
	}
	k.ring[k.count%soundsKept] = h
	k.count++
}
