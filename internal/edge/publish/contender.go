package publish

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/edge/directory"
	"trunkline/protocol"
)

// together is how far apart two can begin to speak, and the later not yet know of the earlier's claim to the floor.
const together = 400 * time.Millisecond

// contender is a voice that speaks, and could claim the floor. Its fields are those of feed.Voice.
type contender struct {
	id       protocol.SourceID
	loudness uint8
	region   uint8
	began    uint64
}

// contenders returns how loudly the active speaker's holder speaks, and all who could claim it, with the track's own voice first.
func (t *track) contenders(holder *directory.Entry) (holders uint8, all []contender) {
	all = []contender{{id: t.source.ID, loudness: t.source.Voice.Loudness}}
	for _, e := range t.pub.Meeting.Listed {
		switch voice := &e.Voice; {
		case voice.Loudness == 0 || e.Unreachable || e.OffAir:
		case e.Key == t.key:
			all[0].region, all[0].began = voice.Region, voice.Began
		case holder != nil && e.Participant == holder.Participant:
			holders = max(holders, voice.Loudness)
		case voice.Camera != 0 && !voice.Programme:
			all = append(all, contender{e.ID, voice.Loudness, voice.Region, voice.Began})
		}
	}
	return holders, all
}

// next returns whose turn it is: the loudest's. But of those who have just begun together, it is the loudest in the region
// where the first began. Then the first needs no news of a later one, and the news has only to go one way in time.
func next(all []contender, justBegun bool) contender {
	louder := func(a, b contender) int { return cmp.Or(cmp.Compare(a.loudness, b.loudness), cmp.Compare(a.id, b.id)) }
	loudest := slices.MaxFunc(all, louder)
	if !justBegun {
		return loudest
	}
	first := loudest
	for _, c := range all {
		if cmp.Or(cmp.Compare(c.began, first.began), louder(first, c)) < 0 && loudest.began-c.began < uint64(together.Milliseconds()) {
			first = c
		}
	}
	for _, c := range all {
		if c.began != 0 && c.region == first.region && louder(c, first) > 0 {
			first = c
		}
	}
	return first
}
