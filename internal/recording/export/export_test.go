package export

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/recording"
	"trunkline/internal/recording/recordingtest"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/protocol"
)

func jobFor(show *recordingtest.Show, format Format) Job {
	return Job{Index: &show.Whole, Format: format, Cores: 3, Piece: show.Named}
}

func TestAnExportHasEveryPictureVoiceCaptionAndChapter(t *testing.T) {
	show := recordingtest.NewShow(t, 2*recordingtest.Span)
	for _, format := range []Format{WebM, MP4} {
		t.Run(string(format), func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "show")
			if err := jobFor(show, format).Write(t.Context(), path); err != nil {
				t.Fatal(err)
			}
			const centres = "-an -sn -fps_mode passthrough -enc_time_base 1:1000 -vf crop=2:2,scale=1:1 -pix_fmt rgb24 -f rawvideo -"
			colours := func(options string) (seen string) {
				for pixel := range slices.Chunk(recordingtest.FFmpeg(t, "-xerror %s %s", options, centres), 3) {
					seen += string("-rgb"[1+slices.IndexFunc(pixel, func(value byte) bool { return value > 128 })])
				}
				return seen
			}
			// An MP4 has 30 pictures a second in a stretch that rests.
			want := map[Format]string{WebM: "^r{60}g{60}br{90}g{60}br{30}$", MP4: "^-{30}r{60}g{60}b{149,151}r{209,211}g{60}b{149,151}r{30}$"}[format]
			if got := colours("-i " + path); !regexp.MustCompile(want).MatchString(got) {
				t.Errorf("the pictures are %s, want %s", got, want)
			}
			if got := colours("-ss 20.9 -i " + path + " -frames:v 4"); !strings.Contains(got, "rg") {
				t.Errorf("the four pictures after 20.9 s are %s", got)
			}
			raw := recordingtest.FFmpeg(t, "-i %s -af pan=mono|c0=c0 -f f32le -", path)
			sound := make([]float32, len(raw)/4)
			if _, err := binary.Decode(raw, binary.LittleEndian, sound); err != nil || math.Abs(float64(len(sound))/48000-32) > 0.05 {
				t.Fatal(len(sound), "samples", err)
			}
			for ms, want := range map[int]string{200: "0.0 0.0", 3000: "0.4 0.0", 20940: "0.4 0.0", 21040: "0.4 0.4", 26000: "0.0 0.4", 31000: "0.0 0.0"} {
				part := sound[48*ms:][:48*50]
				if got := fmt.Sprintf("%.1f %.1f", recordingtest.Amplitude(part, 440), recordingtest.Amplitude(part, 1000)); got != want {
					t.Errorf("at %d ms the voices have %s, want %s", ms, got, want)
				}
			}
			text := string(recordingtest.FFmpeg(t, "-i %s -map 0:s:m:language:deu -f srt - -f ffmetadata -", path))
			for _, want := range []string{"00:00:18,000 --> 00:00:24,000\nDer Umsatz stieg", "title=Bo Lindqvist"} {
				if !strings.Contains(text, want) {
					t.Errorf("no %q in:\n%s", want, text)
				}
			}
		})
	}
}

func TestAnExportHasTheSameColourFromEveryColourSpace(t *testing.T) {
	show, path := recordingtest.NewShades(t, recordingtest.Shades), filepath.Join(t.TempDir(), "show")
	for _, framings := range [][]recording.Framing{nil, {{Shots: []protocol.Shot{{Box: protocol.Box{Size: 100}}}}}} {
		for _, format := range []Format{WebM, MP4} {
			show.Whole.Framings = framings
			if err := jobFor(show, format).Write(t.Context(), path); err != nil {
				t.Fatal(err)
			}
			pixels := recordingtest.FFmpeg(t, "-xerror -i %s -an -sn -fps_mode passthrough -enc_time_base 1:1000 -vf crop=2:2,scale=1:1:flags=accurate_rnd -pix_fmt rgb24 -f rawvideo -", path)
			pictures := slices.Collect(slices.Chunk(pixels, 3))
			if len(pictures) < 2*len(recordingtest.Shades) || slices.ContainsFunc(pictures, func(rgb []byte) bool { return !recordingtest.IsGreen(rgb) }) {
				t.Errorf("%s with %d scenes has %v", format, len(framings), pictures)
			}
		}
	}
	show = recordingtest.NewShades(t, recordingtest.Shades[:1])
	t.Setenv("PATH", "")
	if err := jobFor(show, WebM).Write(t.Context(), path); err != nil {
		t.Errorf("VP8 in full range with no ffmpeg: %v", err)
	}
}

