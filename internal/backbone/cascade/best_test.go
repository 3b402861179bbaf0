package cascade_test

import (
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/protocol"
)

var topologies = flag.Int("topologies", 4, "how many TestRoutesComeNearTheBestAssignment tries")

// What a scripted source's layers take of a trunk's capacity, with headers and the margin within which a layer starts.
const (
	baseNeed = 298 * units.Kbps
	highNeed = 6 * baseNeed
)

// puzzle is a network, and who watches whom. Regions are letters, and a way of a trunk is two of them.
type puzzle struct {
	trunks   []string
	capacity map[string]units.Rate // by way
	watchers []watcher
}

type watcher struct {
	source   protocol.SourceID
	from, at byte
}

// newPuzzle makes a ring of 4 to 6 regions with up to two chords, and 8 sources, most of them in one region.
func newPuzzle(seed uint64) (p puzzle, regions int) {
	random := rand.New(rand.NewPCG(seed, 0))
	regions, p.capacity = 4+random.IntN(3), map[string]units.Rate{}
	region := func(number int) byte { return 'a' + byte(number%regions) }
	for i := range regions + 2 {
		a, b := region(i), region(i+1)
		if i >= regions {
			b = region(random.IntN(regions))
		}
		if way := string([]byte{a, b}); a != b && p.capacity[way] == 0 {
			rate := units.Rate(1500+random.IntN(7000)) * units.Kbps
			p.trunks, p.capacity[way], p.capacity[string([]byte{b, a})] = append(p.trunks, way), rate, rate
		}
	}
	for id := range protocol.SourceID(8) {
		home := max(0, random.IntN(3*regions)-2*regions)
		for _, step := range random.Perm(regions - 1)[:1+id%2] {
			p.watchers = append(p.watchers, watcher{id + 1, region(home), region(home + 1 + step)})
		}
	}
	return p, regions
}

// paths returns every way of going on from a path to a region.
func (p puzzle) paths(path []byte, to byte) (all [][]byte) {
	last := path[len(path)-1]
	if last == to {
		return [][]byte{path}
	}
	for _, way := range slices.Sorted(maps.Keys(p.capacity)) {
		if way[0] == last && !slices.Contains(path, way[1]) {
			all = append(all, p.paths(append(slices.Clip(path), way[1]), to)...)
		}
	}
	slices.SortStableFunc(all, func(a, b []byte) int { return len(a) - len(b) })
	return all
}

// best searches all assignments of paths and layers for the most base layers, and then the most high ones.
func (p puzzle) best() (bases, highs int) {
	const regions, baseWorth = 6, 100
	var room [regions][regions]units.Rate
	var taken [9][regions][regions]units.Rate // by source
	for way, rate := range p.capacity {
		room[way[0]-'a'][way[1]-'a'] = rate
	}
	var paths [][][]byte
	for _, w := range p.watchers {
		paths = append(paths, p.paths([]byte{w.from}, w.at))
	}
	best, tried := 0, map[any]int{}
	var try func(i, worth int)
	try = func(i, worth int) {
		if best = max(best, worth); worth+(len(p.watchers)-i)*(baseWorth+1) <= best {
			return
		}
		mine := &taken[p.watchers[i].source]
		state := [...]any{i, room, *mine}
		if known, ok := tried[state]; ok && known >= worth {
			return
		}
		tried[state] = worth
		for high := 1; high >= 0; high-- {
			for _, path := range paths[i] {
				roomBefore, mineBefore, fits := room, *mine, true
				for step := range len(path) - 1 {
					a, b := path[step]-'a', path[step+1]-'a'
					more := max(0, baseNeed+units.Rate(high)*highNeed-mine[a][b])
					room[a][b], mine[a][b] = room[a][b]-more, mine[a][b]+more
					fits = fits && room[a][b] >= 0
				}
				if fits {
					try(i+1, worth+baseWorth+high)
				}
				room, *mine = roomBefore, mineBefore
			}
		}
		try(i+1, worth)
	}
	try(0, 0)
	return best / baseWorth, best % baseWorth
}

func TestRoutesComeNearTheBestAssignment(t *testing.T) {
	var bases, highs, bestBases, bestHighs, moved int
	for seed := range uint64(*topologies) {
		p, regions := newPuzzle(seed)
		w := newWorld(t, slices.Repeat([]int{1}, regions), p.trunks...)
		at := func(region byte) *relay { return w.relays[string([]byte{region, '0'})] }
		for _, trunk := range p.trunks {
			w.shape(trunk, p.capacity[trunk], 0)
		}
		for i, watcher := range p.watchers {
			if i == 0 || p.watchers[i-1].source != watcher.source {
				at(watcher.from).publish(watcher.source, 1)
			}
			at(watcher.at).wantHigh(watcher.source)
		}
		w.run(20 * time.Second)
		counts := map[protocol.SourceID]int{}
		moved += at(p.watchers[0].at).moves(10*time.Second, counts)
		var base, high int
		for _, watcher := range p.watchers {
			if withheld := at(watcher.at).sources[watcher.source].Withheld; withheld == 0 {
				base, high = base+1, high+1
			} else if !withheld.Has(protocol.Low) {
				base++
			}
		}
		bestBase, bestHigh := p.best()
		t.Logf("seed %d: %d of %d base layers, %d of %d high ones; late moves %v", seed, base, bestBase, high, bestHigh, counts)
		bases, highs, bestBases, bestHighs = bases+base, highs+high, bestBases+bestBase, bestHighs+bestHigh
	}
	t.Logf("%d of %d base layers, %d of %d high ones, %d late moves", bases, bestBases, highs, bestHighs, moved)
	if bases < bestBases || 5*highs < 4*bestHighs {
		t.Error("that is less than every base layer and four fifths of the high ones")
	}
}
