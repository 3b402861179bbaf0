package ingest

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	srt "github.com/datarhei/gosrt"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/lab/needs"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/ffmpeg"
	"trunkline/protocol"
)

const (
	key = "a-stream-key"
	// likeOBS has B-frames and AAC at 44.1 kHz.
	likeOBS = "-re -f lavfi -i testsrc2=320x180:r=30 -f lavfi -i sine=r=44100 -c:v libx264 -preset veryfast -bf 2 -g 60 -c:a aac "
)

var usual = Quality{Height: 1080, Kbps: 2500, FPS: 30, Codec: client.H264}

func findFFmpeg(t *testing.T) ffmpeg.Program {
	t.Helper()
	program, err := ffmpeg.Find()
	needs.Program(t, err)
	return program
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func run(ctx context.Context, program ffmpeg.Program, options string, to io.Writer) error {
	return program.Run(ctx, strings.Fields(options), nil, func(from io.Reader) error {
		_, err := io.Copy(to, from)
		return err
	})
}

func TestOddFeedsBecomeThreeLayers(t *testing.T) {
	program := findFFmpeg(t)
	for name, c := range map[string]struct{ source, want string }{
		"540p60 in 5.1":      {"testsrc=960x540:r=60 -f lavfi -i sine -ac 6", "[320x180 640x360 960x540] [60 60 60] [2 2 2] true"},
		"50 a second":        {"testsrc=160x90:r=50", "[160x90 160x90 160x90] [50 50 50] [2 2 2] false"},
		"odd and upright":    {"testsrc=405x721:r=24000/1001", "[100x178 202x360 404x720] [48 48 48] [2 2 2] false"},
		"wide interlaced SD": {"testsrc=720x576:r=25 -vf setsar=64/45,setfield=tff", "[320x180 640x360 1024x576] [50 50 50] [2 2 2] false"},
		"only sound":         {"sine", "the feed has no picture"},
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "feed.mkv")
			must(t, run(t.Context(), program, "-f lavfi -i "+c.source+" -t 2 -c:v libx264 -preset ultrafast -c:a flac "+path, io.Discard))
			packets := make(chan packet, 1024)
			err := file{path: path}.encode(t.Context(), &Publisher{FFmpeg: program, Top: Quality{Height: 1080, Kbps: 2500, FPS: 30, Codec: client.VP8}}, packets)
			close(packets)
			var sizes [3]string
			var counts, keyframes [4]int
			var latest time.Duration
			for p := range packets {
				if p.at < latest-20*time.Millisecond {
					t.Fatalf("track %d has %v after %v", p.track, p.at, latest)
				}
				latest = max(latest, p.at)
				counts[p.track]++
				if p.track < 3 && p.data[0]&1 == 0 {
					keyframes[p.track]++
					sizes[p.track] = fmt.Sprintf("%dx%d", binary.LittleEndian.Uint16(p.data[6:]), binary.LittleEndian.Uint16(p.data[8:]))
				}
			}
			got := fmt.Sprint(sizes, counts[:3], keyframes[:3], counts[3] >= 99)
			if err != nil {
				got = err.Error()
			} else if latest.Round(time.Second/4) != 2*time.Second {
				t.Errorf("two seconds end at %v", latest)
			}
			if got != c.want {
				t.Errorf("sizes, frames, keyframes and sound are %s, want %s", got, c.want)
			}
		})
	}
}

func TestPlayoutEvensOutBurstsAndHoldsLittle(t *testing.T) {
	var clock playout
	start := time.Now()
	for _, step := range [][3]int{{0, 0, 0}, {100, 0, 100}, {200, 250, 250}, {300, 250, 350}, {2000, 300, 600}, {2100, 650, 700}} {
		at, arrived, want := time.Duration(step[0])*time.Millisecond, time.Duration(step[1])*time.Millisecond, time.Duration(step[2])*time.Millisecond
		if got := clock.due(at, start.Add(arrived)).Sub(start); got != want {
			t.Errorf("%v, which came at %v, is due at %v, want %v", at, arrived, got, want)
		}
	}
}

func TestOnlyASilentEncoderGivesWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(key, slog.New(slog.DiscardHandler))
		firstOnAir, first, err := gate.admit(t.Context(), nil, true)
		must(t, err)
		expect := func(hasKey bool, want error, hungUp bool) {
			t.Helper()
			if _, _, err := gate.admit(t.Context(), nil, hasKey); !errors.Is(err, want) || (firstOnAir.Err() != nil) != hungUp {
				t.Fatalf("got %v, want %v, and the first has %v", err, want, firstOnAir.Err())
			}
		}
		expect(true, errBusy, false)
		time.Sleep(yieldAfter)
		expect(false, errWrongKey, false)
		expect(true, nil, true)
		first.leave()
		expect(true, errBusy, true)
	})
}

func TestEncodersComeAndGoWhileARelayFails(t *testing.T) {
	program, log := findFFmpeg(t), slog.New(slog.DiscardHandler)
	cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
	var sender atomic.Pointer[client.Client]
	publisher := &Publisher{FFmpeg: program, Top: usual, Log: log, Join: func(ctx context.Context, c client.Config) (*client.Client, error) {
		c.Relays, c.Token = []string{cluster.URL("east-1"), cluster.URL("east-2")}, cluster.Token("studio", token.Speaker)
		joined, err := relaytest.Join(ctx, c)
		sender.Store(joined)
		return joined, err
	}}
	tcp, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	udp, err := ListenSRT("127.0.0.1:0")
	must(t, err)
	gate := NewGate(key, log)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = gate.ServeRTMP(t.Context(), tcp) })
	running.Go(func() { _ = gate.ServeSRT(t.Context(), udp) })
	running.Go(func() { _ = publisher.Serve(t.Context(), gate) })

	var frames, sounds atomic.Int64
	viewer, err := relaytest.Join(t.Context(), client.Config{
		Relays: []string{cluster.URL("east-3")}, Token: cluster.Token("ada", token.Audience), View: &protocol.View{Stage: &protocol.Tile{}},
		OnFrame: func(client.Frame) { frames.Add(1) }, OnSound: func(client.Sound) { sounds.Add(1) },
	})
	must(t, err)
	defer viewer.Close()
	plays := func(what string, count *atomic.Int64) {
		t.Helper()
		count.Store(0)
		relaytest.Await(t, what, func() bool { return count.Load() > 30 })
	}
	push := likeOBS + "-f flv rtmp://" + tcp.Addr().String() + "/live/"
	refused := func(key string, want error) {
		t.Helper()
		if err := run(t.Context(), program, push+key, io.Discard); err == nil || !strings.Contains(err.Error(), want.Error()) {
			t.Fatalf("the encoder said %v, want %v", err, want)
		}
	}
	call := func(passphrase, id string) (srt.Conn, error) {
		settings := srt.DefaultConfig()
		settings.Passphrase, settings.StreamId, settings.PeerIdleTimeout = passphrase, id, relaytest.Patience
		return srt.Dial("srt", udp.Addr().String(), settings)
	}

	refused("another-key", errWrongKey)
	for _, wrong := range [][2]string{{"another-key", key}, {"", "another-key"}, {"", ""}} {
		if _, err := call(wrong[0], wrong[1]); err == nil {
			t.Fatalf("SRT took the passphrase and stream id %q", wrong)
		}
	}
	first, stop := context.WithCancel(t.Context())
	defer stop()
	running.Go(func() { _ = run(first, program, push+key, io.Discard) })
	plays("pictures by RTMP", &frames)
	plays("sound by RTMP", &sounds)
	refused(key, errBusy)
	home := sender.Load().Relay().Name
	must(t, cluster.Relays[home].Close())
	relaytest.Await(t, "a move", func() bool { return sender.Load().Relay().Name != home })
	plays("pictures after the move", &frames)
	stop()
	relaytest.Await(t, "the feed to leave", func() bool { return len(viewer.Sources()) == 0 })

	conn, err := call(key, "")
	must(t, err)
	defer func() { _ = conn.Close() }()
	running.Go(func() { _ = run(t.Context(), program, likeOBS+"-an -f mpegts -", conn) })
	plays("a silent feed by SRT on the stage", &frames)
}
