package ingest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/matroska"
	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/protocol"
)

// slide has some frames, and then rests.
type slide []packet

func (s slide) play(ctx context.Context, _ *Publisher, due chan<- packet) error {
	began := time.Now()
	for _, frame := range s {
		time.Sleep(time.Until(began.Add(frame.at)))
		give(ctx, due, frame)
	}
	<-ctx.Done()
	return nil
}

// resting is a live feed that has a file's frames, and then none.
type resting struct{ file }

func (r resting) play(ctx context.Context, p *Publisher, due chan<- packet) error {
	err := r.file.play(ctx, p, due)
	<-ctx.Done()
	return err
}

// Only the last of its ten frames is white.
func TestAPictureThatHasMovedAndRestsReachesLatecomers(t *testing.T) {
	program, show := findFFmpeg(t), file{path: filepath.Join(t.TempDir(), "show.mp4")}
	must(t, run(t.Context(), program, "-f lavfi -i color=black:160x90:r=30,trim=end_frame=10,negate=enable=eq(n\\,9) -t 90 "+someSound+h264AndAAC+show.path, io.Discard))
	for codec, feed := range map[client.Codec]Feed{client.H264: show, client.VP8: resting{show}} {
		t.Run(fmt.Sprintf("%T", feed), func(t *testing.T) {
			cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
			ctx, stop := context.WithCancel(t.Context())
			publisher, ended := publisherAt(cluster), make(chan error, 1)
			publisher.FFmpeg, publisher.Top.Codec = program, codec
			go func() { ended <- publisher.Publish(ctx, feed) }()
			defer func() { stop(); t.Log(<-ended) }()
			time.Sleep(4 * time.Second)
			var last atomic.Pointer[[]byte]
			viewer, err := relaytest.Join(t.Context(), client.Config{
				Relays: []string{cluster.URL("east-1")}, Token: cluster.Token("late", token.Audience), View: &protocol.View{Stage: &protocol.Tile{}},
				OnFrame: func(f client.Frame) { last.Store(new(bytes.Clone(f.Data))) },
			})
			must(t, err)
			defer viewer.Close()
			relaytest.Await(t, "a white keyframe", func() bool {
				frame := last.Swap(nil)
				return frame != nil && isWhiteKeyframe(ctx, publisher, *frame)
			})
		})
	}
}

func isWhiteKeyframe(ctx context.Context, p *Publisher, frame []byte) (white bool) {
	stream := append(matroska.Head(matroska.Track{Number: 1, Codec: encoders[p.Top.Codec].id}), matroska.Cluster(matroska.Block{Track: 1, Key: true, Data: frame})...)
	_ = p.FFmpeg.Run(ctx, strings.Fields("-i - -fps_mode passthrough -pix_fmt gray -f rawvideo -"), io.NopCloser(bytes.NewReader(stream)), func(from io.Reader) error {
		pixels, err := io.ReadAll(from)
		white = len(pixels) == 160*90 && slices.Min(pixels) > 200
		return err
	})
	return white
}

func TestAFeedThatGoesOnAfterARemadeKeyframeWaitsForItsOwnNext(t *testing.T) {
	layers := func(at time.Duration, key bool) []packet {
		return []packet{{0, at, nil, key}, {1, at, nil, key}, {2, at, nil, key}}
	}
	s := still{remake: func([]packet) []packet { return layers(0, true) }}
	var sent []time.Duration
	for i := range 5 {
		for _, frame := range layers(time.Duration(i)*time.Second, i%3 == 0) {
			if len(s.take(frame)) > 0 {
				sent = append(sent, frame.at)
			}
		}
		if s.noteSound(time.Minute); i == 1 {
			s.repeat()
			sent = append(sent, s.replace(<-s.making)[0].at)
		}
	}
	if sent = slices.Compact(sent); !slices.Equal(sent, []time.Duration{0, time.Second, time.Second + stillStep, 3 * time.Second, 4 * time.Second}) {
		t.Errorf("it sent the frames of %v", sent)
	}
}

func TestAStillPictureReachesLatecomersAlsoAfterAFailover(t *testing.T) {
	var frames slide
	for layer := range protocol.LayerCount {
		frames = append(frames, packet{track: layer, data: append(make([]byte, 99), 1), key: true})
	}
	showStill(t, ffmpeg.Program{}, frames, func(_ *Publisher, frame []byte) bool { return frame[99] == 1 })
}

func TestARemadeKeyframeReachesLatecomersAlsoAfterAFailover(t *testing.T) {
	maker := &Publisher{Top: usual, FFmpeg: findFFmpeg(t)}
	maker.Top.Codec = client.VP8
	var frames slide
	input := strings.Fields("-f lavfi -i color=black:160x90:r=30,trim=end_frame=10,negate=enable=eq(n\\,9)")
	must(t, maker.transcode(t.Context(), append(input, maker.Top.options("")...), nil, func(next packet) { frames = append(frames, next) }))
	if frames[len(frames)-1].key {
		t.Fatal("the last frame needs no remaking")
	}
	showStill(t, maker.FFmpeg, frames, func(p *Publisher, frame []byte) bool { return isWhiteKeyframe(t.Context(), p, frame) })
}

// showStill gives each latecomer 3 s. The virtual clock stands while ffmpeg runs.
func showStill(t *testing.T, program ffmpeg.Program, frames slide, isLast func(*Publisher, []byte) bool) {
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 3})
		ctx, stop := context.WithCancel(t.Context())
		publisher, ended := publisherAt(cluster), make(chan error, 1)
		publisher.FFmpeg, publisher.Top.Codec = program, client.VP8
		go func() { ended <- publisher.Publish(ctx, frames) }()
		defer func() { stop(); must(t, <-ended) }()
		comeLate := func(relay string) {
			time.Sleep(20 * time.Second)
			var last atomic.Pointer[[]byte]
			viewer, err := relaytest.Join(t.Context(), client.Config{
				Relays: []string{cluster.URL(relay)}, Token: cluster.Token(relay, token.Audience), View: &protocol.View{Stage: &protocol.Tile{}},
				OnFrame: func(f client.Frame) { last.Store(new(bytes.Clone(f.Data))) },
			})
			must(t, err)
			defer viewer.Close()
			if time.Sleep(3 * time.Second); last.Load() == nil || !isLast(publisher, *last.Load()) {
				t.Errorf("a latecomer on %s lacks the last picture", relay)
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
