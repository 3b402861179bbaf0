package mesh

import (
	"slices"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/tagged"
	"trunkline/internal/base/wire"
	"trunkline/internal/sys/mono"
)

// When a relay's process dies, its kernel answers packets with "port unreachable". The first neighbour in its region to
// hear that tells the region and the far ends of its trunks, so nobody waits out a lease. The notice names the process,
// by a number that it drew at its start, so it cannot end a link with the next one.
//
// What reached the port after the death was read by nobody, so its tickets go back to the sender's cache. Inside the
// region the refusal says where that begins. Across a trunk nothing does, so those tickets stay lost.

// The fields of a death notice.
const (
	deathRelay tagged.Tag = iota + 1
	deathProcess
)

// A gateway is sent a heartbeat each watchPerRelay by its region as a whole, but by no relay more often than leastWatch.
const watchPerRelay, leastWatch = 3 * time.Millisecond, 10 * time.Millisecond

// refusalLife is how long a closed port counts as a death. Dials renew it, but Linux answers only one a second.
const refusalLife = 3 * time.Second

// dead returns the relays of a region that are known to be down, and not merely out of reach.
func (st *standing) dead(region int) (dead places) {
	if region == st.self.Region {
		return st.health.detector.refusing
	}
	for _, s := range st.router.routes.stops {
		if s.Region == region && st.router.Reachable(s.Relay) {
			dead |= s.dead
		}
	}
	return dead
}

func (h *health) findRefusing(now mono.Time) {
	var refusing places
	for _, relay := range h.roster.regions[h.self.Region] {
		if now < relay.refusedUntil {
			refusing |= relay.only()
		}
	}
	h.changed, h.detector.refusing = h.changed || refusing != h.detector.refusing, refusing
}

// watchGateways has the relays that a gateway feeds ask after it often. What reaches it between its death and the
// news may have been read, so each stream with a packet in that time takes a keyframe.
func (h *health) watchGateways(now mono.Time) {
	every := max(leastWatch, watchPerRelay*time.Duration(h.part.count()))
	for _, peer := range h.peers {
		peer.Link.Watch(0)
		if slices.ContainsFunc(h.trunks, func(t *trunk) bool { return t.gateway == peer.Relay }) {
			peer.Link.Watch(every)
		}
		peer.Link.SetKeepAlive(now, h.inherits(peer) && h.statusOf(peer.Relay).busy)
	}
}

// Refused takes the start of a packet of this relay's own, which has come back from a closed port.
func (m *Mesh) Refused(now mono.Time, to cluster.RelayID, packet []byte) {
	prefix, err := wire.ParsePrefix(packet)
	relay := m.Relay(to)
	if relay != nil {
		relay.refusedUntil = now.Add(refusalLife)
	}
	peer := m.peerOf(relay)
	if err == nil && prefix.Type != wire.Hello && peer != nil && !peer.OnTrunk() && peer.idTable != nil && peer.Link.Refused(prefix) {
		m.bury(now, peer.Relay, peer.idTable.process)
	}
}

func (m *Mesh) receiveDeath(now mono.Time, message []byte) {
	f, ok := tagged.Parse(message)
	relay, process := m.Relay(cluster.RelayID(f.Uint32(deathRelay))), f.Uint64(deathProcess)
	if ok && relay != nil {
		m.bury(now, relay, process)
	}
}

func (m *Mesh) bury(now mono.Time, relay *Relay, process uint64) {
	if relay == m.self || slices.Contains(relay.buried[:], process) {
		return
	}
	relay.buried = [...]uint64{process, relay.buried[0]}
	m.deaths = append(m.deaths, process)
	for _, t := range m.trunks {
		if relay == t.lastEnd || relay == t.farGateway {
			t.goneAt = now
		}
	}
	local := relay.Region == m.self.Region
	if peer := m.peerOf(relay); peer != nil && peer.idTable != nil && peer.idTable.process == process {
		m.config.Log.Info("a neighbour's process has died", "peer", relay.Name)
		m.hangUp(now, peer)
		m.doubt(relay)
		relay.refusedUntil = now.Add(refusalLife)
	}
	notice := tagged.Writer{kindDeath}.Uint32(deathRelay, uint32(relay.ID)).Uint64(deathProcess, process)
	for _, peer := range m.peers {
		if local || !peer.OnTrunk() {
			peer.Link.SendMessage(notice, link.Urgent)
		}
	}
}

// Process is the number by which a notice would name this one.
func (m *Mesh) Process() uint64 { return m.process }

// TakeDeaths returns the processes whose deaths have become known since the last call.
func (m *Mesh) TakeDeaths() (processes []uint64) {
	processes, m.deaths = m.deaths, nil
	return processes
}

// returnTickets gives back those of the packets that an ended link's peer cannot have had.
func (lk *linker) returnTickets(peer *Peer) {
	for header := range peer.Link.Unread() {
		lk.upper.Returned(&header, peer.Ticket().Or(Tickets{Regions: RegionSet(header.Regions)}))
	}
}
