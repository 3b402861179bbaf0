package audio

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// channel is the interpreters of one language, while anybody at this shard has chosen it. They mask nobody, and nobody masks them.
type channel struct {
	mix    mix
	places []int32
}

// interpreterLead makes an interpreter stronger than any voice of the floor.
const interpreterLead = time.Minute

// strength is comparable with a voice's fadesAt.
func (src *Source) strength() mono.Time {
	if src.Voice.Language != "" {
		return src.voice.fadesAt.Add(interpreterLead)
	}
	return src.voice.fadesAt
}

// SetLanguage chooses the interpreters that the client hears beside the floor. Empty is none.
func (l *Listener) SetLanguage(language string) {
	if language == l.language {
		return
	}
	l.leaveChannel()
	l.language = language
	if slices.Contains(l.meeting.places, l.Place) { // else it has stopped
		l.enterChannel()
	}
}

func (l *Listener) enterChannel() {
	m := l.meeting
	if l.language == "" {
		return
	}
	if m.channels[l.language] == nil {
		m.channels[l.language] = new(channel)
		m.wantVoices()
	}
	l.channel = m.channels[l.language]
	l.channel.places, l.nextInChannel = append(l.channel.places, l.Place), l.channel.mix.count
}

func (l *Listener) leaveChannel() {
	c := l.channel
	if c == nil {
		return
	}
	l.channel, c.places = nil, slices.DeleteFunc(c.places, func(place int32) bool { return place == l.Place })
	if len(c.places) == 0 {
		delete(l.meeting.channels, l.language)
		l.meeting.wantVoices()
	}
}

// interpret is Take for an interpreter.
func (src *Source) interpret(h queued) {
	if c := src.meeting.channels[src.Voice.Language]; c != nil {
		src.voice.hear(h.at, h.sound.Level)
		src.meeting.wake(h.at, c.places)
		c.mix.add(h)
	}
}
