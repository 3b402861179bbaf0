package ingest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"trunkline/client"
	"trunkline/internal/base/matroska"
	"trunkline/internal/base/media"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// encoders has each codec's ids, colour matrix and options. libvpx gets one thread, since its threads spin while they wait.
var encoders = map[client.Codec]struct {
	id              matroska.Codec
	format          media.Codec
	matrix, options string
}{
	client.H264: {matroska.H264, media.H264, "bt709", "-c:v libx264 -profile:v baseline -tune zerolatency -preset:v veryfast -preset:v:2 superfast -sc_threshold 0 -forced-idr 1 -colorspace bt709 -threads:v 1 -threads:v:2 4"},
	client.VP8:  {matroska.VP8, media.VP8, "bt601", "-c:v libvpx -deadline realtime -cpu-used -16 -lag-in-frames 0 -qmax:v 63 -static-thresh 100 -max-intra-rate 500 -threads:v 1"},
}

// Quality bounds the highest layer. The lower two are a browser's: 180p at 150 kbps, and 360p at 500.
type Quality struct {
	Height, Kbps int
	// FPS holds for all layers. A faster feed keeps every second or third frame.
	FPS   int
	Codec client.Codec
}

// kind is one of a feed's two tracks.
type kind int

const (
	picture kind = iota
	sound
	kinds
)

func (k kind) other() kind { return 1 - k }

var errNoTrack = [kinds]error{picture: errors.New("the feed has no picture"), sound: errors.New("the feed has no sound")}

const (
	soundTrack   = protocol.LayerCount
	soundPacket  = 20 * time.Millisecond
	soundOptions = "-map 0:a:0 -af aresample=48000:async=1000 -ac 2 -c:a libopus -b:a 96k"
)

// packet is a frame of the layer that track numbers, or a packet of the soundTrack.
type packet struct {
	track int
	at    time.Duration
	data  []byte
	key   bool
}

// fit scales a picture down into a 16:9 box, with square pixels and even sides.
func fit(height int) string {
	return fmt.Sprintf("scale=w='max(2,2*trunc(min(%d,min(ih,%d)*dar+0.5)/2))':h='max(2,2*round(ow/dar/2))':flags=bilinear", height*16/9, height)
}

// steady is a filter that repeats pictures through a file's gaps, so that keyframes go on. A slow or unknown rate becomes FPS.
// It holds each picture until the next, which a live feed cannot wait for.
func (q Quality) steady() string {
	return fmt.Sprintf("fps='if(between(source_fps,23,240),source_fps,%d)',", q.FPS)
}

// within is a filter that puts a picture of any shape into the middle of a size.
func within(size codec.Picture) string {
	return fmt.Sprintf("scale=w='min(%[1]d,2*ceil(%[2]d*dar/2))':h='min(%[2]d,2*ceil(%[1]d/dar/2))':flags=bilinear,setsar=1,pad=%[1]d:%[2]d:-1:-1,", size.Width, size.Height)
}

// options make the three layers, after any further filters.
func (q Quality) options(filters string) []string {
	const jitter = 0.85 // of a frame's time, which timestamps may be early by
	graph := fmt.Sprintf("[0:V:0]yadif=deint=interlaced,%sselect='isnan(prev_selected_t)+gte(abs(t-prev_selected_t),%f)',", filters, jitter/float64(q.FPS)) +
		fit(q.Height) + ":out_color_matrix=" + encoders[q.Codec].matrix + ":out_range=tv,format=yuv420p,setsar=1,split[high][rest];" +
		"[rest]" + fit(360) + ",split[medium][least];[least]" + fit(180) + "[low]"
	// ffmpeg takes no request for a keyframe, so there is always one within a second.
	return append([]string{"-filter_complex", graph}, strings.Fields(fmt.Sprintf(`
		-map [low] -map [medium] -map [high] -fps_mode:v vfr -enc_time_base:v 1:1000
		%[2]s -g 1000 -force_key_frames:v expr:isnan(prev_forced_t)+gte(t,prev_forced_t+0.99)
		-b:v:0 150k -bufsize:v:0 150k -b:v:1 500k -bufsize:v:1 500k -b:v:2 %[1]dk -bufsize:v:2 %[1]dk
		-minrate:v:0 150k -maxrate:v:0 150k -minrate:v:1 500k -maxrate:v:1 500k -minrate:v:2 %[1]dk -maxrate:v:2 %[1]dk
		-max_interleave_delta 0`, q.Kbps, encoders[q.Codec].options))...)
}

// encode runs ffmpeg on one track of an input, until that ends. A file has no stream. The filters are for a picture.
func (p *Publisher) encode(ctx context.Context, k kind, input []string, filters string, stream io.ReadCloser, to chan<- packet) error {
	options, first := p.Top.options(filters), 0
	if k == sound {
		options, first = strings.Fields(soundOptions), soundTrack
	}
	err := p.transcode(ctx, slices.Concat(input, options), stream, func(next packet) {
		next.track += first
		give(ctx, to, next)
	})
	if err != nil && strings.Contains(err.Error(), "matches no streams") {
		return errNoTrack[k]
	}
	return err
}

// transcode runs ffmpeg, and numbers the tracks of its output from zero.
func (p *Publisher) transcode(ctx context.Context, options []string, stream io.ReadCloser, take func(packet)) error {
	return p.FFmpeg.Run(ctx, slices.Concat(options, strings.Fields(ffmpeg.LiveMatroska)), stream, func(from io.Reader) error {
		return matroska.Read(from, func(b matroska.Block) { take(packet{b.Track - 1, b.At, b.Data, b.Key}) })
	})
}

func give(ctx context.Context, to chan<- packet, next packet) {
	select {
	case to <- next:
	case <-ctx.Done():
	}
}

// produce runs a source of packets in a group. The channel is closed when that returns.
func produce(group *errgroup.Group, room int, source func(chan<- packet) error) <-chan packet {
	packets := make(chan packet, room)
	group.Go(func() error {
		defer close(packets)
		return source(packets)
	})
	return packets
}
