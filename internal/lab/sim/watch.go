package sim

import (
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/wire"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/sys/mono"
)

const (
	// The audit of links runs auditEvery, and stays that far behind the clients' facts.
	auditEvery = 200 * time.Millisecond
	// healing is how long two links of a trunk have to learn of each other, once the network lets them.
	healing = time.Second
)

// watch sees every packet between relays. It reads only what is in the clear.
type watch struct {
	*world
	auditor   *linkaudit.Auditor // nil before and after the run
	crossings []linkaudit.Crossing
	carriers  [][]carrier // by trunk, the latest last
	eras      []era
	underWay  []linkaudit.Crossing    // media, and some that has arrived
	visits    map[visit]uint64        // the relays that have had it, by their order in the region
	greeted   map[[2]uint16]mono.Time // by sender and receiver, when the first packet of the sender's process arrives
}

// carrier is a link that has carried media across a trunk.
type carrier struct {
	ends [2]uint16 // the lower first
	last mono.Time
}

// visit is a packet's stay in one region.
type visit struct {
	media.Header
	region int
}

// era is a time in which the network stays the same.
type era struct {
	from  mono.Time
	parts []int // by relay; those that can reach each other have the same
}

func newWatch(w *world) *watch {
	return &watch{world: w, carriers: make([][]carrier, len(w.scenario.Trunks)), visits: map[visit]uint64{}, greeted: map[[2]uint16]mono.Time{}}
}

func (w *watch) begin() {
	w.auditor = linkaudit.New(w.scenario, w.now)
	w.networkChanged()
	w.catchUp()
}

func (w *watch) catchUp() {
	if w.auditor != nil {
		w.feed(w.now.Add(-auditEvery))
		w.after(auditEvery, w.catchUp)
	}
}

func (w *watch) feed(until mono.Time) {
	w.auditor.SetTimeline(w.timeline)
	w.auditor.Learn(w.crowd.Facts())
	judged := 0
	for ; judged < len(w.crossings) && w.crossings[judged].At < until; judged++ {
		w.auditor.Observe(&w.crossings[judged])
	}
	w.crossings = slices.Delete(w.crossings, 0, judged)
	w.auditor.Advance(until)
}

func (w *watch) finish() linkaudit.Evidence {
	w.feed(w.now)
	w.result.Links = *w.auditor.Finish(w.now)
	w.result.Promises.Merge(w.auditor.Promises())
	evidence := w.auditor.Evidence()
	w.auditor = nil
	return evidence
}

// see takes a packet that enters a trunk, or with -1 a path inside a region.
func (w *watch) see(c *linkaudit.Crossing, trunk int) {
	if c.Class == linkaudit.Media {
		w.checkVisit(c)
	} else if way := [2]uint16{c.From, c.To}; c.Outcome == linkaudit.Delivered && (w.greeted[way] == 0 || c.Arrives < w.greeted[way]) {
		w.greeted[way] = c.Arrives
	}
	if w.auditor == nil {
		return
	}
	if trunk >= 0 || c.Class == linkaudit.Media || c.Outcome == linkaudit.Cut {
		w.crossings = append(w.crossings, *c)
	}
	if trunk >= 0 && c.Class == linkaudit.Media && c.Outcome != linkaudit.Cut {
		w.hosts[c.From].trunkBytes += int64(c.Bytes)
		w.hosts[c.To].trunkBytes += int64(c.Bytes)
		if !w.hosts[c.From].draining() && !w.hosts[c.To].draining() { // a handover overlaps two links on purpose
			w.checkCarrier(&w.carriers[trunk], [2]uint16{min(c.From, c.To), max(c.From, c.To)})
		}
	}
}