func TestOnlyH264AndMP4NeedFFmpeg(t *testing.T) {
	vp8, mixed, path := recordingtest.NewShow(t, 4*time.Second), recordingtest.NewShow(t, recordingtest.Span), filepath.Join(t.TempDir(), "show")
	t.Setenv("PATH", "")
	for i, job := range []Job{jobFor(vp8, WebM), jobFor(vp8, MP4), jobFor(mixed, WebM)} {
		if err := job.Write(t.Context(), path); !errors.Is(err, []error{nil, ffmpeg.ErrMissing, ffmpeg.ErrMissing}[i]) {
			t.Errorf("export %d: %v", i, err)
		}
	}
}

func TestAMissingPieceFailsTheExport(t *testing.T) {
	job := jobFor(recordingtest.NewShow(t, recordingtest.Span), WebM)
	whole := job.Piece
	for _, missing := range []string{"0", "7"} {
		job.Piece = func(ctx context.Context, name string) ([]byte, error) {
			if name == missing {
				return nil, recording.ErrChanged
			}
			return whole(ctx, name)
		}
		if err := job.Write(t.Context(), filepath.Join(t.TempDir(), "show")); !errors.Is(err, recording.ErrChanged) {
			t.Errorf("without piece %s: %v", missing, err)
		}
	}
}

func TestAnExportDrawsEachSceneWithItsNamesAndInTimeWithItsSound(t *testing.T) {
	show := recordingtest.NewScenes(t, recordingtest.Span)
	for _, format := range []Format{WebM, MP4} {
		t.Run(string(format), func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "show")
			if err := jobFor(show, format).Write(t.Context(), path); err != nil {
				t.Fatal(err)
			}
			const width, height, rate = 160, 90, 50
			frames := recordingtest.FFmpeg(t, "-xerror -i %s -an -sn -vf fps=%d:round=up,scale=%d:%d -pix_fmt rgb24 -f rawvideo -", path, rate, width, height)
			colour := func(seconds float64, x, y int) (seen string) {
				for i, value := range frames[3*(int(seconds*rate)*width*height+y*height/100*width+x*width/100):][:3] {
					if value > 100 {
						seen += string("rgb"[i])
					}
				}
				return seen
			}
			for _, want := range []struct {
				seconds float64
				x, y    int
				colour  string
			}{
				{0, 50, 50, "r"}, {2.9, 95, 5, "r"}, {3.08, 25, 25, "r"}, {3.08, 75, 25, "g"}, {5, 10, 75, ""}, {5.98, 25, 25, "r"}, {6.045, 25, 25, "rgb"},
				{9.08, 40, 50, "b"}, {12.9, 90, 47, "g"}, {12.9, 90, 20, ""}, {13.08, 90, 47, "b"}, {14.9, 5, 5, "b"}, {15.08, 50, 50, "r"},
			} {
				if got := colour(want.seconds, want.x, want.y); got != want.colour {
					t.Errorf("%+v is %q", want, got)
				}
			}
			for seconds, place := range map[float64]string{1: "90:30:0:685", 4: "90:30:640:325", 5: "300:60:490:510"} {
				if blue := recordingtest.FFmpeg(t, "-ss %f -i %s -frames:v 1 -vf crop=%s,format=gbrp,extractplanes=b -f rawvideo -", seconds, path, place); slices.Max(blue) < 150 {
					t.Errorf("at %v s there is no name in %s", seconds, place)
				}
			}
			raw := recordingtest.FFmpeg(t, "-i %s -af pan=mono|c0=c0 -f f32le -", path)
			sound := make([]float32, len(raw)/4)
			_, _ = binary.Decode(raw, binary.LittleEndian, sound) // it has that length
			if at := slices.IndexFunc(sound, func(sample float32) bool { return sample > 0.1 }) / 48; at < 5980 || at > 6060 {
				t.Errorf("the voice begins at %d ms", at)
			}
		})
	}
	t.Setenv("PATH", "")
	if err := jobFor(show, WebM).Write(t.Context(), filepath.Join(t.TempDir(), "show")); !errors.Is(err, ffmpeg.ErrMissing) {
		t.Errorf("a panel with no ffmpeg: %v", err)
	}
}
