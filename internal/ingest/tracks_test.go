package ingest

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/rawmessage"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/matroska"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

const (
	somePicture = "-f lavfi -i testsrc2=160x90:r=30 "
	someSound   = "-f lavfi -i sine=r=44100 "
	h264AndAAC  = "-c:v libx264 -preset ultrafast -g 30 -c:a aac "
)

var quiet = slog.New(slog.DiscardHandler)

// sender is what an encoder does to a splitter.
type sender func(t *testing.T, to *splitter) error

func made(t *testing.T, options string) []byte {
	var out bytes.Buffer
	must(t, run(t.Context(), findFFmpeg(t), somePicture+someSound+"-t 12 "+options+" -", &out))
	return out.Bytes()
}

// byRTMP sends 12 s. edit may change each message, or leave it out.
func byRTMP(options string, edit func(*rawmessage.Message) bool) sender {
	return func(t *testing.T, to *splitter) error {
		var chunks bytes.Buffer
		writer := rawmessage.NewWriter(&chunks, bytecounter.NewWriter(&chunks), false)
		for flv := made(t, options+" -f flv")[len(flvTracks[0].start):]; len(flv) > 0; {
			end := 11 + binary.BigEndian.Uint32(flv)&0xffffff
			m := &rawmessage.Message{ChunkStreamID: flv[0], Type: flv[0], Timestamp: time.Duration(binary.BigEndian.Uint32(flv[4:])>>8) * time.Millisecond, Body: flv[11:end]}
			if edit == nil || edit(m) {
				must(t, writer.Write(m))
			}
			flv = flv[end+4:]
		}
		return newRTMPConn(&chunks, io.Discard).readMedia(to)
	}
}

// byTS sends 12 s for each set of options, but for the packets of one PID.
func byTS(leftOut uint16, options ...string) sender {
	return func(t *testing.T, to *splitter) error {
		var stream bytes.Buffer
		for _, some := range options {
			for packet := range slices.Chunk(made(t, h264AndAAC+some+" -f mpegts"), tsPacket) {
				if binary.BigEndian.Uint16(packet[1:])&0x1fff != leftOut {
					stream.Write(packet)
				}
			}
		}
		return to.writeTS(t.Context(), &stream)
	}
}

func step(by time.Duration) sender {
	return byRTMP(h264AndAAC, func(m *rawmessage.Message) bool {
		if m.Timestamp >= 6*time.Second {
			m.Timestamp += by
		}
		return true
	})
}

// without leaves a kind's frames out for a time.
func without(k kind, from, until time.Duration) sender {
	return byRTMP(h264AndAAC, func(m *rawmessage.Message) bool {
		return m.Type != flvTracks[k].tag || m.Body[1] == 0 || m.Timestamp < from || m.Timestamp >= until
	})
}

// The connection stays open, so nothing may wait for its end but the last second or so.
func TestOddLiveFeedsPlay(t *testing.T) {
	const noPID, soundPID = 0x1fff, 0x101
	program := findFFmpeg(t)
	for name, c := range map[string]struct {
		send           sender
		picture, sound int64 // in seconds
	}{
		"an empty sound track":      {byTS(soundPID, ""), 12, 0},
		"sound in a later table":    {byTS(noPID, "-an", "-c:a ac3 -mpegts_flags system_b"), 24, 12},
		"Opus, and then MP2":        {byTS(noPID, "-c:a libopus", "-c:a mp2"), 24, 24},
		"late sound":                {without(sound, 0, 6*time.Second), 12, 6},
		"a late picture":            {without(picture, 0, 6*time.Second), 6, 12},
		"a gap in the sound":        {without(sound, 3*time.Second, 8*time.Second), 12, 7},
		"timestamps that go back":   {step(-6 * time.Second), 12, 12},
		"timestamps that leap":      {step(time.Hour), 12, 12},
		"ffmpeg's default codecs":   {byRTMP("", nil), 12, 12},
		"sound with a layout's map": {byRTMP(h264AndAAC+"-af aformat=channel_layouts=5.1(side)", nil), 12, 12},
	} {
		t.Run(name, func(t *testing.T) {
			gate, due, played := NewGate(key, quiet), make(chan packet), make(chan error, 1)
			ctx, admitted, err := gate.admit(t.Context(), nil, true)
			must(t, err)
			admitted.setSilentSince(time.Time{}) // while the programme is made
			go func() {
				defer close(due)
				played <- (<-gate.feeds).play(t.Context(), &Publisher{FFmpeg: program, Top: usual, Log: quiet}, due)
			}()
			var counts [soundTrack + 1]atomic.Int64
			go func() {
				for next := range due {
					counts[next.track].Add(1)
				}
			}()
			admitted.carry(ctx, func(to *splitter) error {
				err := c.send(t, to)
				relaytest.Await(t, "the picture", func() bool { return counts[0].Load() >= 30*(c.picture-2) })
				relaytest.Await(t, "the sound", func() bool { return counts[soundTrack].Load() >= 50*(c.sound-2) })
				return err
			})
			must(t, <-played)
			if frames, sounds := counts[0].Load(), counts[soundTrack].Load(); frames > 30*(c.picture+1) || sounds > 50*(c.sound+1) {
				t.Errorf("there are %d frames and %d packets of sound", frames, sounds)
			}
		})
	}
}

