package sharedlink

import (
	"net/netip"
	"slices"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

const (
	// expectSpan is how long a line that is expected to fill stays rationed with no viewer on it.
	expectSpan = 15 * time.Second
	// yieldSpan is how long the first viewers take to move to an office relay.
	yieldSpan = 1500 * time.Millisecond
)

// Yield has a rationed line's viewers leave room for the first streams of an office relay that has just started.
// Their tiles wait meanwhile.
func (t *Table) Yield(now mono.Time, key netip.Prefix) { t.entry(key).yieldsUntil = now.Add(yieldSpan) }

// Budget is the rate of a rationed line that has viewers on it, or else zero.
func (t *Table) Budget(now mono.Time, key netip.Prefix) units.Rate {
	i, found := t.find(key)
	if !found {
		return 0
	}
	e := t.lines[i]
	present := func(r report) bool { return !r.stale(now) }
	if !e.state.Budgeted() || !slices.ContainsFunc(e.shards, present) && !slices.ContainsFunc(e.relays, present) {
		return 0
	}
	return e.rate
}

// Expect rations a line of a known capacity before its viewers come, as they all will when their office's relay has died.
// They start with sound and the stage.
func (t *Table) Expect(now mono.Time, key netip.Prefix, capacity units.Rate) {
	e := t.entry(key)
	e.expectedUntil = now.Add(expectSpan)
	if !e.state.Budgeted() {
		e.controller = controller{width: width{inherited: true}, decision: decision{
			version: e.version + 1, cuts: e.cuts, state: Shared, calm: true, rate: capacity, capacity: capacity, knee: capacity,
			pace: capacity, level: 1, load: capacity.Times(1 / stageRoom), overhead: usualOverhead,
		}}
	}
}
