package line

import (
	"net/netip"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/sys/mono"
)

// expectSpan is how long a line that is expected to fill stays rationed with no viewer on it.
const expectSpan = 15 * time.Second

// Expect rations a line of a known capacity before its viewers come, as they all will when their office's relay has died.
// They start with sound and the stage.
func (t *Table) Expect(now mono.Time, key netip.Prefix, capacity units.Rate) {
	e := t.entry(key)
	e.expectedUntil = now.Add(expectSpan)
	if !e.state.Rationed() {
		rate := capacity.Times(cutShare)
		e.controller = controller{decision: decision{
			version: e.version + 1, cuts: e.cuts, state: Shared, calm: true, rate: rate, capacity: capacity, knee: capacity,
			pace: rate, level: 1, load: rate.Times(1 / stageRoom), overhead: usualOverhead,
		}}
	}
}
