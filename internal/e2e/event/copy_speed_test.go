package event

import (
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/memnet"
)

func TestANewHolderCopiesThePastAtThirtyTimesRealTime(t *testing.T) {
	const delay, past = 80 * time.Millisecond, 3 * time.Minute
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &taping{world: &world{relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 1}), t}}
		east, west := must(w.Config.Relay("east-1")), must(w.Config.Relay("west-1"))
		relaytest.Network(t).SetPath(east.Link.Listen.AddrPort, west.Link.Listen.AddrPort, memnet.Path{Delay: delay, Loss: 0.01})
		relaytest.Network(t).SetPath(west.Link.Listen.AddrPort, east.Link.Listen.AddrPort, memnet.Path{Delay: delay, Loss: 0.01})
		w.startLed()
		w.speakRichly("east-1", 2)
		w.api("east-1", "PUT /recording", "", http.StatusNoContent)
		w.id = w.list("east-1").Recordings[0].ID
		time.Sleep(past + 6*time.Second) // the newest pieces are not fetched until they have settled
		w.Crash("west-1")
		w.ok(os.RemoveAll(west.DataDir))
		w.Restart("west-1")
		relaytest.Await(t, "its first piece", func() bool { return slices.Contains(w.onDisk(), "west-1") })
		began := time.Now()
		for window := 0; window < recording.WindowOf(past) && time.Since(began) < past; {
			if _, err := os.Stat(w.pieceOn("west-1", window)); err == nil {
				window++
			} else {
				time.Sleep(50 * time.Millisecond)
			}
		}
		if speed := past.Seconds() / time.Since(began).Seconds(); speed < 30 {
			t.Errorf("it copies at %.1f times real time", speed)
		} else {
			t.Logf("it copies at %.1f times real time", speed)
		}
	})
}
