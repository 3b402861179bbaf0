package event

import (
	"encoding/binary"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/base/units"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/token"
	"trunkline/protocol"
)

// speakRichly sends 40 kbps and 2 Mbps.
func (w *world) speakRichly(relay string) *client.Client {
	var wantKey [protocol.High + 1]atomic.Bool
	speaker := must(relaytest.Join(relaytest.Context(w.t), client.Config{
		Relays: []string{w.URL(relay)}, Token: w.Token("ada", token.Speaker), Tracks: []client.Track{{Layers: 2}},
		OnKeyframeRequest: func(_ protocol.Kind, layer protocol.Layer) { wantKey[layer].Store(true) },
	}))
	w.t.Cleanup(speaker.Close)
	go func() {
		const interval = 100 * time.Millisecond
		for number := uint32(1); speaker.Err() == nil; number++ {
			for layer, size := range []int{500, 25000} {
				data := binary.BigEndian.AppendUint32(make([]byte, size), number)
				if !wantKey[layer].Swap(false) {
					data[0] = 1
				}
				_ = speaker.WriteFrame(protocol.Camera, protocol.Layer(layer), time.Duration(number)*interval, data) // fails between two relays
			}
			time.Sleep(interval)
		}
	}()
	w.ok(speaker.TakeFloor(w.t.Context()))
	return speaker
}

func TestACopyThatAThinTrunkHasStarvedIsNotCounted(t *testing.T) {
	for name, stops := range map[string]bool{"live": false, "stopped": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relaytest.Virtual(t, func(t *testing.T) {
				w := &taping{world: &world{relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}, relaytest.Region{Name: "west", Relays: 1}), t}}
				w.Amend(func(f *config.File) { f.Trunks[0].Cap = new(units.Mbps) })
				w.StartAll()
				w.speakRichly("east-1")
				w.api("east-1", "PUT /recording", "", http.StatusNoContent)
				time.Sleep(30 * time.Second)
				if stops {
					w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
					time.Sleep(3 * time.Second)
					if holders := w.list("east-1").Recordings[0].Holders; slices.Contains(holders, "west-1") {
						t.Errorf("its holders are %v", holders)
					}
				} else if thin := w.Relays["east-1"].Recordings().Custody().Thin; thin != "" {
					t.Errorf("with two copies in the east, %s", thin)
				}
				w.Crash("east-2")
				time.Sleep(3 * time.Second)
				if w.Relays["east-1"].Recordings().Custody().Thin == "" {
					t.Error("with one copy of the best layer, nothing is at risk")
				}
			})
		})
	}
}
