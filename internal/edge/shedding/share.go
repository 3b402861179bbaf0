// Package shedding decides how much a relay sends when it is short of CPU.
//
// CPU is treated as one more link, and the Governor chooses the Share of the work that fits. Flushes that come late are
// its queue, whether the relay's own work, other programs or a hypervisor are the cause. A quota is its policer: it stops the
// relay on a steady beat, which tells its size. To find out whether that has gone the Governor probes, as a link is probed with padding.
package shedding

import (
	"math"

	"trunkline/internal/base/media"
	"trunkline/protocol"
)

// Share is about how much of the CPU that a relay would need it may use.
type Share float64

// What is left at each share, as measured for a speaker, eight tiles and sound. Between two of them, viewers change over one by one.
const (
	All           Share = 1
	allLayers     Share = 0.92 // in fewer flushes
	thinnedHigher Share = 0.8
	mediumLayers  Share = 0.74
	baseLayers    Share = 0.68
	thinnedTiles  Share = 0.56
	stages        Share = 0.4
	nobody        Share = 0.2
)

// Step names the most that some viewer has lost at a Share. Each includes those before it.
type Step uint8

// The steps.
const (
	Nothing Step = iota
	Delay        // frames and sound wait for each other, so there are fewer sends
	HighLayer
	MediumLayer
	SomeTiles
	AllTiles
	SomeViewers // they get nothing
	MostViewers
)

func (s Step) String() string {
	return [...]string{"nothing", "delay", "the high layer", "all but the base layer", "some tiles", "all tiles", "some viewers", "most viewers"}[s]
}

const rounding = 1e-9

// Step is what the share gives up.
func (s Share) Step() Step {
	for step, least := range [...]Share{All, allLayers, mediumLayers, thinnedTiles, stages + 0.01, stages, (stages + nobody) / 2} {
		if s >= least-rounding {
			return Step(step)
		}
	}
	return MostViewers
}

// Budget is what one viewer may be sent.
type Budget struct {
	// Layers holds for its first Pictures sources. The rest get nothing, and with none at all it gets no sound either.
	Layers   media.LayerSet
	Pictures int
	// These lower the frame rate of the higher layers, and of the base layers but the first. That takes no keyframe.
	ThinnedHigher, ThinnedTiles bool
}

// Budget deals a viewer its part, out of so many pictures. Viewers are numbered from zero, and a greater share never gives one less.
func (s Share) Budget(viewer int32, pictures int) Budget {
	ration := Budget{Layers: media.AllLayers, Pictures: max(pictures, 1)}
	if s.Step() <= Delay {
		return ration
	}
	_, luck := math.Modf(float64(viewer) * math.Phi) // evenly spread, however many there are
	lacks := func(lower, upper Share) bool { return float64((s-lower)/(upper-lower)) <= luck }
	if lacks(nobody, stages) {
		return Budget{}
	}
	ration.ThinnedHigher = lacks(thinnedHigher, allLayers) && !lacks(mediumLayers, thinnedHigher)
	if lacks(baseLayers, mediumLayers) {
		ration.Layers = media.Only(protocol.Low)
	} else if lacks(mediumLayers, thinnedHigher) {
		ration.Layers &^= media.Only(protocol.High)
	}
	ration.ThinnedTiles = lacks(thinnedTiles, baseLayers)
	tiles := math.Ceil(float64((s-stages)/(thinnedTiles-stages))*float64(ration.Pictures-1) - luck)
	ration.Pictures = min(ration.Pictures, 1+max(int(tiles), 0))
	return ration
}
