package publish

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/ratelimit"
	"trunkline/internal/base/units"
	"trunkline/internal/edge/notice"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A layer has stopped when it has been silent this long while the others sent this many frames.
// Counting frames keeps a still screen, whose layers all rest together, from looking stopped.
const (
	stoppedAfter  = 700 * time.Millisecond
	stoppedFrames = 10
)

// Each turn of a picture is a message to everybody, so turnEvery spaces them.
const (
	quarterTurns = 3 // the bits of an orientation
	turnEvery    = time.Second
)

// gatherSpan is how long the slowest sender takes to fail over or to change room.
const gatherSpan = 10 * time.Second

// usualRates stand in for the half second before a layer's rate has been measured.
var usualRates = [protocol.LayerCount]units.Rate{150 * units.Kbps, 500 * units.Kbps, 1500 * units.Kbps}

var kindsByName = map[protocol.Kind]media.Kind{
	protocol.Camera: media.Camera, protocol.Screen: media.Screen, protocol.Microphone: media.Microphone, protocol.ScreenSound: media.Microphone,
}

// track is one sending section, and the source that it is published as, if any.
type track struct {
	pub     *Publisher
	mid     string
	uplinks []*uplink // smallest first
	layers  []*uplink // those that are forwarded, by layer

	*numbering                         // its source's
	source                 feed.Source // its ID is zero while the track is not published
	key                    media.SourceKey
	announced              bool
	announcedAt, settledAt mono.Time
	expectedAt             mono.Time // when Upload first found it published
	refusals               ratelimit.Bucket
	warned                 protocol.Reason // what its sender was last told of it
	stated                 uint8           // how many layers its sender says that it has, or zero
	turnings               ratelimit.Bucket
	refused                bool            // until it is published as another source
	claim                  *feed.TakeFloor // made before the source was announced
	frames                 int             // on all layers
	microphone             *microphone     // once one is announced

	returning bool // it has just been published, and has sent before
	// Of any publication, or none.
	hasSent    bool
	lastCodec  media.Codec
	lapsed     bool // it has been left out of one
	unanswered int  // see askSequence
	// unconfirmed says that its sender may not know that it is live. Its next publication waits for an answer.
	unconfirmed bool
	// unchecked says that it waits for the answer to firstCheck, or to a later one. Zero is yet to be sent.
	unchecked  bool
	firstCheck uint32
}

// Publish states all that the client sends, with Source and Incarnation filled in.
func (pub *Publisher) Publish(publications []protocol.Publication) {
	for _, t := range pub.tracks {
		var p protocol.Publication
		if i := slices.IndexFunc(publications, func(p protocol.Publication) bool { return p.MID == t.mid }); i >= 0 {
			p = publications[i]
			p.Incarnation += pub.numberingOf(p.Source).laps
		}
		t.lapsed = t.lapsed || p.Source == 0
		if p.Source == t.source.ID && p.Incarnation == t.source.Incarnation {
			t.stated = cmp.Or(p.Layers, t.stated) // the next measure tells of it
			t.noteHost(p.Host)
			continue
		}
		if p.Source == t.source.ID {
			p.Since = cmp.Or(p.Since, t.source.Since)
		}
		t.unpublish(p.Source != t.source.ID)
		if p.Source == 0 {
			continue
		}
		t.key, t.stated, t.numbering = media.KeyOf(pub.Meeting.Name, p.Source), p.Layers, pub.numberingOf(p.Source)
		t.source = feed.Source{
			Meeting: pub.Meeting.Name, ID: p.Source, Incarnation: p.Incarnation, Kind: kindsByName[p.Kind],
			Participant: pub.Participant, Name: pub.Name, Encoder: pub.Encoder && p.Kind == protocol.Camera,
			Since: p.Since, Host: p.Host, FullName: pub.FullName, Voice: feed.Voice{Screen: p.Kind == protocol.ScreenSound, Language: p.Language},
		}
		t.expectedAt = 0
		if p.Waited {
			t.warned = protocol.Full
		}
		if t.lapsed && pub.SequenceMessages || t.unconfirmed && p.Kind != protocol.Screen {
			t.unconfirmed = false
			t.askSequence()
			continue
		}
		t.returning = t.hasSent && (p.Kind != protocol.Microphone || pub.Encoder && t.lapsed)
		t.unchecked = t.lapsed && pub.check.answers
		if t.returning || t.unchecked {
			pub.wake(0)
		}
	}
}

