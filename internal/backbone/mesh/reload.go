package mesh

import (
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

// Reload takes a changed cluster file, which must have this relay in the same region as before.
// Links that it still allows carry on. After an error nothing has changed.
func (m *Mesh) Reload(now mono.Time, layout *cluster.Layout, keys []cluster.Key) error {
	if err := m.roster.checkRoom(layout, m.self.Region); err != nil {
		return err
	}
	m.config.Keys = keys
	for _, peer := range m.peers {
		peer.Link.SetKeys(keys)
	}
	for _, relay := range m.roster.load(layout) {
		relay.awaited = true
	}
	known := m.trunks
	m.loadLayout(layout)
	for _, t := range m.trunks {
		if !slices.Contains(known, t) { // trees wait as for one that returns, which outlasts its survey
			t.cost.lastDown = now
		}
	}
	for _, peer := range slices.Clone(m.peers) {
		if peer.gone || peer.trunk != nil && !slices.Contains(m.trunks, peer.trunk) {
			m.hangUp(now, peer)
		}
	}
	m.forgetEnded(mono.Never) // their id mappings and keys are those of the last file
	// What others have said may name relays that were not known then, or no longer are.
	for key, record := range m.records.All() {
		if key.origin.gone {
			m.records.Delete(key)
			continue
		}
		doubted := record.status.doubted
		m.parse(key, record)
		record.status.doubted = doubted
	}
	for _, peer := range m.peers {
		if peer.greeted {
			peer.theirs, _ = m.parseGreeting(peer, peer.greeting)
		}
		m.sendIDTable(peer)
		m.reacquaint(peer)
	}
	m.part &= m.roster.whole(m.self.Region)
	m.detector.accused &= m.part
	m.changed, m.routes.due = true, now
	return nil
}

// loadLayout makes the trunks those of a layout that the roster has loaded.
func (m *Mesh) loadLayout(layout *cluster.Layout) {
	m.config.Layout, m.digest = layout, layout.Digest()
	number := func(index int) int { return m.roster.number(layout.Regions[index].Name) }
	own := slices.IndexFunc(layout.Regions, func(r cluster.Region) bool { return r.Name == m.RegionName(m.self.Region) })
	dealt := m.roster.dealTrunks()
	var trunks []*trunk
	for i, stated := range layout.Trunks {
		ends := []int{number(stated.Between[0]), number(stated.Between[1])}
		if end := slices.Index(ends, m.self.Region); end >= 0 {
			far := ends[1-end]
			t := m.trunkTo(far)
			if t == nil {
				t = &trunk{far: far}
			}
			m.rank(t, dealt)
			t.cost.stated, t.cost.terminal, t.cost.bypassed = stated, layout.Regions[own].Terminal, layout.Bypassed(i)
			if !t.cost.bypassed {
				t.cost.bars, t.cost.loss = Bars{}, lossWatch{}
			}
			trunks = append(trunks, t)
		}
	}
	m.trunks, m.connected = trunks, nil
	for _, index := range layout.Nearest(own) {
		m.connected = append(m.connected, number(index))
	}
}

// shunned reports whether a relay of this part does not have this one in its file. That relay cannot
// see this one's trunks, and would open second links on them.
func (v *view) shunned() bool {
	for relay := range v.roster.each(v.self.Region, v.part&^v.self.only()) {
		if record := v.records.Get(recordKey{kindStatus, relay}); record != nil && !record.status.knows.has(v.self) {
			return true
		}
	}
	return false
}
