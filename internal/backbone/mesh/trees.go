package mesh

import (
	"math"
	"slices"
	"time"

	"trunkline/internal/base/inspect"
)

// A Lot is a source's place in the one order in which all trunks take sources: the highest first. It is never zero.
type Lot uint32

// TopLot is the highest.
const TopLot Lot = math.MaxUint32

// Bars says which sources one way of a trunk has no room for. Zero bars none, and Full is never below Base.
type Bars struct {
	Full Lot // those up to here would have their layers lowered; TopLot if no speaker would fit at all
	Base Lot // those up to here would be shed
}

// toll is what the way costs a source beyond the usual.
func (b Bars) toll(key treeKey) (toll time.Duration) {
	if key.lot <= b.Base {
		toll += shedCost
	}
	if key.lot <= b.Full {
		toll += loweredCost
	}
	if key.speaks && b.Full == TopLot {
		toll += speakerCost
	}
	return toll
}

// Bypassed reports whether the link is on a trunk that the cluster file has a way round.
func (p *Peer) Bypassed() bool { return p.OnTrunk() && p.trunk.cost.bypassed }

// Bars are those of a trunk's link, or of the link before it.
func (p *Peer) Bars() Bars { return p.trunk.cost.bars }

// SetBars has them advertised at the next Settle.
func (p *Peer) SetBars(bars Bars) {
	switch none := (Bars{}); {
	case p.Bars() == none && bars != none:
		p.mesh.config.Log.Info("trunk is short of room, so sources go round it", "peer", p.Name)
	case p.Bars() != none && bars == none:
		p.mesh.config.Log.Info("trunk has room again", "peer", p.Name)
	}
	if bars != p.Bars() {
		p.trunk.cost.bars, p.mesh.changed = bars, true
	}
}

// Tree is the routes of the sources that the same trunks bar. It follows from the adverts alone, so all relays
// agree on it with no word about any source. Nil is the usual routes. It is good until RoutesChanged.
type Tree struct {
	key     treeKey
	towards atlas // the paths by which sources come here
	ways    map[*Peer]RegionSet
}

type treeKey struct {
	lot    Lot // the lowest bar that is not below the sources' own
	speaks bool
}

// Tree returns the routes of a source.
func (rt *router) Tree(lot Lot, speaks bool) *Tree {
	r := &rt.routes
	i, _ := slices.BinarySearch(r.bars, lot)
	if i == len(r.bars) {
		return nil
	}
	key := treeKey{r.bars[i], speaks && slices.Contains(r.bars, TopLot)}
	if r.trees[key] == nil {
		along := func(end func(passage) *trunkEnd) atlas {
			return rt.search(func(p passage) time.Duration { return usualToll(p) + end(p).bars.toll(key) }, nil)
		}
		if r.trees == nil {
			r.trees = map[treeKey]*Tree{}
		}
		onwards := along(func(p passage) *trunkEnd { return p.out })
		r.trees[key] = &Tree{key, along(func(p passage) *trunkEnd { return p.back }), rt.waysOf(&onwards)}
	}
	return r.trees[key]
}

// Troubled reports whether a tree may be leaving a trunk that will not make up for what it has lost or shed.
func (rt *router) Troubled(tree *Tree) bool { return tree != nil || rt.routes.lossy }

// Parent is NextHop in a tree.
func (rt *router) Parent(tree *Tree, home *Relay) *Peer { return rt.nextHop(rt.towards(tree), home) }

func (rt *router) towards(tree *Tree) *atlas {
	if tree == nil {
		return &rt.routes.paths
	}
	return &tree.towards
}

// RoundTrip is at least how long a demand takes to reach a home in a tree, and its media to come back. It is zero with no path.
func (rt *router) RoundTrip(tree *Tree, home *Relay) time.Duration {
	if path := rt.towards(tree).to(home); path != nil {
		return path.roundTrip
	}
	return 0
}

// Ways is Peer.Ways in a tree.
func (t *Tree) Ways(peer *Peer) Tickets {
	if t == nil {
		return peer.Ways
	}
	return Tickets{t.ways[peer], peer.Ways.Relays}
}

// Cause says why some trees or all go round this way of a trunk, as far as this end knows.
func (p *Peer) Cause() inspect.Cause {
	if record := p.mesh.records.Get(recordKey{kindAdvert, p.mesh.self}); record != nil && p.Bypassed() {
		for _, end := range record.advert.ends {
			if end.far == p.Relay {
				return passage{out: &trunkEnd{}, back: &end}.cause(&Tree{key: treeKey{lot: 1}})
			}
		}
	}
	return ""
}

// Avoids says why a tree does not bring a source here along the least delay. It is nil if it does.
func (rt *router) Avoids(tree *Tree, home *Relay) *inspect.Avoided {
	shortest := rt.search(func(passage) time.Duration { return 0 }, func(p passage) *inspect.Avoided {
		if cause := p.cause(tree); cause != "" {
			return &inspect.Avoided{From: rt.RegionName(p.to.Region), To: rt.RegionName(p.from.Region), Cause: cause}
		}
		return nil
	})
	if best, is := shortest.to(home), rt.towards(tree).to(home); best != nil && is != nil && (best.exit != is.exit || best.delay != is.delay) {
		return best.trouble
	}
	return nil
}

// cause is about what comes here over the trunk.
func (p passage) cause(tree *Tree) inspect.Cause {
	switch {
	case p.refused:
		return inspect.NoTransit
	case p.out.lossy || p.back.lossy:
		return inspect.Lossy
	case max(p.out.delay, p.back.delay) >= flapCost:
		return inspect.Unsteady
	case tree != nil && tree.key.lot <= p.back.bars.Full:
		return inspect.NoRoom
	case max(p.out.price, p.back.price) > 0:
		return inspect.Costly
	}
	return ""
}
