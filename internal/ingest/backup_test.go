package ingest

import (
	"context"
	"io"
	"math"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/opus"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/known"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func TestOfTwoFeedsOfOneSubjectOnlyOneIsHeard(t *testing.T) {
	program := findFFmpeg(t)
	known.Bug(t, "bug-two-ingests-are-both-heard", "the voice changed", func(t *testing.T) {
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
	})
}

func TestASilentFeedLeavesASpeakerTheFloorOnGoingLive(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		host, err := relaytest.Join(t.Context(), client.Config{
			Relays: []string{cluster.URL("east-1")}, Token: cluster.Token("ada", token.Host), Tracks: []client.Track{{Layers: 1}},
		})
		must(t, err)
		defer host.Close()
		ctx, stop := context.WithCancel(t.Context())
		var senders sync.WaitGroup
		defer func() { stop(); senders.Wait() }()
		senders.Go(func() { // so seldom that its floor comes to each room well after the feed
			for began := time.Now(); ctx.Err() == nil; time.Sleep(450 * time.Millisecond) {
				_ = host.WriteFrame(protocol.Camera, protocol.Low, time.Since(began), make([]byte, 100))
			}
		})
		must(t, host.TakeFloor(t.Context()))
		time.Sleep(time.Second)
		publisher := publisherAt(cluster)
		publisher.Top.Codec = client.VP8
		senders.Go(func() { _ = publisher.Publish(ctx, film{silent: true, hangs: new(atomic.Bool)}) })
		for round := range 10 {
			for _, move := range []func(context.Context) error{host.GoBackstage, host.GoLive} {
				time.Sleep(2*time.Second + time.Duration(round)*37*time.Millisecond)
				if host.Floor() != host.Source(protocol.Camera) {
					t.Fatalf("in round %d the speaker has lost the floor", round)
				}
				must(t, move(t.Context()))
			}
		}
	})
}

// film has pictures, and maybe a loud tone, until it is told to hang.
type film struct {
	silent bool
	hangs  *atomic.Bool
}

func (f film) play(ctx context.Context, _ *Publisher, due chan<- packet) error {
	encoder, err := opus.NewEncoder()
	samples := make([]float32, 960)
	for i := range samples {
		samples[i] = float32(0.3 * math.Sin(2*math.Pi*float64(i)/96))
	}
	for at := time.Duration(0); err == nil && ctx.Err() == nil; at += 20 * time.Millisecond {
		if time.Sleep(20 * time.Millisecond); f.hangs.Load() {
			continue
		}
		for layer := range protocol.LayerCount {
			give(ctx, due, packet{track: layer, at: at, data: make([]byte, 100), key: true})
		}
		if f.silent {
			continue
		}
		sound, size := make([]byte, 1000), 0
		size, err = encoder.EncodeFloat32(samples, sound)
		give(ctx, due, packet{track: soundTrack, at: at, data: sound[:size]})
	}
	return err
}

func TestAFeedInTheSpotlightWhoseEncoderStallsGivesWayToItsBackup(t *testing.T) {
	known.Bug(t, "bug-a-spotlight-holds-a-hung-ingest", "the hung feed still has the floor", func(t *testing.T) {
		relaytest.Virtual(t, func(t *testing.T) {
			cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
			host, err := relaytest.Join(t.Context(), client.Config{Relays: []string{cluster.URL("east-1")}, Token: cluster.Token("ada", token.Host)})
			must(t, err)
			defer host.Close()
			ctx, stop := context.WithCancel(t.Context())
			var feeds sync.WaitGroup
			defer func() { stop(); feeds.Wait() }()
			var hangs [2]atomic.Bool
			for i := range hangs {
				publisher := publisherAt(cluster)
				publisher.Top.Codec = client.VP8
				feeds.Go(func() { _ = publisher.Publish(ctx, film{hangs: &hangs[i]}) })
				time.Sleep(3 * time.Second)
			}
			first := host.Floor()
			must(t, host.PinFloor(t.Context(), first))
			hangs[0].Store(true)
			if time.Sleep(3 * time.Second); host.Floor() == first {
				t.Error("after 3 s the hung feed still has the floor")
			}
		})
	})
}
