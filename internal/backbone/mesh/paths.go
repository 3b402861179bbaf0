package mesh

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/inspect"
	"trunkline/internal/sys/mono"
)

// stop is an advert's origin in a search for paths.
type stop struct {
	*Relay
	*advert
	reached, done bool
	path
	cost     time.Duration
	exitName string
	passed   uint32 // regions
}

// passage is a trunk in a search: its end that is nearer to this relay, and the other.
type passage struct {
	from, to  *stop
	out, back *trunkEnd
	refused   bool // by the nearer region, which would have to carry transit
}

// delay leaves out what each end of a flapping trunk adds.
func (p passage) delay() time.Duration {
	return (p.out.delay%flapCost+p.back.delay%flapCost)/2 + hopCost
}

// usualToll is what a trunk costs beyond its delay, for all that crosses it either way.
func usualToll(p passage) time.Duration {
	toll := p.out.delay.Truncate(flapCost) + p.back.delay.Truncate(flapCost) + max(p.out.price, p.back.price)
	if p.out.lossy || p.back.lossy {
		toll += lossyCost
	}
	return toll
}

func (s *stop) before(cost time.Duration, exit string) bool {
	return s.reached && cmp.Or(cmp.Compare(s.cost, cost), cmp.Compare(s.exitName, exit)) <= 0
}

// disownedBy reports whether a relay that s counts in its part has lost s. A dead gateway's last advert
// would otherwise lead demand round every trunk whose far end has yet to hear of the death.
func (s *stop) disownedBy(other stop) bool {
	return other.Region == s.Region && s.advert.part.has(other.Relay) && !other.advert.part.has(s.Relay)
}

// findPaths takes stock of the adverts.
func (rt *router) findPaths() {
	r := &rt.routes
	r.due, r.stops, r.bars, r.lossy = mono.Never, nil, nil, false
	for key, record := range rt.records.All() {
		if len(record.advert.ends) == 0 {
			continue
		}
		s := stop{Relay: key.origin, advert: &record.advert, path: path{exit: -1}, passed: 1 << key.origin.Region}
		s.reached = s.Region == rt.self.Region && rt.part.has(s.Relay)
		for i, end := range s.ends {
			if t := rt.trunkTo(end.far.Region); s.reached && s.Relay != rt.self && t != nil && t.chosen == nil {
				t.cost.inherit(&s.ends[i])
			}
			r.bars, r.lossy = append(r.bars, end.bars.Full, end.bars.Base), r.lossy || end.lossy
		}
		r.stops = append(r.stops, s)
	}
	all := slices.Clone(r.stops)
	r.stops = slices.DeleteFunc(r.stops, func(s stop) bool { return !s.reached && slices.ContainsFunc(all, s.disownedBy) })
	slices.SortFunc(r.stops, func(a, b stop) int { return cmp.Compare(a.ID, b.ID) })
	slices.Sort(r.bars)
	r.bars = slices.Compact(r.bars)
	r.paths, r.ifAll = rt.search(usualToll, nil), atlas{}
	if slices.ContainsFunc(r.stops, func(s stop) bool { return s.terminal }) {
		r.ifAll = rt.search(usualToll, func(passage) *inspect.Avoided { return nil })
	}
}

// search is Dijkstra's, over the adverts. Every relay of a part gets the same answer,
// so a source enters a region by one trunk. Equal paths go to the first trunk with the lowest name.
// With explain, it notes each path's trouble, and goes even where transit is refused.
func (rt *router) search(toll func(passage) time.Duration, explain func(passage) *inspect.Avoided) (found atlas) {
	stops := slices.Clone(rt.routes.stops)
	for {
		var from *stop
		for i := range stops {
			if s := &stops[i]; s.reached && !s.done && (from == nil || !from.before(s.cost, s.exitName)) {
				from = s
			}
		}
		if from == nil {
			return found
		}
		from.done = true
		if from.exit >= 0 {
			from.path.part = from.advert.part
			found[from.Region] = append(found[from.Region], from.path)
		}
		for i := range stops {
			from.relax(&stops[i], &rt.roster, toll, explain)
		}
	}
}

func (s *stop) relax(to *stop, roster *roster, toll func(passage) time.Duration, explain func(passage) *inspect.Avoided) {
	way, cost := s.path, s.cost
	if to.Region == s.Region {
		if way.exit < 0 || !s.advert.part.has(to.Relay) || !to.advert.part.has(s.Relay) {
			return
		}
	} else {
		p := passage{s, to, s.endTowards(to), to.endTowards(s), s.terminal && way.exit >= 0}
		if p.out == nil || p.back == nil || s.passed&(1<<to.Region) != 0 || p.refused && explain == nil {
			return
		}
		if explain != nil && way.trouble == nil {
			way.trouble = explain(p)
		}
		// Some nanoseconds that are the same both ways break ties, so that tickets mostly go the way that demand comes.
		cost += p.delay() + toll(p) + time.Duration(roster.namedFrom[s.Region]*roster.namedFrom[to.Region]%499)
		way.delay, way.roundTrip = way.delay+p.delay(), way.roundTrip+p.out.delay+p.back.delay
		if way.exit < 0 {
			way.exit = to.Region
		}
	}
	if name := roster.names[way.exit]; !to.done && !to.before(cost, name) {
		to.reached, to.path, to.cost, to.exitName, to.passed = true, way, cost, name, s.passed|1<<to.Region
	}
}

func (s *stop) endTowards(other *stop) *trunkEnd {
	for i, end := range s.ends {
		if end.far.Region == other.Region && end.farPart.has(other.Relay) {
			return &s.ends[i]
		}
	}
	return nil
}
