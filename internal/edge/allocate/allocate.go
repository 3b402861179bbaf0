// Package allocate divides a viewer's budgets among the pictures of its view. It has only pure functions, and no state.
//
// Layers chooses each picture's layer and frame rate, a few times a second. The relay's CPU comes first, then the viewer's
// part of a shared access link, and then its own bandwidth estimate. Under each, every base layer goes before any higher one.
// Priority then says which frame goes first where they compete.
package allocate

import (
	"cmp"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/congestion/sharedlink"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/edge/switching"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// Freeze is how long a picture stands still before people notice.
	Freeze = 200 * time.Millisecond
	// A layer that is to be lowered plays on, with what the others leave, while all of them together
	// are within overlapRoom times the budget. Its successor may be a second away, at the keyframe gate.
	overlapRoom = 1.3
	// One that the relay has no CPU for plays on for unaffordedFor at most, which covers that gate.
	unaffordedFor = 1400 * time.Millisecond
	// Keyframes are rare in a layer that has had none for rareKeys.
	rareKeys = 3 * time.Second
)

// Budget is what one viewer may use.
type Budget struct {
	Link    congestion.Budget
	Sound   units.Rate // which comes first
	Limited units.Rate // the pacing rate of an access link that has shown a limit, or zero
	// On a Shared link the viewer gets only the layers whose Level is below Levels.
	Shared bool
	Levels int

	CPU          shedding.Budget
	DropsViewers bool      // the relay has no CPU for some viewers at all
	HigherAt     mono.Time // when it last sent anybody a higher layer
	FlushedAt    mono.Time // when it last flushed this viewer
}

// Layer is what one of a source's layers costs on the link.
type Layer struct {
	Rate, Reduced units.Rate // the latter without its top temporal layer; zero if it has none to drop
	KeyBytes      int
	KeyAt         mono.Time
}

// Picture is one source of a view.
type Picture struct {
	Stage    bool
	Offered  media.LayerSet // what reaches the relay, up to the layer that was asked for
	Withheld media.LayerSet // by a trunk
	Layers   [protocol.LayerCount]Layer

	Playing    protocol.Layer
	SentAt     mono.Time // its last packet
	SentHigher bool      // its last frame was not of the base layer
	Unsent     int       // bytes of the frame that it is sending
	ReadyAt    mono.Time // of that frame; zero for none

	LastSpeaker bool // it was the active speaker before the present one
	StandsIn    bool // and plays on a shared link, until the stage shows the next
	Displaced   bool // it has stood since the viewer's last relay failed, beside others' higher layers

	// Choice is the last one, which Layers replaces.
	Choice
	// Stop says that Playing must end now, without waiting for the Target.
	Stop bool
}

// Choice is what a picture is to play.
type Choice struct {
	Target    protocol.Layer  // or media.NoLayer
	Afforded  media.LayerSet  // what the relay has the CPU for
	Trickles  bool            // it is about to be given up, and gets one frame in each flush
	Parting   bool            // it has been given up, and gets one more frame so that no higher layer outlasts it
	Reduced   protocol.Reason // why its top temporal layer is dropped, if it is
	ChangedAt mono.Time       // when its Target or its source last changed
}

// Served returns the offered layers that the relay has the CPU for. The least of them stands in for a base layer that is not sent.
func (c *Choice) Served(offered media.LayerSet) media.LayerSet {
	if c.Afforded == 0 {
		return 0
	}
	return offered&c.Afforded | offered&-offered
}

// Result is what an allocation adds up to.
type Result struct {
	congestion.Demand
	// Shed says that a picture has lost its base layer, or its chain of frames, for want of any budget.
	Shed       bool
	SharedLoad units.Rate // of the layers within Budget.Levels
	// TileBases is the rate of the tiles' base layers, and Mixed says that the view has both base and higher layers.
	TileBases units.Rate
	Mixed     bool
}

// Layers sets the Choice and Stop of each picture. The most important comes first.
func Layers(now mono.Time, view []Picture, budget *Budget) (r Result) {
	higherAt := r.afford(now, view, budget)
	wants := make([]congestion.Want, 0, 32) // on the stack
	for rank := range view {
		wants = append(wants, r.want(now, &view[rank], rank, budget))
	}
	sound := media.Only(protocol.Low)
	wants = append(wants, congestion.Want{Audio: true, Wanted: sound, Flowing: sound, Rates: [protocol.LayerCount]units.Rate{budget.Sound}})
	r.Demand = congestion.Allocate(budget.Link, congestion.LastMile, wants)
	r.Shed = r.Shed || r.ShedBase

	var targets media.LayerSet
	for rank := range view {
		p := &view[rank]
		if target := media.Highest(wants[rank].Granted); target != p.Target {
			p.Target, p.ChangedAt = target, now
			p.Parting = p.Afforded == 0 && !p.SentHigher && p.SentAt <= higherAt
		}
		p.Parting, p.Reduced = p.Parting && now.Sub(p.ChangedAt) < unaffordedFor, ""
		if wants[rank].Thinned {
			p.Reduced = protocol.LastMileCongested
		} else if p.reducedForCPU(rank, budget.CPU) {
			p.Reduced = protocol.Overloaded
		}
		targets |= media.Only(p.Target)
		if p.Target == protocol.Low && !p.Stage {
			r.TileBases += p.Layers[protocol.Low].Rate
		}
	}
	r.Mixed = targets.Has(protocol.Low) && targets != media.Only(protocol.Low)
	r.stopOldLayers(now, view, budget)
	return r
}

