package codec

import (
	"testing"

	"trunkline/internal/base/media"
)

func TestTemporalLayersAreReadFromFrames(t *testing.T) {
	for name, test := range map[string]struct {
		format   media.Codec
		payloads []string
		want     Temporal
	}{
		"VP8 with no layers":        {media.VP8, []string{"\x90\x80\x81\x02\x01"}, Temporal{}},
		"VP8 with only a key index": {media.VP8, []string{"\x90\x10\xe1\x01"}, Temporal{}},
		"VP8, layer 2":              {media.VP8, []string{"\x90\xe0\x81\x02\x07\x80\x01"}, Temporal{Level: 2}},
		"VP8, a sync of layer 1":    {media.VP8, []string{"\x90\xa0\x02\x60\x01"}, Temporal{Level: 1, Sync: true}},
		"a reference picture":       {media.H264, []string{"\x06\x05\x01", "\x41\x9a\x01"}, Temporal{}},
		"one behind an SEI":         {media.H264, []string{"\x18\x00\x02\x06\x05\x00\x02\x41\x9a"}, Temporal{}},
		"an SEI alone":              {media.H264, []string{"\x06\x05\x01"}, Temporal{}},
		"no reference":              {media.H264, []string{"\x01\x9a\x01"}, Temporal{Level: 1, Sync: true}},
		"none, in fragments":        {media.H264, []string{"\x1c\x81\x9a", "\x1c\x41\x01"}, Temporal{Level: 1, Sync: true}},
		"none, with parameters":     {media.H264, []string{"\x68\xce\x3c", "\x01\x9a\x01"}, Temporal{}},
	} {
		var frame media.Frame
		for _, payload := range test.payloads {
			noted := Notes{Orientation: 1}.Attach(test.format, []byte(payload))
			frame.Packets = append(frame.Packets, &media.Packet{Header: media.Header{Codec: test.format}, Payload: noted})
		}
		if got := TemporalOf(&frame); got != test.want {
			t.Errorf("%s: got %+v, want %+v", name, got, test.want)
		}
	}
}
