package export

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"time"

	"trunkline/internal/base/matroska"
	"trunkline/internal/base/media"
	"trunkline/internal/recording"
	"trunkline/internal/recording/mix"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/internal/webrtc/codec"
)

// stretchSpan is long enough to pay for starting ffmpeg.
const stretchSpan = 15 * time.Second

var codecs = map[media.Codec]matroska.Codec{media.VP8: matroska.VP8, media.H264: matroska.H264}

// stretch is a part of the recording whose pictures begin with a keyframe, and have one codec, size and rotation.
type stretch struct {
	track          matroska.Track
	end            time.Duration
	turns          uint8
	pictures, rest []matroska.Block
}

func stretches(pieces iter.Seq[piece], captions []matroska.Block) iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		var open stretch
		var sound []matroska.Block
		closeAt := func(end time.Duration) bool {
			for _, queue := range []*[]matroska.Block{&sound, &captions} {
				for ; len(*queue) > 0 && (*queue)[0].At < end; *queue = (*queue)[1:] {
					open.rest = append(open.rest, (*queue)[0])
				}
			}
			open.end = end
			return yield(open)
		}
		at, decodable := -time.Millisecond, false
		var end time.Duration
		for p := range pieces {
			sound, end = append(sound, mix.Blocks(p.sound, p.Piece, soundTrack)...), p.Start+p.Duration
			for _, s := range p.samples {
				if !s.Track.OnStage() {
					continue
				}
				at = max(at+time.Millisecond, p.Start+s.At) // since no two may share a time
				if s.Key {
					var picture codec.Picture
					picture, decodable = codec.Describe(s.Codec, s.Data)
					track := matroska.Track{Number: matroska.PictureTrack, Codec: codecs[s.Codec], Width: picture.Width, Height: picture.Height}
					if track != open.track || s.Turns != open.turns || len(open.pictures) > 0 && at-open.pictures[0].At >= stretchSpan {
						if !closeAt(at) {
							return
						}
						open = stretch{track: track, turns: s.Turns}
					}
				}
				if decodable {
					open.pictures = append(open.pictures, matroska.Block{Track: matroska.PictureTrack, At: at, Key: s.Key, Data: s.Data})
				}
			}
		}
		closeAt(end)
	}
}

// converter gives the codec that a stretch must become, and ffmpeg's options for that. With none it stays as it is.
type converter func(stretch) (matroska.Codec, string)

func toVP8(s stretch) (matroska.Codec, string) {
	if s.track.Codec == matroska.VP8 {
		return matroska.VP8, ""
	}
	const bitsAPixel = 2 // in a second
	rate := max(bitsAPixel*s.track.Width*s.track.Height, 1e6)
	return matroska.VP8, fmt.Sprintf("-vf scale=out_color_matrix=bt601 -c:v libvpx -deadline realtime -cpu-used -16 -static-thresh 100 -b:v %d", rate)
}

func toH264(height int) converter {
	return func(s stretch) (matroska.Codec, string) {
		fit := fmt.Sprintf("scale=%[1]d:%[2]d:force_original_aspect_ratio=decrease:force_divisible_by=2:out_color_matrix=bt709:out_range=tv,pad=%[1]d:%[2]d:-1:-1", height*16/9, height)
		if s.rests() { // which editors and some players take badly
			fit += fmt.Sprintf(",tpad=stop=-1:stop_mode=clone,fps=30,trim=end=%f", s.end.Seconds())
		}
		// All stretches must get the same parameter sets.
		return matroska.H264, "-vf " + strings.Repeat("transpose=clock,", int(s.turns)) + fit + ",setsar=1,setparams=colorspace=bt709:color_primaries=bt709:color_trc=bt709" +
			" -chroma_sample_location left -c:v libx264 -preset superfast -crf 24 -bf 0 -level 4.2 -x264-params stitchable=1"
	}
}

// rests reports whether a picture stands for over a second.
func (s stretch) rests() bool {
	next := s.end
	for _, picture := range slices.Backward(s.pictures) {
		if next-picture.At > time.Second {
			return true
		}
		next = picture.At
	}
	return false
}

func (s stretch) convert(ctx context.Context, how converter) (stretch, error) {
	format, options := how(s)
	source, from := "-f matroska -i pipe:0 ", time.Duration(0)
	switch {
	case len(s.pictures) > 0 && options != "":
		from = s.pictures[0].At
	case format == matroska.H264 && len(s.rest) > 0 && s.rest[0].At == 0: // Firefox seeks wrongly in an MP4 whose pictures start late
		source = fmt.Sprintf("-f lavfi -i color=black:320x180:30:d=%f ", s.end.Seconds())
	default:
		return s, nil
	}
	program, err := ffmpeg.Find()
	if err != nil {
		return s, fmt.Errorf("the recording has H.264, which WebM cannot hold: %w", err)
	}
	input := matroska.Head(s.track)
	for _, picture := range s.pictures {
		input = append(input, matroska.Cluster(picture)...)
	}
	s.track.Number, s.track.Codec, s.pictures = matroska.PictureTrack, format, nil
	options = "-copyts -threads 1 -filter_threads 1 " + source + options +
		" -threads 1 -pix_fmt yuv420p -g 120 -fps_mode passthrough -enc_time_base 1:1000 -f matroska pipe:1"
	err = program.Gently().Run(ctx, strings.Fields(options), io.NopCloser(bytes.NewReader(input)), func(output io.Reader) error {
		return matroska.Read(output, func(b matroska.Block) {
			b.At = max(b.At, from) // which a filter may have rounded down
			s.pictures = append(s.pictures, b)
		})
	})
	if err != nil {
		return s, fmt.Errorf("the pictures from %v on: %w", from.Round(time.Second), err)
	}
	if format == matroska.H264 && len(s.pictures) > 0 {
		picture, _ := codec.Describe(media.H264, s.pictures[0].Data)
		s.track.Width, s.track.Height = picture.Width, picture.Height
		last := &s.pictures[len(s.pictures)-1]
		last.Duration = max(s.end-last.At, time.Millisecond) // or an MP4 would end just before it
	}
	return s, nil
}

// height is the least of 360, 720 and 1080 that holds the pictures of some pieces from all over the recording.
func (j Job) height(ctx context.Context) (int, error) {
	const looks, step = 64, 360
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var some []recording.Piece
	for i := 0; i < len(j.Index.Pieces); i += 1 + len(j.Index.Pieces)/looks {
		some = append(some, j.Index.Pieces[j.Index.Pieces[i].KeyPiece])
	}
	height := step
	for p := range j.fetch(ctx, fail, append(some, j.Index.Pieces[len(j.Index.Pieces)-1])) {
		for _, s := range p.samples {
			if s.Key && s.Track.OnStage() {
				picture, _ := codec.Describe(s.Codec, s.Data)
				height = max(height, (picture.Height+step-1)/step*step)
			}
		}
	}
	return min(height, 3*step), context.Cause(ctx)
}
