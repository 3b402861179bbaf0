package stream

import (
	"bytes"
	"image"
	"io"
	"log/slog"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/opus"

	"trunkline/client"
	"trunkline/internal/base/matroska"
	"trunkline/protocol"
)

var ana = []protocol.Source{{ID: 1, Kind: protocol.Camera, Participant: "ana"}, {ID: 2, Kind: protocol.Microphone, Participant: "ana"}}

func TestAVoiceGoesWithItsPictureHoweverLateThatComes(t *testing.T) {
	encoder, _ := opus.NewEncoder()
	tone, packet := make([]float32, soundRate/50), make([]byte, 1000)
	for i := range tone {
		tone[i] = float32(0.3 * math.Cos(float64(i)/10))
	}
	size, err := encoder.EncodeFloat32(tone, packet)
	must(t, err)
	const stamp, early = math.MaxUint32 - 1000, 300 * time.Millisecond
	for name, c := range map[string]struct {
		sound client.Sound
		want  time.Duration
		key   bool
	}{
		"dated":                          {client.Sound{Source: 2, Date: 3*pictureRate/10 - 1001}, delay + early, false},
		"undated":                        {client.Sound{Source: 2}, delay, false},
		"not listed":                     {client.Sound{Source: 3}, 3 * time.Second, false},
		"beside a keyframe from a cache": {client.Sound{Source: 2, Date: pictureRate - 1001}, delay, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			a := newAir(360, func(*lane) {})
			a.set(ana, (*protocol.Scene)(nil).Shots(ana, 1))
			a.see(client.Frame{Source: 1, Timestamp: stamp, Key: c.key})
			c.sound.Data = packet[:size]
			a.hear(c.sound)
			pcm := a.mixer.TakeUpTo(3 * time.Second)
			silence := time.Duration(len(pcm)-len(bytes.TrimLeft(pcm, "\x00"))) * time.Second / (soundRate * channels * 2)
			if (silence - c.want).Abs() > 10*time.Millisecond {
				t.Errorf("%s: it begins at %v, want %v", name, silence, c.want)
			}
		})
	}
}

func TestASceneWaitsForItsPicturesButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAir(360, func(*lane) {})
		cut := func(to protocol.SourceID) {
			a.set(nil, []protocol.Shot{{Source: to, Box: protocol.Box{Size: 100}}})
			a.see(client.Frame{Source: to})
		}
		after := func(span time.Duration, want protocol.SourceID) {
			t.Helper()
			time.Sleep(span)
			if views := a.viewsAt(a.now()); len(views) != min(int(want), 1) || want != 0 && views[0].Source != want {
				t.Fatalf("at %v it shows %v, want source %d", a.now(), views, want)
			}
		}
		cut(1)
		after(delay, 0)
		a.lanes[1].keep(picture{new(image.YCbCr), a.now()})
		after(0, 1)
		cut(2)
		after(delay+cutWithin-1, 1)
		after(1, 2)
		cut(1) // whose picture is old
		after(delay, 2)
		a.set(nil, nil)
		after(delay, 0)
	})
}

func TestAnEncoderThatWasHeldUpStillGetsAPictureEachSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := Streamer{Quality: Quality{Height: 360, FPS: 5}, Log: slog.New(slog.DiscardHandler)}
		over := make(chan struct{})
		input, pipe := io.Pipe()
		go func() { pipe.CloseWithError(s.compose(newAir(360, nil), over, pipe)) }()
		time.AfterFunc(35*time.Second, func() { close(over) })
		time.Sleep(30 * time.Second)
		var last time.Duration
		must(t, matroska.Read(input, func(b matroska.Block) {
			if b.At-last > time.Second {
				t.Errorf("at %v, the last picture is that of %v", b.At, last)
			}
			if b.Track == pictureTrack {
				last = b.At
			}
		}))
		if last < 34*time.Second {
			t.Errorf("the pictures end at %v", last)
		}
	})
}
