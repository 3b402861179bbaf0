package audio

import (
	"slices"

	"trunkline/internal/sys/mono"
)

// standsBy reports whether a voice is a backup's, whose programme is being heard from another encoder of the same participant.
func (src *Source) standsBy(now mono.Time) bool {
	return src.Voice.Programme && slices.ContainsFunc(src.meeting.listed, func(other *Source) bool {
		return !other.Unreachable && src.voice.Yields(now, &src.Source, &other.voice.Programme, &other.Source, src.meeting.directory.ActiveSpeaker)
	})
}
