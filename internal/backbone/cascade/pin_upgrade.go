package cascade

import (
	"trunkline/internal/base/tagged"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// The last release keeps a pin in its head counts, and in lodgings that it sends its neighbours. While a cluster is upgraded,
// counts therefore carry the ledger's pin to such relays, and OnOldPin brings theirs into the ledger.

// countedPin is a pin in a count.
type countedPin struct {
	choice
	inLedger bool
}

func (a *arbiter) countedPin(m *meeting) countedPin {
	p := a.pins[m.name]
	return countedPin{choice{p.version, p.Source}, p.version != 0}
}

func (hc *headCounter) reportPin(now mono.Time, m *meeting) {
	if m.clients() > 0 {
		hc.report(now, m, presenceEntry, m.census(now))
		if hc.reportsRegion(m) {
			region, _ := hc.sumCounts(now, m, m.census(now))
			hc.writeTally(now, m, region)
		}
	}
}

func (n *Node) hearPin(meeting string, p countedPin) {
	if p.at != 0 && !p.inLedger {
		n.OnOldPin(meeting, p.at, p.source)
	}
}

func (n *Node) receiveLodging(f *tagged.Fields) { ReadOldPin(f, n.OnOldPin) }

// ReadOldPin reads a lodging. The last release's pins log has the same fields for each pin.
func ReadOldPin(f *tagged.Fields, take func(meeting string, version uint64, source protocol.SourceID)) {
	take(f.Text(lodgingMeeting), f.Uint(lodgingAt), protocol.SourceID(f.Uint32(lodgingSource)))
}
