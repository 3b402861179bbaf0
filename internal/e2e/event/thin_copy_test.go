package event

import (
	"encoding/binary"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/units"
	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// speakRichly sends a layer of 40 kbps, and one of some Mbps.
func (w *world) speakRichly(relay string, mbps int) *client.Client {
	var wantKey [protocol.High + 1]atomic.Bool
	speaker := must(relaytest.Join(relaytest.Context(w.t), client.Config{
		Relays: []string{w.URL(relay)}, Token: w.Token("ada", token.Speaker), Tracks: []client.Track{{Layers: 2}},
		OnKeyframeRequest: func(_ protocol.Kind, layer protocol.Layer) { wantKey[layer].Store(true) },
	}))
	w.t.Cleanup(speaker.Close)
	go func() {
		const interval = 100 * time.Millisecond
		for number := uint32(1); speaker.Err() == nil; number++ {
			for layer, size := range []int{500, 12500 * mbps} {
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

func recordOverAThinTrunk(t *testing.T, relay string) *taping {
	w := &taping{world: &world{relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 2}, relaytest.Region{Name: "west", Relays: 1}), t}}
	w.Amend(func(f *config.File) { f.Trunks[0].Cap = new(units.Mbps) })
	w.startLed()
	w.ada = &person{Client: w.speakRichly(relay, 2)}
	w.api(relay, "PUT /recording", "", http.StatusNoContent)
	time.Sleep(30 * time.Second)
	return w
}

// namesWhatIsPoor wants each window of recordOverAThinTrunk to have half of its best layer, or else to be missing.
func (w *taping) namesWhatIsPoor(relay string) {
	got := w.list(relay).Recordings[0]
	w.id = got.ID
	for window := 1; window < 15; window++ {
		piece, _ := os.ReadFile(w.pieceOn(got.Holders[0], window)) // or it is missing
		if got.State != recording.Incomplete || len(piece) < 250_000 && !recording.WindowsOf(got.Missing).Has(window) {
			w.t.Fatalf("it lists %+v, and piece %d has %d bytes", got, window, len(piece))
		}
	}
}

func loseTheOnlyGoodHolder(t *testing.T, withItsDisk bool) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := recordOverAThinTrunk(t, "west-1")
		w.api("west-1", "DELETE /recording", "", http.StatusNoContent)
		w.ada.Close()
		time.Sleep(3 * time.Second)
		w.Crash("west-1")
		if withItsDisk {
			for _, relay := range []string{"east-1", "east-2"} {
				w.Crash(relay)
				w.Restart(relay)
			}
			w.wipe("west-1")
		}
		time.Sleep(90 * time.Second)
		w.namesWhatIsPoor("east-1")
		if withItsDisk {
			return
		}
		w.Restart("west-1")
		time.Sleep(20 * time.Second)
		if got := w.list("east-1").Recordings[0]; got.Bytes < 7e6 || got.Missing != nil {
			t.Errorf("it lists %+v", got)
		}
	})
}

func TestAStarvedCopyIsNotReadyWhileTheGoodOneIsAway(t *testing.T) { loseTheOnlyGoodHolder(t, false) }

func TestAStarvedCopyIsNotReadyOnceTheGoodOneIsLost(t *testing.T) {
	loseTheOnlyGoodHolder(t, true)
}

func TestACopyThatAThinTrunkHasStarvedIsNotCounted(t *testing.T) {
	t.Parallel()
	for name, stops := range map[string]bool{"live": false, "stopped": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relaytest.Virtual(t, func(t *testing.T) {
				w := recordOverAThinTrunk(t, "east-1")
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

func TestAHolderThatLacksNothingIsReadyBeforeTheOthersHaveCopiedIt(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := recordOverAThinTrunk(t, "west-1")
		w.api("west-1", "DELETE /recording", "", http.StatusNoContent)
		time.Sleep(time.Second)
		w.wipe("east-1", "east-2")
		time.Sleep(5 * time.Second)
		w.Crash("west-1")
		w.Restart("west-1")
		time.Sleep(10 * time.Second)
		if w.Relays["west-1"].Recordings().Custody().Behind {
			t.Error("it is still fetching recordings")
		}
	})
}

func TestACopyIsMadeOverATrunkThatTakesMinutesForAFewPieces(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		w := &taping{world: &world{relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}, relaytest.Region{Name: "west", Relays: 1}), t}}
		speaker := w.speakRichly("east-1", 8)
		w.api("east-1", "PUT /recording", "", http.StatusNoContent)
		time.Sleep(9 * time.Second)
		w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
		speaker.Close()
		w.id = w.list("east-1").Recordings[0].ID
		w.Amend(func(f *config.File) { f.Trunks[0].Cap = new(units.Mbps) })
		w.keepFor(0)
		w.wipe("west-1")
		time.Sleep(3 * time.Minute)
		if has, all := w.piecesOn("west-1"), w.piecesOn("east-1"); has != all {
			t.Errorf("it has %d of %d pieces", has, all)
		}
	})
}

// risks has what the relays say of their recordings, at each of some seconds.
func (w *taping) risks(seconds int) (said []string) {
	for range seconds {
		all := ""
		for _, relay := range w.Relays {
			all += relay.Recordings().Custody().Thin
		}
		said = append(said, all)
		time.Sleep(time.Second)
	}
	return said
}

func TestARecordingWithTwoWholeCopiesBeforeAThinTrunkIsNotAtRisk(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		if risk := slices.Max(recordOverAThinTrunk(t, "east-1").risks(70)); risk != "" {
			t.Error(risk)
		}
	})
}

func TestARecordingIsAtRiskWhileEachSideOfAThinTrunkHasItsOwnSpeaker(t *testing.T) {
	t.Parallel()
	for name, stops := range map[string]bool{"live": false, "stopped": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relaytest.Virtual(t, func(t *testing.T) {
				w := recordOverAThinTrunk(t, "east-1")
				w.ada.Close()
				speaker := w.speakRichly("west-1", 2)
				time.Sleep(16 * time.Second)
				speaker.Close()
				if stops {
					w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
				}
				for second, risk := range w.risks(15) { // its 4 MB take over 30 s to cross
					if !strings.Contains(risk, "widen its trunk") {
						t.Fatalf("after %d s the relays say %q", second, risk)
					}
				}
				time.Sleep(4 * time.Minute)
				if risk, got := w.risks(1)[0], w.list("east-1").Recordings[0]; risk != "" || got.Missing != nil {
					t.Errorf("in the end it lists %+v, and the relays say %q", got, risk)
				}
			})
		})
	}
}
