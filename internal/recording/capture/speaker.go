package capture

import (
	"cmp"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Only a picture can have the floor. While the speaker has none, the stage has their name, and not somebody who is silent.

// leastWords tells speech from a cough.
const leastWords = 500 * time.Millisecond

// turn follows who speaks.
type turn struct {
	participant string
	// rival has been the loudest since a time, while that participant was silent.
	rival *source
	since mono.Time
}

// overtaken reports whether the rival has been that for a span.
func (t *turn) overtaken(now mono.Time, rival *source, span time.Duration) bool {
	if rival != t.rival {
		t.rival, t.since = rival, now
	}
	return rival != nil && now.Sub(t.since) >= span
}

// rivalOf is the loudest speaker, unless a participant speaks too.
func (c *Capture) rivalOf(participant string) (loudest *source) {
	for _, src := range c.sources.All() {
		switch {
		case src.Voice.Loudness == 0 || src.Voice.Screen || src.Unreachable:
		case src.Participant == participant:
			return nil
		case loudest == nil || src.Voice.Loudness > loudest.Voice.Loudness:
			loudest = src
		}
	}
	return loudest
}

// followSpeaker lets somebody with a camera take over at once, as the floor does.
func (c *Capture) followSpeaker(now mono.Time) {
	if shown := c.stage.target; shown != nil && shown.Kind == media.Camera && c.speaker.participant == "" { // until somebody has spoken
		c.speaker.participant = shown.Participant
	}
	rival, span := c.rivalOf(c.speaker.participant), leastWords
	if rival != nil && c.unseenVoice(rival.Participant) == nil {
		span = 0
	}
	if c.speaker.overtaken(now, rival, span) {
		c.speaker = turn{participant: rival.Participant}
	}
}

// unseenVoice is a participant's microphone, if they have no camera. An encoder's sound may come before its picture.
func (c *Capture) unseenVoice(participant string) (voice *source) {
	for _, src := range c.sources.All() {
		switch {
		case src.Participant != participant || src.Voice.Screen || src.Voice.Language != "":
		case src.Kind == media.Camera || src.Voice.Programme:
			return nil
		case src.Kind == media.Microphone:
			voice = src
		}
	}
	return voice
}

// named gives the voice whose name has the stage in place of a camera, or nil. A studio's feed and a spotlight keep it.
func (c *Capture) named(picture *source) *source {
	if picture != nil && (picture.Kind == media.Screen || picture.ID == c.activeSpeaker.Source && (c.activeSpeaker.Pinned || picture.Encoder)) {
		return nil
	}
	return c.unseenVoice(c.speaker.participant)
}

// showName repeats it as it would a keyframe, for a player that seeks.
func (c *Capture) showName(now mono.Time, voice *source) {
	s := &c.stage
	card := recording.NameCard(voice.ID, voice.Incarnation, cmp.Or(voice.Name, voice.Participant), max(1, voice.layers[protocol.Low].last))
	c.leave(now, s)
	s.lastAt = max(now.Add(-Tick), s.lastAt.Add(leastStep)) // what a camera had until now stays behind it
	if card.Stream != s.shown.Stream || card.Seq != s.shown.Seq && now.Sub(s.keyAt) >= keyEvery {
		s.shown, s.keyAt = card, now
		c.emit(s.lastAt, card)
	}
}
