package cascade

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/backbone/mesh"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/base/tagged"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// wantLinger keeps the base layer flowing after the taps drop a source, in case it is wanted again at
	// once. Higher layers cost too much: one that is wanted again goes on from the parent's cache.
	wantLinger = 200 * time.Millisecond
	// speakerLinger keeps the last speaker flowing until the next one's keyframe has arrived.
	speakerLinger = 150 * time.Millisecond
)

// demand is what one side of a link wants of a source. Any layer implies the base layer.
type demand struct {
	layers        media.LayerSet
	activeSpeaker media.LayerSet // also wanted while the source is the active speaker
	claims        mesh.Tickets   // the regions and relays that want them
	// aside is the source's home, if the demand does not go the way of the directory. Then it names the meeting too.
	aside cluster.RelayID
	// leaving says that another parent has been asked. The demand lingers, but will soon bring nothing.
	leaving bool
}

func (d demand) plus(other demand) demand {
	return demand{layers: d.layers | other.layers, activeSpeaker: d.activeSpeaker | other.activeSpeaker, claims: d.claims.Or(other.claims)}
}

// named is the layers that somebody watches.
func (d demand) named(isActiveSpeaker bool) media.LayerSet {
	if isActiveSpeaker {
		return d.layers | d.activeSpeaker
	}
	return d.layers
}

// carried is the layers that are to flow.
func (d demand) carried(isActiveSpeaker bool) media.LayerSet {
	layers := d.named(isActiveSpeaker)
	if layers != 0 {
		layers |= media.Only(protocol.Low)
	}
	return layers
}

// local is the demand of the taps.
func (s *source) local() (local demand) {
	for _, w := range s.wants {
		local.layers |= w.layers
	}
	if s.entry != nil && s.entry.Kind != media.Microphone {
		local.activeSpeaker = s.entry.meeting.speakerLayers()
	}
	return local
}

// combined is the demand of all that lies behind this relay, as one neighbour is to hear it. Its own counts for nothing.
// Nor does that of a relay which is about to ask a new home itself, or it would draw that relay's tickets here.
func (s *source) combined(upstream *neighbour) demand {
	all := s.local()
	if s.linger != 0 {
		all.layers |= media.Only(protocol.Low)
	}
	for _, b := range s.branches {
		if b.peer != upstream && (!b.outrun || !s.servesItsRegion(upstream)) {
			all = all.plus(b.demand)
		}
	}
	return all
}

// servesItsRegion reports whether a neighbour, which may be nil, is the home, and every relay of this part has a link to it.
func (s *source) servesItsRegion(home *neighbour) bool {
	return home != nil && s.entry != nil && home.Relay == s.entry.home && !home.OnTrunk() && !s.entry.flooded
}

func (fw *forwarder) want(now mono.Time, tap Tap, request feed.Want) {
	s := fw.source(media.KeyOf(request.Meeting, request.Source))
	if s.meeting == "" {
		s.meeting = request.Meeting
	}
	if s.meeting == request.Meeting {
		fw.setWant(now, s, tap, request.Layers&media.AllLayers)
	}
}

func (fw *forwarder) setWant(now mono.Time, s *source, tap Tap, layers media.LayerSet) {
	before := s.local().layers
	s.wants = slices.DeleteFunc(s.wants, func(w want) bool { return w.tap == tap })
	if layers != 0 {
		s.wants = append(s.wants, want{tap, layers})
	}
	if before != 0 && s.local().layers == 0 {
		s.linger = now.Add(wantLinger)
	}
	fw.touch(s)
}

func (fw *forwarder) receiveDemand(now mono.Time, from *neighbour, f *tagged.Fields) {
	key, wanted := readKey(f), demand{layers: readLayers(f, demandLayers), activeSpeaker: readLayers(f, demandSpeaker)}
	if wanted != (demand{}) {
		behind := mesh.Tickets{Regions: mesh.RegionSet(f.Uint(demandRegions)), Relays: f.Uint(demandRelays)}
		wanted.claims = from.Claims(behind).And(fw.Mesh.Issue()).Or(from.Ticket())
		wanted.leaving = f.Bool(demandLeaving)
		if f.Has(demandMeeting) {
			wanted.aside = cluster.RelayID(f.Uint32(demandHome))
		}
	}
	s := fw.source(key)
	fw.touch(s)
	if s.entry == nil && f.Has(demandHome) {
		s.saidHome = fw.Mesh.Relay(cluster.RelayID(f.Uint32(demandHome)))
	}
	if wanted.aside != 0 {
		s.meeting = cmp.Or(s.meeting, f.Text(demandMeeting))
		fw.follow(now, s, fw.Mesh.Relay(wanted.aside))
	}
	from.reallocate = from.reallocate || !from.roomy
	switch b := s.branch(from); {
	case wanted == demand{}:
		s.prune(from)
	case b != nil:
		b.demand, b.transferred, b.outrun = wanted, b.transferred.And(wanted.claims), false
	case from.roomy:
		s.branches = append(s.branches, &branch{peer: from, demand: wanted, ways: s.tree.Ways(from.Peer), allowed: media.AllLayers})
	default:
		s.branches = append(s.branches, &branch{peer: from, demand: wanted, ways: s.tree.Ways(from.Peer)})
	}
}

