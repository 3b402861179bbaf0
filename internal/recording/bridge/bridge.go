// Package bridge gives a piece that follows a cut the pictures which it lacks, since they follow from some in the cut.
// It has ffmpeg decode those, and encode the piece's own anew. Each piece gets a keyframe, so any relay can make any one.
package bridge

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"trunkline/internal/base/matroska"
	"trunkline/internal/base/media"
	"trunkline/internal/recording"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// step parts the pictures that ffmpeg is given, whose times then say which they are.
const step = 40 * time.Millisecond

var codecs = map[media.Codec]matroska.Codec{media.VP8: matroska.VP8, media.H264: matroska.H264}

// laneOf is a face's source, or zero for the stage.
func laneOf(s recording.Sample) protocol.SourceID {
	if s.Track == recording.Face {
		return s.Source
	}
	return 0
}

// Mend adds to a piece's samples. whole is that piece of the uncut recording, and lead has the pictures before it, in order.
// Where it fails, it gives what it has mended with the error.
func Mend(ctx context.Context, samples, whole, lead []recording.Sample) (_ []recording.Sample, failure error) {
	gops := map[protocol.SourceID][]recording.Sample{}
	for _, s := range lead {
		if s.Key {
			gops[laneOf(s)] = []recording.Sample{s}
		} else if gop := gops[laneOf(s)]; gop != nil {
			gops[laneOf(s)] = append(gop, s)
		}
	}
	for lane, gop := range gops {
		tail, next := tailOf(whole, lane)
		if len(tail) > 0 && slices.ContainsFunc(samples, func(s recording.Sample) bool { return s.Stream == tail[0].Stream && s.Seq == tail[0].Seq }) {
			continue
		}
		// The last picture of a slide or a name card is still shown after the cut. A camera's is not, so it stays cut.
		blanked := lane == 0 && slices.ContainsFunc(samples, isAddedBlank)
		if last := gop[len(gop)-1]; blanked && last.Track == recording.Screen && next > 0 {
			last.At = 0
			gop, tail = gop[:len(gop)-1], slices.Insert(tail, 0, last)
		}
		if len(tail) == 0 {
			continue
		}
		made, err := encode(ctx, gop, tail)
		if err != nil {
			failure = err
			continue
		}
		if blanked {
			made[0].At, samples = 0, slices.DeleteFunc(samples, isAddedBlank)
		}
		samples = append(samples, made...)
	}
	return samples, failure
}

func isAddedBlank(s recording.Sample) bool { return s.Blank() && s.Source == 0 && s.At == 0 }

// tailOf gives a lane's pictures before its first keyframe, and the time of its first picture.
func tailOf(samples []recording.Sample, lane protocol.SourceID) (tail []recording.Sample, first time.Duration) {
	first = recording.Forever
	for _, s := range samples {
		if !s.Track.IsPicture() || laneOf(s) != lane {
			continue
		}
		first = min(first, s.At)
		if s.Key {
			break
		}
		tail = append(tail, s)
	}
	return tail, first
}

// encode gives at least one picture for a tail, which follows from a gop.
func encode(ctx context.Context, gop, tail []recording.Sample) (made []recording.Sample, _ error) {
	if len(gop) == 0 {
		return tail, nil
	}
	picture, decodable := codec.Describe(gop[0].Codec, gop[0].Data)
	program, err := ffmpeg.Find()
	if err != nil {
		return nil, err
	} else if !decodable {
		return nil, recording.ErrDamaged
	}
	file := matroska.Head(matroska.Track{Number: matroska.PictureTrack, Codec: codecs[gop[0].Codec], Width: picture.Width, Height: picture.Height})
	for i, s := range slices.Concat(gop, tail) {
		file = append(file, matroska.Cluster(matroska.Block{Track: matroska.PictureTrack, At: time.Duration(i) * step, Key: s.Key, Data: s.Data})...)
	}
	const bitsAPixel = 4 // in a second, at most
	options := fmt.Sprintf("-copyts -threads 1 -filter_threads 1 -f matroska -i pipe:0 -vf trim=start=%f,%sscale=out_color_matrix=bt601:out_range=tv -pix_fmt yuv420p "+
		"-c:v libvpx -threads 1 -deadline realtime -cpu-used -8 -crf 8 -qmax 24 -b:v %d -fps_mode passthrough -enc_time_base 1:1000 -f matroska pipe:1",
		(time.Duration(len(gop))*step - step/2).Seconds(), ffmpeg.Labelled(gop[0].Codec == media.VP8, gop[0].Colour), bitsAPixel*picture.Width*picture.Height)
	err = program.Run(ctx, strings.Fields(options), io.NopCloser(bytes.NewReader(file)), func(output io.Reader) error {
		return matroska.Read(output, func(b matroska.Block) {
			if i := int(b.At.Round(step)/step) - len(gop); i >= 0 && i < len(tail) {
				s := tail[i]
				s.Codec, s.Key, s.Turns, s.Colour, s.Data = media.VP8, b.Key, gop[0].Turns, protocol.ColourSpace{}, b.Data
				made = append(made, s)
			}
		})
	})
	if err == nil && (len(made) == 0 || !made[0].Key) {
		err = recording.ErrDamaged
	}
	return made, err
}