// noteHost follows a renewed token's role.
func (t *track) noteHost(host bool) {
	changed := t.source.Host != host
	t.source.Host = host
	if changed && t.announced {
		t.pub.pool.request(feed.Publish{Source: t.source})
	}
}

// UnpublishAll ends the client's sources here. ended says that they will not resume elsewhere.
func (pub *Publisher) UnpublishAll(ended bool) {
	for _, t := range pub.tracks {
		t.unpublish(ended)
	}
}

func (t *track) unpublish(ended bool) {
	if t.source.ID == 0 {
		return
	}
	if t.announced || ended {
		t.pub.pool.request(feed.Unpublish{Meeting: t.source.Meeting, Source: t.key, Incarnation: t.source.Incarnation, Sender: t.source.Sender(), Ended: ended})
	}
	if key := (incarnationKey{t.key, t.source.Incarnation}); t.pub.pool.homes[key] == t.pub {
		delete(t.pub.pool.homes, key)
	}
	for _, u := range t.uplinks {
		before, shelved := u.past, t.shelve(u)
		if u.losses.highest != 0 {
			before = past{any: true, number: uint16(u.losses.highest)}
		}
		u.pace.restart(t.pub.Encoder)
		u.restart()
		u.past, u.shelved = before, shelved
	}
	*t = track{
		pub: t.pub, mid: t.mid, uplinks: t.uplinks, layers: t.layers, warned: t.warned,
		hasSent: t.hasSent, lastCodec: t.lastCodec, lapsed: t.lapsed, unanswered: t.unanswered, unconfirmed: t.unconfirmed,
	}
}

// refuse ends a source that its viewers could not play, and tells its sender why.
func (t *track) refuse(why string) {
	source, key := t.source, t.key
	t.unpublish(true)
	t.source, t.key, t.refused = source, key, true
	t.pub.Outbox.Send(notice.New(protocol.Message{Type: protocol.Status, Source: source.ID, Reason: protocol.CodecUnsupported, Detail: why}))
}

// TakeFloor gives the floor to one of the client's sources; zero means its camera. The other arguments are feed.TakeFloor's.
func (pub *Publisher) TakeFloor(asked mono.Time, id protocol.SourceID, ago time.Duration, version uint64) {
	if pub.standby.outranked {
		return
	}
	for _, t := range pub.tracks {
		claim := feed.TakeFloor{Source: t.key, Ago: ago, Claim: version, Asked: asked}
		switch {
		case t.source.ID == 0 || t.source.ID != id && (id != 0 || t.source.Kind != media.Camera):
			if asked != 0 {
				t.claim = nil // the client has asked for another source since
			}
		case t.announced:
			pub.pool.request(claim)
		default:
			t.claim = &claim
		}
	}
}

// findsRoom reports whether a track may be announced. One that may not is told so, and tries again
// with each packet. A source that is resuming has kept its place.
func (t *track) findsRoom(now mono.Time) bool {
	if t.isTaken() {
		t.pub.Conn.Fail(feed.ErrIDTaken)
		return false
	}
	if t.hasRoom(now) {
		return true
	}
	if t.refusals.Take(now, overRateNotice, overRateNotice) {
		t.warned = protocol.Full
		t.pub.Outbox.Tell(t.source.ID, notice.Status{Layer: media.NoLayer, Reason: t.warned})
	}
	return false
}

