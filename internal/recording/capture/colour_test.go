package capture

import (
	"testing"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

func TestARecordingKeepsTheColourSpaceOfVP8(t *testing.T) {
	const descriptor, keyframe = "\x10", "\x00\x00\x00\x9d\x01\x2a\x40\x01\xb4\x00"
	for _, stated := range [][]byte{{1, 1, 1, 0x20}, {6, 6, 6, 0x10}, nil} {
		var samples []recording.Sample
		tap := newTap(func(_ mono.Time, s recording.Sample) {
			if s.Track.IsPicture() {
				samples = append(samples, s)
			}
		})
		tap.list(feed.Source{ID: 1, Kind: media.Screen}, 0)
		tap.send(1, media.Header{Codec: media.VP8, Key: true}, codec.Notes{Colour: stated}.Attach(media.VP8, []byte(descriptor+keyframe)))
		for range 2 * patience / Tick {
			tap.pass(Tick)
		}
		var want protocol.ColourSpace
		copy(want[:], stated)
		if got, err := recording.Parse(recording.Encode(samples)); err != nil || len(got) != 1 || got[0].Colour != want || string(got[0].Data) != keyframe {
			t.Errorf("a picture that states %v is stored as %+v: %v", stated, got, err)
		}
	}
}
