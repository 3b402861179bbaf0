package mesh

import (
	"bytes"
	"slices"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/tagged"
	"trunkline/internal/congestion"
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
	// forwarders is how many relays pass a status on to one that its origin does not hear.
	forwarders = 2
)

// flooder writes this relay's records of link state, and passes on the others'.
type flooder struct {
	*view
	router   *router
	health   *health
	numbered int // the records that there have ever been
}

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
	accused   places
	draining  bool
	serves    bool // though it is draining, which is only for want of cores
	grey      bool // by its neighbours' votes, whether or not it may leave
	health    Health
	crowded   bool // whatever else it is
	swamped   bool // see lag.swamped
	busy      bool // with media on a trunk
	crossings []crossing
	doubted   bool // its origin may have restarted since
}

// stays reports whether the relay may be given clients.
func (s *status) stays() bool { return !s.draining || s.serves }

// crossing is a live link across a trunk.
type crossing struct {
	far               *Relay
	farPart           places
	farReach          reach
	farUnlinked       RegionSet
	farYields         bool
	farDraining       bool
	offered, accepted bool     // by the near end, and by the far one
	others            claimant // see greeting
	spurned           bool
	joins             uint64 // the relays of both parts, as they were before any merge that is under way
	wide              bool   // see link.Link.Wide; its legacy says nothing
	retired           bool
	turns             uint64 // see Peer.turns
	inherited         congestion.InheritedEstimate
}

func (c *crossing) claimant() claimant { return claimant{c.farPart, c.farReach} }

// claims is false of a far relay that is alone and giving its trunks away. One that stutters loses its neighbours at each
// long stop, and must not outrank them then.
func (c *crossing) claims() bool { return !c.farDraining || c.farPart.count() > 1 }

// advert is the trunks that its origin is chosen for. It names the parts at both ends and not the
// pair, so that a change of gateway changes no route.
type advert struct {
	part     places
	ends     []trunkEnd
	terminal bool   // its region carries nothing from one trunk to another
	dead     places // of its region
}

type trunkEnd struct {
	far     *Relay
	farPart places
	delay   time.Duration // with flapCost, if that is due
	price   time.Duration // the operator's cost
	lossy   bool
	bars    Bars // to what leaves by this end
}

