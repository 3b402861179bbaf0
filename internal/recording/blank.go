package recording

import (
	"time"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

// A player keeps a picture until the next, since a screen may rest. So the end of a source's time on stage is a picture too.

const (
	blankText = "blank"
	// black is a VP8 keyframe of 128 by 72 pixels.
	black = "\x30\x04\x00\x9d\x01\x2a\x80\x00\x48\x00\x00\x47\x08\x85\x85\x88\x85\x84\x88\x02\x02\x00\x06\x34" +
		"\x19\x1a\xea\x6f\x71\x17\x96\x01\xae\xa6\xf7\x11\x79\x60\x1a\xea\x6f\x6d\x00\xfe\xff\xab\x50\x80"
)

// BlankAfter is the black picture that follows a source's last.
func BlankAfter(last Sample) Sample {
	stream := Stream{Track: Screen, Layer: last.Layer, Source: last.Source, Incarnation: last.Incarnation, Text: blankText}
	return Sample{Stream: stream, Seq: last.Seq, Key: true, Data: []byte(black)}
}

// NameCard is the blank that stands for a voice whose speaker has no camera. It takes the Seq of the voice's last sample.
func NameCard(voice protocol.SourceID, incarnation uint32, name string, seq media.Seq) Sample {
	card := BlankAfter(Sample{Stream: Stream{Source: voice, Incarnation: incarnation}, Seq: seq})
	card.Language = name
	return card
}

// Name is what to write on a NameCard's picture. It is empty for any other stream.
func (s Stream) Name() string {
	if !s.Blank() {
		return ""
	}
	return s.Language
}

// Blank reports whether a recorder made its pictures, when their source had gone.
func (s Stream) Blank() bool { return s.Track.OnStage() && s.Text == blankText }

// clears reports whether a blank ends the current picture. Its recorder may have lost a source that others still had.
func (g *gop) clears(current *gop) bool {
	alone := g.parts[0].vantage == CutOff && current.vantageAt(g.from) != CutOff
	follows := current.to < g.from || g.Layer == current.Layer && g.last == current.last // copies date one picture a little apart
	ends := g.Source == current.Source && follows || g.Name() != "" && current.to < g.from+changeSpread
	return ends && (!alone || current.Track == Camera)
}

// takenDown finds where the first of a stage's gops would still stand after a host has stopped its source. Beyond a cut that
// source lives on, so no recorder has put a blank there.
func (m Manifest) takenDown(stage []*gop, muted Mutes) (place int, at time.Duration, is bool) {
	g, next, stop := stage[0], Forever, Forever
	if len(stage) > 1 {
		next = stage[1].from
	}
	for _, span := range muted[g.Source] {
		if !g.Blank() && g.to <= span[0] && span[0] < span[1] {
			stop = min(stop, span[0])
		}
	}
	if stop >= next {
		return 0, 0, false
	}
	for place, _ = m.search(WindowOf(stop)); place < len(m); place++ {
		if start := StartOf(m[place].Window); m[place].played() {
			return place, max(0, stop-start), start < next
		}
	}
	return 0, 0, false
}
