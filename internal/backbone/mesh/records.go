package mesh

import (
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/tagged"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
)

// The fields of a flooded record. Its body is passed on as it came, with any fields that are not known here.
const (
	recordOrigin tagged.Tag = iota + 1
	recordVersion
	recordBody
)

// The fields of a status.
const (
	statusHears tagged.Tag = iota + 1
	statusUnheard
	statusDraining
	statusCrossing // a list
	statusAccused
	statusBusy
	statusGrey
	statusHealth
	statusCrowded
	statusSwamped
	statusServes
)

// The fields of an advert.
const (
	advertPart tagged.Tag = iota + 1
	advertEnd             // a list
	advertTerminal
	advertDead
)

// The fields of a crossing, and of a trunk's end.
const (
	farRelay tagged.Tag = iota + 1
	farPart
	farReach
	farDraining
	farOffered
	farAccepted
	farOthersPart
	farOthersReach
	farSpurned
	farJoins
	farWide
	farDelay // in microseconds
	farRetired
	farMeasured
	farCapacity
	farQueue // in microseconds
	farOpen
	farPrice // in microseconds
	farLossy
	farFullBar
	farBaseBar
	farUnlinked
	farYields
	farTurns
)

func (v *view) writeStatus(own status) []byte {
	here := v.self.Region
	w := tagged.Writer(nil).Bytes(statusHears, v.roster.write(here, own.hears)).
		Bytes(statusUnheard, v.roster.write(here, v.roster.whole(here)&^own.hears&^v.self.only())).Bool(statusDraining, own.draining).
		Bytes(statusAccused, v.roster.write(here, own.accused)).Bool(statusBusy, own.busy).Bool(statusGrey, own.grey).
		Uint(statusHealth, uint64(own.health)).Bool(statusCrowded, own.crowded).Bool(statusSwamped, own.swamped).Bool(statusServes, own.serves)
	for _, c := range own.crossings {
		w = w.Item(statusCrossing, v.writeFar(c.far, c.farPart).Uint(farReach, uint64(c.farReach)).
			Bool(farDraining, c.farDraining).Bool(farOffered, c.offered).Bool(farAccepted, c.accepted).
			Bytes(farOthersPart, v.roster.write(here, c.others.part)).Uint(farOthersReach, uint64(c.others.reach)).
			Bool(farSpurned, c.spurned).Uint(farJoins, c.joins).Bool(farWide, c.wide).Bool(farRetired, c.retired).
			Bool(farMeasured, c.inherited.Measured).Uint(farCapacity, uint64(c.inherited.Capacity)).Uint(farQueue, uint64(c.inherited.Queue/time.Microsecond)).
			Bool(farOpen, c.inherited.Open).Bytes(farUnlinked, v.roster.writeRegions(c.farUnlinked)).Bool(farYields, c.farYields).Uint(farTurns, c.turns))
	}
	return w
}

func (v *view) readStatus(region int, f *tagged.Fields) status {
	read := status{hears: v.roster.read(region, f.Bytes(statusHears)), draining: f.Bool(statusDraining), grey: f.Bool(statusGrey)}
	read.knows = read.hears | v.roster.read(region, f.Bytes(statusUnheard))
	read.accused, read.busy, read.serves = v.roster.read(region, f.Bytes(statusAccused)), f.Bool(statusBusy), f.Bool(statusServes)
	read.health, read.crowded, read.swamped = Health(min(f.Uint(statusHealth), uint64(stopping))), f.Bool(statusCrowded), f.Bool(statusSwamped)
	for c := range f.Messages(statusCrossing) {
		if far, part := v.readFar(&c); far != nil {
			read.crossings = append(read.crossings, crossing{
				far: far, farPart: part, farReach: reach(c.Uint(farReach)), farUnlinked: v.roster.readRegions(c.Bytes(farUnlinked)),
				farYields: c.Bool(farYields), farDraining: c.Bool(farDraining), offered: c.Bool(farOffered), accepted: c.Bool(farAccepted),
				others:  claimant{v.roster.read(region, c.Bytes(farOthersPart)), reach(c.Uint(farOthersReach))},
				spurned: c.Bool(farSpurned), joins: c.Uint(farJoins), wide: c.Bool(farWide), retired: c.Bool(farRetired), turns: c.Uint(farTurns),
				inherited: congestion.InheritedEstimate{
					Measured: c.Bool(farMeasured), Capacity: units.Rate(min(c.Uint(farCapacity), uint64(units.Unlimited))),
					Queue: microseconds(&c, farQueue), Open: c.Bool(farOpen),
				},
			})
		}
	}
	return read
}

func (v *view) writeAdvert(own advert) []byte {
	w := tagged.Writer(nil).Bytes(advertPart, v.roster.write(v.self.Region, own.part)).Bool(advertTerminal, own.terminal).
		Bytes(advertDead, v.roster.write(v.self.Region, own.dead))
	for _, end := range own.ends {
		w = w.Item(advertEnd, v.writeFar(end.far, end.farPart).Uint(farDelay, uint64(end.delay/time.Microsecond)).
			Uint(farPrice, uint64(end.price/time.Microsecond)).Bool(farLossy, end.lossy).
			Uint(farFullBar, uint64(end.bars.Full)).Uint(farBaseBar, uint64(end.bars.Base)))
	}
	return w
}

func (v *view) readAdvert(region int, f *tagged.Fields) advert {
	read := advert{part: v.roster.read(region, f.Bytes(advertPart)), terminal: f.Bool(advertTerminal), dead: v.roster.read(region, f.Bytes(advertDead))}
	for end := range f.Messages(advertEnd) {
		if far, part := v.readFar(&end); far != nil {
			read.ends = append(read.ends, trunkEnd{
				far: far, farPart: part, delay: microseconds(&end, farDelay), price: microseconds(&end, farPrice),
				lossy: end.Bool(farLossy), bars: Bars{Full: Lot(end.Uint(farFullBar)), Base: Lot(end.Uint(farBaseBar))},
			})
		}
	}
	return read
}

func microseconds(f *tagged.Fields, tag tagged.Tag) time.Duration {
	return time.Duration(uint32(f.Uint(tag))) * time.Microsecond
}

func (v *view) writeFar(far *Relay, part places) tagged.Writer {
	return tagged.Writer(nil).Uint32(farRelay, uint32(far.ID)).Bytes(farPart, v.roster.write(far.Region, part))
}

// readFar returns a nil relay if it is not known.
func (v *view) readFar(f *tagged.Fields) (*Relay, places) {
	far := v.Relay(cluster.RelayID(f.Uint32(farRelay)))
	if far == nil {
		return nil, 0
	}
	return far, v.roster.read(far.Region, f.Bytes(farPart))
}
