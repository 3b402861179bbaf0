package capture

import (
	"cmp"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// leastTurn tells a turn from an interjection.
const leastTurn = 2 * time.Second

// chapters follows whose turn it is. The floor says so at once, but only a picture can have that.
type chapters struct {
	floor       protocol.SourceID // the last that had it
	participant string            // of the open chapter
	// rival has been the loudest since a time, while that participant was silent.
	rival *source
	since mono.Time
}

// markChapter starts one if the floor has gone to another source, or another voice has taken over.
func (c *Capture) markChapter(now mono.Time) {
	turn := &c.chapters
	if src := c.sources.Get(c.floor.Source); src != nil && src.ID != turn.floor {
		turn.floor = src.ID
		c.openChapter(now, src, uint32(c.floor.Claim))
	}
	if rival := c.rival(); rival != turn.rival {
		turn.rival, turn.since = rival, now
	} else if rival != nil && now.Sub(turn.since) >= leastTurn {
		c.openChapter(turn.since, rival, uint32(rival.layers[protocol.Low].last))
	}
}

// openChapter takes a number that tells it from the source's other chapters.
func (c *Capture) openChapter(at mono.Time, src *source, number uint32) {
	c.chapters.participant, c.chapters.rival = src.Participant, nil
	stream := recording.Stream{Track: recording.Chapter, Source: src.ID, Incarnation: number, Text: cmp.Or(src.Name, src.Participant)}
	c.emit(at, recording.Sample{Stream: stream, Seq: 1})
}

// rival is the loudest speaker, unless the chapter's own speaks too.
func (c *Capture) rival() (loudest *source) {
	for _, src := range c.sources.All() {
		switch {
		case src.Voice.Loudness == 0 || src.Voice.Screen || src.Unreachable:
		case src.Participant == c.chapters.participant:
			return nil
		case loudest == nil || src.Voice.Loudness > loudest.Voice.Loudness:
			loudest = src
		}
	}
	return loudest
}
