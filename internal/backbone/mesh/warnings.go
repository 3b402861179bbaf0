package mesh

import (
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/backbone/wire"
	"trunkline/internal/config/cluster"
	"trunkline/internal/sys/mono"
)

const (
	// warnEvery is rare enough that a flood of stray packets costs nothing.
	warnEvery = 10 * time.Second
	// reloadSpan is how long an operator gets to reload every relay.
	reloadSpan = 3 * time.Second
)

// warn logs a stray packet. A hello names its sender, though nothing proves that name.
func (m *Mesh) warn(now mono.Time, packet []byte, err error) {
	if now.Sub(m.warned) <= warnEvery {
		return
	}
	m.warned = now
	from := "unknown"
	if relay := m.Relay(link.ClaimedSender(packet)); relay != nil {
		from = relay.Name
	}
	m.config.Log.Warn("ignoring a packet on the link port", "from", from, "cause", err)
}

// warnOfStranger waits for a reloadSpan, since a relay that joins may dial before the news of it has come.
func (m *Mesh) warnOfStranger(now mono.Time, hello []byte) {
	switch waited := now.Sub(m.strangerAt); {
	case m.strangerAt == 0 || waited > 2*reloadSpan:
		m.strangerAt = now
	case waited >= reloadSpan:
		m.warn(now, hello, errStranger)
	}
}

// compareFiles logs a neighbour whose cluster file has long been another than this relay's.
func (m *Mesh) compareFiles(now mono.Time) {
	for _, peer := range m.peers {
		if peer.idTable == nil || peer.idTable.digest == m.digest {
			continue
		}
		if m.disagreeAt == 0 {
			m.disagreeAt = now.Add(reloadSpan)
		} else if now >= m.disagreeAt {
			m.disagreeAt = now.Add(warnEvery)
			m.config.Log.Warn("a neighbour's cluster file has other relays, regions or trunks: give all the same file, and reload",
				"peer", peer.Name, "peer_epoch", peer.idTable.epoch, "epoch", m.config.Layout.Epoch)
		}
		return
	}
	m.disagreeAt = 0
}

// foreignHello is the last hello of another link version that named a relay as its sender.
type foreignHello struct {
	version int
	at      mono.Time
}

func (m *Mesh) noteVersion(now mono.Time, packet []byte) {
	if relay := m.Relay(link.ClaimedSender(packet)); relay != nil && wire.VersionOf(packet) != wire.Version {
		m.foreign[relay.ID] = foreignHello{wire.VersionOf(packet), now}
	}
}

// OtherVersion is the link version in which a relay has lately dialled this one in vain, or zero.
func (m *Mesh) OtherVersion(now mono.Time, id cluster.RelayID) int {
	if hello := m.foreign[id]; now.Sub(hello.at) < warnEvery && !m.Reachable(m.Relay(id)) {
		return hello.version
	}
	return 0
}
