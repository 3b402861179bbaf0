package ingest

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/matroska"
	"trunkline/internal/base/rtmp"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// clip is a second of a white picture.
func clip(t *testing.T, size, options string) []byte {
	var out bytes.Buffer
	must(t, run(t.Context(), findFFmpeg(t), "-f lavfi -i color=white:"+size+":30:d=1 -pix_fmt yuv420p "+options+" -", &out))
	return out.Bytes()
}

// highLayerOf plays what an encoder sends, and gives the sizes of the highest layer in turn, and its count of frames.
func highLayerOf(t *testing.T, send func(*splitter) error) (sizes []string, frames int) {
	gate, due, played := NewGate(key, quiet), make(chan packet, 1024), make(chan error)
	ctx, admitted, err := gate.admit(t.Context(), nil, true)
	must(t, err)
	go func() {
		played <- (<-gate.feeds).play(t.Context(), &Publisher{FFmpeg: findFFmpeg(t), Top: usual, Log: quiet}, due)
	}()
	admitted.carry(ctx, send)
	must(t, <-played)
	close(due)
	for next := range due {
		if next.track != int(protocol.High) {
			continue
		}
		if frames++; next.key {
			size, _ := codec.Describe(encoders[usual.Codec].format, next.data)
			sizes = append(sizes, fmt.Sprint(size.Width, "x", size.Height))
		}
	}
	return slices.Compact(sizes), frames
}

func TestALiveFeedMayChangeItsSizeAndShape(t *testing.T) {
	const h264 = "-c:v libx264 -preset ultrafast"
	sizes := []string{"160x90", "640x360", "360x640"}
	for name, c := range map[string]struct {
		options  string
		flv, one bool // header
	}{
		"RTMP":                 {h264, true, false},
		"RTMP with one header": {h264 + " -x264-params repeat-headers=1", true, true},
		"H.264 by SRT":         {options: h264},
		"HEVC by SRT":          {options: "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=none"},
		"MPEG-2 by SRT":        {options: "-c:v mpeg2video"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var clips [][]byte
			for _, size := range sizes {
				clips = append(clips, clip(t, size, c.options+map[bool]string{true: " -f flv", false: " -f mpegts"}[c.flv]))
			}
			got, frames := highLayerOf(t, func(to *splitter) error {
				if !c.flv {
					return to.writeTS(t.Context(), bytes.NewReader(slices.Concat(clips...)))
				}
				for i, flv := range clips {
					tags, err := rtmp.Message{Body: flv[len(flvTracks[picture].start):]}.Parts()
					must(t, err)
					for _, tag := range tags {
						if byte(tag.Kind) == flvTracks[picture].tag && (i == 0 || !c.one || tag.Body[1] != 0) {
							to.writeFLV(picture, time.Duration(i*1000+int(tag.Timestamp))*time.Millisecond, tag.Body)
						}
					}
				}
				return io.EOF
			})
			if !slices.Equal(got, sizes) || frames < 88 {
				t.Errorf("%d frames have the sizes %v", frames, got)
			}
		})
	}
}

func TestAFileThatTurnsUprightIsNotSqueezed(t *testing.T) {
	t.Parallel()
	program, path := findFFmpeg(t), filepath.Join(t.TempDir(), "feed.ts")
	const options = "-c:v libx264 -preset ultrafast -f mpegts"
	must(t, os.WriteFile(path, slices.Concat(clip(t, "320x180", options), clip(t, "180x320", options+" -output_ts_offset 1")), 0o600))
	packets, stream := make(chan packet, 1024), matroska.Head(matroska.Track{Number: 1, Codec: matroska.H264})
	must(t, file{path: path}.encode(t.Context(), &Publisher{FFmpeg: program, Top: usual}, packets))
	close(packets)
	for next := range packets {
		if next.track == int(protocol.High) {
			stream = append(stream, matroska.Cluster(matroska.Block{Track: 1, At: next.at, Key: next.key, Data: next.data})...)
		}
	}
	must(t, os.WriteFile(path, stream, 0o600))
	var rows bytes.Buffer
	must(t, run(t.Context(), program, "-i "+path+" -vf format=gray,crop=iw:1 -f rawvideo -", &rows))
	white := func(row []byte) int { return len(slices.DeleteFunc(row, func(y byte) bool { return y < 128 })) }
	if first, last := white(rows.Bytes()[:320]), white(rows.Bytes()[rows.Len()-320:]); first != 320 || last != 102 {
		t.Errorf("of 180 lines, the first picture is %d wide and the last %d", first, last)
	}
}