// afford applies the CPU budget, and returns when the viewer was last sent a higher layer. Unless the relay drops viewers,
// a stage changes with no freeze: a higher layer plays until it can be replaced, and the last speaker until the next one does.
// No tile stops beside a higher layer, even another viewer's, but one that is to stop gets only a trickle.
func (r *Result) afford(now mono.Time, view []Picture, budget *Budget) (higherAt mono.Time) {
	lowering, switching := now.Sub(budget.HigherAt) < Freeze, false
	for i := range view {
		p := &view[i]
		if p.SentHigher {
			higherAt = max(higherAt, p.SentAt)
		}
		if recent := now.Sub(p.ChangedAt) <= unaffordedFor; p.Playing == media.NoLayer {
			switching = switching || p.Stage && (p.Afforded == 0 || recent)
		} else if p.Playing > media.Highest(p.Offered&-p.Offered) {
			lowering = lowering || p.Target >= p.Playing || recent
		}
	}
	for rank := range view {
		p := &view[rank]
		p.Afforded, p.Trickles = budget.CPU.Layers, false
		switch {
		case rank < budget.CPU.Pictures, p.Displaced && !budget.DropsViewers:
		case p.Playing == media.NoLayer || budget.DropsViewers || !lowering && !switching:
			p.Afforded, r.Shed = 0, true
		default:
			p.Trickles = !switching || !p.LastSpeaker
		}
	}
	return higherAt
}

// want is what a picture asks of the viewer's own link.
func (r *Result) want(now mono.Time, p *Picture, rank int, budget *Budget) congestion.Want {
	served := p.Served(p.Offered)
	want := congestion.Want{Rank: rank, Wanted: media.Only(media.Highest(served)), Flowing: media.Only(p.Target), Thinned: p.Reduced == protocol.LastMileCongested}
	for layer := range protocol.Layer(protocol.LayerCount) {
		if l := &p.Layers[layer]; served.Has(layer) {
			want.Rates[layer] = l.Rate
			// A lower frame rate shrinks no keyframe. Where those would freeze the picture, the next lower layer is better.
			if layer == protocol.Low || layer == p.Playing && now.Sub(l.KeyAt) > rareKeys || budget.Link.Keep.Time(l.KeyBytes) <= switching.LongestGap/2 {
				want.ThinnedRates[layer] = l.Reduced
			}
		}
	}
	if budget.Shared {
		top := media.Highest(Within(budget.Levels, rank, served))
		r.Shed, r.SharedLoad = r.Shed || top == media.NoLayer && served != 0, r.SharedLoad+p.layer(top).Rate
		if top == media.NoLayer && p.StandsIn {
			top = p.Playing
		}
		want.Wanted = media.Only(top)
	}
	return want
}

// Level is a layer's place in the order in which a shared link is given out: each picture's base layer, and then the higher layers.
func Level(rank int, layer protocol.Layer, served media.LayerSet) int {
	if served&media.UpTo(layer) == media.Only(layer) {
		return min(rank, sharedlink.BaseLevels-1)
	}
	return sharedlink.BaseLevels + 2*min(rank, 1) + int(layer-protocol.Medium)
}

// Within returns those of a picture's layers whose Level is below levels.
func Within(levels, rank int, served media.LayerSet) media.LayerSet {
	for served != 0 && Level(rank, media.Highest(served), served) >= levels {
		served &^= media.Only(media.Highest(served))
	}
	return served
}

func (p *Picture) layer(layer protocol.Layer) Layer {
	if layer == media.NoLayer {
		return Layer{}
	}
	return p.Layers[layer]
}

func (p *Picture) reducedForCPU(rank int, cpu shedding.Budget) bool {
	reduced := cpu.ThinnedHigher
	if p.Target == protocol.Low {
		reduced = cpu.ThinnedTiles && rank > 0 && rank < cpu.Pictures
	}
	return reduced && p.layer(p.Target).Reduced != 0
}

// leastRate is that of a layer as it would be sent on a limited link.
func (p *Picture) leastRate(layer protocol.Layer) units.Rate {
	l := p.layer(layer)
	if layer > p.Target || p.Reduced != "" {
		return cmp.Or(l.Reduced, l.Rate)
	}
	return l.Rate
}

// Spare is the rate at which a backlog shrinks on a link that is paced at one rate, and carries another.
func Spare(pace, used units.Rate) units.Rate { return max(pace-used, pace/10, units.Kbps) }

// stopOldLayers lets an old layer play on until the new one can be decoded, unless it no longer comes or has no room.
func (r *Result) stopOldLayers(now mono.Time, view []Picture, budget *Budget) {
	total, room := units.Rate(0), budget.Link.Keep.Times(overlapRoom)
	if budget.Link.Reserve == 1 { // others are about to overflow the queue
		room = 0
	}
	for i := range view {
		p := &view[i]
		total += max(p.leastRate(p.Target), p.leastRate(p.Playing))
		if p.Target == media.NoLayer && p.Served(p.Offered) != 0 {
			room = 0
		}
	}
	for i := range view {
		p := &view[i]
		p.Stop = false
		if p.Parting || p.Playing == media.NoLayer {
			continue
		}
		unafforded := !p.Afforded.Has(p.Playing) && (r.Shed || now.Sub(p.ChangedAt) > unaffordedFor || budget.FlushedAt.Sub(p.SentAt) > switching.LongestGap)
		lags := budget.Limited != 0 && !budget.Shared && p.ReadyAt != 0 && now.Sub(p.ReadyAt)+(Spare(budget.Limited, r.Used)+p.layer(p.Target).Rate).Time(p.Unsent) > 2*Freeze
		p.Stop = p.Target == media.NoLayer || p.Withheld.Has(p.Playing) || p.Playing > p.Target && (total > room || unafforded || lags)
		r.Shed = r.Shed || p.Stop && (unafforded || p.Target != media.NoLayer && (total > room || lags))
	}
}
