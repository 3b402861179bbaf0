package cascade

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// Heads are counted in rounds, which all relays begin together by their clocks. Each relay reports its clients to its region,
// then one of them reports their sum to the other regions, and then all add up. So a relay hears from its own region's relays
// and from one of each other region, however large the meeting is, and a round's sum is a snapshot of one instant.
//
// Somebody who moves at that instant may be in two reports, or in none. So may anybody who moves, between snapshots or while
// clocks differ. Each report therefore states its moving clients, which makes the sum a range. The count that is told changes
// only when it falls outside that range, or all recent snapshots are on one side of it.

const (
	// countEvery is the length of a round, and limits how often the total changes.
	countEvery = 2 * time.Second
	lookEvery  = link.Lease + 2*tick
	// firstResume is how long the first of a lost relay's clients gets to resume and be reported.
	firstResume = 5 * time.Second
)

// The steps of a round, by how far into it they fall.
const (
	reportStep   = 0
	tallyStep    = countEvery / 4
	snapshotStep = countEvery - 2*tick
)

// headCounter sums each meeting's clients over the cluster.
type headCounter struct {
	*tables
	directory *directory
	arbiter   *arbiter
}

// headCount is a relay's part in counting one meeting.
type headCount struct {
	total     int       // as told
	since     mono.Time // its first client came
	lossAt    mono.Time // of the last report, or of one that it never had
	tendedAt  mono.Time
	lookedAt  mono.Time
	toldAt    mono.Time
	region    int   // its people at the start of this round
	snapshots []int // oldest first
	rollCall  rollCall
}

// keptSnapshots reach further back than any one move is felt.
const keptSnapshots = movingRounds + 2

// tendCount is called at each tick.
func (hc *headCounter) tendCount(now mono.Time, m *meeting) {
	h := &m.heads
	m.tendMoves(now, hc.Mesh.Apart())
	if now.Sub(h.since) < tick { // by then the region has said what it has
		return
	}
	reached := hc.stepsSince(now, h.tendedAt, m.name)
	h.tendedAt = now
	if own := m.census(now); reached(reportStep) || own.isUrgent(hc.reported(m, presenceEntry).census) {
		hc.report(now, m, presenceEntry, own)
	}
	if !reached(tallyStep) && !reached(snapshotStep) && now.Sub(h.lookedAt) < lookEvery {
		return
	}
	h.lookedAt = now
	region, all, tallies := hc.sumCounts(now, m, hc.reported(m, presenceEntry).census)
	h.rollCall.hear(now, tallies)
	if (reached(tallyStep) || m.clients() == 0 || region.isUrgent(hc.reported(m, tallyEntry).census)) && hc.reportsRegion(m) {
		hc.writeTally(now, m, region)
	}
	if reached(tallyStep) {
		h.region = region.people()
	}
	if reached(snapshotStep) {
		h.rollCall.take(now, region, tallies, all.repeats)
		h.snapshots = append(h.snapshots[max(0, len(h.snapshots)+1-keptSnapshots):], all.people()-region.people()+h.region)
	}
	_, all, _ = hc.sumCounts(now, m, m.census(now))
	if total := h.estimate(now, all); total != h.total && now.Sub(h.toldAt) >= countEvery {
		h.total, h.toldAt = total, now
		hc.tell(m, feed.CountChanged{Meeting: m.name, Count: total})
	}
}

// clock is the time by which a meeting's rounds go. Meetings take turns, so that reports come in no burst.
func (hc *headCounter) clock(now mono.Time, meeting string) time.Duration {
	return time.Duration(hc.Mesh.Version(now, 0)+uint64(media.KeyOf(meeting, 0).Meeting)) * time.Millisecond
}

// stepsSince tells which steps of a meeting's rounds have come since a time.
func (hc *headCounter) stepsSince(now, since mono.Time, meeting string) func(step time.Duration) bool {
	into := hc.clock(now, meeting) % countEvery
	passed := time.Duration(hc.Mesh.Version(now, 0)-hc.Mesh.Version(since, 0)) * time.Millisecond
	return func(step time.Duration) bool { return since == 0 || (into+countEvery-step)%countEvery < passed }
}

// estimate is the count to tell. A relay that is new to the meeting goes on from what others tell.
func (h *headCount) estimate(now mono.Time, all census) int {
	if h.isNew(now) {
		return all.nearest(cmp.Or(all.told, all.people()))
	}
	total := h.total
	if len(h.snapshots) == keptSnapshots {
		total = max(total, min(all.people(), slices.Min(h.snapshots)))
		if rising := all.people() > h.snapshots[0]; all.away < anyNumber || !rising { // or a lost relay's clients are still coming
			total = min(total, max(all.people(), slices.Max(h.snapshots)))
		}
	}
	return all.nearest(total)
}

func (h *headCount) isNew(now mono.Time) bool { return now.Sub(h.since) < movingSpan }

