// Package recordingtest makes a recording with real media, of any length, for tests of playing and exporting.
package recordingtest

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/cmplx"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/matroska"
	"trunkline/internal/base/media"
	"trunkline/internal/lab/needs"
	"trunkline/internal/recording"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/protocol"
)

// Span is how long the show is. It has:
//
//	0 to 1 s    no picture
//	1 to 5 s    Ada, red, in VP8 at 320x180. She hums at 440 Hz from 0.5 s to 7 s.
//	5 to 9 s    Bo, green, in H.264 at 640x360. He hums at 1,000 Hz from 5 s to 11 s.
//	9 to 14 s   one blue slide, in VP8 at 640x480
//	14 to 16 s  Ada again
const Span = 16 * time.Second

// Caption is said at 2 s.
const Caption = "Sales <b>rose</b> & costs fell"

// Show is a recording.Library with one recording, which repeats itself.
type Show struct {
	Whole  recording.Index
	pieces [][]byte
}

const vp8, h264, opus = " -c:v libvpx -g 30", " -c:v libx264 -profile:v baseline -g 30", " -af volume=3 -c:a libopus"

// part is one source, whose id is its place from 1.
type part struct {
	from    time.Duration
	track   recording.Track
	codec   media.Codec
	options string
}

// NewShow skips the test if there is no ffmpeg.
func NewShow(t testing.TB, length time.Duration) *Show {
	t.Helper()
	return showOf(t, length, []part{
		{time.Second, recording.Camera, media.VP8, "color=red:320x180:15:d=4" + vp8},
		{5 * time.Second, recording.Camera, media.H264, "color=lime:640x360:15:d=4" + h264},
		{9 * time.Second, recording.Screen, media.VP8, "color=blue:640x480 -frames 1" + vp8},
		{14 * time.Second, recording.Camera, media.VP8, "color=red:320x180:15:d=2" + vp8},
		{507 * time.Millisecond, recording.Voice, media.Opus, "sine=440:d=6.5" + opus + " -application voip -b:a 24k"},
		{5013 * time.Millisecond, recording.Voice, media.Opus, "sine=1000:d=6" + opus},
	})
}

// Panelist has no camera.
const Panelist = "<b>Cy</b> 王"

// NewScenes is a Show of another Span:
//
//	0 to 3 s    Ada, red, with her name
//	3 to 9 s    a panel of Ada, Bo in green H.264, and Panelist. From 6 s Ada is white, and a voice hums at 440 Hz.
//	9 to 13 s   one blue slide, with Bo beside it
//	13 to 15 s  that slide alone
//	15 to 16 s  Ada
func NewScenes(t testing.TB, length time.Duration) *Show {
	t.Helper()
	s := showOf(t, length, []part{
		{0, recording.Camera, media.VP8, "color=red:640x360:15:d=3" + vp8},
		{3 * time.Second, recording.Face, media.VP8, "color=red:320x180:30:d=6,drawbox=t=fill:c=white:enable=gte(t\\,3) -c:v libvpx -g 300"},
		{3 * time.Second, recording.Face, media.H264, "color=lime:640x360:15:d=10" + h264},
		{9 * time.Second, recording.Screen, media.VP8, "color=blue:640x360 -frames 1" + vp8},
		{15 * time.Second, recording.Camera, media.VP8, "color=red:640x360:15:d=1" + vp8},
		{6 * time.Second, recording.Voice, media.Opus, "sine=440:d=2" + opus},
	})
	ada, bo := protocol.Source{ID: 2, Kind: protocol.Camera, Participant: "Ada"}, protocol.Source{ID: 3, Kind: protocol.Camera, Participant: "Bo"}
	cast := []protocol.Source{ada, bo, {ID: 4, Kind: protocol.Screen, Participant: "Bo"}, {ID: 6, Kind: protocol.Microphone, Participant: Panelist}}
	panel, slides := (&protocol.Scene{Layout: protocol.PanelLayout, People: []string{"Ada", "Bo", Panelist}}).Shots(cast, 0), (*protocol.Scene)(nil).Shots(cast, 0)
	slides[0].Source = 0
	for at := time.Duration(0); at < length; at += Span {
		s.Whole.Framings = append(s.Whole.Framings, recording.Framing{At: at, Shots: []protocol.Shot{{Name: "Ada", Box: protocol.Box{Size: 100}}}},
			recording.Framing{At: at + 3*time.Second, Shots: panel}, recording.Framing{At: at + 9*time.Second, Shots: slides}, recording.Framing{At: at + 13*time.Second})
	}
	return s
}

