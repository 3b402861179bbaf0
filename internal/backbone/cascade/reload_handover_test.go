package cascade_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
)

// The far gateway drains. At each moment of that handover in turn, this side's gateway reloads a file that lacks a
// neighbour which it still hears.
func TestAReloadDuringAHandoverDoesNotPanic(t *testing.T) {
	var panics []string
	for after := time.Duration(0); after < 600*time.Millisecond; after += 10 * time.Millisecond {
		w := newWorld(t, []int{3, 2}, "ab")
		w.shape("ab", 0, 0)
		w.run(time.Second)
		near, far, removed := w.gateway("a", "b"), w.gateway("b", "a"), w.inland(0)[0]
		far.Mesh.Drain()
		far.advance()
		w.run(after)
		func() {
			defer func() {
				if cause := recover(); cause != nil {
					panics = append(panics, fmt.Sprint(after, " into it: ", cause))
				}
			}()
			w.must(near.Mesh.Reload(w.now, file(strings.Replace("a0 a1 a2 b0 b1", removed.Name, "", 1), "ab"), []cluster.Key{{1}}))
			near.advance()
		}()
	}
	if len(panics) > 0 {
		t.Errorf("the gateway panicked at %d of 60 moments:\n%s", len(panics), strings.Join(panics, "\n"))
	}
}

// Relays reload files that lack any relays, regions and trunks, while others drain, die and start.
func TestAnyReloadAtAnyMomentLeavesAClusterThatRecovers(t *testing.T) {
	const all = "a0 a1 a2 b0 b1 b2 c0 c1"
	names, keys := strings.Fields(all), []cluster.Key{{1}}
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			w := newWorld(t, []int{3, 3, 2}, "ab", "bc", "ac")
			w.relays["a0"].camera(meeting, 2, 1)
			w.relays["c1"].send(feed.Watch{Meeting: meeting, Clients: 1}, feed.Want{Meeting: meeting, Source: 2, Layers: media.AllLayers})
			for range 40 {
				r := w.relays[names[random.IntN(len(names))]]
				switch act := random.IntN(8); {
				case r.down:
					w.start(r.Relay)
				case act == 0:
					r.down, r.dead = true, random.IntN(2) == 0
				case act == 1:
					r.Mesh.Drain()
					r.advance()
				default:
					kept := strings.Join(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name != r.Name && random.IntN(3) == 0 }), " ")
					trunks := slices.DeleteFunc([]string{"ab", "bc", "ac"}, func(trunk string) bool {
						return !strings.Contains(kept, trunk[:1]) || !strings.Contains(kept, trunk[1:]) || random.IntN(8) == 0
					})
					w.must(r.Mesh.Reload(w.now, file(kept, trunks...), keys))
					r.advance()
				}
				w.run(time.Duration(random.IntN(300)) * time.Millisecond)
			}
			for _, name := range names {
				if r := w.relays[name]; r.down || r.Mesh.Draining() {
					r.down = true
					w.run(10 * time.Millisecond)
					w.start(r.Relay)
				} else {
					w.must(r.Mesh.Reload(w.now, &w.layout, keys))
				}
			}
			w.run(5 * time.Second)
			for _, name := range names {
				if company := w.relays[name].Mesh.Company(); company.Relays != len(names) {
					t.Errorf("%s reaches %+v", name, company)
				}
			}
		})
	}
}
