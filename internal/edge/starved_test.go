package edge

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// offer is a packet of media as it enters an access link.
type offer struct {
	streamID
	at         mono.Time
	overflowed bool
}

type span struct{ from, to mono.Time }

// wanted is a stretch in which a viewer asks for a source.
type wanted struct {
	source protocol.SourceID
	span
}

// brokenSecond holds base_last against the seconds that begin at every 10 ms, and describes the first that breaks it.
// What leaves before a stall cannot foresee it, so a second that ends in over mostStalled of one may lack a source.
func (v *viewer) brokenSecond(from mono.Time, wants []wanted, stalls []span) string {
	const keyframeWait, mostStalled = 1500 * ms, 700 * ms
	index := func(at mono.Time) int {
		i, _ := slices.BinarySearchFunc(v.offers, at, func(o offer, at mono.Time) int { return int(o.at - at) })
		return i
	}
	for ; from.Add(time.Second) <= v.now; from = from.Add(10 * ms) {
		var higher, base, overflowed int
		var sources uint64
		for _, o := range v.offers[index(from):index(from.Add(time.Second))] {
			sources |= 1 << o.source
			if o.layer != protocol.Low {
				higher++
			} else if base++; o.overflowed {
				overflowed++
			}
		}
		if higher == 0 {
			continue
		}
		at := time.Duration(from) - time.Hour
		if overflowed > max(3, base/50) {
			return fmt.Sprintf("from %v, %d of %d base packets overflowed beside %d higher ones", at, overflowed, base, higher)
		}
		end := from.Add(time.Second)
		if slices.ContainsFunc(stalls, func(s span) bool { return end.Sub(s.from) > mostStalled && s.to >= end }) {
			continue
		}
		for _, w := range wants {
			if from.Sub(w.from) > keyframeWait && end <= w.to && sources&(1<<w.source) == 0 {
				return fmt.Sprintf("from %v, it got %d packets of higher layers and nothing of source %d", at, higher, w.source)
			}
		}
	}
	return ""
}

func TestStallsNeverPutHigherLayersBeforeBaseLayers(t *testing.T) {
	for _, c := range []struct {
		name  string
		shape netem.Shape
		tiles int
		layer protocol.Layer
	}{
		{"office", netem.Shape{}, 8, protocol.Low},
		{"room", netem.Shape{}, 4, protocol.Medium},
		{"home", netem.Shape{Capacity: 25 * units.Mbps, Queue: 50 * ms, Delay: 12 * ms, Jitter: 2 * ms, Loss: 0.003}, 8, protocol.Low},
		{"slow home", netem.Shape{Capacity: 6 * units.Mbps, Queue: 50 * ms, Delay: 12 * ms}, 8, protocol.Low},
		{"phone", netem.Shape{Capacity: 1400 * units.Kbps, Queue: 150 * ms, Delay: 30 * ms, Jitter: 5 * ms, Loss: 0.01}, 3, protocol.Low},
	} {
		for _, longest := range []time.Duration{700 * ms, 2500 * ms} {
			t.Run(fmt.Sprint(c.name, " ", longest), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(7) {
					if broken := stallAtRandom(t, seed, longest, c.shape, c.tiles, c.layer); broken != "" {
						t.Errorf("seed %d: %s", seed, broken)
					}
				}
			})
		}
	}
}

// stallAtRandom has a viewer change its stage every 3 s, on a shard that runs for a few moments between stalls.
func stallAtRandom(t *testing.T, seed uint64, longest time.Duration, shape netem.Shape, tiles int, layer protocol.Layer) string {
	w, random := newWorld(t), rand.New(rand.NewPCG(seed, 1))
	w.keptFor = feed.FrameSpan
	w.addCameras(tiles + 2)
	w.governor = new(shedding.Governor)
	w.shard.SetBusy(seed%4 != 0)
	w.run(1500 * ms)
	v, start := w.addViewer(viewerSession(tiles+1), shape), w.now
	var wants []wanted
	var stalls []span
	var shown []protocol.Tile
	for id := range protocol.SourceID(tiles) {
		shown, wants = append(shown, protocol.Tile{Source: id + 3, Layer: layer}), append(wants, wanted{id + 3, span{start, mono.Never}})
	}
	for turn := range uint64(5) {
		stage, next := protocol.SourceID(turn%2+1), w.now.Add(3*time.Second)
		v.client.SetView(w.now, protocol.View{Version: turn + 1, Stage: &protocol.Tile{Source: stage, Layer: protocol.High}, Tiles: shown})
		from := w.now
		for w.now < next {
			if turn > 0 || seed%2 == 0 {
				w.stalled = w.now.Add(time.Duration(random.Int64N(int64(longest))))
				stalls = append(stalls, span{w.now.Add(-ms), w.stalled})
			}
			w.run(max(0, w.stalled.Sub(w.now)) + ms<<random.IntN(2+int(seed%7)))
		}
		wants = append(wants, wanted{stage, span{from, w.now}})
	}
	return v.brokenSecond(start.Add(time.Second), wants, stalls)
}
