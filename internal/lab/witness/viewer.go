package witness

import (
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/synth"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Gone is the notice that a source has left the meeting's list.
const Gone protocol.Reason = "gone"

// unaskedGrace is how long after a change of view media for the old view may still arrive.
const unaskedGrace = deadline

// sourcesTogether are made at once, so that an attendee's lie on few pages of memory.
const sourcesTogether = 32

// usualSlots are kept within their checker, for the same reason.
const usualSlots = 12

// Want is what one slot of an attendee shows.
type Want struct {
	Sender int // cast.Nobody for an empty slot
	Layer  protocol.Layer
}

// Viewer checks the media of one attendee.
type Viewer struct {
	collector *Collector
	attendee  *cast.Attendee
	meeting   *cast.Meeting
	group     *Group

	relay     int
	lastRelay int       // that it has had
	homedAt   mono.Time // since when
	follows   bool      // its view does; every frame of the speaker needs that
	unheard   bool      // its relay may not know its view yet
	sources   []*source // by sender, from the meeting's first; made when first needed
	unused    []source  // room for more of them
	wants     []Want    // by slot; the stage, if there is one, is first
	watched   []*source // those in wants, each once
	slots     []slot    // as wants
	vacant    []vacancy // likewise
	full      bool      // see Shown.Full
	wellUntil mono.Time // none of the watched can need a notice up to then
	tag       synth.Tag

	knocked, admitted mono.Time // zero once the join is measured
	roundTrip         time.Duration

	subscribed, frozen time.Duration // calm time
	switches           switchWatch
	arrived            mono.Time // its first connection attempt
	stagePlayed        mono.Time
	taped              playhead
	panel              panelWatch
	squeezed           mono.Time                               // when capacity came back, until it has recovered
	room               [usualSlots + 2*sourcesTogether]*source // for watched and sources
}

// source is what an attendee has had of one sender.
type source struct {
	sender int
	id     protocol.SourceID
	floor  time.Duration
	chains [protocol.LayerCount]chain

	notice   protocol.Reason     // that stands now
	served   bool                // in spite of it
	noticed  mono.Time           // when a notice last stood
	ended    []protocol.SourceID // that the attendee was told had gone, once the sender had
	listed   mono.Time           // when it changed its id while it was watched
	dropped  mono.Time           // when it was last unsubscribed
	watching bool
	subscription
}

// chain follows one layer's packets.
type chain struct {
	seq    uint32
	id     protocol.SourceID // of the packet with that seq; a sender's new session is a new source
	origin protocol.Origin
	frame  uint32
	intact bool // all of the frame has come so far, and all that it needs was decodable
	// decodable has a bit for each of the last frames: bit n is the frame n before this one.
	decodable uint8
}

// follow takes the layer's next packet that was handed up.
func (c *chain) follow(tag *synth.Tag) {
	c.decodable <<= tag.Frame - c.frame
	if tag.Index == 0 {
		c.intact = c.decodable>>1&tag.Needs == tag.Needs
	} else {
		c.intact = c.intact && tag.Seq == c.seq+1
	}
	if c.intact && tag.Last() {
		c.decodable |= 1
	}
}

// NewViewer starts on an attendee whose first connection attempt is at an instant.
func NewViewer(collector *Collector, attendee *cast.Attendee, at mono.Time) *Viewer {
	meeting := &collector.cast.Meetings[attendee.Meeting]
	v := &Viewer{
		collector: collector, attendee: attendee, meeting: meeting, group: &collector.records.Groups[attendee.Group],
		relay: Nowhere, lastRelay: Nowhere, knocked: at, follows: attendee.View.Follow,
		taped:   collector.played(attendee).stage(),
		arrived: at, stagePlayed: at.Add(settleIn), switches: switchWatch{speaker: meeting.Opening, previous: cast.Nobody},
	}
	v.watched, v.sources = v.room[:0:usualSlots], append(v.room[usualSlots:usualSlots], make([]*source, meeting.SenderCount)...)
	return v
}

// Admitted says that the first join was answered, on a connection with this least round trip.
func (v *Viewer) Admitted(at mono.Time, roundTrip time.Duration) {
	v.admitted, v.roundTrip = at, roundTrip
	v.reviseSlots(at)
}

// NewSession says that a new client has taken over, because the last one's session was refused.
// It has had nothing, so it may get any packet and needs keyframes.
func (v *Viewer) NewSession() {
	for _, s := range v.sources {
		if s != nil {
			clear(s.chains[:])
		}
	}
}

// Home says which relay the attendee now gets its media from, or Nowhere.
func (v *Viewer) Home(at mono.Time, relay int) {
	if relay == v.relay {
		return
	}
	v.Tick(at)
	v.countSeat(at)
	v.relay, v.homedAt = relay, at
	if relay != Nowhere {
		v.lastRelay = relay
	}
	v.reviseSlots(at)
	for _, s := range v.watched {
		v.withdraw(s, at)
		v.ask(s, at)
	}
}

// Unheard says that the attendee has not stated its view to the relay that it is about to have as
// its Home. It then asks nothing of that relay until Heard, or until media comes.
func (v *Viewer) Unheard() { v.unheard = true }

// Heard says that the relay has shown that it knows the view.
func (v *Viewer) Heard(at mono.Time) {
	if !v.unheard {
		return
	}
	v.unheard = false
	for _, s := range v.watched {
		v.withdraw(s, at)
		v.ask(s, at)
	}
}

// Want says what the slots show from now on.
func (v *Viewer) Want(at mono.Time, wants []Want) {
	v.Tick(at)
	if v.slots == nil {
		v.slots, v.vacant = make([]slot, len(wants)), make([]vacancy, len(wants))
		v.wants = slices.Repeat([]Want{{Sender: cast.Nobody}}, len(wants))
	}
	v.catchUp()
	v.noteLowered(wants)
	v.trackVacancies(at, wants)
	copy(v.wants, wants)
	kept := v.watched[:0]
	for _, s := range v.watched {
		if _, wanted := v.slotOf(s.sender); wanted {
			kept = append(kept, s)
		} else {
			v.unsubscribe(s, at)
		}
	}
	v.watched = kept
	for slot, want := range wants {
		if first, _ := v.slotOf(want.Sender); want.Sender != cast.Nobody && first == slot {
			v.subscribe(v.source(want.Sender), want.Layer, slot == 0 && !v.attendee.View.Gallery, at)
		}
	}
	for _, s := range v.watched {
		s.awaited = true // it may be new to a slot
	}
	v.passOnLowered()
	v.wellUntil = 0
	v.reviseSlots(at)
}

// Seats says whose seats the tiles are for, in order, so that one which is empty can be judged. It follows Want.
func (v *Viewer) Seats(at mono.Time, seats []int) {
	tiles := v.slots[len(v.slots)-len(seats):]
	for i, seat := range seats {
		tiles[i].seat = seat
	}
	v.reviseSlots(at)
}

// TurnedAway says that a relay has refused the attendee as full while it has no other. That stands as its notice until Seated.
func (v *Viewer) TurnedAway(at mono.Time) {
	v.Tick(at)
	v.full = true
	v.reviseSlots(at)
}

// Seated says that the attendee has media with a relay.
func (v *Viewer) Seated(at mono.Time) {
	if !v.full {
		return
	}
	v.full = false
	for _, s := range v.watched {
		s.noticed = at
	}
	v.reviseSlots(at)
}

// Notice records what the relay said of a source: a reason, or none when all is as asked.
func (v *Viewer) Notice(at mono.Time, sender int, reason protocol.Reason) {
	v.Status(at, sender, reason, false)
}

// Status is Notice for a source that may still be served, at a lower layer.
func (v *Viewer) Status(at mono.Time, sender int, reason protocol.Reason, served bool) {
	v.Tick(at)
	s := v.source(sender)
	if s.notice != "" || reason != "" {
		s.noticed = at
	}
	s.notice, s.served = reason, served
	if reason != "" {
		v.switches.lowered(sender, reason)
	}
	v.reviseSlots(at)
}

// Listed records that the relay lists a source as present, or says that it has gone.
func (v *Viewer) Listed(at mono.Time, sender int, id protocol.SourceID, present bool) {
	s := v.source(sender)
	if present && s.id != id && len(s.ended) > 0 && !slices.Contains(s.ended, id) && at.Sub(v.collector.ending(sender)) > deadline {
		v.collector.records.Latecomers = append(v.collector.records.Latecomers, Latecomer{v.attendee.Number, v.relay, sender, at})
	}
	if s.id != id && s.watching {
		v.withdraw(s, at)
		s.id, s.listed = id, at
		v.ask(s, at)
	}
	s.id = id
	switch {
	case !present:
		v.Notice(at, sender, Gone)
		if at >= v.collector.ending(sender) {
			v.collector.check(audit.AcksSurvive)
			s.ended = append(s.ended, id)
		}
	case slices.Contains(s.ended, id):
		v.violate(audit.AcksSurvive, at, "%s had ended, and is listed again", v.collector.describe(sender))
	case s.notice == Gone:
		v.Notice(at, sender, "")
	}
}

// HandUp records a packet that the client gave to its application.
func (v *Viewer) HandUp(at mono.Time, id protocol.SourceID, origin protocol.Origin, payload []byte) {
	v.collector.order.Checked++
	v.Heard(at)
	tag := &v.tag
	if err := tag.Read(payload); err != nil || !v.inMeeting(tag.Sender) {
		v.violate(audit.OrderedOnce, at, "handed up a damaged or foreign packet as source %d %s", id, origin.Layer())
		return
	}
	s := v.source(tag.Sender)
	c := &s.chains[tag.Layer]
	switch {
	case tag.Source != id || tag.Layer != origin.Layer():
		v.violate(audit.OrderedOnce, at, "handed up %s %s, source %d, as source %d %s",
			v.collector.describe(s.sender), tag.Layer, tag.Source, id, origin.Layer())
		return
	case tag.Seq <= c.seq:
		v.violate(audit.OrderedOnce, at, "handed up packet %d of %s %s after packet %d", tag.Seq, v.collector.describe(s.sender), tag.Layer, c.seq)
		return
	}
	c.follow(tag)
	if tag.Frame > c.frame+1 && s.watching && tag.Layer == s.packetLayer {
		s.skip(at)
	}
	c.seq, c.id, c.origin, c.frame = tag.Seq, id, origin, tag.Frame
	s.lastPacket, s.packetLayer = at, tag.Layer
	v.count(s, at, len(payload))
	v.switches.packet(v, at, tag)
	if c.intact && tag.Last() && at.Sub(tag.Captured)-s.floor < audit.PlayAge {
		v.switches.frame(v, at, tag)
		v.playStage(s.sender, at, tag.Captured)
		v.playFace(s.sender, at, tag.Captured)
		if s.watching {
			v.playSlots(s, at, tag.Captured)
			v.play(s, at, tag)
			v.checkJoined(at)
		}
	}
}

func (v *Viewer) count(s *source, at mono.Time, bytes int) {
	counts := &v.collector.records.Counts
	counts.AllBytes += int64(bytes)
	if start := v.collector.timeline.Start; start != 0 && at >= start {
		counts.Packets++
		counts.Bytes += int64(bytes)
	}
	if !s.watching && !v.follows && at.Sub(s.dropped) > unaskedGrace {
		counts.UnaskedPackets++
	}
}

// Tick says that everything up to an instant has been observed.
func (v *Viewer) Tick(now mono.Time) {
	v.switches.advance(v, now)
	if now > v.wellUntil {
		v.wellUntil = mono.Never
		for _, s := range v.watched {
			v.checkExplained(s, now)
			v.wellUntil = min(v.wellUntil, s.wellUntil())
		}
	}
	v.checkJoined(now)
	v.checkRecovered(now)
}

// Close ends the attendee's records, when it leaves or the run ends.
func (v *Viewer) Close(at mono.Time) {
	v.Tick(at)
	v.switches.finish(v, at, at >= v.collector.instant(v.collector.cast.Scenario.Duration))
	v.closeSlots(at)
	v.closeStage(at)
	v.closePanels(at)
	v.countSeat(at)
	if stays := v.attendee.Leaves == 0 || at < v.collector.instant(v.attendee.Leaves); stays {
		v.countStay()
	}
	if v.squeezed != 0 && at.Sub(v.squeezed) > audit.TrunkSettling {
		v.group.Recovery.Miss()
	}
	for slot := range v.vacant {
		v.endVacancy(slot, at)
	}
	for _, s := range v.watched {
		v.unsubscribe(s, at)
	}
	v.watched = nil
	if v.subscribed > 0 {
		v.group.Frozen.Add(float64(v.frozen) / float64(v.subscribed))
	}
	if v.knocked != 0 && v.admitted != 0 && len(v.wants) > 0 && v.meeting.Seats > 0 && at.Sub(v.knocked) > deadline {
		v.group.Join.Miss()
		v.group.JoinExcess.Miss()
	}
}

// joinRoundTrips are what a join cannot do without: TCP, WebSocket, the offer, ICE, and two for DTLS.
const joinRoundTrips = 6

// checkJoined ends the join once every slot that is served has played.
func (v *Viewer) checkJoined(now mono.Time) {
	if v.knocked == 0 || v.admitted == 0 {
		return
	}
	var last mono.Time
	for _, s := range v.watched {
		if s.firstFrame == 0 && (s.notice == "" || s.served) {
			return
		}
		last = max(last, s.firstFrame)
	}
	if last != 0 && last <= now {
		took := last.Sub(v.knocked)
		v.group.Join.AddDuration(took)
		v.group.JoinExcess.AddDuration(took - joinRoundTrips*v.roundTrip)
		v.knocked = 0
	}
}

func (v *Viewer) slotOf(sender int) (int, bool) {
	for slot, want := range v.wants {
		if want.Sender == sender {
			return slot, true
		}
	}
	return 0, false
}

func (v *Viewer) inMeeting(sender int) bool {
	return sender >= v.meeting.FirstSender && sender < v.meeting.FirstSender+v.meeting.SenderCount
}

func (v *Viewer) source(sender int) *source {
	s := &v.sources[sender-v.meeting.FirstSender]
	if *s == nil {
		if len(v.unused) == 0 {
			v.unused = make([]source, min(len(v.sources), sourcesTogether))
		}
		*s, v.unused = &v.unused[0], v.unused[1:]
		**s = source{sender: sender, floor: v.collector.cast.Floor(sender, v.attendee)}
	}
	return *s
}

func (v *Viewer) violate(promise string, at mono.Time, format string, args ...any) {
	v.collector.violate(promise, at, v.attendee.Name, v.relay, format, args...)
}
