package export

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"trunkline/internal/base/matroska"
	"trunkline/internal/base/media"
	"trunkline/internal/recording"
	"trunkline/internal/recording/mix"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// stretchSpan is long enough to pay for starting ffmpeg.
const stretchSpan = 15 * time.Second

// reel is one source's pictures from a keyframe on, with one codec, size, rotation and colour space.
type reel struct {
	track    matroska.Track
	turns    uint8
	labelled string // the filters that state its colour space
	pictures []matroska.Block
}

// stretch is a part of the recording that can be converted alone. It has one reel, or else some shots.
type stretch struct {
	reel
	from, end time.Duration
	shots     []protocol.Shot
	reels     map[protocol.SourceID]reel // of the shots, with the stage's as zero
	rest      []matroska.Block
}

// cutter deals a recording's pictures out to stretches.
type cutter struct {
	open     stretch
	framings []recording.Framing // that are yet to come
	shots    []protocol.Shot
	// gops has each lane's pictures since its last keyframe, unless that cannot be decoded.
	gops            map[protocol.SourceID]reel
	lastAt          map[protocol.SourceID]time.Duration
	sound, captions []matroska.Block
	closed          []stretch
}

func stretches(pieces iter.Seq[piece], captions []matroska.Block, scenes *composer) iter.Seq[stretch] {
	return func(yield func(stretch) bool) {
		c := cutter{captions: captions, gops: map[protocol.SourceID]reel{}, lastAt: map[protocol.SourceID]time.Duration{}}
		if scenes != nil {
			c.framings = scenes.framings
		}
		var end time.Duration
		for p := range pieces {
			c.sound, end = append(c.sound, mix.Blocks(p.sound, p.Piece, soundTrack)...), p.Start+p.Duration
			if c.open.shots != nil && p.Start-c.open.from >= stretchSpan {
				c.compose(p.Start)
			}
			for _, s := range p.samples {
				if s.Track.IsPicture() {
					c.reframe(p.Start + s.At)
					c.take(p.Start+s.At, s)
				}
			}
			c.reframe(end - 1)
			for ; len(c.closed) > 0; c.closed = c.closed[1:] {
				if !yield(c.closed[0]) {
					return
				}
			}
		}
		c.closeAt(end)
		yield(c.closed[0])
	}
}

func (c *cutter) closeAt(end time.Duration) {
	end = max(end, c.open.from)
	for _, queue := range []*[]matroska.Block{&c.sound, &c.captions} {
		for ; len(*queue) > 0 && (*queue)[0].At < end; *queue = (*queue)[1:] {
			c.open.rest = append(c.open.rest, (*queue)[0])
		}
	}
	c.open.end = end
	c.closed, c.open = append(c.closed, c.open), stretch{from: end}
}

// reframe takes the framings up to a time.
func (c *cutter) reframe(upTo time.Duration) {
	for ; len(c.framings) > 0 && c.framings[0].At <= upTo; c.framings = c.framings[1:] {
		c.shots = c.framings[0].Shots
		c.compose(c.after(0, c.framings[0].At))
	}
}

// compose begins a stretch of the present shots. With none it has the stage alone, until that has a keyframe.
func (c *cutter) compose(at time.Duration) {
	c.closeAt(at)
	c.open.shots, c.open.reels = c.shots, map[protocol.SourceID]reel{}
	if c.shots == nil {
		c.open.shots = []protocol.Shot{{Box: protocol.Box{Size: 100}}}
	}
	for lane, gop := range c.gops {
		if c.open.has(lane) {
			gop.pictures = slices.Clone(gop.pictures)
			c.open.reels[lane] = gop
		} else if lane != 0 && at-c.lastAt[lane] > stretchSpan {
			delete(c.gops, lane)
		}
	}
}

func (s *stretch) has(lane protocol.SourceID) bool {
	return slices.ContainsFunc(s.shots, func(shot protocol.Shot) bool { return shot.Source == lane && shot.Main() == (lane == 0) })
}

