package capture

import (
	"bytes"
	"testing"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/lab/known"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/codec"
)

func TestARecordingKeepsTheColourSpaceOfVP8(t *testing.T) {
	known.Bug(t, "bug-a-recording-loses-a-colour-space", "are stored alike", func(t *testing.T) {
		keyframe := []byte{0x10, 0, 0, 0, 0x9d, 0x01, 0x2a, 64, 1, 180, 0}
		record := func(colour ...byte) []byte {
			var samples []recording.Sample
			tap := newTap(func(_ mono.Time, s recording.Sample) {
				if s.Track.IsPicture() {
					samples = append(samples, s)
				}
			})
			tap.list(feed.Source{ID: 1, Kind: media.Screen}, 0)
			tap.send(1, media.Header{Codec: media.VP8, Key: true}, codec.Notes{Colour: colour}.Attach(media.VP8, keyframe))
			for range 2 * patience / Tick {
				tap.pass(Tick)
			}
			if len(samples) != 1 {
				t.Fatalf("it has %d pictures", len(samples))
			}
			return recording.Encode(samples)
		}
		if bytes.Equal(record(1, 1, 1, 0x20), record(6, 6, 6, 0x10)) {
			t.Error("pictures in full-range BT.709 and in limited BT.601 are stored alike")
		}
	})
}