// awaits reports whether those of a lost report may be on their way: it is just lost, or others are still arriving.
func (h *headCount) awaits(now mono.Time, all census) bool {
	return h.lossAt != 0 && now.Sub(h.lossAt) < firstResume || all.unsure > 0 && now.Sub(max(h.lossAt, h.since)) < ResumeWithin
}

// sumCounts adds up the reports of this region, and then those of all. It also gives the other regions' tallies.
func (hc *headCounter) sumCounts(now mono.Time, m *meeting, own census) (region, all census, tallies []*entry) {
	self := hc.Mesh.Self()
	region = own
	for key, e := range m.entries.All() {
		if e.census == (census{}) || e.home == self {
			continue
		}
		all.told, all.repeats = max(all.told, e.census.told), max(all.repeats, e.repeats)
		switch hc.noteReachOfCount(now, e); {
		case e.lostAt != 0:
		case key.kind == presenceEntry:
			region.add(e.census)
		case e.home.Region != self.Region:
			all.add(e.census)
			tallies = append(tallies, e)
		}
	}
	region.surplus = region.clients - region.people()
	all.add(region)
	if repeats, fresh := m.heads.rollCall.result(now); fresh {
		all.repeats = repeats
	}
	if all.lacksRoll() {
		all.surplus += min(all.repeats, all.people()-region.people())
	}
	if m.heads.awaits(now, all) {
		region.away, all.away = anyNumber, anyNumber
	}
	return region, all, tallies
}

// noteReachOfCount sets a report aside once it has ended with clients away, or its home has restarted, or has been out of reach
// and so may have. A home that was only cut off has lost this relay too, and each then reports anew.
func (hc *headCounter) noteReachOfCount(now mono.Time, e *entry) {
	m, self, reachable := e.meeting, hc.Mesh.Self(), hc.Mesh.Reachable(e.home)
	if (!reachable || e.state != live) && e.lostAt == 0 {
		e.lostAt, m.heads.lossAt = now, now
	}
	if own := m.entries.Get(keyOf(e.key.kind, self)); reachable && e.outOfReach && own != nil && own.home == self && own.state == live {
		hc.directory.originate(now, m, own.key, own.listing)
	}
	e.outOfReach = !reachable
}

// reportsRegion reports whether this relay writes its region's tally: it does so already, or nobody
// does and it has the lowest id of those with clients.
func (hc *headCounter) reportsRegion(m *meeting) bool {
	self := hc.Mesh.Self()
	if tally := m.entries.Get(keyOf(tallyEntry, self)); tally != nil && tally.state == live && tally.lostAt == 0 {
		return tally.home == self
	}
	for key, e := range m.entries.All() {
		if key.kind == presenceEntry && e.clients > 0 && e.lostAt == 0 && e.home.ID < self.ID {
			return false
		}
	}
	return m.clients() > 0
}

// writeTally ends the tally if this relay has no client, since it then no longer hears of the others'.
func (hc *headCounter) writeTally(now mono.Time, m *meeting, region census) {
	if m.clients() == 0 {
		region = census{away: min(region.clients+region.away, anyNumber)}
	} else if !m.heads.isNew(now) {
		region.told = m.heads.total
	}
	region.repeats, _ = m.heads.rollCall.result(now)
	if (hc.clock(now, m.name)-tallyStep)%rollCallEvery(region.people()) >= countEvery {
		region.roll = ""
	}
	hc.report(now, m, tallyEntry, region)
}

// reported is what the directory has of a kind from this relay.
func (hc *headCounter) reported(m *meeting, kind entryKind) listing {
	if e := m.entries.Get(keyOf(kind, hc.Mesh.Self())); e != nil && e.home == hc.Mesh.Self() {
		return e.listing
	}
	return listing{}
}

// report writes a count with any claim that no source carries, unless the directory says that already.
func (hc *headCounter) report(now mono.Time, m *meeting, kind entryKind, count census) {
	key, reported := keyOf(kind, hc.Mesh.Self()), hc.reported(m, kind)
	fresh := listing{census: count, vacated: m.vacated(), standsIn: m.activeSpeaker == 0 && m.claimStandsIn(), mislaid: m.mislaid()}
	switch {
	case count.clients == 0 && reported.clients > 0:
		hc.directory.originate(now, m, key, listing{state: ended, census: count})
	case count.clients > 0 && fresh != reported:
		hc.directory.originate(now, m, key, fresh)
	}
}

// Listen tells the relays that serve a meeting whether this one wants to hear from them, through
// their OnListener.
func (hc *headCounter) Listen(now mono.Time, meeting string, listens bool) {
	says := listing{state: ended}
	if listens {
		says.state = live
	}
	hc.directory.originate(now, hc.meeting(meeting), keyOf(listenerEntry, hc.Mesh.Self()), says)
}