// after puts a time off beyond a lane's last picture, since no two may share one.
func (c *cutter) after(lane protocol.SourceID, at time.Duration) time.Duration {
	if last, has := c.lastAt[lane]; has {
		return max(at, last+time.Millisecond)
	}
	return at
}

func (c *cutter) take(at time.Duration, s recording.Sample) {
	var lane protocol.SourceID
	if s.Track == recording.Face {
		lane = s.Source
	}
	at = c.after(lane, at)
	c.lastAt[lane] = at
	if s.Key {
		c.begin(at, lane, s)
	}
	gop, decodable := c.gops[lane]
	if !decodable {
		return
	}
	picture := matroska.Block{Track: matroska.PictureTrack, At: at, Key: s.Key, Data: s.Data}
	gop.pictures = append(gop.pictures, picture)
	c.gops[lane] = gop
	if c.open.has(lane) {
		gop.pictures = c.open.reels[lane].pictures
		gop.pictures = append(gop.pictures, picture)
		c.open.reels[lane] = gop
	} else if c.open.shots == nil && lane == 0 {
		picture.At = max(at, c.open.from)
		c.open.pictures = append(c.open.pictures, picture)
	}
}

// begin starts a lane's gop, and another stretch if the open one cannot have that.
func (c *cutter) begin(at time.Duration, lane protocol.SourceID, key recording.Sample) {
	picture, decodable := codec.Describe(key.Codec, key.Data)
	gop := reel{track: matroska.Track{Number: matroska.PictureTrack, Codec: matroska.Pictures[key.Codec], Width: picture.Width, Height: picture.Height}}
	gop.turns, gop.labelled = key.Turns, ffmpeg.Labelled(key.Codec == media.VP8, key.Colour)
	delete(c.gops, lane)
	if decodable {
		c.gops[lane] = gop
	}
	differs := func(other reel) bool {
		return other.track != gop.track || other.turns != gop.turns || other.labelled != gop.labelled
	}
	switch open := &c.open; {
	case lane == 0 && c.shots == nil && (differs(open.reel) || len(open.pictures) > 0 && at-open.pictures[0].At >= stretchSpan):
		c.closeAt(at)
		open.reel = gop
	case len(open.reels[lane].pictures) > 0 && differs(open.reels[lane]):
		c.compose(at)
	}
}

// encoding says what a stretch becomes: the filters that end its pictures' way, and ffmpeg's options for the encoder.
type encoding struct {
	codec                    matroska.Codec
	matrix, filters, options string
}

// converter gives no options for a stretch that stays as it is.
type converter func(stretch) encoding

// keepVP8 is for when there is no ffmpeg, and so has VP8 in whatever colour space it came.
func keepVP8(s stretch) encoding {
	s.labelled = ""
	return toVP8(s)
}

// toVP8 gives limited BT.601, since a track has only one colour space, and some players take no other for VP8.
func toVP8(s stretch) encoding {
	if s.track.Codec == matroska.VP8 && s.labelled == "" {
		return encoding{codec: matroska.VP8}
	}
	const bitsAPixel = 2 // in a second
	rate := max(bitsAPixel*s.track.Width*s.track.Height, 1e6)
	return encoding{matroska.VP8, "bt601", "scale=out_color_matrix=bt601:out_range=tv", fmt.Sprintf("-c:v libvpx -deadline realtime -cpu-used -16 -static-thresh 100 -b:v %d", rate)}
}

