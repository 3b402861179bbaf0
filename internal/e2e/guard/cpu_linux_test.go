package guard

import (
	"flag"
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"trunkline/client"
	"trunkline/internal/config"
	"trunkline/internal/lab/fleet"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/token"
	"trunkline/protocol"
)

var rivals = flag.Int("rivals", 0, "busy processes that share the relay's core in TestJoinsAreRefusedBeforeTheCPUIsUsedUp; zero skips it")

// TestJoinsAreRefusedBeforeTheCPUIsUsedUp confines a relay to a share of one core, which it is not told.
func TestJoinsAreRefusedBeforeTheCPUIsUsedUp(t *testing.T) {
	if *rivals == 0 {
		t.Skip("it measures time: run it on an idle machine with -rivals 7")
	}
	var allowed unix.CPUSet
	must(t, unix.SchedGetaffinity(0, &allowed))
	core := 0
	for n := range 1024 {
		if allowed.IsSet(n) {
			core = n
		}
	}
	pin := []string{"taskset", "-c", fmt.Sprint(core)}
	c := relaytest.Describe(t, config.Limits{}, regions[0])
	relay := c.Spawn(east, pin...)
	relaytest.Await(t, "the relay", func() bool { return relay.Holdings().Ready })
	s := sceneOn(t, c)
	for range *rivals {
		rival := exec.CommandContext(t.Context(), pin[0], append(pin[1:], "sh", "-c", "while kill -0 $PPID; do :; done")...)
		must(t, rival.Start())
		t.Cleanup(func() { _ = rival.Wait() })
	}

	config := client.Config{Relays: []string{c.HTTP(east)}, Token: c.Token("viewer", token.Audience), Slots: 1}
	config.View = &protocol.View{Stage: &protocol.Tile{Source: s.speaker.ID, Layer: protocol.High}}
	var viewers []*relaytest.Viewer
	for {
		v, err := relaytest.WatchOrBeRefused(t.Context(), config)
		if refusedFor(err, protocol.Overloaded) {
			break
		}
		must(t, err)
		defer v.Close()
		viewers = append(viewers, v)
		time.Sleep(50 * time.Millisecond)
	}

	const span, framesPerSecond = 10 * time.Second, 30
	before, err := fleet.UsageOf(relay.Pid)
	must(t, err)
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
	after, err := fleet.UsageOf(relay.Pid)
	must(t, err)
	slices.Sort(lags)
	lag := lags[len(lags)*99/100]
	t.Logf("refused after %d viewers; it uses %.3f of its %.3f cores; each gets %.1f frames a second, p99 %d frames behind; %d lost the relay",
		len(viewers), (after.CPU-before.CPU).Seconds()/span.Seconds(), 1/float64(*rivals+1),
		float64(frames)/float64(len(viewers))/span.Seconds(), lag, losses)
	if lag > framesPerSecond/2 || losses > 0 {
		t.Error("those who were let in do not play well")
	}
}
