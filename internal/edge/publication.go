package edge

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/edge/feed"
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

// usualRates stand in for the half second before a layer's rate has been measured.
var usualRates = [protocol.LayerCount]units.Rate{150 * units.Kbps, 500 * units.Kbps, 1500 * units.Kbps}

var kindsByName = map[protocol.Kind]media.Kind{
	protocol.Camera: media.Camera, protocol.Screen: media.Screen, protocol.Microphone: media.Microphone,
}

// track is one sending section, and the source that it is published as, if any.
type track struct {
	mid     string
	uplinks []*uplink // smallest first
	layers  []*uplink // those that are forwarded, by layer

	*numbering                         // its source's
	source                 feed.Source // its ID is zero while the track is not published
	key                    media.SourceKey
	announced              bool
	announcedAt, settledAt mono.Time
	refusals               allowance
	warned                 protocol.Reason // what its sender was last told of it
	stated                 uint8           // how many layers its sender says that it has, or zero
	turnings               allowance
	refused                bool            // until it is published as another source
	claim                  *feed.TakeFloor // made before the source was announced
	frames                 int             // on all layers
	microphone             *microphone     // once one is announced

	returning bool // it has just been published, and has sent before
	// Of any publication, or none.
	hasSent   bool
	lastCodec media.Codec
}

// Publish states all that the client sends, with Source and Incarnation filled in.
func (c *Client) Publish(publications []protocol.Publication) {
	if c.sender == nil || c.gone {
		return
	}
	for _, t := range c.sender.tracks {
		var p protocol.Publication
		if i := slices.IndexFunc(publications, func(p protocol.Publication) bool { return p.MID == t.mid }); i >= 0 {
			p = publications[i]
			p.Incarnation += c.sender.numberingOf(p.Source).laps
		}
		if p.Source == t.source.ID && p.Incarnation == t.source.Incarnation {
			t.stated = cmp.Or(p.Layers, t.stated) // the next measure tells of it
			c.noteHost(t, p.Host)
			continue
		}
		if p.Source == t.source.ID {
			p.Since = cmp.Or(p.Since, t.source.Since)
		}
		c.unpublish(t, p.Source != t.source.ID)
		if p.Source == 0 {
			continue
		}
		t.key, t.stated, t.numbering = media.KeyOf(c.meeting.name, p.Source), p.Layers, c.sender.numberingOf(p.Source)
		t.source = feed.Source{
			Meeting: c.meeting.name, ID: p.Source, Incarnation: p.Incarnation, Kind: kindsByName[p.Kind],
			Participant: c.sender.participant, Name: c.sender.name, Encoder: c.sender.encoder && p.Kind == protocol.Camera,
			Since: p.Since, AwayMs: p.AwayMs, Host: p.Host, FullName: c.sender.fullName,
		}
		t.returning = t.hasSent && p.Kind != protocol.Microphone
		if t.returning {
			c.wakeSender(0)
		}
	}
}

// noteHost follows a renewed token's role.
func (c *Client) noteHost(t *track, host bool) {
	changed := t.source.Host != host
	t.source.Host = host
	if changed && t.announced {
		c.shard.request(feed.Publish{Source: t.source})
	}
}

func (c *Client) unpublishAll(ended bool) {
	if c.sender != nil {
		for _, t := range c.sender.tracks {
			c.unpublish(t, ended)
		}
	}
}

func (c *Client) unpublish(t *track, ended bool) {
	if t.source.ID == 0 {
		return
	}
	if t.announced || ended {
		c.shard.request(feed.Unpublish{Meeting: t.source.Meeting, Source: t.key, Incarnation: t.source.Incarnation, Ended: ended})
	}
	if key := (incarnationKey{t.key, t.source.Incarnation}); c.shard.publishers[key] == c {
		delete(c.shard.publishers, key)
	}
	for _, u := range t.uplinks {
		before, shelved := u.past, t.shelve(u)
		if u.losses.highest != 0 {
			before = past{true, uint16(u.losses.highest)}
		}
		u.restart()
		u.past, u.shelved = before, shelved
	}
	*t = track{mid: t.mid, uplinks: t.uplinks, layers: t.layers, warned: t.warned, hasSent: t.hasSent, lastCodec: t.lastCodec}
}

// refuse ends a source that its viewers could not play, and tells its sender why.
func (c *Client) refuse(t *track, why string) {
	source, key := t.source, t.key
	c.unpublish(t, true)
	t.source, t.key, t.refused = source, key, true
	c.notify(newNotice(protocol.Message{Type: protocol.Status, Source: source.ID, Reason: protocol.CodecUnsupported, Detail: why}))
}