// statusOf returns what a relay of this region reports.
func (h *health) statusOf(relay *Relay) status {
	if relay == h.self {
		return h.ownStatus()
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
func (v *view) doubt(relay *Relay) {
	if record := relay.report; record != nil {
		record.status.doubted = true
	}
}

func (h *health) ownStatus() status {
	own := status{draining: h.avoidsTrunks(), serves: h.avoidsTrunks() && !h.Draining(), grey: h.detector.survey.probation.fault == greyLinks, busy: h.busy(), accused: h.detector.accused}
	own.health, own.crowded, own.swamped = h.detector.rank.health, h.detector.lag.crowded(h.lastSettle), h.detector.lag.swamped(h.lastSettle)
	for _, peer := range h.peers {
		if peer.greeted {
			theirs := &peer.theirs
			if peer.carrying && peer.OnTrunk() {
				peer.inherited = peer.Link.Limit(peer.inherited)
			}
			own.crossings = append(own.crossings, crossing{
				far: peer.Relay, farPart: theirs.part, farReach: theirs.reach, farUnlinked: theirs.unlinked, farYields: theirs.yields, farDraining: theirs.draining,
				offered: peer.mine.offer, accepted: theirs.offer, others: theirs.others, spurned: theirs.spurns, joins: peer.joins,
				wide: peer.Link.Wide() && !peer.inherited.Open, retired: peer.mine.retired, inherited: peer.inherited, turns: peer.turns(),
			})
		} else if peer.carrying {
			own.hears |= peer.only()
		}
	}
	return own
}

// originate publishes this relay's status and advert, if they have changed or are due.
func (fl *flooder) originate(now mono.Time) {
	fl.publish(now, kindStatus, fl.writeStatus(fl.health.ownStatus()), statusRefresh)

	var own advert
	for _, t := range fl.trunks {
		if t.chosen == nil {
			continue
		}
		t.chosen.Link.SetCap(t.cost.stated.Cap)
		if delay := t.cost.advertised(now, measuredDelay(t.chosen.Link), fl.health.detector.faults.any(repelsTrees)); delay > 0 {
			if fl.health.shuttingDown && fl.part == fl.self.only() && t.cost.bypassed { // nobody can take it over, so even one that flaps is better
				delay += 2 * flapCost
			}
			end := trunkEnd{t.chosen.Relay, t.chosen.theirs.part, delay, t.cost.stated.Cost, t.cost.loss.lossy, t.cost.bars}
			own.part, own.ends, own.terminal, own.dead = fl.part, append(own.ends, end), t.cost.terminal, fl.health.detector.refusing
		}
	}
	if len(own.ends) > 0 || fl.records.Get(recordKey{kindAdvert, fl.self}) != nil {
		refresh := max(leastAdvertRefresh, advertRefreshPerTrunk*time.Duration(len(fl.config.Layout.Trunks)))
		fl.publish(now, kindAdvert, fl.writeAdvert(own), refresh)
	}
}

func (fl *flooder) publish(now mono.Time, kind byte, body []byte, refresh time.Duration) {
	key := recordKey{kind, fl.self}
	var last uint64
	if old := fl.records.Get(key); old != nil {
		if bytes.Equal(old.body, body) && now.Sub(old.at) < refresh {
			return
		}
		last = old.version
	}
	fl.store(now, key, &record{version: fl.Version(now, last), body: body, at: now})
}

func (fl *flooder) receiveRecord(now mono.Time, from *Peer, kind byte, message []byte) {
	f, _ := tagged.Parse(message)
	key, version := recordKey{kind, fl.Relay(cluster.RelayID(f.Uint32(recordOrigin)))}, f.Uint(recordVersion)
	if key.origin == nil || kind == kindStatus && key.origin.Region != fl.self.Region {
		return
	}
	// A record of this relay's own, from before a restart, is kept with no time, so it is outbid at once.
	switch old := fl.records.Get(key); {
	case old == nil || version > old.version:
		fl.store(now, key, &record{version: version, body: slices.Clone(f.Bytes(recordBody)), via: from})
		fl.changed = fl.changed || key.origin == fl.self
	case version == old.version && old.status.doubted && from.Relay == key.origin:
		old.status.doubted, fl.changed = false, true
	}
	if kept := fl.records.Get(key); kept != nil {
		from.noteTold(kept, version)
	}
}

// parse reads a record's body, and reports whether that is well formed.
func (fl *flooder) parse(key recordKey, fresh *record) bool {
	f, ok := tagged.Parse(fresh.body)
	if key.kind == kindStatus {
		fresh.status = fl.readStatus(key.origin.Region, &f)
	} else {
		fresh.advert = fl.readAdvert(key.origin.Region, &f)
	}
	return ok
}

func (fl *flooder) store(now mono.Time, key recordKey, fresh *record) {
	if !fl.parse(key, fresh) {
		return
	}
	old := fl.records.Get(key)
	if old != nil {
		fresh.number = old.number
	} else {
		fresh.number, fl.numbered = fl.numbered, fl.numbered+1
	}
	if old == nil || old.status.doubted || !bytes.Equal(old.body, fresh.body) {
		fresh.changed, fl.changed = fresh.version, true
		if key.kind == kindAdvert {
			fl.router.routes.reconsider(now)
		}
	} else {
		fresh.changed = old.changed
	}
	fresh.came = now
	if key.kind == kindStatus {
		key.origin.report = fresh
	}
	fl.records.Set(key, fresh)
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
func (fl *flooder) spread(now mono.Time, changed bool) {
	for key, record := range fl.records.All() {
		if record.spread && !changed {
			continue
		}
		settled := record.spread
		record.spread = true
		var covered places
		if via := record.via; via != nil && via.carrying && via.trunk == nil {
			covered = fl.health.statusOf(via.Relay).hears
		}
		young := now.Sub(record.came) < deliveredAfter
		for _, peer := range fl.peers {
			if !peer.shares(key) {
				continue
			}
			if key.kind == kindStatus && !fl.passesOn(now, key.origin, peer.Relay) {
				record.spread = record.spread && !young
				continue
			}
			if key.kind == kindAdvert && peer.trunk == nil && covered.has(peer.Relay) {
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
			message := tagged.Writer{key.kind}.Uint32(recordOrigin, uint32(key.origin.ID)).Uint(recordVersion, record.version)
			peer.Link.SendMessage(message.Bytes(recordBody, record.body), link.Urgency(told < record.changed))
			peer.noteTold(record, record.version)
		}
	}
}

// passesOn reports whether this relay is to send a status to a neighbour. If all did whenever its origin lacks that link, a region
// that had lost its links would lose them again to that work. So a few of those that hear both do. If there are none, all
// do, but only once the status has stood for a tick.
func (fl *flooder) passesOn(now mono.Time, origin, to *Relay) bool {
	if origin == fl.self || origin == to {
		return true
	}
	if fl.Hears(origin, to) {
		return false
	}
	between := origin.report.status.hears & fl.health.statusOf(to).hears
	if between == 0 {
		return now.Sub(origin.report.came) >= tick
	}
	byName := fl.roster.regions[fl.self.Region]
	first, ahead := slices.Index(byName, origin), 0
	for i := 0; i < len(byName) && ahead < forwarders; i++ {
		if relay := byName[(first+i)%len(byName)]; between.has(relay) {
			if relay == fl.self {
				return true
			}
			ahead++
		}
	}
	return false
}
