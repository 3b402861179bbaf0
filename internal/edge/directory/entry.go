package directory

import (
	"trunkline/internal/base/media"
	"trunkline/internal/edge/notice"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// Entry is one source of a meeting. Other packages only read its fields.
type Entry struct {
	feed.SourceChanged
	Key       media.SourceKey
	Listed    bool           // false while the directory does not have it
	ListedAt  mono.Time      // when it last became Listed
	Live      media.LayerSet // the layers that have a rate
	ReachedAt mono.Time      // of one that is Unreachable, when it last was not
	// Wanted are the layers that the cascade was last asked for.
	Wanted media.LayerSet
	// Datings are the home's latest for each layer of this incarnation.
	Datings [protocol.LayerCount][]feed.Watermark

	meeting  *Meeting
	vouching vouching
	wants    layerCounts
	holders  int
	changed  bool
}

// Restart forgets what was known of an incarnation that has ended.
func (e *Entry) Restart() {
	e.Datings, e.vouching.askedFor = [protocol.LayerCount][]feed.Watermark{}, 0
	e.markChanged()
}

// MayBeBeyondPartition reports whether a source that is not Listed may be live all the same: it was never heard of, or expired out of reach.
func (e *Entry) MayBeBeyondPartition() bool { return e.meeting.Cut && (e.ID == 0 || e.Unreachable) }

// Hold keeps the entry until Release, though it may not be listed.
func (e *Entry) Hold() { e.holders++ }

// Release undoes Hold.
func (e *Entry) Release() {
	e.holders--
	e.markChanged()
}

func (e *Entry) listing() *notice.Notice {
	return notice.New(protocol.Message{Type: protocol.Sources, Sources: []protocol.Source{e.describe()}})
}

func (e *Entry) describe() protocol.Source {
	described := protocol.Source{
		ID: e.Key.ID, Kind: e.Kind.Name(), Participant: e.Participant, Name: e.Name,
		Codec: codec.Name(e.Codec), Layers: []protocol.Layer{}, Rotation: 90 * int(e.Turns), Since: e.Since, Screen: e.Voice.Screen, Language: e.Voice.Language,
	}
	for layer, rate := range e.Rates {
		if rate > 0 {
			described.Layers = append(described.Layers, protocol.Layer(layer))
		}
	}
	return described
}
