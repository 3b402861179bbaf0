package interop

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"trunkline/internal/auth/token"
	"trunkline/internal/lab/realtime"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// talker is what Chromium knows of one person in testdata/talk.js.
type talker struct {
	Camera       protocol.SourceID   `json:"camera"`
	Microphone   protocol.SourceID   `json:"microphone"`
	Floor        protocol.SourceID   `json:"floor"`
	Stage        protocol.SourceID   `json:"stage"`
	Voices       []protocol.SourceID `json:"voices"`
	Packets      int                 `json:"packets"`
	Lost         int                 `json:"lost"`
	Energy       float64             `json:"energy"`
	BufferedMore float64             `json:"bufferedMore"` // sound than the picture, in milliseconds
	SoundAhead   *float64            `json:"soundAhead"`   // of the picture, in milliseconds
}

// babble writes a WAV file that a noise suppressor takes for speech: four syllables a second, on a moving pitch.
func babble(t *testing.T) string {
	const rate, samples = 48000, 4 * 48000
	file := append(binary.LittleEndian.AppendUint32([]byte("RIFF"), 36+2*samples), "WAVEfmt "...)
	file, _ = binary.Append(file, binary.LittleEndian, []uint32{16, 1 | 1<<16, rate, 2 * rate, 2 | 16<<16})
	file = binary.LittleEndian.AppendUint32(append(file, "data"...), 2*samples)
	phase := 0.0
	for i := range samples {
		at, sample := float64(i)/rate, 0.0
		phase += 2 * math.Pi * (160 + 50*math.Sin(2*math.Pi*0.75*at)) / rate
		for harmonic := 1.0; harmonic <= 10; harmonic++ {
			sample += math.Sin(harmonic*phase) / harmonic
		}
		file = binary.LittleEndian.AppendUint16(file, uint16(int16(5000*sample*math.Abs(math.Sin(4*math.Pi*at)))))
	}
	path := filepath.Join(t.TempDir(), "babble.wav")
	if err := os.WriteFile(path, file, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestChromiumTalksAcrossRegionsInRealTime(t *testing.T) { realtime.Judge(t, talk) }

// talk returns an error if packets are lost, as they are in a stop that outlasts the trunk.
func talk(t *testing.T) error {
	browser := openChromium(t, chromedp.Flag("use-file-for-fake-audio-capture", babble(t)))
	cluster := twoRegions(t)
	call[chromedp.Void](browser, t, "talkers[0].enter(%q, %q, 3)", cluster.URL("east-1"), cluster.Token("ana", token.Speaker))
	call[chromedp.Void](browser, t, "talkers[1].enter(%q, %q, 1)", cluster.URL("west-1"), cluster.Token("bo", token.Speaker))

	var now [2]talker
	defer func() { t.Logf("at the end: %+v", now) }()
	await := func(what string, done func() bool) {
		t.Helper()
		start := time.Now()
		relaytest.Await(t, what, func() bool {
			now = call[[2]talker](browser, t, "Promise.all(talkers.map(talker => talker.state()))")
			return done()
		})
		t.Logf("%s: %v", what, time.Since(start).Round(time.Millisecond))
	}
	for turn := range now {
		speaker, listener := &now[turn], &now[1-turn]
		call[chromedp.Void](browser, t, "talkers.forEach((talker, i) => talker.microphone.enabled = i === %d)", turn)
		await("the voice", func() bool { return slices.Contains(listener.Voices, speaker.Microphone) })
		await("the floor, in both regions", func() bool { return speaker.Floor == speaker.Camera && listener.Floor == speaker.Camera })
		await("the picture", func() bool { return listener.Stage == speaker.Camera })
		await("four seconds of decoded sound", func() bool { return listener.Packets >= 200 && listener.Energy > 0.001 })
		if turn == 0 { // only a lone pair of slots is kept in step by the browser
			await("reports that date both sound and picture", func() bool { return listener.SoundAhead != nil })
			t.Logf("sound plays %.0f ms ahead of the picture", *listener.SoundAhead)
		}
		t.Logf("sound is buffered %.0f ms longer than the picture", listener.BufferedMore)
		if slices.Contains(speaker.Voices, speaker.Microphone) || turn == 0 && speaker.Packets > 0 {
			t.Errorf("somebody heard their own voice or a silent one: %+v", now)
		}
		if listener.Lost > 0 {
			return fmt.Errorf("%d packets of sound were lost", listener.Lost)
		}
	}
	return nil
}