// isTaken reports whether somebody else's source is listed under the track's id.
func (t *track) isTaken() bool {
	listed := t.pub.Meeting.Find(t.source.ID)
	return listed != nil && listed.Listed && listed.Sender().IsNot(t.source.Sender())
}

// hasRoom keeps a source that has waited elsewhere from the places of those that were in, until they have come too.
func (t *track) hasRoom(now mono.Time) bool {
	pub := t.pub
	if src := pub.Meeting.Find(t.source.ID); src != nil && src.Listed {
		return true
	}
	if len(pub.Meeting.Listed) >= pub.pool.maxSources {
		pub.gatheredAt = now
		return false
	}
	return t.warned != protocol.Full || now >= pub.gatheredAt
}

// announce publishes a track on its first packet. Every negotiated layer counts as live at first,
// so that viewers do not settle on whichever happened to arrive first.
func (t *track) announce(now mono.Time, format media.Codec) {
	if t.pub.Studio {
		t.pub.standby.freshAt = now
		t.pub.wake(t.pub.reviewStandby(now))
	}
	t.announced, t.announcedAt, t.source.Codec = true, now, format
	t.source.Absent, t.hasSent, t.lastCodec = t.absent(), true, format
	for i := range t.layers {
		if !t.source.Absent.Has(protocol.Layer(i)) {
			t.source.Rates[i] = usualRates[i]
		}
		t.layers[i].heardAt = now
		if t.pub.Resumed && t.layers[i].Unasked == 0 {
			t.layers[i].gate.shut(now)
		}
	}
	if t.source.Kind == media.Microphone {
		t.microphone, t.source.Rates = &microphone{track: t}, [protocol.LayerCount]units.Rate{restingRate}
		t.source.Voice.Programme = t.pub.Encoder && len(t.pub.tracks) > 1
	}
	// Not before: a join that its client has given up can have the same incarnation.
	t.pub.pool.homes[incarnationKey{t.key, t.source.Incarnation}] = t.pub
	t.pub.pool.request(feed.Publish{Source: t.source})
	if t.claim != nil {
		t.pub.pool.request(*t.claim)
		t.claim = nil
	}
}

func (t *track) absent() media.LayerSet {
	layers := min(len(t.layers), int(cmp.Or(t.stated, protocol.LayerCount)))
	return media.AllLayers &^ media.UpTo(protocol.Layer(layers-1))
}

// measure publishes a track again if a layer has stopped, its rate has moved by a tenth, or its picture has turned.
func (t *track) measure(now mono.Time) {
	if !t.announced {
		return
	}
	rates := t.source.Rates
	for i, u := range t.layers {
		if u.paused(now) {
			continue
		}
		if now.Sub(u.heardAt) > stoppedAfter && t.frames-u.framesThen >= stoppedFrames || u.leftBehind(now) {
			rates[i], u.meter = 0, meter{}
		} else if u.meter.ends != 0 {
			rate, ok := u.meter.rate(now)
			u.peak = max(u.peak, rate)
			if ok && max(rate-rates[i], rates[i]-rate) > rates[i]/10 {
				rates[i] = rate
			}
		}
	}
	fresh := t.source
	fresh.Rates, fresh.Absent = rates, t.absent()&^media.UpTo(media.Highest(feed.LiveLayers(rates)))
	latest := slices.MaxFunc(t.layers, func(a, b *uplink) int { return cmp.Compare(a.heardAt, b.heardAt) })
	if turns := latest.orientation & quarterTurns; turns != fresh.Turns && t.turnings.Take(now, turnEvery, turnEvery) {
		fresh.Turns = turns
	}
	if fresh != t.source {
		t.source = fresh
		t.pub.pool.request(feed.Publish{Source: t.source})
	}
	t.rank(now)
}

func (pub *Publisher) keyframeWanted(now mono.Time, event feed.KeyframeWanted) {
	for _, t := range pub.tracks {
		if t.key == event.Source && int(event.Layer) < len(t.layers) {
			t.layers[event.Layer].gate.want(now, event.After)
			pub.wake(now)
		}
	}
}
