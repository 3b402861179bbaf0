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
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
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
}

// studios is a main feed and a backup, each on a relay of its own, and a host on a third who counts what it hears.
type studios struct {
	*relaytest.Cluster
	host    *client.Client
	clients [2]atomic.Pointer[client.Client]
	hangs   [2]atomic.Bool
	stops   [2]func()
	heard   [2]atomic.Int64
}

// startStudios starts the backup first if it is named.
func startStudios(t *testing.T, named bool) *studios {
	s := &studios{Cluster: relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}, relaytest.Region{Name: "west", Relays: 2})}
	var err error
	s.host, err = relaytest.Join(t.Context(), client.Config{Relays: []string{s.URL("west-2")}, Token: s.Token("ada", token.Host), OnSound: func(sound client.Sound) {
		for i := range s.clients {
			if c := s.clients[i].Load(); c != nil && c.Source(protocol.Microphone) == sound.Source {
				s.heard[i].Add(1)
			}
		}
	}})
	must(t, err)
	t.Cleanup(func() { s.host.Close() })
	for _, i := range map[bool][]int{false: {0, 1}, true: {1, 0}}[named] {
		publisher := &Publisher{Top: Quality{Codec: client.VP8}, Backup: named && i == 1, Log: quiet}
		publisher.Join = func(ctx context.Context, c client.Config) (*client.Client, error) {
			c.Relays, c.Token = []string{s.URL([]string{"east-1", "west-1"}[i])}, s.Token("studio", token.Speaker)
			joined, err := relaytest.Join(ctx, c)
			s.clients[i].Store(joined)
			return joined, err
		}
		ctx, stop := context.WithCancel(t.Context())
		var feed sync.WaitGroup
		feed.Go(func() { _ = publisher.Publish(ctx, film{hangs: &s.hangs[i]}) })
		s.stops[i] = func() { stop(); feed.Wait() }
		t.Cleanup(s.stops[i])
		time.Sleep(4 * time.Second)
	}
	return s
}

// expect waits 3 s. One feed must then have the floor, and be heard alone. If it is to have stayed on air, the other must not have been heard meanwhile.
func (s *studios) expect(t *testing.T, when string, feed int, stayed bool) {
	t.Helper()
	if time.Sleep(3 * time.Second); !stayed {
		s.heard[1-feed].Store(0)
	}
	if s.host.Floor() != s.clients[feed].Load().Source(protocol.Camera) {
		t.Errorf("%s, feed %d has not got the floor", when, feed)
	}
	s.heard[feed].Store(0)
	if time.Sleep(2 * time.Second); s.heard[feed].Load() < 98 || s.heard[1-feed].Load() > 0 {
		t.Errorf("%s, %d packets of feed %d are heard, and %d of the other", when, s.heard[feed].Load(), feed, s.heard[1-feed].Load())
	}
}

func TestABackupIsOnAirOnlyWhileTheMainFeedFails(t *testing.T) {
	for name, c := range map[string]struct{ named, pinned bool }{"the later": {}, "a named one": {named: true}, "in a spotlight": {pinned: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relaytest.Virtual(t, func(t *testing.T) {
				s := startStudios(t, c.named)
				if c.pinned {
					must(t, s.host.PinFloor(t.Context(), s.host.Floor()))
				}
				s.expect(t, "at first", 0, false)
				s.hangs[0].Store(true)
				s.expect(t, "in a stall", 1, false)
				s.hangs[0].Store(false)
				s.expect(t, "after it", 0, false)
				s.Crash(s.clients[0].Load().Relay().Name)
				s.expect(t, "after a failover", 0, true)
				for _, kind := range []protocol.Kind{protocol.Microphone, protocol.Camera} {
					must(t, s.host.Mute(t.Context(), "studio", kind))
				}
				time.Sleep(3 * time.Second)
				for _, kind := range []protocol.Kind{protocol.Microphone, protocol.Camera} {
					must(t, s.host.Unmute(t.Context(), "studio", kind))
				}
				s.expect(t, "after a mute", 0, true)
				must(t, s.host.GoBackstage(t.Context()))
				s.expect(t, "backstage", 0, true)
				must(t, s.host.GoLive(t.Context()))
				s.expect(t, "live again", 0, true)
				s.clients[0].Load().Close() // as if its machine had stopped
				s.expect(t, "after its crash", 1, false)
			})
		})
	}
}
