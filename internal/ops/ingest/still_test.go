package ingest

import (
	"context"
	"io"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/token"
	"trunkline/protocol"
)

// slide has so many frames, whose last byte counts them, and then rests.
type slide byte

func (s slide) play(ctx context.Context, _ *Publisher, due chan<- packet) error {
	for i := range byte(s) {
		for layer := range protocol.LayerCount {
			data := make([]byte, 100)
			data[0], data[99] = min(i, 1), i+1
			give(ctx, due, packet{track: layer, at: time.Duration(i) * time.Second / 10, data: data, key: i == 0})
		}
		time.Sleep(time.Second / 10)
	}
	<-ctx.Done()
	return nil
}

func TestAStillPictureReachesLatecomersAlsoAfterAFailover(t *testing.T) { showStill(t, 1) }

func TestAPictureThatHasMovedAndRestsReachesLatecomers(t *testing.T) {
	known.Bug(t, "bug-an-ingested-still-misses-latecomers", "a latecomer on west-1 has frame 0", func(t *testing.T) { showStill(t, 10) })
}

func showStill(t *testing.T, frames slide) {
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 3})
		ctx, stop := context.WithCancel(t.Context())
		publisher, ended := publisherAt(cluster, "east-1"), make(chan error, 1)
		publisher.Top.Codec = client.VP8
		go func() { ended <- publisher.Publish(ctx, frames) }()
		defer func() { stop(); must(t, <-ended) }()
		comeLate := func(relay string) {
			time.Sleep(20 * time.Second)
			var last atomic.Int32
			viewer, err := relaytest.Join(t.Context(), client.Config{
				Relays: []string{cluster.URL(relay)}, Token: cluster.Token(relay, token.Audience), View: &protocol.View{Stage: &protocol.Tile{}},
				OnFrame: func(f client.Frame) { last.Store(int32(f.Data[99])) },
			})
			must(t, err)
			defer viewer.Close()
			if time.Sleep(3 * time.Second); last.Load() != int32(frames) {
				t.Errorf("a latecomer on %s has frame %d", relay, last.Load())
			}
		}
		comeLate("west-1")
		cluster.Crash("east-1")
		comeLate("west-2")
		host, err := relaytest.Join(t.Context(), client.Config{Relays: []string{cluster.URL("west-1")}, Token: cluster.Token("ada", token.Host)})
		must(t, err)
		defer host.Close()
		must(t, host.Mute(t.Context(), "studio", protocol.Camera))
		time.Sleep(2 * time.Second)
		must(t, host.Unmute(t.Context(), "studio", protocol.Camera))
		comeLate("west-3")
	})
}

func TestAFileWhosePictureRestsHasAKeyframeEverySecond(t *testing.T) {
	program := findFFmpeg(t)
	for name, options := range map[string]string{
		"screen.mp4": "-vf select=not(between(t\\,1.5\\,11))",
		"screen.mkv": "-vf select=not(between(t\\,1.5\\,11))",
		"slides.mp4": "-vf fps=1/4",
	} {
		path := filepath.Join(t.TempDir(), name)
		must(t, run(t.Context(), program, somePicture+someSound+"-t 12 -fps_mode vfr "+h264AndAAC+options+" "+path, io.Discard))
		packets := make(chan packet, 10_000)
		must(t, file{path: path}.encode(t.Context(), &Publisher{FFmpeg: program, Top: usual}, packets))
		close(packets)
		var keyframes []time.Duration
		for next := range packets {
			if next.track == 0 && next.key {
				keyframes = append(keyframes, next.at)
			}
		}
		if len(keyframes) != 12 {
			t.Errorf("%s has keyframes at %v", name, keyframes)
		}
	}
}

func TestOnePictureIsShownInALoop(t *testing.T) {
	program := findFFmpeg(t)
	for _, name := range []string{"slide.jpg", "slide.png"} {
		path := filepath.Join(t.TempDir(), name)
		must(t, run(t.Context(), program, somePicture+"-frames:v 1 "+path, io.Discard))
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		packets, frames := make(chan packet), 0
		go func() {
			defer close(packets)
			_ = file{path, true}.encode(ctx, &Publisher{FFmpeg: program, Top: usual}, packets)
		}()
		for range packets {
			if frames++; frames == 30 {
				stop()
			}
		}
		if stop(); frames < 30 {
			t.Errorf("%s gave %d frames", name, frames)
		}
	}
}

func TestALiveFeedsLastPictureWaitsForNoLaterOne(t *testing.T) {
	program := findFFmpeg(t)
	known.Bug(t, "bug-a-slow-live-picture-lags", "of 12 pictures have left", func(t *testing.T) {
		gate, due := NewGate(key, quiet), make(chan packet, 12*protocol.LayerCount)
		ctx, admitted, err := gate.admit(t.Context(), nil, true)
		must(t, err)
		admitted.setSilentSince(time.Time{}) // while the programme is made
		go func() { _ = (<-gate.feeds).play(t.Context(), &Publisher{FFmpeg: program, Top: usual, Log: quiet}, due) }()
		admitted.carry(ctx, func(to *splitter) error {
			err := byRTMP("-an -r 1 -c:v libx264 -tune zerolatency", nil)(t, to)
			for until := time.Now().Add(4 * time.Second); len(due) < cap(due) && time.Now().Before(until); {
				time.Sleep(time.Second / 10)
			}
			if len(due) < cap(due) {
				t.Errorf("%d of 12 pictures have left", len(due)/protocol.LayerCount)
			}
			return err
		})
	})
}