// checkVisit finds a packet that is sent to a region or relay which it has been in, or been sent to. It forgets
// nothing, and excuses neither a fault nor a loss. Only a copy for a dead process of the same region does not count: it arrives where
// none runs, or at one that its sender had not heard from, and so shared no key with.
func (w *watch) checkVisit(c *linkaudit.Crossing) {
	packet, from, to, bit := c.Header, w.hosts[c.From], w.hosts[c.To], (*host).bit
	w.result.Promises[EntersOnce].Checked++
	w.visits[visit{packet, from.Region}] |= bit(from)
	there := visit{packet, to.Region}
	if had := w.visits[there]; had&bit(to) != 0 || had != 0 && from.Region != to.Region {
		w.violate(EntersOnce, "%s sent %s source %d.%d %v #%d, which has been there", from.Name, to.Name, packet.Source.ID, packet.Incarnation, packet.Layer, packet.Seq)
	}
	if greeted := w.greeted[[2]uint16{c.To, c.From}]; from.Region != to.Region {
		w.visits[there] |= bit(to)
	} else if greeted != 0 && greeted <= w.now {
		w.visits[there] |= bit(to)
		for len(w.underWay) > 0 && w.underWay[0].Arrives < w.now {
			w.underWay = w.underWay[1:]
		}
		w.underWay = append(w.underWay, *c)
	}
}

// died takes back the visits that are still on their way to a relay.
func (w *watch) died(h *host) {
	maps.DeleteFunc(w.greeted, func(way [2]uint16, _ mono.Time) bool { return int(way[0]) == h.index })
	for _, c := range w.underWay {
		if int(c.To) == h.index && c.Arrives >= w.now {
			w.visits[visit{c.Header, h.Region}] &^= h.bit()
		}
	}
}

// bit is its own in its region. The relays that events add take the remaining ones in turn.
func (h *host) bit() uint64 {
	listed := h.layout.Regions[h.Region].Relays
	rank := h.index - h.byID[listed[0].ID].index
	if rank >= wire.MaxRelaysPerRegion {
		rank = len(listed) + (rank-len(listed))%(wire.MaxRelaysPerRegion-len(listed))
	}
	return 1 << rank
}

// draining lasts until the far ends of its trunks have had the time to hear of its exit.
func (h *host) draining() bool {
	return h.process != nil && h.process.drainingSince != 0 || h.now.Sub(h.drainedAt) < healing
}

// checkCarrier finds two links that are active together: one carries media, then another, and then
// the first again, too soon for the trunk to have changed hands twice.
func (w *watch) checkCarrier(carriers *[]carrier, ends [2]uint16) {
	const twoHandovers = 100 * time.Millisecond
	w.result.Promises[OneLink].Checked++
	if i := slices.IndexFunc(*carriers, func(c carrier) bool { return c.ends == ends }); i >= 0 {
		for _, other := range (*carriers)[i+1:] {
			if w.now.Sub((*carriers)[i].last) < twoHandovers && !w.apart(ends, other.ends) {
				name := func(ends [2]uint16) string { return w.hosts[ends[0]].Name + "=" + w.hosts[ends[1]].Name }
				w.violate(OneLink, "both %s and %s carry media", name(ends), name(other.ends))
			}
		}
		*carriers = slices.Delete(*carriers, i, i+1)
	}
	*carriers = append(*carriers, carrier{ends, w.now})
}

// apart reports whether the network has lately kept the ends of two links from reaching each other.
func (w *watch) apart(a, b [2]uint16) bool {
	for _, era := range slices.Backward(w.eras) {
		if slices.ContainsFunc([]uint16{a[1], b[0], b[1]}, func(end uint16) bool { return era.parts[end] != era.parts[a[0]] }) {
			return true
		}
		if w.now.Sub(era.from) > healing {
			break
		}
	}
	return false
}

// networkChanged starts an era. A relay that is paused or down links no others, and is itself in
// the part of a neighbour: being asleep is no excuse.
func (w *watch) networkChanged() {
	if w.auditor == nil {
		return
	}
	parts := make([]int, len(w.hosts))
	for _, first := range w.hosts {
		if parts[first.index] != 0 || !first.running() {
			continue
		}
		parts[first.index] = first.index + 1
		for queue := []*host{first}; len(queue) > 0; queue = queue[1:] {
			for _, other := range w.hosts {
				if parts[other.index] == 0 && w.network.open(queue[0], other) && w.network.open(other, queue[0]) {
					parts[other.index] = parts[first.index]
					if other.running() {
						queue = append(queue, other)
					}
				}
			}
		}
	}
	w.eras = append(w.eras, era{w.now, parts})
}
