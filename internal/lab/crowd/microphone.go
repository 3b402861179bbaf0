package crowd

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/lab/synth"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	audioClock = 48000
	// The levels of a speaker, of a murmur, which is sound but too faint for speech, and of a quiet room.
	speechLevel media.Level = 22
	murmurLevel media.Level = 50
	roomLevel   media.Level = 75
	// levelSpread is how much fainter than that a packet may be.
	levelSpread = 5

	murmurLasts = time.Second
	// A packet is silence, which no link should carry, when there is no sound so shortly before or after it.
	soundBefore = time.Second
	soundAfter  = 200 * time.Millisecond
)

// microphone is a sender's voice. It sends all the time, as one without DTX does.
type microphone struct {
	packetAt, murmurAt, soundAt mono.Time
	timestamp                   uint32 // at the sender's epoch
	tag                         synth.Sound
}

func (s *sender) startMicrophone() {
	s.microphone = &microphone{
		packetAt: s.clock.Add(cast.Within(s.random, synth.SoundInterval)), timestamp: s.random.Uint32(), tag: synth.Sound{Sender: s.script.Number},
	}
	s.planMurmur()
}

func (s *sender) planMurmur() {
	s.microphone.murmurAt = mono.Never
	if share := s.meeting.Audio.Murmur; share > 0 {
		meanPause := time.Duration(float64(murmurLasts) * (1 - share) / share)
		s.microphone.murmurAt = s.clock.Add(soundAfter + cast.Within(s.random, 2*(meanPause-soundAfter)))
	}
}

// sound sends the microphone's next packet.
func (s *sender) sound() {
	m, level := s.microphone, roomLevel
	m.packetAt = m.packetAt.Add(synth.SoundInterval)
	if m.murmurAt <= s.clock.Add(-murmurLasts) {
		s.planMurmur()
	}
	spoken := m.tag.Spoken + 1
	switch m.tag.Spoken = 0; {
	case s.speaking:
		level, m.soundAt, m.tag.Spoken = speechLevel, s.clock, spoken
	case m.murmurAt <= s.clock:
		level, m.soundAt = murmurLevel, s.clock
	}
	if s.home == nil || !s.home.connected {
		return
	}
	m.tag.Seq, m.tag.Captured = m.tag.Seq+1, s.clock
	soon := s.clock.Add(soundAfter)
	speaksSoon := s.switchAt() <= soon && s.meeting.Switches[s.next].Sender == s.script.Number
	sent := linkaudit.SentFrame{
		At: s.clock, FirstSeq: s.client.NextSeq(protocol.Microphone, protocol.Low), Packets: 1,
		Timestamp: m.timestamp + uint32(s.clock.Sub(s.epoch).Microseconds()*audioClock/1e6), Sound: linkaudit.Pause,
	}
	if level != roomLevel {
		sent.Sound = linkaudit.Audible
	} else if s.clock.Sub(m.soundAt) > soundBefore && m.murmurAt > soon && !speaksSoon {
		sent.Sound = linkaudit.Silent
	}
	level += media.Level(s.random.IntN(levelSpread))
	if s.client.WriteSound(sent.Timestamp, level, m.tag.Payload(s.meeting.Audio.Rate.Bytes(synth.SoundInterval)), s.clock) {
		s.camera.Sent(s.client.Publication(protocol.Microphone).Source, sent)
		if s.speaking {
			s.camera.Spoke(s.clock)
		}
	}
}