// reconcile brings a source's parent, its branches and the taps up to date with each other.
func (fw *forwarder) reconcile(now mono.Time, s *source) {
	fw.turn(now, s)
	fw.tellUnwatched(now, s)
	before := s.asked.carried(s.isActiveSpeaker())
	wanted, formerly := s.combined(s.parent), s.combined(s.former)
	if s.parent != nil && s.meeting != "" && s.parent.Peer != fw.Mesh.NextHop(s.home()) {
		wanted.aside = s.home().ID
	}
	formerly.aside, formerly.leaving = s.formerAsked.aside, s.parent != nil && s.former != nil && s.former.OnTrunk()
	s.ask(s.parent, &s.asked, wanted)
	s.ask(s.former, &s.formerAsked, formerly)
	for layer, started := protocol.Low, s.asked.carried(s.isActiveSpeaker())&^before; layer < protocol.LayerCount; layer++ {
		if st := &s.streams[layer]; started.Has(layer) {
			st.resume(now, s.bridged(now, st))
			st.need.opening = s.isMicrophone() && s.entry.meeting.recorded()
		}
		fw.serveNeeds(now, s, layer)
	}
	s.transferTickets()
	s.shareWithheld()
	fw.announce(s)
	if s.entry == nil && len(s.branches) == 0 && s.combined(nil) == (demand{}) {
		s.leaveFormer()
		fw.sources.Delete(s.key)
	}
}

// ask tells a neighbour, which may be nil, of a demand that is not the one that it was last asked for.
func (s *source) ask(to *neighbour, asked *demand, wanted demand) {
	if to != nil && to.OnTrunk() {
		wanted.claims.Relays = 0
	}
	if wanted.layers|wanted.activeSpeaker == 0 {
		wanted.aside, wanted.leaving = 0, false
	}
	if to == nil || wanted == *asked {
		return
	}
	message := s.message(kindDemand).Uint(demandLayers, uint64(wanted.layers)).Uint(demandSpeaker, uint64(wanted.activeSpeaker)).
		Uint(demandRegions, uint64(wanted.claims.Regions)).Uint(demandRelays, wanted.claims.Relays).Bool(demandLeaving, wanted.leaving)
	if wanted.aside != 0 {
		message = message.Uint32(demandHome, uint32(wanted.aside)).Text(demandMeeting, s.meeting)
	} else if home := s.home(); *asked == (demand{}) && home != nil {
		message = message.Uint32(demandHome, uint32(home.ID))
	}
	gains := wanted.layers&^asked.layers != 0 || wanted.activeSpeaker&^asked.activeSpeaker != 0
	dropsHigh := (asked.layers &^ wanted.layers).Has(protocol.High)
	to.Link.SendMessage(message, link.Urgency(gains || dropsHigh))
	*asked = wanted
}

// relist acts on a changed entry.
func (fw *forwarder) relist(now mono.Time, s *source) {
	fw.touch(s)
	s.saidHome = nil
	s.reallocate()
	if s.incarnation != s.entry.Incarnation {
		for _, b := range s.branches {
			b.outrun = s.incarnation != 0 && !b.peer.OnTrunk()
			for layer := range b.marks { // the opening keyframes of a sender that has moved go on with its entry
				b.marks[layer] = mark{needsKeyframe: s.incarnation != 0}
			}
		}
		s.incarnation, s.streams, s.high = s.entry.Incarnation, [protocol.LayerCount]stream{}, interestInHigh{}
		s.back = s.parent == nil
	}
	fw.announce(s)
	early := s.early
	s.early = nil
	for i := range early {
		early[i].header.Late += now.Sub(early[i].at)
		fw.receive(now, s, &early[i].header, early[i].tickets, early[i].payload)
	}
}

// announce tells the taps how a source stands, if that has changed.
func (fw *forwarder) announce(s *source) {
	e := s.entry
	if e == nil || e.backAt != 0 {
		return
	}
	var fresh feed.SourceChanged
	if e.state != ended {
		fresh = feed.SourceChanged{Source: e.Source, Withheld: s.withheld, Unreachable: e.state == lost || !fw.Mesh.Reachable(e.home), OffAir: fw.offAir(e)}
	}
	if fresh == s.announced {
		return
	}
	s.announced = fresh
	if e.state == ended {
		fw.tell(e.meeting, feed.SourceGone{Meeting: e.meeting.name, ID: e.ID, Incarnation: e.Incarnation, Ended: !e.lapsed})
	} else {
		fw.tell(e.meeting, fresh)
	}
}

func (n *Node) tendSource(now mono.Time, s *source) {
	if s.linger != 0 && now >= s.linger {
		s.linger = 0
		n.touch(s)
	}
	patience := repairWait - tick
	if s.former != nil && n.Mesh.Troubled(s.tree) { // the old way will hardly mend its last losses
		patience = tick / 2
	}
	for layer := range protocol.Layer(protocol.LayerCount) {
		st := &s.streams[layer]
		st.expire(now)
		n.release(now, s, layer)
		if !s.isMicrophone() && st.stuck(now, patience) && s.local().named(s.isActiveSpeaker()).Has(layer) {
			n.needKeyframe(now, s, layer, 0)
		}
	}
	n.tellUnwatched(now, s)
	if s.lacksStandIn() {
		n.needKeyframe(now, s, protocol.Low, 0)
	}
	if s.isMicrophone() && len(s.entry.meeting.watches) > 0 {
		n.assembleSound(now, s)
	}
	if s.entry != nil && now >= s.entry.doubt.until {
		n.trust(s.entry)
	}
	if s.entry != nil && s.entry.backAt != 0 {
		n.confirmReturn(s)
	}
	if s.tree != n.treeOf(s) {
		n.touch(s)
	}
	for _, b := range s.branches {
		if b.aside != 0 {
			n.follow(now, s, n.Mesh.Relay(b.aside))
		}
	}
	if s.former != nil && now >= s.formerUntil {
		s.leaveFormer()
	}
	if len(s.early) > 0 && now.Sub(s.early[0].at) > earlySpan {
		s.early = nil
	}
}
