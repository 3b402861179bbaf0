package sharedlink

import (
	"iter"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/tagged"
	"trunkline/internal/base/units"
)

// A datagram repeats tagLine. Each is a message with the other tags: a relay's usage, and the newest decision that it has.
const (
	tagLine tagged.Tag = iota + 1
	tagKey
	tagViewers
	tagStrained
	tagDemand
	tagSent
	tagDelivered
	tagUnderCuts
	tagHeard
	tagLossy
	tagQueued
	tagWait
	tagLoss
	tagVersion
	tagCuts
	tagState
	tagRate
	tagCapacity
	tagPace
	tagLevel
	tagLoad
	tagOverhead
	tagCalm
	tagSpaced
	tagSpacedLost
	tagPairTime
	tagKnee
	tagBefore
	tagPairs
	tagEarly
	tagPolicer
)

// tagEarly is a message about the first signs of a shared link, with these tags.
const (
	tagQueuing tagged.Tag = iota + 1
	tagRising
	tagBursts
	tagWaited
	tagWaitedBefore
	tagWidest
	tagPolicerSeen
	tagProbes
	tagSpare
	tagPresumed
	tagTaken
	tagLeastTaken
	tagMostTaken
)

const (
	mostPayload = 1100
	// Fractions are sent in millionths.
	million = 1e6
)

func encode(u *Usage, d *decision) []byte {
	var demand pack.Writer
	for _, rate := range u.Demand {
		demand = demand.Uint(uint64(rate))
	}
	pairs := pack.Writer(nil).Uint(u.Pairs.Count).Uint(u.Pairs.SizeSquares).Uint(u.Pairs.Products).Uint(u.Pairs.GapSquares)
	early := tagged.Writer(nil).Uint(tagQueuing, uint64(u.Queuing)).Bool(tagRising, u.Rising).Uint(tagWidest, uint64(u.Widest)).Uint(tagPolicerSeen, uint64(u.Policer)).
		Uint(tagProbes, d.probes).Uint(tagSpare, uint64(u.Signs.Spare)).Bool(tagPresumed, d.presumed).
		Uint(tagTaken, uint64(u.Signs.Taken.Bursts)).Uint(tagLeastTaken, uint64(u.Signs.Taken.Least)).Uint(tagMostTaken, uint64(u.Signs.Taken.Most)).
		Uint(tagBursts, uint64(u.Signs.Bursts)).Uint(tagWaited, uint64(u.Signs.Waited)).Uint(tagWaitedBefore, uint64(d.waited*million))
	key, _ := u.Key.MarshalBinary() // it never fails
	return tagged.Writer(nil).Item(tagLine, tagged.Writer(nil).
		Bytes(tagKey, key).Uint(tagViewers, uint64(u.Viewers)).Uint(tagStrained, uint64(u.Strained)).Bytes(tagDemand, demand).
		Uint(tagSent, uint64(u.Sent)).Uint(tagDelivered, uint64(u.Delivered)).Uint(tagUnderCuts, u.Cuts).Bytes(tagPairs, pairs).Bytes(tagEarly, early).
		Uint(tagHeard, uint64(u.Signs.Heard)).Uint(tagLossy, uint64(u.Signs.Lossy)).Uint(tagQueued, uint64(u.Signs.Queued)).
		Uint(tagWait, uint64(u.Signs.Wait.Microseconds())).Uint(tagLoss, uint64(u.Signs.Loss*million)).
		Uint(tagSpaced, uint64(u.Signs.Spaced)).Uint(tagSpacedLost, uint64(u.Signs.SpacedLost)).Uint(tagPairTime, uint64(u.PairTime.Microseconds())).
		Uint(tagBefore, uint64(d.before*million)).Uint(tagKnee, uint64(d.knee)).Uint(tagVersion, d.version).Uint(tagCuts, d.cuts).Uint(tagState, uint64(d.state)).
		Uint(tagRate, uint64(d.rate)).Uint(tagCapacity, uint64(d.capacity)).Uint(tagPace, uint64(d.pace)).
		Uint(tagLevel, uint64(d.level*million)).Uint(tagLoad, uint64(d.load)).Uint(tagOverhead, uint64(d.overhead)).Bool(tagCalm, d.calm).
		Uint(tagPolicer, uint64(d.policer)))
}

