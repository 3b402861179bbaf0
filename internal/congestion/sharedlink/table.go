package sharedlink

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/tagged"
	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// A report counts for reportLife. Neighbours that have sent none are told every announceTicks, so that
	// a viewer who moves to one starts rationed.
	reportLife    = 12 * Tick
	announceTicks = 5
	// A relay that has been silent for deciderLife no longer decides.
	deciderLife = 5 * Tick
	// After an alarm, the other shards and relays have answerSpan to report.
	answerSpan = 3 * Tick
)

// Config describes a Table.
type Config struct {
	Self cluster.RelayID
	// Layout returns the present one.
	Layout func() *cluster.Layout
	// Send offers a datagram to the Receive of another relay. It must not keep it.
	Send func(to cluster.RelayID, payload []byte)
}

// Table is the lines that one relay knows of. One goroutine may use it at a time.
type Table struct {
	config Config
	lines  []*entry // by key
	tickAt mono.Time
}

// entry is one line.
type entry struct {
	key            netip.Prefix
	shards, relays []report // by sender
	alarmedAt      mono.Time
	expectedUntil  mono.Time // see Expect
	yieldsUntil    mono.Time // see Yield
	ticks          int       // since the alarm began
	controller
}

// report is the latest usage of a shard or of another relay.
type report struct {
	from uint32
	at   mono.Time
	Usage
}

func (r *report) stale(now mono.Time) bool { return now.Sub(r.at) > reportLife || r.Viewers == 0 }

// NewTable returns one with no lines.
func NewTable(config Config) *Table { return &Table{config: config} }

func (t *Table) find(key netip.Prefix) (i int, found bool) {
	return slices.BinarySearchFunc(t.lines, key, func(e *entry, key netip.Prefix) int { return e.key.Compare(key) })
}

func (t *Table) entry(key netip.Prefix) *entry {
	i, found := t.find(key)
	if !found {
		t.lines = slices.Insert(t.lines, i, &entry{key: key})
	}
	return t.lines[i]
}

func (e *entry) file(reports []report, r report) []report {
	if r.Alarming() || e.state.Budgeted() { // so the end of a ration is told for a while too
		e.alarmedAt = r.at
	}
	i, found := findReport(reports, r.from)
	if !found {
		return slices.Insert(reports, i, r)
	}
	reports[i] = r
	return reports
}

// active reports whether the line's usage is wanted.
func (e *entry) active(now mono.Time) bool {
	return e.state.Budgeted() || e.alarmedAt != 0 && now.Sub(e.alarmedAt) < reportLife
}

// remembered reports whether a line that nobody reports on is worth keeping.
func (e *entry) remembered(now mono.Time) bool {
	quiet := now.Sub(e.alarmedAt)
	return now < e.expectedUntil || e.state == Separate && quiet <= separateSpan || e.policer != 0 && quiet <= policerSpan
}

// Exchange is the function of that name for one shard.
func (t *Table) Exchange(now mono.Time, shard int, usage []Usage) (grants []Grant) {
	for _, u := range usage {
		e := t.entry(u.Key)
		e.shards = e.file(e.shards, report{uint32(shard), now, u})
	}
	t.tick(now)
	for _, e := range t.lines {
		if e.active(now) {
			grants = append(grants, e.grant(now, uint32(t.config.Self), uint32(shard)))
		} else if e.policer != 0 {
			grants = append(grants, Grant{Key: e.key, Policer: e.policer, Idle: true})
		}
	}
	return grants
}

// grant divides the pace by the latest reports, so that the shards' parts add up to it however their loads change.
func (e *entry) grant(now mono.Time, relay, shard uint32) Grant {
	g := Grant{Key: e.key, State: e.state, Cuts: e.cuts, Calm: e.calm, level: e.level, overhead: e.overhead}
	g.Policer, g.Probes, g.Presumed, g.Rate = e.policer, e.probes, e.presumed, e.rate
	earlier, _ := findReport(e.relays, relay)
	inOrder := [...][]report{e.relays[:earlier], e.shards, e.relays[earlier:]}
	for _, reports := range inOrder {
		g.viewers += viewersOf(reports)
	}
	place, load := 0, units.Rate(0)
	for _, reports := range inOrder {
		for i := range reports {
			place, load = place+reports[i].Viewers, load+g.loadOf(&reports[i].Usage, place)
		}
	}
	own, reported := findReport(e.shards, shard)
	g.first, g.stretch = viewersOf(e.relays[:earlier])+viewersOf(e.shards[:own]), float64(e.pace)/float64(max(1, e.load, load))
	if now < e.yieldsUntil { // half of the pace, or what the stages need
		g.stretch /= min(max(e.level, 1), 2)
	}
	if reported {
		g.pace = g.loadOf(&e.shards[own].Usage, g.first).Times(g.stretch) + leastPace
	}
	return g
}

func viewersOf(reports []report) (viewers int) {
	for i := range reports {
		viewers += reports[i].Viewers
	}
	return viewers
}

func findReport(reports []report, from uint32) (i int, found bool) {
	return slices.BinarySearchFunc(reports, from, func(r report, from uint32) int { return cmp.Compare(r.from, from) })
}

// Receive takes what another relay gave to Config.Send.
func (t *Table) Receive(now mono.Time, from cluster.RelayID, payload []byte) {
	lines, _ := tagged.Parse(payload)
	for line := range lines.Messages(tagLine) {
		usage, decided, ok := parse(&line)
		if !ok {
			continue
		}
		e := t.entry(usage.Key)
		e.relays = e.file(e.relays, report{uint32(from), now, usage})
		if decided.version > e.version {
			e.decision = decided
		}
	}
	if now.Sub(t.tickAt) > reportLife { // no shard has a viewer
		t.tick(now)
	}
}

// tick decides and reports, if that is due.
func (t *Table) tick(now mono.Time) {
	if now < t.tickAt || len(t.lines) == 0 {
		return
	}
	t.tickAt = NextTick(now)
	out := t.newOutbox()
	t.lines = slices.DeleteFunc(t.lines, func(e *entry) bool {
		stale := func(r report) bool { return r.stale(now) }
		e.shards, e.relays = slices.DeleteFunc(e.shards, stale), slices.DeleteFunc(e.relays, stale)
		if len(e.shards) == 0 || !e.active(now) {
			e.ticks = 0
			if len(e.shards)+len(e.relays) == 0 && e.state.Budgeted() && now >= e.expectedUntil { // its viewers have gone
				e.state = Open
			}
			return len(e.shards)+len(e.relays) == 0 && !e.remembered(now)
		}
		own := e.take(e.shards)
		e.decide(now, t.config.Self, own)
		out.report(e, &own)
		e.ticks++
		return false
	})
	out.flush()
}

// take adds reports up. Their signs count only once.
func (e *entry) take(reports []report) Usage {
	sum := Usage{Key: e.key, Cuts: e.cuts}
	for i := range reports {
		sum.add(&reports[i].Usage)
		reports[i].Signs = Signs{}
	}
	return sum
}

func (e *entry) decide(now mono.Time, self cluster.RelayID, own Usage) {
	all := e.take(e.relays)
	all.add(&own)
	e.notePolicer(&all)
	switch {
	case slices.ContainsFunc(e.relays, func(r report) bool { return r.from < uint32(self) && now.Sub(r.at) < deciderLife }):
		e.controller = controller{decision: e.decision}
	case time.Duration(e.ticks)*Tick >= answerSpan:
		e.step(now, &all)
	}
}
