package publish

import (
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// ExpectSpeaker says that TakeFloor is likely to follow for a source.
func (pub *Publisher) ExpectSpeaker(id protocol.SourceID) {
	for _, t := range pub.tracks {
		if t.announced && (t.source.ID == id || id == 0 && t.source.Kind == media.Camera) {
			pub.pool.request(feed.ExpectSpeaker{Source: t.key})
		}
	}
}
