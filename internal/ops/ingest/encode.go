package ingest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"trunkline/client"
	"trunkline/internal/base/matroska"
	"trunkline/internal/sys/ffmpeg"
)

// encoders has each codec's colour matrix and options. libvpx gets one thread, since its threads spin while they wait.
var encoders = map[client.Codec]struct{ matrix, options string }{
	client.H264: {"bt709", "-c:v libx264 -profile:v baseline -tune zerolatency -preset:v veryfast -preset:v:2 superfast -sc_threshold 0 -forced-idr 1 -colorspace bt709 -threads:v 1 -threads:v:2 4"},
	client.VP8:  {"bt601", "-c:v libvpx -deadline realtime -cpu-used -16 -lag-in-frames 0 -qmax:v 63 -static-thresh 100 -max-intra-rate 500 -threads:v 1"},
}

// Quality bounds the highest layer. The lower two are a browser's: 180p at 150 kbps, and 360p at 500.
type Quality struct {
	Height, Kbps int
	// FPS holds for all layers. A faster feed keeps every second or third frame.
	FPS   int
	Codec client.Codec
}

// packet is a frame of the layer that track numbers, or after those a packet of sound.
type packet struct {
	track   int
	at      time.Duration
	arrived time.Time
	data    []byte
}

// fit scales a picture down into a 16:9 box, with square pixels and even sides.
func fit(height int) string {
	return fmt.Sprintf("scale=w='max(2,2*trunc(min(%d,min(ih,%d)*dar+0.5)/2))':h='max(2,2*round(ow/dar/2))':flags=bilinear", height*16/9, height)
}

// options make ffmpeg write Matroska, with each packet in a cluster of its own so that none waits.
func (q Quality) options() []string {
	const jitter = 0.85 // of a frame's time, which timestamps may be early by
	graph := fmt.Sprintf("[0:V:0]yadif=deint=interlaced,select='isnan(prev_selected_t)+gte(abs(t-prev_selected_t),%f)',", jitter/float64(q.FPS)) +
		fit(q.Height) + ":out_color_matrix=" + encoders[q.Codec].matrix + ":out_range=tv,format=yuv420p,setsar=1,split[high][rest];" +
		"[rest]" + fit(360) + ",split[medium][least];[least]" + fit(180) + "[low]"
	// ffmpeg takes no request for a keyframe, so there is always one within a second.
	return append([]string{"-filter_complex", graph}, strings.Fields(fmt.Sprintf(`
		-map [low] -map [medium] -map [high] -map 0:a:0? -fps_mode:v vfr -enc_time_base:v 1:1000
		%[2]s -g 1000 -force_key_frames:v expr:isnan(prev_forced_t)+gte(t,prev_forced_t+0.99)
		-b:v:0 150k -bufsize:v:0 150k -b:v:1 500k -bufsize:v:1 500k -b:v:2 %[1]dk -bufsize:v:2 %[1]dk
		-minrate:v:0 150k -maxrate:v:0 150k -minrate:v:1 500k -maxrate:v:1 500k -minrate:v:2 %[1]dk -maxrate:v:2 %[1]dk
		-af aresample=48000:async=1000 -ac 2 -c:a libopus -b:a 96k
		-f matroska -live 1 -cluster_size_limit 0 -cluster_time_limit 0 -max_interleave_delta 1000000 -flush_packets 1 pipe:1`, q.Kbps, encoders[q.Codec].options))...)
}

// encode runs ffmpeg until the feed ends.
func encode(ctx context.Context, program ffmpeg.Program, feed Feed, top Quality, packets chan<- packet) error {
	err := program.Run(ctx, slices.Concat(feed.options, top.options()), feed.stream, func(output io.Reader) error {
		return matroska.Read(output, func(b matroska.Block) {
			select {
			case packets <- packet{track: b.Track - 1, at: b.At, arrived: time.Now(), data: b.Data}:
			case <-ctx.Done():
			}
		})
	})
	if err != nil && strings.Contains(err.Error(), "matches no streams") {
		return errors.New("the feed has no picture")
	}
	return err
}
