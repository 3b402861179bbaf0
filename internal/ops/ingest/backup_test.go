package ingest

import (
	"context"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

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
