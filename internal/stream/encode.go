package stream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/mpeg4audio"
	"golang.org/x/time/rate"

	"trunkline/internal/base/matroska"
	"trunkline/internal/sys/ffmpeg"
)

const (
	pictureTrack, soundTrack = 1, 2
	// keyframeEvery is what the public services ask for, and so the length of an HLS segment.
	keyframeEvery = 2 * time.Second
	// mostBehind is how far the encoder may fall behind before pictures are left out. Sound never is, nor one picture a second:
	// ffmpeg takes a gap of 10 s in one track for a jump of the clock, and would part the two for good.
	mostBehind = 1500 * time.Millisecond
	// priming is the silence with which AAC begins. Matroska's times include it.
	priming = 1024 * time.Second / soundRate
	// With no B-frames, a picture's time is also when to decode it.
	encoderOptions = "-nofind_stream_info -filter_threads 1 -f matroska -i pipe:0 -vf " + ffmpeg.AsHD + " -fps_mode passthrough -enc_time_base:v 1:1000 " +
		"-c:v libx264 -preset veryfast -tune zerolatency -threads 4 -pix_fmt yuv420p -x264-params fps=%[1]d:sliced-threads=0 -b:v %[2]dk -maxrate %[2]dk -bufsize %[2]dk " +
		"-g 1000 -sc_threshold 0 -forced-idr 1 -force_key_frames expr:isnan(prev_forced_t)+gte(t,prev_forced_t+%[3]f) " +
		"-c:a aac -aac_coder fast -b:a 128k " + ffmpeg.LiveMatroska
)

var soundFormat = mpeg4audio.AudioSpecificConfig{Type: mpeg4audio.ObjectTypeAACLC, SampleRate: soundRate, ChannelConfig: channels}

// unit is a frame of the output: H.264, whose keyframes begin with their parameter sets, or else AAC.
type unit struct {
	at      time.Duration
	key     bool
	picture [][]byte
	sound   []byte
}

// encode runs the one encoder, until over is closed.
func (s *Streamer) encode(ctx context.Context, air *air, over <-chan struct{}, take func(unit)) (damage error) {
	input, pipe := io.Pipe()
	go func() { pipe.CloseWithError(s.compose(air, over, pipe)) }()
	options := fmt.Sprintf(encoderOptions, s.FPS, s.Kbps, keyframeEvery.Seconds()-0.002)
	err := s.FFmpeg.Run(ctx, strings.Fields(options), input, func(output io.Reader) error {
		return matroska.Read(output, func(b matroska.Block) {
			var picture h264.AnnexB
			if b.Track == soundTrack {
				take(unit{at: b.At - priming, sound: b.Data})
			} else if err := picture.Unmarshal(b.Data); err != nil {
				damage = err
			} else {
				take(unit{at: b.At, key: b.Key, picture: picture})
			}
		})
	})
	select {
	case <-over:
	default:
		if err == nil {
			err = errors.New("ffmpeg has stopped encoding")
		}
	}
	return errors.Join(err, damage)
}

// compose writes each frame and its sound when they are due, whatever has come.
func (s *Streamer) compose(air *air, over <-chan struct{}, to io.Writer) error {
	canvas, start, slow := newCanvas(s.Height), air.now(), rate.Sometimes{Interval: time.Minute}
	air.mixer.TakeUpTo(start)
	_, err := to.Write(matroska.Head(
		matroska.Track{Number: pictureTrack, Codec: matroska.I420, Width: canvas.frame.Rect.Dx(), Height: s.Height},
		matroska.Track{Number: soundTrack, Codec: matroska.PCM}))
	timeOf := func(frame int) time.Duration { return time.Duration(frame) * time.Second / time.Duration(s.FPS) }
	for n := 0; err == nil; n++ {
		at, end := timeOf(n), timeOf(n+1)
		select {
		case <-over:
			return nil
		case <-time.After(start + end - air.now()):
		}
		blocks := []matroska.Block{{Track: soundTrack, At: at, Key: true, Data: air.mixer.TakeUpTo(start + end)}}
		if views := air.viewsAt(start + (at+end)/2); air.now()-start-end < mostBehind || n%s.FPS == 0 {
			blocks = append(blocks, matroska.Block{Track: pictureTrack, At: at, Key: true, Data: canvas.draw(views)})
		} else {
			slow.Do(func() { s.Log.Warn("this machine cannot keep up, so pictures are left out: lower --height or --fps") })
		}
		_, err = to.Write(matroska.Cluster(blocks...))
	}
	return err
}
