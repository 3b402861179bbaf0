package seeded

import (
	"slices"
	"time"

	"trunkline/internal/lab/oracle"
)

// drawStorm gives most clusters one partition that is long enough for things to happen on both sides.
func (d *draft) drawStorm() {
	if len(d.names) > 1 && (d.chance(0.6) || d.uneven && d.chance(0.5)) {
		d.storm = step{At: d.between(opening, closing/3), Do: one(d, "partition", "partition", "partition", "unheard", "deaf"), Side: d.side(d.relay())}
		d.storm.For = d.between(5*time.Second, closing-d.storm.At)
		if d.uneven {
			d.storm.Do, d.storm.Side = d.twoEnds()
		}
		d.Steps = append(d.Steps, d.storm)
	}
}

// twoEnds gives a fault in which two relays, or two regions, lose only each other.
func (d *draft) twoEnds() (do string, side []string) {
	if regions := d.relays(); len(regions) > 2 && (d.NoTransit != nil && d.chance(0.7) || d.chance(0.3)) {
		order := d.Perm(len(regions))
		return "one trunk", slices.Concat(regions[order[0]], regions[order[1]])
	}
	order := d.Perm(len(d.names))
	return "one link", []string{d.names[order[0]], d.names[order[1]]}
}

// drawFaults keeps to the fault model: any number of crashes, pauses and partitions, but only one disk lost or rolled back,
// and never a cluster's only one. With the storm, half of the faults come during a request.
func (d *draft) drawFaults() {
	diskSpared := len(d.names) > 1
	least, most := 1-min(1, len(d.storm.Side)), 4
	longest := []time.Duration{time.Second, 5 * time.Second, 15 * time.Second, 20 * time.Second}
	if d.storm.Side == nil && d.chance(0.4) { // many short ones, so that faults meet the recovery from others
		least, most, longest = 6, 12, longest[:2]
	}
	d.times(least, most, func() {
		s := step{At: d.between(opening, closing), Side: d.side(d.relay())}
		if d.chance(0.6) {
			request := one(d, d.requests...)
			s.At, s.Side = max(opening, request.At+d.between(-300*time.Millisecond, 500*time.Millisecond)), d.side(one(d, request.Relay, request.Relay, d.relay()))
		}
		s.For = d.between(100*time.Millisecond, one(d, longest...))
		s.Do = one(d, "partition", "partition", "partition", "partition", "partition", "unheard", "deaf", "one link", "lossy",
			"kill", "kill", "power", "power", "pause", "pause", "drain", "wipe", "roll back", "bucket")
		switch s.Do {
		case "wipe", "roll back":
			s.Side = s.Side[:1]
			if !diskSpared {
				s.Do = "power"
			}
			diskSpared, s.Pick = false, d.IntN(1000)
		case "one link":
			s.Side = []string{s.Side[0], d.across(s.Side[0])}
		case "kill", "power":
			s.Side = one(d, s.Side, s.Side, d.names)
		case "bucket":
			s.Side = nil
			if !d.Bucket {
				s.Do, s.Side = "power", d.names
			}
		default:
			if len(d.names) == 1 {
				s.Do = one(d, "kill", "power", "pause")
			}
		}
		if d.uneven && s.Do == "partition" && d.chance(0.7) {
			s.Do, s.Side = d.twoEnds()
		}
		d.Steps = append(d.Steps, s)
	})
}

// drawEchoes repeats requests as faults end, when relays are behind and may not know it.
func (d *draft) drawEchoes() {
	for _, fault := range d.Steps {
		if fault.Side == nil {
			continue
		}
		d.times(0, 6, func() {
			s := one(d, d.requests...)
			if slices.Contains([]string{"read", "list", "play", "view", "vote"}, s.Do) || s.IfMatch && s.Register != oracle.Event && s.Register != oracle.Ending {
				s.At, s.Relay = fault.At+fault.For+d.between(-200*time.Millisecond, one(d, 200*time.Millisecond, time.Second, 2*time.Second)), one(d, fault.Side[0], d.relay())
				d.Steps = append(d.Steps, s)
			}
		})
	}
}

// side begins with a relay, and has that alone, its region, or any others too. It is never the whole of a cluster of several.
func (d *draft) side(first string) []string {
	side, kind := []string{first}, d.IntN(3)
	for _, region := range d.relays() {
		for _, name := range region {
			if name != first && len(side) < len(d.names)-1 && (kind == 1 && slices.Contains(region, first) || kind == 2 && d.chance(0.4)) {
				side = append(side, name)
			}
		}
	}
	return side
}

// recovery is how soon after a fault media is promised to play again.
const recovery = 3 * time.Second

// snapshot is the time to which a disk is rolled back.
func (s step) snapshot() time.Duration { return s.At * time.Duration(s.Pick) / 1000 }

func (p plan) faultSpans() (faults []oracle.Span) {
	for _, s := range p.Steps {
		if s.Side != nil {
			faults = append(faults, oracle.Span{From: s.At, To: s.At + s.For + recovery})
		}
	}
	return faults
}

// parts reports whether a fault of the network hits what one relay sends to another.
func (s step) parts(from, to string) bool {
	leaves, enters := slices.Contains(s.Side, from), slices.Contains(s.Side, to)
	switch s.Do {
	case "unheard":
		return leaves && !enters
	case "deaf":
		return !leaves && enters
	case "one link":
		return leaves && enters && from != to
	case "one trunk":
		return leaves && enters && regionOf(from) != regionOf(to)
	default:
		return leaves != enters
	}
}