func TestAFileLastsAsLongAsItsLongerTrackInEveryRound(t *testing.T) {
	program := findFFmpeg(t)
	for name, inputs := range map[string]string{
		"short sound": "-t 2 " + somePicture + "-t 0.5 " + someSound, "short picture": "-t 0.5 " + somePicture + "-t 2 " + someSound,
		"a still before the last picture": "-t 2 " + somePicture + "-t 2 " + someSound + "-vf select=lt(n\\,20)+eq(n\\,59) -fps_mode vfr ",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "feed.mp4")
			must(t, run(t.Context(), program, inputs+h264AndAAC+path, io.Discard))
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			due, began := make(chan packet), time.Now()
			go func() {
				defer close(due)
				_ = File(path, true).play(ctx, &Publisher{FFmpeg: program, Top: usual}, due)
			}()
			var inThirdRound [soundTrack + 1]int
			for next := range due {
				if next.at > time.Since(began)+time.Second/10 {
					t.Fatalf("%v is played after %v", next.at, time.Since(began))
				}
				if next.at > 5*time.Second {
					stop()
				} else if next.at >= 4*time.Second && next.at < 4500*time.Millisecond {
					inThirdRound[next.track]++
				}
			}
			if slices.Min(inThirdRound[:]) < 10 {
				t.Errorf("the third round begins with %v packets", inThirdRound)
			}
		})
	}
}

// A frame out of order would seem late, and the whole file would wait for as long.
func TestTheLayersOfSlowPicturesStayInOrder(t *testing.T) {
	program, path := findFFmpeg(t), filepath.Join(t.TempDir(), "slides.mp4")
	must(t, run(t.Context(), program, "-f lavfi -i testsrc2=1280x720:r=0.5 -t 120 "+h264AndAAC+path, io.Discard))
	packets := make(chan packet, 120*30*protocol.LayerCount)
	must(t, file{path: path}.encode(t.Context(), &Publisher{FFmpeg: program, Top: usual}, packets))
	close(packets)
	var latest time.Duration
	for next := range packets {
		if next.at < latest {
			t.Fatalf("layer %d has %v after %v", next.track, next.at, latest)
		}
		latest = next.at
	}
}

// An ffmpeg that a pipe holds back is in the middle of a frame when it is killed.
func TestOutputThatIsCutShortGivesNoOtherTrack(t *testing.T) {
	whole := made(t, "-an -c:v libx264 -preset ultrafast -f matroska -live 1 -cluster_size_limit 0")
	for end := 0; end < len(whole)/4; end += 97 {
		_ = matroska.Read(bytes.NewReader(whole[:end]), func(b matroska.Block) {
			if b.Track != 1 {
				t.Fatal("a block is of track", b.Track)
			}
		})
	}
}

func TestATrackWhoseFFmpegHasDiedGetsAnotherButNotAtEveryFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		begun := 0
		tracks := splitter{begin: func(kind, []string) io.WriteCloser {
			begun++
			stream, pipe := io.Pipe()
			_ = stream.Close()
			return pipe
		}}
		for range 10 * time.Second / soundPacket {
			tracks.write(sound, []byte("a frame"))
			time.Sleep(soundPacket)
		}
		if begun < 3 || begun > 10 {
			t.Errorf("%d have begun in 10 s", begun)
		}
	})
}

func TestAnEncoderThatSendsNoMediaIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate, began := NewGate(key, quiet), time.Now()
		ctx, admitted, err := gate.admit(t.Context(), nil, true)
		must(t, err)
		go func() { <-gate.feeds }()
		admitted.carry(ctx, func(*splitter) error { <-ctx.Done(); return ctx.Err() })
		if time.Since(began) != idleTimeout {
			t.Error("it has stayed for", time.Since(began))
		}
	})
}

// stalled is a feed that sends nothing.
type stalled struct{}

func (stalled) play(ctx context.Context, _ *Publisher, _ chan<- packet) error {
	<-ctx.Done()
	return nil
}

func TestAFeedFindsAnotherRelayAndLearnsOfItsRemovalWhileSilent(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		publisher := publisherAt(cluster)
		must(t, publisher.Check(t.Context()))
		cluster.Crash("east-1")
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		ended := make(chan error, 1)
		go func() { ended <- publisher.Publish(ctx, stalled{}) }()
		time.Sleep(10 * time.Second)
		host, err := relaytest.Join(t.Context(), client.Config{Relays: []string{cluster.URL("east-2")}, Token: cluster.Token("ada", token.Host)})
		must(t, err)
		defer host.Close()
		must(t, host.Remove(t.Context(), "studio"))
		err = <-ended
		if refused, is := errors.AsType[*client.RefusedError](err); !is || refused.Reason != protocol.Removed {
			t.Error("it has ended with", err)
		}
	})
}

func publisherAt(cluster *relaytest.Cluster) *Publisher {
	return &Publisher{Top: usual, Log: quiet, Join: func(ctx context.Context, c client.Config) (*client.Client, error) {
		c.Relays, c.Token = slices.Concat([]string{cluster.URL("east-1")}, c.Relays), cluster.Token("studio", token.Speaker)
		return relaytest.Join(ctx, c)
	}}
}

func TestAFeedOutlastsItsSession(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		ctx, stop := context.WithTimeout(t.Context(), 10*time.Minute)
		defer stop()
		publisher, log, ended := publisherAt(cluster), new(bytes.Buffer), make(chan error, 1)
		publisher.Log = slog.New(slog.NewTextHandler(log, nil))
		go func() { ended <- publisher.Publish(ctx, stalled{}) }()
		time.Sleep(10 * time.Second)
		cluster.Crash("east-1")
		time.Sleep(5 * time.Minute)
		must(t, os.Remove(filepath.Join(cluster.Config.Relays[0].DataDir, "sessions.log")))
		cluster.Restart("east-1")
		if err := <-ended; err != nil || !bytes.Contains(log.Bytes(), []byte("begins another")) {
			t.Errorf("it has ended with %v, and logged %s", err, log)
		}
	})
}