func toH264(height int) converter {
	return func(s stretch) encoding {
		var fit string
		if s.shots == nil {
			fit = ffmpeg.Fitted(int(s.turns), height*16/9, height, "bt709") + fmt.Sprintf(",pad=%d:%d:-1:-1,", height*16/9, height)
		}
		if s.rests() { // which editors and some players take badly
			fit += fmt.Sprintf("tpad=stop=-1:stop_mode=clone,fps=30,trim=end=%f,", s.end.Seconds())
		}
		// All stretches must get the same parameter sets.
		return encoding{
			matroska.H264, "bt709", fit + ffmpeg.AsHD,
			"-chroma_sample_location left -c:v libx264 -preset superfast -crf 24 -bf 0 -level 4.2 -x264-params stitchable=1",
		}
	}
}

func (r reel) file() []byte {
	file := matroska.Head(r.track)
	for _, picture := range r.pictures {
		file = append(file, matroska.Cluster(picture)...)
	}
	return file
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

func (s stretch) convert(ctx context.Context, how converter, scenes *composer) (stretch, error) {
	if s.shots != nil {
		s.track = matroska.Track{Width: scenes.height * 16 / 9, Height: scenes.height}
	}
	to, from := how(s), time.Duration(0)
	source := strings.Fields("-f matroska -i pipe:0 -vf " + s.labelled + to.filters)
	switch {
	case s.shots != nil && s.end-s.from >= time.Millisecond:
		folder, err := os.MkdirTemp(filepath.Dir(scenes.beside), filepath.Base(scenes.beside)+".")
		defer func() { _ = os.RemoveAll(folder) }()
		if err == nil {
			source, err = scenes.source(s, to, folder)
		}
		if err != nil {
			return s, err
		}
		from = s.from
	case len(s.pictures) > 0 && to.options != "":
		from = s.pictures[0].At
	case to.codec == matroska.H264 && len(s.rest) > 0 && s.rest[0].At == 0: // Firefox seeks wrongly in an MP4 whose pictures start late
		source = strings.Fields(fmt.Sprintf("-f lavfi -i color=black:320x180:30:d=%f -vf %s", s.end.Seconds(), to.filters))
	case s.shots != nil:
		s.track = matroska.Track{}
		return s, nil
	default:
		return s, nil
	}
	program, err := ffmpeg.Find()
	if err != nil {
		return s, fmt.Errorf("the recording has H.264, which WebM cannot hold: %w", err)
	}
	input := s.file()
	s.track.Number, s.track.Codec, s.pictures, s.reels = matroska.PictureTrack, to.codec, nil, nil
	options := slices.Concat(strings.Fields("-copyts -threads 1 -filter_threads 1"), source,
		strings.Fields(to.options+" -threads 1 -pix_fmt yuv420p -g 120 -fps_mode passthrough -enc_time_base 1:1000 -f matroska pipe:1"))
	err = program.Gently().Run(ctx, options, io.NopCloser(bytes.NewReader(input)), func(output io.Reader) error {
		return matroska.Read(output, func(b matroska.Block) {
			b.At = max(b.At, from) // which a filter may have rounded down
			s.pictures = append(s.pictures, b)
		})
	})
	if err != nil {
		return s, fmt.Errorf("the pictures from %v on: %w", from.Round(time.Second), err)
	}
	if to.codec == matroska.H264 && len(s.pictures) > 0 {
		picture, _ := codec.Describe(media.H264, s.pictures[0].Data)
		s.track.Width, s.track.Height = picture.Width, picture.Height
		last := &s.pictures[len(s.pictures)-1]
		last.Duration = max(s.end-last.At, time.Millisecond) // or an MP4 would end just before it
	}
	return s, nil
}

// height is the least of 360, 720 and 1080 that holds the pictures of some pieces from all over the recording. Scenes need 720.
func (j Job) height(ctx context.Context) (int, error) {
	const looks, step = 64, 360
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var some []recording.Piece
	for i := 0; i < len(j.Index.Pieces); i += 1 + len(j.Index.Pieces)/looks {
		some = append(some, j.Index.Pieces[j.Index.Pieces[i].KeyPiece])
	}
	height := step
	if len(j.Index.Framings) > 0 {
		height = 2 * step
	}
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
