package captioning

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pion/opus"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// recogniseTones writes a line for each tone when it has ended, with its pitch and its length.
func recogniseTones(sound io.Reader, text io.WriteCloser, tones int) {
	defer text.Close()
	var loud, quiet, rises int
	var sample int16
	for high := false; tones > 0 && binary.Read(sound, binary.LittleEndian, &sample) == nil; {
		quiet++
		if sample > 2000 || sample < -2000 {
			if !high && sample > 0 {
				rises++
			}
			loud, quiet, high = loud+min(quiet, 20), 0, sample > 0
		}
		if seconds := float64(loud) / SampleRate; loud > 0 && quiet > SampleRate/4 {
			_, _ = fmt.Fprintf(text, "%.0f00 Hz for %.0f s\n", float64(rises)/seconds/100, seconds)
			loud, rises, tones = 0, 0, tones-1
		}
	}
}

func hum(speaker *client.Client, began time.Time, hertz float64, length time.Duration) {
	const packetTime = 20 * time.Millisecond
	encoder, samples, packet := must(opus.NewEncoder()), make([]float32, 48000/50), make([]byte, 1000)
	for number := range int(length / packetTime) {
		for i := range samples {
			samples[i] = float32(0.3 * math.Sin(2*math.Pi*hertz*float64(number*len(samples)+i)/48000))
		}
		must(0, speaker.WriteSound(time.Since(began), 15, packet[:must(encoder.EncodeFloat32(samples, packet))]))
		time.Sleep(packetTime)
	}
	time.Sleep(2 * time.Second)
}

func TestWhatARecogniserHearsBecomesCaptionsThroughACrash(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}, relaytest.Region{Name: "west", Relays: 1})
		speaker := must(relaytest.Join(t.Context(), client.Config{
			Relays: []string{c.URL("west-1")}, Token: c.Token("ada", token.Speaker),
			Tracks: []client.Track{{Kind: protocol.Microphone}}, OnActivity: func(client.News) {},
		}))
		defer speaker.Close()
		captioner := must(Join(relaytest.Context(t), []string{c.URL("east-1")}, c.Token("robot", token.Captioner)))
		defer captioner.Close()
		heard, sound := io.Pipe()
		defer heard.Close()
		text, said := io.Pipe()
		go recogniseTones(heard, said, 2)
		stopped := make(chan error)
		go func() { stopped <- captioner.Run(t.Context(), "en", sound, text, slog.Default()) }()

		began := time.Now()
		hum(speaker, began, 400, 3*time.Second)
		c.Crash(captioner.Relay().Name)
		time.Sleep(3 * time.Second)
		hum(speaker, began, 900, 2*time.Second)
		if err := <-stopped; !errors.Is(err, ErrRecogniserEnded) {
			t.Error("it has stopped with", err)
		}
		relaytest.Await(t, "both captions", func() bool { return len(speaker.Items(protocol.Caption)) == 2 })
		if got := speaker.Items(protocol.Caption); got[0].Text != "400 Hz for 3 s" || got[1].Text != "900 Hz for 2 s" || got[1].Language != "en" {
			t.Errorf("the captions are %+v", got)
		}
	})
}

func TestALongLineIsCutBetweenWordsOrCharacters(t *testing.T) {
	words, signs := strings.Repeat("twelve bytes ", 9), strings.Repeat("語", 39)
	for line, want := range map[string][]string{
		"\r": nil, words + "more": {strings.TrimSpace(words), "more"}, "a" + signs + "語語": {"a" + signs, "語語"},
	} {
		if got := cut(line); !slices.Equal(got, want) {
			t.Errorf("%q is cut into %q", line, got)
		}
	}
}

func TestARushOfLinesLosesNoneAndALongOneEndsNothing(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		const lines = 90
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		captioner := must(Join(relaytest.Context(t), []string{c.URL("east-1")}, c.Token("robot", token.Captioner)))
		defer captioner.Close()
		heard, sound := io.Pipe()
		defer heard.Close()
		var log strings.Builder
		text := strings.NewReader(strings.Repeat("words\n", lines) + strings.Repeat(" ", 1<<17) + "the last\n")
		if err := captioner.Run(t.Context(), "en", sound, text, slog.New(slog.NewTextHandler(&log, nil))); !errors.Is(err, ErrRecogniserEnded) || log.Len() > 0 {
			t.Errorf("it has stopped with %v, and logged %.300s", err, &log)
		}
		relaytest.Await(t, "the last caption", func() bool {
			return slices.ContainsFunc(captioner.Items(protocol.Caption), func(item protocol.Item) bool { return item.Text == "the last" })
		})
	})
}

func TestACaptionerWhoseSessionHasEndedBeginsAnother(t *testing.T) {
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		captioner := must(Join(relaytest.Context(t), []string{c.URL("east-1")}, c.Token("robot", token.Captioner)))
		heard, sound := io.Pipe()
		defer heard.Close()
		text, said := io.Pipe()
		first, stopped := captioner.Client, make(chan error)
		go func() {
			stopped <- captioner.Run(relaytest.Context(t), "en", sound, text, slog.New(slog.DiscardHandler))
		}()
		c.Crash("east-1")
		time.Sleep(5 * time.Minute)
		must(0, os.Remove(filepath.Join(c.Config.Relays[0].DataDir, "sessions.log")))
		c.Restart("east-1")
		time.Sleep(time.Minute)
		must(0, said.Close())
		if err := <-stopped; !refusedAs(first.Err(), protocol.Ended) || !errors.Is(err, ErrRecogniserEnded) || captioner.Leave(t.Context()) != nil {
			t.Errorf("the first session has ended with %v, and the captioner with %v", first.Err(), err)
		}
	})
}