// showOf takes the colour spaces that the first parts state.
func showOf(t testing.TB, length time.Duration, parts []part, colours ...protocol.ColourSpace) *Show {
	t.Helper()
	windows := make([][]recording.Sample, Span/recording.PieceSpan)
	for source, part := range parts {
		stream := recording.Stream{Track: part.track, Codec: part.codec, Source: protocol.SourceID(source + 1)}
		run(t, "-f lavfi -i "+part.options+" -f matroska -", func(from io.Reader) error {
			return matroska.Read(from, func(b matroska.Block) {
				if part.codec == media.Opus {
					b.At = b.At.Round(20 * time.Millisecond)
				}
				at := part.from + b.At
				window := &windows[recording.WindowOf(at)]
				*window = append(*window, recording.Sample{Stream: stream, At: at % recording.PieceSpan, Key: b.Key && part.track.IsPicture(), Level: 12, Data: b.Data})
				if b.Key && source < len(colours) {
					(*window)[len(*window)-1].Colour = colours[source]
				}
			})
		})
	}
	s, keyed := new(Show), 0
	for _, samples := range windows {
		s.pieces = append(s.pieces, recording.Encode(samples))
	}
	x := &s.Whole
	x.Info = recording.Info{ID: "show", Meeting: "all-hands", Started: time.Date(2027, 2, 1, 16, 0, 0, 0, time.UTC), State: recording.Ready, Duration: length}
	for i := range recording.WindowOf(length) {
		x.Pieces = append(x.Pieces, recording.Piece{Name: strconv.Itoa(i), Start: recording.StartOf(i), Duration: recording.PieceSpan, KeyPiece: keyed, FacePiece: i - i%len(windows)})
		if slices.ContainsFunc(windows[i%len(windows)], func(s recording.Sample) bool { return s.Key && s.Track.OnStage() }) {
			keyed = i
		}
	}
	for at := time.Duration(0); at+Span <= length; at += Span {
		x.Chapters = append(x.Chapters, recording.Note{At: at + time.Second, Text: "Ada Okafor"}, recording.Note{At: at + 5*time.Second, Text: "Bo Lindqvist"})
		x.Captions = append(x.Captions, recording.Note{At: at + 2*time.Second, Text: Caption, Language: "en"}, recording.Note{At: at + 2*time.Second, Text: "Der Umsatz stieg", Language: "de"})
	}
	return s
}

// List has the one recording.
func (s *Show) List(context.Context, string) (recording.Catalogue, error) {
	return recording.Catalogue{Recordings: []recording.Info{s.Whole.Info}}, nil
}

// Index is Whole.
func (s *Show) Index(_ context.Context, meeting, id string) (*recording.Index, error) {
	if meeting != s.Whole.Meeting || id != s.Whole.ID {
		return nil, recording.ErrNotFound
	}
	return &s.Whole, nil
}

// Piece is named by its place.
func (s *Show) Piece(_ context.Context, _, _, name string) ([]byte, error) {
	place, err := strconv.Atoi(name)
	return s.pieces[place%len(s.pieces)], err
}

// Named is Piece, for an export.
func (s *Show) Named(ctx context.Context, name string) ([]byte, error) {
	return s.Piece(ctx, "", "", name)
}

func run(t testing.TB, options string, read func(io.Reader) error) {
	t.Helper()
	program, err := ffmpeg.Find()
	needs.Program(t, err)
	if err := program.Run(t.Context(), strings.Fields(options), nil, read); err != nil {
		t.Fatal(err)
	}
}

// FFmpeg gives that program's output.
func FFmpeg(t testing.TB, format string, args ...any) (output []byte) {
	t.Helper()
	run(t, fmt.Sprintf(format, args...), func(from io.Reader) (err error) {
		output, err = io.ReadAll(from)
		return err
	})
	return output
}

// Amplitude is that of one pitch, in sound at 48 kHz. Each voice of a Show has 0.375.
func Amplitude(sound []float32, hertz float64) float64 {
	var sum complex128
	for i, sample := range sound {
		sum += cmplx.Rect(float64(sample), 2*math.Pi*hertz*float64(i)/48000)
	}
	return 2 * cmplx.Abs(sum) / float64(len(sound))
}
