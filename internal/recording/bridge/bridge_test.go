package bridge

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/matroska"
	"trunkline/internal/base/media"
	"trunkline/internal/recording"
	"trunkline/internal/recording/recordingtest"
	"trunkline/protocol"
)

// film has one keyframe. It is red for its first second, which is to be cut, and then green.
func film(t *testing.T, stream recording.Stream, encoder string) (lead, rest []recording.Sample) {
	file := recordingtest.FFmpeg(t, "-f lavfi -i color=red:320x180:10:d=3,drawbox=t=fill:c=lime:enable=gte(t\\,1) -c:v %s -g 300 -f matroska -", encoder)
	err := matroska.Read(bytes.NewReader(file), func(b matroska.Block) {
		s := recording.Sample{Stream: stream, At: b.At, Seq: media.Seq(1 + len(lead) + len(rest)), Key: b.Key, Turns: 1, Data: b.Data}
		if b.At < time.Second {
			lead = append(lead, s)
		} else {
			s.At -= time.Second - time.Millisecond
			rest = append(rest, s)
		}
	})
	if err != nil || slices.ContainsFunc(rest, func(s recording.Sample) bool { return s.Key }) {
		t.Fatal("the film has a later keyframe, or", err)
	}
	return lead, rest
}

// pixels decodes a lane by itself, and gives each picture's colour in RGB.
func pixels(t *testing.T, samples []recording.Sample, lane protocol.SourceID) []byte {
	file := matroska.Head(matroska.Track{Number: 1, Codec: matroska.VP8, Width: 320, Height: 180})
	for _, s := range samples {
		if laneOf(s) == lane {
			file = append(file, matroska.Cluster(matroska.Block{Track: 1, At: s.At, Key: s.Key, Data: s.Data})...)
		}
	}
	path := filepath.Join(t.TempDir(), "lane.webm")
	if err := os.WriteFile(path, file, 0o600); err != nil {
		t.Fatal(err)
	}
	return recordingtest.FFmpeg(t, "-i %s -vf scale=1:1 -fps_mode passthrough -enc_time_base 1:1000 -pix_fmt rgb24 -f rawvideo -", path)
}

// colours gives a letter for each of those.
func colours(t *testing.T, samples []recording.Sample, lane protocol.SourceID) (letters string) {
	for pixel := range slices.Chunk(pixels(t, samples, lane), 3) {
		letters += map[[2]bool]string{{true, false}: "r", {false, true}: "g"}[[2]bool{pixel[0] > 200, pixel[1] > 200}]
	}
	return letters
}

func blank() []recording.Sample {
	return []recording.Sample{recording.BlankAfter(recording.Sample{Seq: 1})}
}

func TestThePicturesAfterACutAreMadeAnewAndNoneOfItIs(t *testing.T) {
	stageLead, stage := film(t, recording.Stream{Track: recording.Camera, Codec: media.H264, Source: 1}, "libx264 -profile:v baseline -sc_threshold 0")
	faceLead, face := film(t, recording.Stream{Track: recording.Face, Codec: media.VP8, Source: 2}, "libvpx -keyint_min 300")
	goneLead, _ := film(t, recording.Stream{Track: recording.Face, Codec: media.VP8, Source: 3}, "libvpx -keyint_min 300")
	mended, err := Mend(t.Context(), blank(), slices.Concat(stage, face), slices.Concat(stageLead, faceLead, goneLead))
	const want = "gggggggggggggggggggg"
	if err != nil || len(mended) != 2*len(want) || colours(t, mended, 0) != want || colours(t, mended, 2) != want || mended[0].Turns != 1 {
		t.Errorf("there are %d pictures, %q and %q: %v", len(mended), colours(t, mended, 0), colours(t, mended, 2), err)
	}
	if kept, err := Mend(t.Context(), slices.Clone(face), face, faceLead); err != nil || len(kept) != len(face) {
		t.Errorf("a face that lacks nothing has %d pictures: %v", len(kept), err)
	}
	if ended, err := Mend(t.Context(), blank(), nil, stageLead); err != nil || len(ended) != 1 || !ended[0].Blank() {
		t.Errorf("a camera that has ended in the cut leaves %d pictures: %v", len(ended), err)
	}
}

func TestASlideThatWasTurnedInACutIsShownAfterIt(t *testing.T) {
	lead, rest := film(t, recording.Stream{Track: recording.Screen, Source: 1}, "libvpx -keyint_min 300")
	lead = append(lead, rest...)
	if mended, err := Mend(t.Context(), blank(), nil, lead); err != nil || colours(t, mended, 0) != "g" || mended[0].At != 0 {
		t.Errorf("there are %d pictures: %v", len(mended), err)
	}
	t.Setenv("PATH", "")
	if mended, err := Mend(t.Context(), blank(), nil, lead); err == nil || len(mended) != 1 || !mended[0].Blank() {
		t.Errorf("with no ffmpeg there are %d pictures: %v", len(mended), err)
	}
	if card, err := Mend(t.Context(), blank(), nil, []recording.Sample{recording.NameCard(4, 1, "Cy", 9)}); err != nil || len(card) != 1 || card[0].Name() != "Cy" {
		t.Errorf("a name card becomes %+v: %v", card, err)
	}
}

func TestAPictureAfterACutKeepsItsColour(t *testing.T) {
	piece, _ := recordingtest.NewShades(t, recordingtest.Shades[:1]).Named(t.Context(), "0")
	samples, _ := recording.Parse(piece)
	mended, err := Mend(t.Context(), blank(), samples[1:2], samples[:1])
	if err != nil || len(mended) != 1 {
		t.Fatalf("there are %d pictures: %v", len(mended), err)
	}
	if rgb := pixels(t, mended, 0); !recordingtest.IsGreen(rgb) || mended[0].Colour != (protocol.ColourSpace{}) {
		t.Errorf("it is %v in limited BT.601, and states %v", rgb, mended[0].Colour)
	}
}