// TakeFloor gives the floor to one of the client's sources; zero means its camera. ago is feed.TakeFloor's.
func (c *Client) TakeFloor(id protocol.SourceID, ago time.Duration) { c.TakeFloorAsOf(0, id, ago, 0) }

// TakeFloorAsOf is TakeFloor for a request that may have waited since it was asked. version is feed.TakeFloor's Claim.
func (c *Client) TakeFloorAsOf(asked mono.Time, id protocol.SourceID, ago time.Duration, version uint64) {
	if c.sender == nil {
		return
	}
	for _, t := range c.sender.tracks {
		claim := feed.TakeFloor{Source: t.key, Ago: ago, Claim: version, Asked: asked}
		switch {
		case t.source.ID == 0 || t.source.ID != id && (id != 0 || t.source.Kind != media.Camera):
			if asked != 0 {
				t.claim = nil // the client has asked for another source since
			}
		case t.announced:
			c.shard.request(claim)
		default:
			t.claim = &claim
		}
	}
}

// findsRoom reports whether a track may be announced. One that may not is told so, and tries again
// with each packet. A source that is resuming has kept its place.
func (c *Client) findsRoom(now mono.Time, t *track) bool {
	if c.hasRoom(t) {
		return true
	}
	if t.refusals.take(now, overRateNotice, overRateNotice) {
		t.warned = protocol.Full
		c.tell(t.source.ID, status{layer: noLayer, reason: t.warned})
	}
	return false
}

func (c *Client) hasRoom(t *track) bool {
	src := c.meeting.sources[t.source.ID]
	return len(c.meeting.listed) < c.shard.maxSources || src != nil && src.listed
}

// announce publishes a track on its first packet. Every negotiated layer counts as live at first,
// so that viewers do not settle on whichever happened to arrive first.
func (c *Client) announce(now mono.Time, t *track, format media.Codec) {
	t.announced, t.announcedAt, t.source.Codec = true, now, format
	t.source.Absent, t.hasSent, t.lastCodec = t.absent(), true, format
	for i := range t.layers {
		if !t.source.Absent.Has(protocol.Layer(i)) {
			t.source.Rates[i] = usualRates[i]
		}
		t.layers[i].heardAt = now
		if c.resumed && t.layers[i].Unasked == 0 {
			t.layers[i].gate.shut(now)
		}
	}
	if t.source.Kind == media.Microphone {
		t.microphone, t.source.Rates = new(microphone), [protocol.LayerCount]units.Rate{restingRate}
		t.source.Voice.Programme = c.sender.encoder && len(c.sender.tracks) > 1
	}
	// Not before: a join that its client has given up can have the same incarnation.
	c.shard.publishers[incarnationKey{t.key, t.source.Incarnation}] = c
	c.shard.request(feed.Publish{Source: t.source})
	if t.claim != nil {
		c.shard.request(*t.claim)
		t.claim = nil
	}
}

func (t *track) absent() media.LayerSet {
	layers := min(len(t.layers), int(cmp.Or(t.stated, protocol.LayerCount)))
	return media.AllLayers &^ upTo(protocol.Layer(layers-1))
}

// measure publishes a track again if a layer has stopped, its rate has moved by a tenth, or its picture has turned.
func (c *Client) measure(now mono.Time, t *track) {
	if !t.announced {
		return
	}
	rates := t.source.Rates
	for i, u := range t.layers {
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
	fresh.Rates, fresh.Absent = rates, t.absent()&^upTo(highest(liveLayers(rates)))
	latest := slices.MaxFunc(t.layers, func(a, b *uplink) int { return cmp.Compare(a.heardAt, b.heardAt) })
	if turns := latest.orientation & quarterTurns; turns != fresh.Turns && t.turnings.take(now, turnEvery, turnEvery) {
		fresh.Turns = turns
	}
	if fresh != t.source {
		t.source = fresh
		c.shard.request(feed.Publish{Source: t.source})
	}
	c.rank(now, t)
}

func (c *Client) keyframeWanted(now mono.Time, event feed.KeyframeWanted) {
	for _, t := range c.sender.tracks {
		if t.key == event.Source && int(event.Layer) < len(t.layers) {
			t.layers[event.Layer].gate.want(now, event.After)
			c.wakeSender(now)
		}
	}
}