// parse passes over what is malformed.
func parse(payload []byte) iter.Seq2[Usage, decision] {
	return func(yield func(Usage, decision) bool) {
		lines, _ := tagged.Parse(payload)
		for f := range lines.Messages(tagLine) {
			count := func(tag tagged.Tag) int { return int(uint32(f.Uint(tag))) }
			rate := func(tag tagged.Tag) units.Rate { return units.Rate(min(f.Uint(tag), uint64(units.Unlimited))) }
			u := Usage{
				Viewers: count(tagViewers), Strained: count(tagStrained), Sent: rate(tagSent), Delivered: rate(tagDelivered), Cuts: f.Uint(tagUnderCuts),
				PairTime: time.Duration(count(tagPairTime)) * time.Microsecond,
				Signs: Signs{
					Heard: count(tagHeard), Lossy: count(tagLossy), Queued: count(tagQueued), Spaced: count(tagSpaced), SpacedLost: count(tagSpacedLost),
					Wait: time.Duration(count(tagWait)) * time.Microsecond, Loss: float64(f.Uint(tagLoss)) / million,
				},
			}
			demand := pack.NewReader(f.Bytes(tagDemand))
			for priority := range u.Demand {
				u.Demand[priority] = units.Rate(demand.Uint())
			}
			pairs := pack.NewReader(f.Bytes(tagPairs))
			u.Pairs = Pairs{pairs.Uint(), pairs.Uint(), pairs.Uint(), pairs.Uint()}
			d := decision{
				version: f.Uint(tagVersion), cuts: f.Uint(tagCuts), state: State(f.Uint(tagState)), level: float64(count(tagLevel)) / million,
				rate: rate(tagRate), capacity: rate(tagCapacity), before: float64(count(tagBefore)) / million, knee: rate(tagKnee), pace: rate(tagPace),
				load: rate(tagLoad), overhead: rate(tagOverhead), calm: f.Bool(tagCalm), policer: rate(tagPolicer),
			}
			early, _ := tagged.Parse(f.Bytes(tagEarly))
			small := func(tag tagged.Tag) int { return int(uint32(early.Uint(tag))) }
			signRate := func(tag tagged.Tag) units.Rate { return units.Rate(min(early.Uint(tag), uint64(units.Unlimited))) }
			u.Queuing, u.Rising, u.Signs.Bursts, u.Signs.Waited = small(tagQueuing), early.Bool(tagRising), small(tagBursts), small(tagWaited)
			u.Widest, d.waited = signRate(tagWidest), float64(small(tagWaitedBefore))/million
			u.Policer, u.Signs.Spare, d.probes = signRate(tagPolicerSeen), signRate(tagSpare), early.Uint(tagProbes)
			u.Signs.Taken, d.presumed = Taken{small(tagTaken), small(tagLeastTaken), small(tagMostTaken)}, early.Bool(tagPresumed)
			if u.Key.UnmarshalBinary(f.Bytes(tagKey)) == nil && demand.OK() && !yield(u, d) {
				return
			}
		}
	}
}

// outbox gathers one tick's datagrams to the other relays of the region.
type outbox struct {
	send       func(cluster.RelayID, []byte)
	neighbours []cluster.RelayID
	datagrams  [][]byte
}

func (t *Table) newOutbox() outbox {
	out, layout := outbox{send: t.config.Send}, t.config.Layout()
	if self, listed := layout.Find(t.config.Self); listed {
		for _, relay := range layout.Regions[self.Region].Relays {
			if relay.ID != self.ID {
				out.neighbours = append(out.neighbours, relay.ID)
			}
		}
	}
	out.datagrams = make([][]byte, len(out.neighbours))
	return out
}

// report tells those that have viewers on a line, and the others now and then, or during a test.
func (o *outbox) report(e *entry, own *Usage) {
	item := encode(own, &e.decision)
	for i, to := range o.neighbours {
		if e.ticks%announceTicks != 0 && e.state != Testing && !slices.ContainsFunc(e.relays, func(r report) bool { return r.from == uint32(to) }) {
			continue
		}
		if len(o.datagrams[i])+len(item) > mostPayload {
			o.send(to, o.datagrams[i])
			o.datagrams[i] = o.datagrams[i][:0]
		}
		o.datagrams[i] = append(o.datagrams[i], item...)
	}
}

func (o *outbox) flush() {
	for i, datagram := range o.datagrams {
		if len(datagram) > 0 {
			o.send(o.neighbours[i], datagram)
		}
	}
}
