package recording

import (
	"slices"
	"strconv"
	"time"

	"trunkline/protocol"
)

// A keyframe from just after a screen's start may be what a recorder took that changed late, or the stage's return after a brief
// share. Only the end of the share tells which, so each recorder notes that.

// sharing is the topic of such a note. It is none of the ledger's.
const sharing = 254

// Share says that a screen is being shared, or no longer. The number tells it from the source's other notes.
func Share(source protocol.SourceID, number int64, begins bool) Sample {
	return Sample{Stream: Stream{Track: Sender, Source: source, Incarnation: sharing, Language: strconv.FormatInt(number, 36)}, Seq: 1, Key: begins}
}

// shares has the ends of each screen whose recorders noted them. Those of an earlier release did not.
type shares map[protocol.SourceID][]time.Duration

func (m Manifest) shares() shares {
	noted := shares{}
	for _, piece := range m {
		for _, r := range piece.Runs {
			if r.Track != Sender || r.Incarnation != sharing {
				continue
			}
			end := StartOf(piece.Window) + r.From
			if r.Key {
				end = Forever
			}
			noted[r.Source] = append(noted[r.Source], end)
		}
	}
	return noted
}

// outlasts reports whether a screen was still shared when a keyframe came of an earlier source, which had last moved at a time.
func (s shares) outlasts(screen *gop, key, moved time.Duration) bool {
	ends, noted := s[screen.Source]
	if !noted {
		return key-max(moved, screen.from) <= unnoticed
	}
	over := slices.ContainsFunc(ends, func(end time.Duration) bool { return screen.from-changeSpread <= end && end <= key+2*changeSpread })
	return !over && (key-moved <= changeSpread || key-screen.from <= 2*changeSpread)
}
