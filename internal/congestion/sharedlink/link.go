// Package sharedlink keeps the viewers behind one bottleneck, such as an office's line, together under its capacity.
//
// One viewer cannot tell its neighbours' traffic from random loss or a download, and each of their probes proves
// the same room. So each shard reports the [Usage] of its viewers at one address to the relay's [Table], the
// relays of a region exchange the sums, and one of them decides a [Grant] for all.
//
//   - An address is in no table, and costs nothing, until a third of a shard's viewers there are strained,
//     or meet transient queues under a new load.
//   - Either sign starts a test. The line stays rationed only if rationing has ended the sign.
//   - A policer gives no sign before it drops packets. So one that a viewer has measured is presumed to be shared (policer.go).
//   - Of the relays that have viewers on a line, the one with the lowest id decides. Every report repeats the
//     newest decision, so the next relay goes on from it. Nothing is saved, and any datagram may be lost.
//   - Relays that cannot hear each other, other regions and other addresses each decide for their own viewers,
//     and share the line as they would with a download.
package sharedlink

import (
	"cmp"
	"net/netip"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// Tick is the time between two exchanges.
const Tick = 100 * time.Millisecond

// NextTick is the same for all shards of a relay.
func NextTick(now mono.Time) mono.Time { return now.Add(Tick - time.Duration(now)%Tick) }

// KeyOf names the line that an address may be behind. With IPv6 each viewer has its own address in the office's network.
func KeyOf(address netip.Addr) netip.Prefix {
	address = address.Unmap()
	key, _ := address.Prefix(min(address.BitLen(), 64)) // the length is in range
	return key
}

// State is what the viewers at an address are known to have in common.
type State uint8

// The states.
const (
	// Open has shown no common limit. Each viewer's estimator decides alone.
	Open State = iota
	// Testing is rationed, to see whether that ends its losses.
	Testing
	// Shared is rationed, since it did.
	Shared
	// Separate lost as much when it was sent less. Each estimator decides alone, and it is not soon tested again.
	Separate
)

// Budgeted reports whether a Grant in this state limits the viewers.
func (s State) Budgeted() bool { return s == Testing || s == Shared }

// Everybody behind a line gets one rung before anybody gets the next. The first BaseLevels are the base layers of a
// view's pictures, from the stage on, and the last of them is all further pictures. Then come the stage's two higher
// layers, and then those of the other pictures.
const (
	BaseLevels = 16
	Levels     = BaseLevels + 4
)

// Ladder is what each rung adds to a load.
type Ladder [Levels]units.Rate

// PairBytes is the size for which Usage.PairTime is given.
const PairBytes = 1000

// Usage is what some viewers want of a line, and how their packets have fared in one Tick.
type Usage struct {
	Key netip.Prefix
	// Strained viewers lose packets though they are lowered. On a rationed line they are those with a bottleneck of their own.
	Viewers, Strained int
	// Queuing viewers' packets often wait briefly for others, on a line that is not rationed. Rising says that one's load is new.
	Queuing int
	Rising  bool
	// PairTime is the sum of the times that the strained viewers' lines take over PairBytes, as far as pairs of packets show.
	PairTime        time.Duration
	Pairs           Pairs
	Widest          units.Rate // by any one viewer's pairs, on a line that is not rationed
	Policer         units.Rate // the widest that a viewer has just measured
	Demand          Ladder
	Sent, Delivered units.Rate
	// Cuts is the Grant's. The Signs are only of packets that were sent under it.
	Cuts  uint64
	Signs Signs
}

// Signs are those of congestion. They count viewers, so that a few bad access links or liars weigh little.
type Signs struct {
	Heard  int           // viewers that have reported
	Lossy  int           // of those, with a loss
	Queued int           // of those, whose packets have all waited
	Wait   time.Duration // the sum of the least waits
	Loss   float64       // the sum of the shares lost
	// Spaced packets left so long after the viewer's last that only others' traffic, or chance, can have lost them.
	Spaced, SpacedLost int
	// Waited counts those of the Bursts whose first packet found others' in the line.
	Bursts, Waited int
	// Spare is the rate that a probe has found room for, beside all else, or units.Unlimited if it met no policer.
	Spare units.Rate
	Taken Taken // in a check
}

// Add adds other viewers' signs.
func (s *Signs) Add(other Signs) {
	s.Heard, s.Lossy, s.Queued = s.Heard+other.Heard, s.Lossy+other.Lossy, s.Queued+other.Queued
	s.Wait, s.Loss = s.Wait+other.Wait, s.Loss+other.Loss
	s.Spaced, s.SpacedLost = s.Spaced+other.Spaced, s.SpacedLost+other.SpacedLost
	s.Bursts, s.Waited, s.Spare = s.Bursts+other.Bursts, s.Waited+other.Waited, max(s.Spare, other.Spare)
	s.Taken.add(other.Taken)
}

func (s Signs) spacedLoss() float64 { return float64(s.SpacedLost) / float64(max(1, s.Spaced)) }

func (s Signs) waited() float64 { return float64(s.Waited) / float64(max(1, s.Bursts)) }

func (s Signs) loss() float64 { return s.Loss / float64(max(1, s.Heard)) }

func (s Signs) lossy() float64 { return float64(s.Lossy) / float64(max(1, s.Heard)) }

// wait is the queue that most viewers have met, or zero.
func (s Signs) wait() time.Duration {
	if 2*s.Queued <= s.Heard {
		return 0
	}
	return s.Wait / time.Duration(s.Heard)
}

func (u *Usage) add(other *Usage) {
	u.Viewers, u.Strained = u.Viewers+other.Viewers, u.Strained+other.Strained
	u.Sent, u.Delivered = u.Sent+other.Sent, u.Delivered+other.Delivered
	u.Queuing, u.PairTime, u.Rising = u.Queuing+other.Queuing, u.PairTime+other.PairTime, u.Rising || other.Rising
	u.Widest, u.Policer = max(u.Widest, other.Widest), max(u.Policer, other.Policer)
	u.Pairs.Add(other.Pairs)
	for priority, rate := range other.Demand {
		u.Demand[priority] += rate
	}
	if other.Cuts == u.Cuts {
		u.Signs.Add(other.Signs)
	}
}

// Alarming reports whether a third of the viewers are strained, or a new load meets queues or a policer.
func (u *Usage) Alarming() bool {
	return u.Rising || u.Policer != 0 || u.Strained > 0 && 3*u.Strained >= u.Viewers
}

// Grant is what one shard may send to a line. Unless it is rationed, it only asks for the shard's Usage.
type Grant struct {
	Key   netip.Prefix
	State State
	// Cuts counts how often the rate has been lowered.
	Cuts uint64
	// Calm says that the line as a whole has lately shown no congestion.
	Calm bool
	// Probes counts how often its policer has been probed. While it is only Presumed to be shared, a probe checks that.
	Probes   uint64
	Presumed bool
	Rate     units.Rate
	// Policer is the rate of one that the line has shown, or zero. An Idle grant says no more, and asks for no Usage.
	Policer units.Rate
	Idle    bool

	level          float64
	first, viewers int // the shard's first viewer's place among all
	overhead       units.Rate
	stretch        float64
	pace           units.Rate // zero unless the shard has reported
}

// Levels is how many the shard's viewer at a place gets. Those at lower places get a level first.
func (g *Grant) Levels(place int) int {
	return int(g.level + max(0, 1-(float64(g.first+place)+0.5)/float64(max(1, g.viewers))))
}

// Asks reports whether the shard's viewer at a place takes part in the last probe. They take turns, since each has an allowance of padding.
func (g *Grant) Asks(place int) bool {
	if g.State != Shared || g.Policer == 0 {
		return false
	}
	if g.Presumed {
		return g.first+place < checkers
	}
	return uint64(g.first+place) == g.Probes/2%uint64(max(1, g.viewers))
}

// BasesOnly reports whether nobody behind the line gets a higher layer.
func (g *Grant) BasesOnly() bool { return g.level <= BaseLevels }

// Roomy reports whether the line has about the room for everybody's last speaker beside the next one.
func (g *Grant) Roomy() bool { return g.level >= 2*keepShare }

// Pace is the part of the line for so many viewers, whose rungs add up to a load.
func (g *Grant) Pace(viewers int, load units.Rate) units.Rate {
	return (load + units.Rate(viewers)*g.overhead).Times(g.stretch) + leastPace
}

// ShardPace is Pace for all of the shard's viewers. Once it has reported, newcomers share that until the others have made room.
func (g *Grant) ShardPace(viewers int, load units.Rate) units.Rate {
	return cmp.Or(g.pace, g.Pace(viewers, load))
}

// loadOf is that of a report's viewers, of whom the first is at a place.
func (g *Grant) loadOf(u *Usage, first int) units.Rate {
	load := units.Rate(u.Viewers) * g.overhead
	for priority, rate := range u.Demand {
		takers := (g.level-float64(priority))*float64(g.viewers) - float64(first)
		load += rate.Times(min(max(takers/float64(max(1, u.Viewers)), 0), 1))
	}
	return load
}

// leastPace keeps a pacer moving, whatever was measured.
const leastPace = units.Kbps

// Exchange gives a shard's usage to its relay's Table, and returns the grants for all lines that the relay knows.
type Exchange func(now mono.Time, usage []Usage) []Grant
