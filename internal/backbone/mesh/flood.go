package mesh

import (
	"bytes"
	"slices"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/pack"
	"trunkline/internal/config/cluster"
	"trunkline/internal/sys/mono"
)

// Link state has two levels. Every relay floods a status through its region, and each relay that
// is chosen for a trunk floods an advert through the cluster. A record replaces its origin's last
// one and never expires: it counts only while other records bear it out.
const (
	statusRefresh = 2 * time.Second
	// An advert is refreshed more seldom in a larger cluster, so that a relay gets one a second at most.
	leastAdvertRefresh    = 10 * time.Second
	advertRefreshPerTrunk = 2 * time.Second
	// A relay that has had a record and a link for deliveredAfter has sent the one over the other. So
	// when that link is lost, the rest of the region need not all send the record again.
	deliveredAfter = 2 * link.Lease
)

type recordKey struct {
	kind   byte
	origin *Relay
}

type record struct {
	number  int // the same for all its versions
	version uint64
	body    []byte
	changed uint64    // the version that first had this body
	via     *Peer     // which has sent it to all that it hears
	at      mono.Time // of origination, on this relay's own
	came    mono.Time
	spread  bool // all have it or have been sent it, as the links stood then
	status  status
	advert  advert
}

// status is whom a relay hears.
type status struct {
	hears     places
	knows     places // has in its file
	draining  bool
	crossings []crossing
	doubted   bool // its origin may have restarted since
}

// crossing is a live link across a trunk.
type crossing struct {
	far               *Relay
	farPart           places
	farReach          reach
	farDraining       bool
	offered, accepted bool     // by the near end, and by the far one
	others            claimant // see greeting
	spurned           bool
	joins             uint64 // the relays of both parts, as they were before any merge that is under way
	wide              bool   // see link.Link.Wide
}

func (c *crossing) claimant() claimant { return claimant{c.farPart, c.farReach} }

// advert is the trunks that its origin is chosen for. It names the parts at both ends and not the
// pair, so that a change of gateway changes no route.
type advert struct {
	part places
	ends []trunkEnd
}

type trunkEnd struct {
	far     *Relay
	farPart places
	delay   time.Duration
}

// statusOf returns what a relay of this region reports.
func (m *Mesh) statusOf(relay *Relay) status {
	if relay == m.self {
		return m.ownStatus()
	}
	switch record := relay.report; {
	case record == nil:
		return status{}
	case record.status.doubted:
		return status{hears: record.status.hears}
	}
	return relay.report.status
}

// doubt sets a relay's crossings aside until it reports again.
func (m *Mesh) doubt(relay *Relay) {
	if record := relay.report; record != nil {
		record.status.doubted = true
	}
}

func (m *Mesh) ownStatus() status {
	own := status{draining: m.draining}
	for _, peer := range m.peers {
		if peer.greeted {
			theirs := &peer.theirs
			own.crossings = append(own.crossings, crossing{peer.Relay, theirs.part, theirs.reach, theirs.draining, peer.mine.offer, theirs.offer, theirs.others, theirs.spurns, peer.joins, peer.Link.Wide()})
		} else if peer.carrying {
			own.hears |= peer.only()
		}
	}
	return own
}

// originate publishes this relay's status and advert, if they have changed or are due.
func (m *Mesh) originate(now mono.Time) {
	own := m.ownStatus()
	w := m.roster.write(nil, m.self.Region, own.hears).Bool(own.draining).Uint(uint64(len(own.crossings)))
	for _, c := range own.crossings {
		w = m.writeFar(w, c.far, c.farPart).Bool(c.farDraining).Bool(c.offered).Bool(c.accepted)
		w = m.roster.write(w, m.self.Region, c.others.part).Bool(c.spurned).Uint(c.joins)
	}
	w = m.roster.write(w, m.self.Region, m.roster.whole(m.self.Region)&^own.hears&^m.self.only())
	for _, c := range own.crossings {
		w = w.Uint(uint64(c.farReach)).Uint(uint64(c.others.reach))
	}
	for _, c := range own.crossings {
		w = w.Bool(c.wide)
	}
	m.publish(now, kindStatus, w, statusRefresh)

	var ends pack.Writer
	for _, t := range m.trunks {
		if t.chosen == nil {
			continue
		}
		if delay := t.cost.advertised(now, t.chosen.Link.LeastRTT()/2); delay > 0 {
			ends = m.writeFar(ends, t.chosen.Relay, t.chosen.theirs.part).Uint(uint64(delay / time.Microsecond))
		}
	}
	advertRefresh := max(leastAdvertRefresh, advertRefreshPerTrunk*time.Duration(len(m.config.Layout.Trunks)))
	if len(ends) > 0 {
		m.publish(now, kindAdvert, append(m.roster.write(nil, m.self.Region, m.part), ends...), advertRefresh)
	} else if m.records.Get(recordKey{kindAdvert, m.self}) != nil {
		m.publish(now, kindAdvert, pack.Writer{0}, advertRefresh)
	}
}

func (m *Mesh) writeFar(w pack.Writer, far *Relay, part places) pack.Writer {
	return m.roster.write(w.Uint32(uint32(far.ID)), far.Region, part)
}

// readFar returns a nil relay if it is not known.
func (m *Mesh) readFar(r *pack.Reader) (*Relay, places) {
	far, region := m.Relay(cluster.RelayID(r.Uint32())), -1
	if far != nil {
		region = far.Region
	}
	return far, m.roster.read(r, region)
}

