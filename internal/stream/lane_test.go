package stream

import (
	"bytes"
	"fmt"
	"image"
	"log/slog"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/recording/recordingtest"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/internal/webrtc/codec"
)

var encoders = map[client.Codec]string{client.VP8: "libvpx -auto-alt-ref 0", client.H264: "libx264 -profile:v baseline"}

// No later frame pushes one out of its decoder, and one that cannot be decoded leaves the rest their times.
func TestEachFrameBecomesAPictureByItself(t *testing.T) {
	t.Parallel()
	program := findFFmpeg(t)
	l, done := newLane(360, 0), make(chan struct{})
	go func() {
		defer close(done)
		l.decode(t.Context(), program, slog.New(slog.NewTextHandler(t.Output(), nil)))
	}()
	t.Cleanup(func() { <-done })
	var now time.Duration
	for _, c := range []struct {
		codec client.Codec
		size  string
		turns int
		want  image.Point
	}{
		{client.VP8, "160x90", 0, image.Pt(160, 90)},
		{client.H264, "160x90", 0, image.Pt(160, 90)},
		{client.H264, "1280x720", 1, image.Pt(202, 360)},
		{client.VP8, "99x33", 0, image.Pt(98, 32)},
	} {
		for n, b := range encoded(t, fmt.Sprintf("-f lavfi -i color=black:%s,format=yuv444p,geq=40*N+40:128:128 -s %[1]s -pix_fmt yuv420p -frames:v 5 -c:v %s", c.size, encoders[c.codec])) {
			give := func(frame client.Frame) {
				now += time.Second
				frame.Codec, frame.Timestamp = c.codec, uint32(now.Seconds()*pictureRate)
				l.add(frame, now, c.turns)
			}
			if n == 2 {
				give(client.Frame{Data: []byte{1}})
			}
			if give(client.Frame{Key: b.Key, Data: b.Data, Passed: n == 3}); n == 3 {
				continue
			}
			relaytest.Await(t, fmt.Sprint("frame ", n, " of ", c), func() bool {
				if l.advance(now + delay); n == 4 && l.shown.Y[0] > 150 && l.shown.Y[0] < 170 {
					t.Error("a frame that is passed is shown")
				}
				return l.shown.at == now+delay
			})
			if luma := int(l.shown.Y[0]); l.shown.Rect.Size() != c.want || luma < 40*n+30 || luma > 40*n+50 {
				t.Errorf("frame %d of %v is %v, with a luma of %d", n, c, l.shown.Rect.Size(), luma)
			}
		}
	}
}

func TestEveryColourSpaceBecomesThatOfTheOutput(t *testing.T) {
	t.Parallel()
	program, l := findFFmpeg(t), newLane(360, 0)
	for i, shade := range recordingtest.Shades {
		at, data := time.Duration(i)*time.Second, encoded(t, "-f lavfi -i "+shade.Options())[0].Data
		l.add(client.Frame{Codec: client.Codec(codec.Name(shade.Codec)), Key: true, Colour: shade.Stated, Timestamp: uint32(i * pictureRate), Data: data}, at, 0)
	}
	close(l.frames)
	l.decode(t.Context(), program, slog.New(slog.NewTextHandler(t.Output(), nil)))
	if len(l.decoded) != len(recordingtest.Shades) {
		t.Fatalf("there are %d pictures", len(l.decoded))
	}
	for i, p := range l.decoded {
		luma, blue, red := 1.164*(float64(p.Y[0])-blackLuma), float64(p.Cb[0])-noChroma, float64(p.Cr[0])-noChroma // in limited BT.709
		if rgb := []byte{byte(int(luma + 1.793*red)), byte(int(luma - 0.213*blue - 0.533*red)), byte(int(luma + 2.112*blue))}; !recordingtest.IsGreen(rgb) {
			t.Errorf("%+v becomes %v", recordingtest.Shades[i], rgb)
		}
	}
}

func TestADecoderThatCannotStartIsTriedOnceForEachKeyframe(t *testing.T) {
	t.Parallel()
	l, log := newLane(360, 0), new(bytes.Buffer)
	l.add(client.Frame{Codec: client.VP8, Key: true, Data: encoded(t, "-f lavfi -i color -frames:v 1 -c:v libvpx")[0].Data}, 0, 0)
	close(l.frames)
	l.decode(t.Context(), ffmpeg.Program{}, slog.New(slog.NewTextHandler(log, nil)))
	if tries := bytes.Count(log.Bytes(), []byte("\n")); tries != 1 {
		t.Errorf("it was tried %d times", tries)
	}
}

func TestScalingKeepsAFlatPictureFlatAndAveragesFineDetail(t *testing.T) {
	for _, size := range []image.Point{{2, 2}, {50, 30}, {96, 96}, {250, 130}} {
		flat := plane{bytes.Repeat([]byte{255}, 120*120), 120, image.Pt(120, 120)}
		to := plane{make([]byte, size.X*size.Y), size.X, size}
		if scale(to, flat); bytes.Count(to.pixels, []byte{255}) != len(to.pixels) {
			t.Errorf("white at %v is %v", size, to.row(0))
		}
	}
	stripes, to := plane{bytes.Repeat([]byte{0, 200}, 60*120), 120, image.Pt(120, 120)}, plane{make([]byte, 30*30), 30, image.Pt(30, 30)}
	if scale(to, stripes); bytes.Count(to.row(9)[1:29], []byte{100}) != 28 {
		t.Errorf("stripes become %v", to.row(9))
	}
}
