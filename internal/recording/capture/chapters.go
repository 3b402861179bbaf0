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
	activeSpeaker protocol.SourceID // the last that had it
	turn                            // of the open chapter
}

// markChapter starts one if the floor has gone to another source, or another voice has taken over.
func (c *Capture) markChapter(now mono.Time) {
	open := &c.chapters
	if src := c.sources.Get(c.activeSpeaker.Source); src != nil && src.ID != open.activeSpeaker {
		open.activeSpeaker, c.speaker = src.ID, turn{participant: src.Participant}
		c.openChapter(now, src, uint32(c.activeSpeaker.Claim))
	}
	if rival := c.rivalOf(open.participant); open.overtaken(now, rival, leastTurn) {
		c.openChapter(open.since, rival, uint32(rival.layers[protocol.Low].last))
	}
}

// openChapter takes a number that tells it from the source's other chapters.
func (c *Capture) openChapter(at mono.Time, src *source, number uint32) {
	c.chapters.participant, c.chapters.rival = src.Participant, nil
	stream := recording.Stream{Track: recording.Chapter, Source: src.ID, Incarnation: number, Text: cmp.Or(src.Name, src.Participant)}
	c.emit(at, recording.Sample{Stream: stream, Seq: 1})
}
