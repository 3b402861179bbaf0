package cascade

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A trunk that has to shed takes its sources in the order of their lots, and bars those from the first that does
// not fit. They go round it if they can. Every trunk has the same order, so where a source goes depends only on those
// ahead of it, and no two can chase each other. The gateway remembers what it has barred, and lets back only what fits.
const (
	// Sources are let back within returnShare of the least room that there has been for a hold. The hold doubles
	// each time that it proves too short, and halves with each calmSpan.
	returnShare         = 0.9
	firstHold, lastHold = 4 * time.Second, 32 * time.Second
	calmSpan            = time.Minute
	// Higher layers are barred a step at a time, so that a detour can show its limit before it has them all.
	leastStep = 16 * units.Mbps
	stepShare = 0.25
	stepGap   = 2 * tick
)

// room is what a gateway knows of the sources that its way of a trunk has no room for.
type room struct {
	barred map[media.SourceKey]demand
	away   units.Rate // what those that have left would take
	short  bool       // a layer has been shed since the last look
	stepAt mono.Time  // when the bars last rose

	hold       time.Duration
	holdSince  mono.Time  // since when there has been room for more, or zero
	least      units.Rate // in that time
	returnedAt mono.Time
}

// load is what one source asks of a trunk.
type load struct {
	lot           mesh.Lot
	meeting       uint16
	base          units.Rate
	full          units.Rate // without the floor
	activeSpeaker units.Rate // more with it
}

// lotOf keeps a meeting's sources together, so that few meetings need room for a speaker on two ways.
func lotOf(key media.SourceKey) mesh.Lot {
	const spread = 0x9e3779b9 // Fibonacci hashing
	return max(1, mesh.Lot(key.Meeting)<<16|mesh.Lot(uint32(key.ID)*spread>>16))
}

// load leaves out the layers that are shed further up.
func (s *source) load(d demand) load {
	rate := func(layers media.LayerSet) (sum units.Rate) {
		for layer, rate := range s.entry.Rates {
			if (layers &^ s.withheld).Has(protocol.Layer(layer)) {
				sum += rate
			}
		}
		return sum
	}
	full := rate(d.carried(false))
	return load{lotOf(s.key), s.key.Meeting, min(full, rate(media.Only(protocol.Low))), full, rate(d.carried(true)) - full}
}

// accumulate sorts loads by lot, and makes each the sum of itself and those ahead. Each meeting gets room for one
// speaker, whoever that is, so that a new one need not move.
func accumulate(loads []load) {
	slices.SortStableFunc(loads, func(a, b load) int { return cmp.Compare(b.lot, a.lot) })
	var last load
	for i := range loads {
		l := &loads[i]
		if l.meeting != last.meeting {
			last.activeSpeaker = 0
		}
		l.activeSpeaker = max(l.activeSpeaker, last.activeSpeaker)
		l.base, l.full = last.base+l.base, last.full+l.full+l.activeSpeaker-last.activeSpeaker
		last = *l
	}
}

// barsFor returns the lowest bars that leave no more of the accumulated loads than fits.
func barsFor(loads []load, fullRoom, baseRoom units.Rate) (bars mesh.Bars) {
	if i := slices.IndexFunc(loads, func(l load) bool { return l.base > baseRoom }); i >= 0 {
		bars.Base = loads[i].lot
	}
	if i := slices.IndexFunc(loads, func(l load) bool { return l.full > fullRoom }); i >= 0 {
		bars.Full = loads[i].lot
		if i == 0 || loads[i-1].full == 0 {
			bars.Full = mesh.TopLot
		}
	}
	return mesh.Bars{Full: max(bars.Full, bars.Base), Base: bars.Base}
}

// loads accumulates what a trunk is asked for, and would be but for its bars. Of a source that it has never carried, it
// takes the far side to want a tile and a speaker.
func (fw *forwarder) loads(now mono.Time, to *neighbour) (loads []load) {
	r, bar := &to.room, to.Bars().Full
	known := r.barred
	r.barred, r.away = map[media.SourceKey]demand{}, 0
	for key, s := range fw.sources.All() {
		if s.entry == nil || s.entry.state != live {
			continue
		}
		var d demand
		b := s.branch(to)
		if b != nil && s.parent != to {
			d = b.demand
		}
		if lotOf(key) <= bar {
			d = d.plus(known[key])
			if d != (demand{}) {
				r.barred[key] = d
				fw.follow(now, s, s.entry.home)
			} else if s.entry.meeting.wanting(s.entry.home.Region).has(to) {
				d = demand{layers: media.Only(protocol.Low), activeSpeaker: media.Only(protocol.High)}
			}
		}
		if d == (demand{}) {
			continue
		}
		l := s.load(d)
		loads = append(loads, l)
		if b == nil {
			r.away += max(l.full, 1)
		}
	}
	accumulate(loads)
	return loads
}

// tendBars raises a trunk's bars as soon as it sheds, and lowers them when it has had room for a while.
func (fw *forwarder) tendBars(now mono.Time, to *neighbour) {
	r, bars, room := &to.room, to.Bars(), cmp.Or(to.Link.Room(), units.Unlimited)
	short, fullRoom := r.short && room != units.Unlimited, room
	if to.Link.Flooded() { // whatever stays would lose packets until the limit is known, and then wait behind their repair
		short, fullRoom = true, 0
	}
	r.short = false
	if !short && bars == (mesh.Bars{}) {
		r.barred, r.away = nil, 0
		return
	}
	loads := fw.loads(now, to)
	fits := barsFor(loads, max(fullRoom, stepFrom(loads, bars.Full)), room)
	if raised := (mesh.Bars{Full: max(bars.Full, fits.Full), Base: max(bars.Base, fits.Base)}); short && raised != bars {
		if now.Sub(r.stepAt) >= stepGap {
			r.rise(now)
			to.SetBars(raised)
		}
		return
	}
	if r.holdSince == 0 {
		r.holdSince, r.least = now, room
	}
	r.least = min(r.least, room)
	fits = barsFor(loads, r.least.Times(returnShare), r.least.Times(returnShare))
	switch lowered := (mesh.Bars{Full: min(bars.Full, fits.Full), Base: min(bars.Base, fits.Base)}); {
	case lowered == bars:
		r.holdSince = 0
	case now.Sub(r.holdSince) >= max(r.hold, firstHold):
		r.holdSince, r.returnedAt = 0, now
		to.SetBars(lowered)
	}
}

func (r *room) rise(now mono.Time) {
	if r.returnedAt > r.stepAt {
		r.hold = min(2*max(r.hold, firstHold), lastHold) >> min(now.Sub(r.returnedAt)/calmSpan, 8)
	}
	r.stepAt, r.holdSince = now, 0
}

// stepFrom is the least that one step may leave of the loads above a bar.
func stepFrom(loads []load, bar mesh.Lot) units.Rate {
	var welcome units.Rate
	for _, l := range loads {
		if l.lot > bar {
			welcome = l.full
		}
	}
	return welcome - max(leastStep, welcome.Times(stepShare))
}
