package ingest

import (
	"context"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/token"
)

func TestOfTwoFeedsOfOneSubjectOnlyOneIsHeard(t *testing.T) {
	program := findFFmpeg(t)
	path := filepath.Join(t.TempDir(), "show.mp4")
	must(t, run(t.Context(), program, somePicture+"-f lavfi -i anoisesrc=a=0.3 -t 10 "+h264AndAAC+path, io.Discard))
	cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
	ctx, stop := context.WithCancel(t.Context())
	var feeds sync.WaitGroup
	defer func() { stop(); feeds.Wait() }()
	for range 2 {
		publisher := publisherAt(cluster)
		publisher.FFmpeg = program
		feeds.Go(func() { _ = publisher.Publish(ctx, File(path, true)) })
	}
	var last, packets, changes atomic.Uint32
	listener, err := relaytest.Join(t.Context(), client.Config{
		Relays: []string{cluster.URL("east-1")}, Token: cluster.Token("ada", token.Audience),
		OnSound: func(s client.Sound) {
			packets.Add(1)
			if last.Swap(uint32(s.Source)) != uint32(s.Source) {
				changes.Add(1)
			}
		},
	})
	must(t, err)
	defer listener.Close()
	relaytest.Await(t, "both feeds", func() bool { return len(listener.Sources()) == 4 })
	packets.Store(0)
	relaytest.Await(t, "sound", func() bool { return packets.Load() > 300 })
	if changes.Load() > 10 {
		t.Errorf("the voice changed %d times in 300 packets", changes.Load())
	}
}

func TestOfTwoFeedsOfOneSubjectTheLaterTakesTheStage(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		viewer, err := relaytest.Join(t.Context(), client.Config{Relays: []string{cluster.URL("east-1")}, Token: cluster.Token("ada", token.Audience)})
		must(t, err)
		defer viewer.Close()
		begin := func() (end func()) {
			ctx, stop := context.WithCancel(t.Context())
			publisher, ended := publisherAt(cluster), make(chan error, 1)
			publisher.Top.Codec = client.VP8
			go func() { ended <- publisher.Publish(ctx, slide{}) }()
			time.Sleep(3 * time.Second)
			return func() { stop(); must(t, <-ended) }
		}
		defer begin()()
		first := viewer.Floor()
		end := begin()
		for range 20 {
			if time.Sleep(time.Second / 10); first == 0 || viewer.Floor() == first {
				t.Error("the first feed has the floor, or never had it")
				break
			}
		}
		end()
		relaytest.Await(t, "the first feed's return to the stage", func() bool { return viewer.Floor() == first })
	})
}
