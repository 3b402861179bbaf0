package cascade

import (
	"trunkline/internal/backbone/link"
	"trunkline/internal/base/media"
	"trunkline/internal/base/tagged"
	"trunkline/internal/congestion"
)

// grant ties a branch to its place in an allocation.
type grant struct {
	source *source
	branch *branch
}

// allocate decides which streams cross a trunk. Whole streams are shed, and the far side is told.
func (fw *forwarder) allocate(to *neighbour) {
	fw.wants, fw.granted = fw.wants[:0], fw.granted[:0]
	for _, s := range fw.sources.All() {
		b := s.branch(to)
		if b == nil || s.entry == nil {
			continue
		}
		want := congestion.Want{
			Meeting: uint32(s.key.Meeting), Rank: 1, Audio: s.entry.Kind == media.Microphone, Rates: s.entry.Rates,
			Wanted: b.carried(s.isActiveSpeaker()) &^ (s.withheld | to.unaffordable), Flowing: b.flowing, Leaving: b.leaving,
		}
		if s.isActiveSpeaker() {
			want.Rank = 0
		}
		if s.entry.state != live || s.parent == to {
			want.Wanted = 0
		}
		fw.wants, fw.granted = append(fw.wants, want), append(fw.granted, grant{s, b})
	}
	to.Link.SetRival(to.MayHaveRival(to.Link.LastHeard()))
	to.roomy, to.reallocate = to.Link.Allocate(fw.wants, to.room.away), false
	shedBase := false
	for i, g := range fw.granted {
		allowed := fw.wants[i].Granted
		shedBase = shedBase || allowed == 0 && g.branch.allowed != 0 && fw.wants[i].Wanted != 0
		g.branch.flowing = allowed & fw.wants[i].Wanted
		to.room.short = to.room.short || !to.roomy && fw.wants[i].Wanted&g.source.sending()&^allowed != 0
		if to.roomy {
			allowed = media.AllLayers
		}
		g.branch.allowed = allowed
		if g.source.withheldFrom(g.branch) != g.branch.withheld {
			fw.touch(g.source)
		}
	}
	if shedBase {
		to.Link.ForgetShed()
	}
	clear(fw.granted)
}

// afford leaves out of every link the layers that this relay has no CPU for.
func (fw *forwarder) afford(layers media.LayerSet) {
	fw.unaffordable = media.AllLayers &^ layers
	for _, to := range fw.neighbours {
		to.unaffordable, to.reallocate = fw.unaffordable, true
	}
	for _, s := range fw.sources.All() {
		fw.touch(s)
	}
}

// passes is the layers that there is room and CPU for.
func (b *branch) passes() media.LayerSet { return b.allowed &^ b.peer.unaffordable }

// withheldFrom is the live layers that a branch will not get for want of capacity or CPU, here or further up.
func (s *source) withheldFrom(b *branch) media.LayerSet {
	shed := b.carried(s.isActiveSpeaker()) &^ b.passes()
	if s.entry == nil || s.entry.state != live {
		return 0
	}
	for layer, rate := range s.entry.Rates {
		if rate == 0 {
			shed &^= 1 << layer
		}
	}
	return shed | s.withheld
}

// shareWithheld tells a new branch too, since a notice to an earlier one may still be on its way.
func (s *source) shareWithheld() {
	for _, b := range s.branches {
		if withheld := s.withheldFrom(b); withheld != b.withheld || !b.briefed {
			b.peer.Link.SendMessage(s.message(kindWithheld).Uint(withheldLayers, uint64(withheld)), link.Urgency(withheld != b.withheld))
			b.withheld, b.briefed = withheld, true
		}
	}
}

func (fw *forwarder) receiveWithheld(from *neighbour, f *tagged.Fields) {
	s, withheld := fw.sources.Get(readKey(f)), readLayers(f, withheldLayers)
	if s == nil || s.parent != from || s.withheld == withheld {
		return
	}
	s.withheld = withheld
	fw.touch(s)
	s.reallocate()
}
