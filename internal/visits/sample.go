package visits

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"time"

	"trunkline/internal/visits/trouble"
)

const (
	// walkStep is how many visits are read under the lock at a time, since the media loops take it too.
	walkStep = 64
	// connecting is how long media may take to come up before that is a trouble.
	connecting = 3 * time.Second
)

// Sample is a visit as if it ended now.
type Sample struct {
	// Record has no Stays if the connection is no visit, or not yet.
	Record
	// Serial numbers this Tracker's connections.
	Serial      uint64
	Session     [16]byte
	Incarnation uint32
	Address     string
	Closed      bool
	// At is the present, by the clock of the Record.
	At time.Time
	// Now is the worst that is wrong at present.
	Now trouble.Cause

	inherited Record
}

// Present samples the open connections of the records that match.
func (b *Tracker) Present(matches func(*Record) bool) []Sample {
	return b.choose(func(v *visit) bool { return !v.closed && matches(&v.Record) })
}

// Lost samples those that went silent and have closed, while they can still resume.
func (b *Tracker) Lost(matches func(*Record) bool) []Sample {
	return b.choose(func(v *visit) bool { return v.lineLost && !v.given && matches(&v.Record) })
}

func (b *Tracker) choose(wanted func(*visit) bool) []Sample {
	var chosen []*visit
	seen := 0
	b.mu.Lock()
	for _, visits := range b.bySession {
		for _, v := range visits {
			if wanted(v) {
				chosen = append(chosen, v)
			}
		}
		seen++
		if seen%walkStep == 0 {
			b.mu.Unlock()
			runtime.Gosched()
			b.mu.Lock()
		}
	}
	b.mu.Unlock()
	samples := make([]Sample, 0, len(chosen))
	b.sample(chosen, func(_ *visit, s Sample) { samples = append(samples, s) })
	return samples
}

// Sweep samples every open connection, and those that have closed since the last Sweep. With onlyNews it leaves out
// the open ones, unless their media has come up since then. It needs Config.Swept.
func (b *Tracker) Sweep(onlyNews bool, take func(Sample)) {
	var due, open []*visit
	b.mu.Lock()
	b.unswept = slices.DeleteFunc(b.unswept, func(v *visit) bool {
		if onlyNews && !v.closed && !v.fresh {
			return false
		}
		due, v.fresh = append(due, v), false
		return true
	})
	b.mu.Unlock()
	b.sample(due, func(v *visit, s Sample) {
		take(s)
		if !s.Closed {
			open = append(open, v)
		}
	})
	b.mu.Lock()
	defer b.mu.Unlock()
	b.unswept = append(b.unswept, open...)
}

// sample only copies under the lock.
func (b *Tracker) sample(visits []*visit, take func(*visit, Sample)) {
	copies := make([]visit, min(walkStep, len(visits)))
	for some := range slices.Chunk(visits, walkStep) {
		b.mu.Lock()
		for i, v := range some {
			c := &copies[i]
			*c = *v
			c.Stays, c.Spells, c.open, c.held = slices.Clone(v.Stays), slices.Clone(v.Spells), maps.Clone(v.open), slices.Clone(v.held)
		}
		b.mu.Unlock()
		for i, v := range some {
			take(v, copies[i].endNow())
		}
	}
}

// endNow is for a copy.
func (v *visit) endNow() Sample {
	s := Sample{Serial: v.serial, Session: v.session, Incarnation: v.incarnation, Address: v.address, Closed: v.closed, At: v.now(), inherited: v.inherited}
	if !v.closed && (!v.connectedAt.IsZero() || s.At.Sub(v.stay.From) >= connecting) {
		open := slices.Collect(maps.Values(v.open))
		v.close(present)
		if v.connectedAt.IsZero() {
			open = v.Spells
		}
		if len(open) > 0 {
			worst := slices.MinFunc(open, func(a, b Spell) int { // a freeze, and of the stage
				return cmp.Or(cmp.Compare(b.Kind, a.Kind), cmp.Compare(a.Of, b.Of), cmp.Compare(a.Reason, b.Reason))
			})
			s.Now = trouble.Cause{Kind: worst.Kind, Reason: worst.Reason, Seconds: round(s.At.Sub(worst.From).Seconds())}
		}
	}
	if !v.asked {
		v.Previous = 0 // its part is on the way
	}
	if v.hasRecord() {
		s.Record = v.finish()
	} else {
		s.Record, s.Stays = v.Record, nil
	}
	return s
}

// Trouble is that of the whole visit.
func (s *Sample) Trouble() trouble.Sum {
	sum := s.sumSince(new(Record))
	for _, stay := range s.Stays {
		if stay.End == Unreported {
			sum.RelaysLost++
		}
	}
	return sum
}

// OwnTrouble is that of this connection alone, and of the wait for it.
func (s *Sample) OwnTrouble() trouble.Sum { return s.sumSince(&s.inherited) }

// sumSince gives each cause its time on the stage or in tiles, whichever is longer.
func (r *Record) sumSince(earlier *Record) trouble.Sum {
	sum := trouble.Sum{Frozen: round(max(0, r.Frozen-earlier.Frozen)), Downgraded: round(max(0, r.Downgraded-earlier.Downgraded))}
	if len(r.Spells) == 0 {
		return sum
	}
	seconds, longest := map[Spell]float64{}, map[trouble.Cause]float64{}
	for _, s := range r.Spells {
		seconds[Spell{Kind: s.Kind, Of: s.Of, Reason: s.Reason}] += s.Seconds
	}
	for _, s := range earlier.Spells {
		seconds[Spell{Kind: s.Kind, Of: s.Of, Reason: s.Reason}] -= s.Seconds
	}
	for s, total := range seconds {
		cause := trouble.Cause{Kind: s.Kind, Reason: s.Reason}
		longest[cause] = max(longest[cause], total)
	}
	for cause, total := range longest {
		cause.Seconds = total
		sum.Add(trouble.Sum{Causes: []trouble.Cause{cause}})
	}
	return sum
}

// inherit notes what came from earlier connections.
func (v *visit) inherit(earlier *Record) {
	own := &v.inherited
	own.Frozen, own.Downgraded, own.Spells = own.Frozen+earlier.Frozen, own.Downgraded+earlier.Downgraded, slices.Concat(own.Spells, earlier.Spells)
}
