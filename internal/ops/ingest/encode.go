package ingest

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/at-wat/ebml-go"

	"trunkline/internal/sys/ffmpeg"
)

// Quality bounds the highest layer. The lower two are a browser's: 180p at 150 kbps, and 360p at 500.
type Quality struct {
	Height, Kbps int
	// FPS holds for all layers. A faster feed keeps every second or third frame.
	FPS int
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
		fit(q.Height) + ":out_color_matrix=bt601:out_range=tv,format=yuv420p,setsar=1,split[high][rest];" +
		"[rest]" + fit(360) + ",split[medium][least];[least]" + fit(180) + "[low]"
	// ffmpeg takes no request for a keyframe, so there is always one within a second.
	return append([]string{"-filter_complex", graph}, strings.Fields(fmt.Sprintf(`
		-map [low] -map [medium] -map [high] -map 0:a:0? -fps_mode:v vfr -enc_time_base:v 1:1000
		-c:v libvpx -deadline realtime -cpu-used:v -6 -cpu-used:v:2 -12 -threads:v 1 -threads:v:2 4 -lag-in-frames 0 -auto-alt-ref 0
		-qmin:v 4 -qmax:v 63 -static-thresh 100 -max-intra-rate 500 -g 1000
		-force_key_frames:v expr:isnan(prev_forced_t)+gte(t,prev_forced_t+0.99)
		-b:v:0 150k -bufsize:v:0 150k -b:v:1 500k -bufsize:v:1 500k -b:v:2 %[1]dk -bufsize:v:2 %[1]dk
		-minrate:v:0 150k -maxrate:v:0 150k -minrate:v:1 500k -maxrate:v:1 500k -minrate:v:2 %[1]dk -maxrate:v:2 %[1]dk
		-af aresample=48000:async=1000 -ac 2 -c:a libopus -b:a 96k
		-f matroska -live 1 -cluster_size_limit 0 -cluster_time_limit 0 -max_interleave_delta 1000000 -flush_packets 1 pipe:1`, q.Kbps))...)
}

// encode runs ffmpeg until the feed ends.
func encode(ctx context.Context, program ffmpeg.Program, feed Feed, top Quality, packets chan<- packet) error {
	err := program.Run(ctx, slices.Concat(feed.options, top.options()), feed.stream, func(output io.Reader) error {
		return readMatroska(output, func(p packet) {
			select {
			case packets <- p:
			case <-ctx.Done():
			}
		})
	})
	if err != nil && strings.Contains(err.Error(), "matches no streams") {
		return errors.New("the feed has no picture")
	}
	return err
}

func readMatroska(from io.Reader, take func(packet)) error {
	var file struct {
		Segment struct {
			Cluster struct {
				Timecode    uint64
				SimpleBlock ebml.Block
			}
		}
	}
	return ebml.Unmarshal(bufio.NewReader(from), &file, ebml.WithIgnoreUnknown(true), ebml.WithElementReadHooks(func(element *ebml.Element) {
		if block, is := element.Value.(ebml.Block); is {
			at := (time.Duration(file.Segment.Cluster.Timecode) + time.Duration(block.Timecode)) * time.Millisecond
			take(packet{track: int(block.TrackNumber) - 1, at: at, arrived: time.Now(), data: block.Data[0]})
		}
	}))
}