func (m *Mesh) publish(now mono.Time, kind byte, body []byte, refresh time.Duration) {
	key := recordKey{kind, m.self}
	var last uint64
	if old := m.records.Get(key); old != nil {
		if bytes.Equal(old.body, body) && now.Sub(old.at) < refresh {
			return
		}
		last = old.version
	}
	m.store(now, key, &record{version: m.Version(now, last), body: body, at: now})
}

func (m *Mesh) receiveRecord(now mono.Time, from *Peer, kind byte, r *pack.Reader) {
	key, version := recordKey{kind, m.Relay(cluster.RelayID(r.Uint32()))}, r.Uint()
	if !r.OK() || key.origin == nil || kind == kindStatus && key.origin.Region != m.self.Region {
		return
	}
	// A record of this relay's own, from before a restart, is kept with no time, so it is outbid at once.
	switch old := m.records.Get(key); {
	case old == nil || version > old.version:
		m.store(now, key, &record{version: version, body: slices.Clone(r.Rest()), via: from})
		m.changed = m.changed || key.origin == m.self
	case version == old.version && old.status.doubted && from.Relay == key.origin:
		old.status.doubted, m.changed = false, true
	}
	if kept := m.records.Get(key); kept != nil {
		from.noteTold(kept, version)
	}
}

// parse reads a record's body, and reports whether that is well formed.
func (m *Mesh) parse(key recordKey, fresh *record) bool {
	r := pack.NewReader(fresh.body)
	region := key.origin.Region
	if key.kind == kindStatus {
		fresh.status = status{hears: m.roster.read(&r, region), draining: r.Bool()}
		for range r.Count() {
			far, part := m.readFar(&r)
			fresh.status.crossings = append(fresh.status.crossings, crossing{far, part, 0, r.Bool(), r.Bool(), r.Bool(), claimant{part: m.roster.read(&r, region)}, r.Bool(), r.Uint(), false})
		}
		fresh.status.knows = fresh.status.hears | m.roster.read(&r, region)
		for i := range fresh.status.crossings {
			c := &fresh.status.crossings[i]
			c.farReach, c.others.reach = reach(r.Uint()), reach(r.Uint())
		}
		for i := range fresh.status.crossings {
			fresh.status.crossings[i].wide = r.Bool()
		}
		fresh.status.crossings = slices.DeleteFunc(fresh.status.crossings, func(c crossing) bool { return c.far == nil })
	} else {
		for fresh.advert = (advert{part: m.roster.read(&r, region)}); len(r.Rest()) > 0; {
			far, part := m.readFar(&r)
			if end := (trunkEnd{far, part, time.Duration(uint32(r.Uint())) * time.Microsecond}); far != nil {
				fresh.advert.ends = append(fresh.advert.ends, end)
			}
		}
	}
	return r.OK()
}

func (m *Mesh) store(now mono.Time, key recordKey, fresh *record) {
	if !m.parse(key, fresh) {
		return
	}
	old := m.records.Get(key)
	if old != nil {
		fresh.number = old.number
	} else {
		fresh.number, m.numbered = m.numbered, m.numbered+1
	}
	if old == nil || old.status.doubted || !bytes.Equal(old.body, fresh.body) {
		fresh.changed, m.changed = fresh.version, true
		if key.kind == kindAdvert {
			m.routes.reconsider(now)
		}
	} else {
		fresh.changed = old.changed
	}
	if fresh.came = now; key.kind == kindStatus {
		key.origin.report = fresh
	}
	m.records.Set(key, fresh)
}

// toldOf is the version of a record that a neighbour has. Each change of links asks that of all pairs of the two.
func (p *Peer) toldOf(r *record) uint64 {
	if r.number >= len(p.told) {
		return 0
	}
	return p.told[r.number]
}

func (p *Peer) noteTold(r *record, version uint64) {
	p.told = append(p.told, make([]uint64, max(0, r.number+1-len(p.told)))...)
	p.told[r.number] = max(p.told[r.number], version)
}

// shares reports whether a record is to cross a link. A region's own adverts go with its offer: a round trip
// later, the far side would have lost its way here and withdrawn its demand.
func (p *Peer) shares(key recordKey) bool {
	if !p.OnTrunk() {
		return p.carrying
	}
	return key.kind == kindAdvert && (p.carrying || p.mine.offer && key.origin.Region == p.mesh.self.Region)
}

// spread sends each neighbour the records that it lacks and will not get from another.
// Unless links or statuses have changed, only new records can be lacking.
func (m *Mesh) spread(now mono.Time, changed bool) {
	for key, record := range m.records.All() {
		if record.spread && !changed {
			continue
		}
		settled := record.spread
		record.spread = true
		var covered places
		if via := record.via; via != nil && via.carrying && via.trunk == nil {
			covered = m.statusOf(via.Relay).hears
		}
		young := now.Sub(record.came) < deliveredAfter
		for _, peer := range m.peers {
			if !peer.shares(key) {
				continue
			}
			if peer.trunk == nil && covered.has(peer.Relay) {
				if young || now.Sub(peer.since) < deliveredAfter {
					record.spread = false
				} else if !settled {
					peer.noteTold(record, record.version)
				}
				continue
			}
			told := peer.toldOf(record)
			if told >= record.version {
				continue
			}
			message := pack.Writer{key.kind}.Uint32(uint32(key.origin.ID)).Uint(record.version)
			peer.Link.SendMessage(append(message, record.body...), link.Urgency(told < record.changed))
			peer.noteTold(record, record.version)
		}
	}
}
