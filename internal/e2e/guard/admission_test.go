package guard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// The relay is told neither what a packet costs nor how many share its core. Each script leaves it 15,000 packets a second.
func TestJoinsAreRefusedBeforeTheCPUIsUsedUp(t *testing.T) {
	t.Parallel()
	for _, rivals := range []int{0, 7} {
		relaytest.Run(t, fmt.Sprint(rivals, " rivals"), func(t *testing.T) {
			s, network := sceneOn(t, relaytest.Start(t, config.Limits{}, regions[0])), relaytest.Network(t)
			network.Burden(s.Config.Relays[0].Media.Listen.AddrPort, time.Second/15000/time.Duration(1+rivals), rivals)
			s.fillUntilRefused(rivals, network.ProcessTime)
		})
	}
}

// fillUntilRefused wants those who were let in to play well. used is the relay's CPU time.
func (s *scene) fillUntilRefused(rivals int, used func() time.Duration) {
	const mostViewers = 300
	t := s.t
	config := client.Config{Relays: []string{s.HTTP(east)}, Slots: 1}
	config.View = &protocol.View{Stage: &protocol.Tile{Source: s.speaker.ID, Layer: protocol.High}}
	var viewers []*relaytest.Viewer
	for {
		config.Token = s.Token(fmt.Sprint("viewer-", len(viewers)), token.Audience)
		v, err := relaytest.WatchOrBeRefused(t.Context(), config)
		if refusedFor(err, protocol.Overloaded) {
			break
		}
		must(t, err)
		defer v.Close()
		viewers = append(viewers, v)
		if len(viewers) == mostViewers {
			t.Fatal("nobody is refused")
		}
		time.Sleep(50 * time.Millisecond)
	}

	const span, framesPerSecond = 10 * time.Second, 30
	before := used()
	var lags []int
	var frames, losses int64
	for _, v := range viewers {
		frames -= v.Frames.Load()
	}
	for began := time.Now(); time.Since(began) < span; time.Sleep(100 * time.Millisecond) {
		for _, v := range viewers {
			lags = append(lags, v.Behind(s.speaker, protocol.High))
		}
	}
	for _, v := range viewers {
		frames, losses = frames+v.Frames.Load(), losses+int64(v.Losses.Load())
	}
	slices.Sort(lags)
	lag := lags[len(lags)*99/100]
	t.Logf("refused after %d viewers; it uses %.3f of its %.3f cores; each gets %.1f frames a second, p99 %d frames behind; %d lost the relay",
		len(viewers), (used()-before).Seconds()/span.Seconds(), 1/float64(rivals+1),
		float64(frames)/float64(len(viewers))/span.Seconds(), lag, losses)
	if lag > framesPerSecond/2 || losses > 0 {
		t.Error("those who were let in do not play well")
	}
}
