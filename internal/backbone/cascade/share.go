package cascade

import (
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/base/tagged"
	"trunkline/internal/base/units"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// partitionedAfter outlasts the time between the first and the last relay of a region noticing a crash.
const partitionedAfter = link.LocalHeartbeat * 5 / 4

// tendFlooding floods this relay's entries while it lacks a link to some relay of its part.
func (d *directory) tendFlooding(now mono.Time) {
	if d.Mesh.HearsItsPart() {
		d.partitionedSince = 0
	} else if d.partitionedSince == 0 {
		d.partitionedSince = now
	}
	was := d.flooding
	d.flooding = d.partitionedSince != 0 && now.Sub(d.partitionedSince) >= partitionedAfter
	if was == d.flooding {
		return
	}
	for _, m := range d.tended.All() {
		for _, e := range m.entries.All() {
			if e.home == d.Mesh.Self() && e.flooded != d.flooding {
				expires := e.expires
				d.originate(now, m, e.key, e.listing)
				if e.state != live { // or a link that comes and goes would keep it for ever
					e.expires = expires
				}
			}
		}
	}
}

// shareEntry sends an entry to each neighbour that should have it from this relay.
func (d *directory) shareEntry(now mono.Time, e *entry) {
	wanting := e.meeting.wanting(e.home.Region)
	if e.home == d.Mesh.Self() && e.meeting.searched != 0 {
		e.heralded = false // its region is known
	}
	var message tagged.Writer
	marshalled := func() tagged.Writer {
		if message == nil {
			message = e.marshal(now)
		}
		return message
	}
	for _, to := range d.neighbours {
		switch owed := d.isOwed(now, e, to, wanting); {
		case owed && e.isNewsTo(to) && e.hasLargeFloor():
			to.tell(e, marshalled())
			to.Link.SendAgain(now)
		case owed && !to.Link.Backlogged():
			to.tell(e, marshalled())
		case owed && e.isNewsTo(to):
			to.backlog.news.join(e)
		case owed:
			to.backlog.renewals.join(e)
		case e.recalled && !to.OnTrunk():
			to.tell(e, marshalled())
			e.untell(to)
		}
	}
	e.recalled = false
}

// isNewsTo is false of renewals, drifting rates and head counts, which ride with the heartbeats.
func (e *entry) isNewsTo(to *neighbour) bool {
	return e.key.kind != presenceEntry && e.key.kind != tallyEntry && !e.current.has(to)
}

func (to *neighbour) tell(e *entry, message []byte) {
	to.Link.SendMessage(message, link.Urgency(e.isNewsTo(to)))
	e.told.add(to)
	e.current.add(to)
}

func (d *directory) isOwed(now mono.Time, e *entry, to *neighbour, wanting peerSet) bool {
	return !e.told.has(to) && to.Relay != e.home && d.owes(to, e, wanting.has(to) || d.heralds(e, to)) && !d.holdsBack(now, e, to)
}

func (d *directory) owes(to *neighbour, e *entry, wanted bool) bool {
	switch self := d.Mesh.Self(); {
	case to.OnTrunk() || e.home.Region != self.Region:
		return wanted && e.key.kind != presenceEntry
	case e.home == self:
		return wanted || e.flooded
	case !d.Mesh.Reachable(e.home):
		return wanted
	}
	return e.flooded && !d.Mesh.Hears(e.home, to.Relay)
}

// keeps reports whether this relay is to hold an entry of a meeting, which may be nil.
func (d *directory) keeps(m *meeting, e *entry) bool {
	self := d.Mesh.Self()
	return e.home == self || e.flooded && e.home.Region == self.Region || m != nil && m.regions.Has(e.home.Region)
}

// dropOlder forgets what a meeting, which may be nil, has from before a version that is not kept.
func (d *directory) dropOlder(now mono.Time, m *meeting, fresh *entry) {
	if m == nil {
		return
	}
	if old := m.entries.Get(fresh.key); old != nil && old.home != d.Mesh.Self() && fresh.compare(old.edition()) > 0 {
		d.dropEntry(now, old)
	}
}

func (e *entry) marshal(now mono.Time) tagged.Writer {
	kind := byte(kindEntry)
	if e.Voice.Language != "" {
		kind = kindInterpreter
	}
	w := tagged.Writer{kind}.Text(entryMeeting, e.meeting.name).Uint32(entryHome, uint32(e.home.ID)).Uint(entryVersion, e.version).
		Uint(entryTicksLeft, uint64(max(0, e.expires.Sub(now))/tick)).Uint(entryState, uint64(e.state)).Uint(entryKindOf, uint64(e.key.kind)).
		Bool(entryFlooded, e.flooded).Bool(entryHeralded, e.heralded)
	if !e.listsPerson() {
		return w.Uint(entryClients, uint64(e.clients)).
			Uint(entryVacatedAt, e.vacated.at).Uint32(entryVacatedSource, uint32(e.vacated.source)).
			Uint(entryUnsure, uint64(e.unsure)).Uint(entryAway, uint64(e.away)).Uint(entryTold, uint64(e.census.told)).
			Uint(entrySurplus, uint64(e.surplus)).Text(entryRoll, string(e.roll)).Uint(entryRepeats, uint64(e.repeats)).
			Uint(entryMislaidAt, e.mislaid.at).Uint32(entryMislaidSource, uint32(e.mislaid.source)).Bool(entryVacatedStandsIn, e.standsIn)
	}
	listing := tagged.Writer(nil).Uint32(listingID, uint32(e.ID)).Uint(listingIncarnation, uint64(e.Incarnation)).
		Uint(listingKind, uint64(e.Kind)).Uint(listingCodec, uint64(e.Codec)).Text(listingParticipant, e.Participant).Text(listingName, e.Name).
		Uint(listingSpeakerAt, e.speakerAt).Uint(listingAgeMs, uint64(min(now.Sub(e.born), entryLife)/time.Millisecond)).
		Bool(listingEncoder, e.Encoder).Bool(listingYields, e.yields).Uint(listingAbsent, uint64(e.Absent)).Uint(listingTurns, uint64(e.Turns)).
		Bool(listingAhead, e.ahead).Uint(listingSince, e.Since).Uint(listingClaimAgeMs, e.claimAgeMs(now)).Uint(listingStale, uint64(e.Stale)).
		Uint(listingUnconfirmed, uint64(e.Unconfirmed)).Uint(listingRank, e.Studio.Rank).Bool(listingStandsBy, e.Studio.Yields).
		Bool(listingHost, e.Host).Text(listingFullName, e.FullName).Bool(listingStandsIn, e.standsIn)
	for layer, rate := range e.Rates {
		listing = listing.Uint(listingRate+tagged.Tag(layer), uint64(rate))
	}
	return w.Bytes(entrySource, listing.Bytes(listingVoice, writeVoice(&e.Voice)))
}

// readListing fills in what only a source's entry has.
func (e *entry) readListing(now mono.Time, meeting string, listing []byte) (claimAgeMs uint32, ok bool) {
	f, ok := tagged.Parse(listing)
	e.Source = feed.Source{
		Meeting: meeting, ID: protocol.SourceID(f.Uint32(listingID)), Incarnation: uint32(f.Uint(listingIncarnation)),
		Kind: media.Kind(f.Uint(listingKind)), Codec: media.Codec(f.Uint(listingCodec)),
		Participant: f.Text(listingParticipant), FullName: f.Text(listingFullName), Name: f.Text(listingName), Voice: readVoice(f.Bytes(listingVoice)),
	}
	e.Encoder, e.yields, e.ahead, e.standsIn = f.Bool(listingEncoder), f.Bool(listingYields), f.Bool(listingAhead), f.Bool(listingStandsIn)
	e.Turns, e.Since, e.Host = uint8(f.Uint(listingTurns)%4), f.Uint(listingSince), f.Bool(listingHost)
	e.Absent, e.Stale = readLayers(&f, listingAbsent)&^media.Only(protocol.Low), readLayers(&f, listingStale)
	e.Unconfirmed, e.Studio = readLayers(&f, listingUnconfirmed), feed.Studio{Rank: f.Uint(listingRank), Yields: f.Bool(listingStandsBy)}
	e.speakerAt, e.born = f.Uint(listingSpeakerAt), now.Add(-time.Duration(uint16(f.Uint(listingAgeMs)))*time.Millisecond)
	for layer := range e.Rates {
		e.Rates[layer] = units.Rate(uint32(f.Uint(listingRate + tagged.Tag(layer))))
	}
	return uint32(f.Uint(listingClaimAgeMs)), ok
}

func (n *Node) receiveEntry(now mono.Time, f *tagged.Fields) {
	name := f.Text(entryMeeting)
	fresh := entry{
		home: n.Mesh.Relay(cluster.RelayID(f.Uint32(entryHome))), version: f.Uint(entryVersion),
		expires: now.Add(time.Duration(uint8(f.Uint(entryTicksLeft))) * tick), flooded: f.Bool(entryFlooded), heralded: f.Bool(entryHeralded),
	}
	fresh.state, fresh.key.kind = state(f.Uint(entryState)), entryKind(f.Uint(entryKindOf))
	fresh.census = census{
		clients: int(uint32(f.Uint(entryClients))), surplus: int(uint32(f.Uint(entrySurplus))), roll: feed.Roll(f.Text(entryRoll)),
		repeats: int(uint32(f.Uint(entryRepeats))),
		unsure:  int(uint32(f.Uint(entryUnsure))), away: int(uint32(f.Uint(entryAway))), told: int(uint32(f.Uint(entryTold))),
	}
	fresh.vacated = choice{f.Uint(entryVacatedAt), protocol.SourceID(f.Uint32(entryVacatedSource))}
	fresh.standsIn = f.Bool(entryVacatedStandsIn)
	fresh.mislaid = choice{f.Uint(entryMislaidAt), protocol.SourceID(f.Uint32(entryMislaidSource))}
	known := f.Uint(entryKindOf) <= uint64(seatEntry) && fresh.key.kind != oldPinEntry
	var claimAgeMs uint32
	switch {
	case !known || fresh.home == nil:
		return
	case fresh.listsPerson():
		claimAgeMs, known = fresh.readListing(now, name, f.Bytes(entrySource))
		fresh.key.id = uint32(fresh.ID)
	default:
		fresh.key = keyOf(fresh.key.kind, fresh.home)
	}
	// An entry of this relay's own can only be from before it restarted.
	if !known || fresh.home == n.Mesh.Self() {
		return
	}
	m := n.meetings.Get(name)
	if m != nil && fresh.heralded && !n.keeps(m, &fresh) {
		n.wantAWhile(now, m, 1<<fresh.home.Region)
	}
	if !n.keeps(m, &fresh) {
		n.dropOlder(now, m, &fresh)
		return
	}
	fresh.meeting = n.meeting(name)
	n.find(fresh.meeting, 1<<fresh.home.Region)
	claim, activeSpeaker := fresh.meeting.claim, fresh.meeting.activeSpeaker
	n.update(now, &fresh)
	n.noteClaimAge(now, &fresh, claimAgeMs, claim)
	n.adoptVacated(now, fresh.meeting, &fresh)
	n.defendSpeaker(now, fresh.meeting, activeSpeaker)
}
