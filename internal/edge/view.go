package edge

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// scoutFor is how long a follower's stage stays with the old speaker while the new one cannot be decoded.
const scoutFor = 1500 * time.Millisecond

// pick is one source of a view.
type pick struct {
	protocol.Tile
	stage bool
	slot  *slot
}

// SetView replaces the view, unless its version is lower than the present one. It keeps the view.
func (c *Client) SetView(now mono.Time, view protocol.View) {
	if c.gone || view.Version < c.view.Version {
		return
	}
	if !c.follows() {
		c.followed = c.meeting.floor
	} else if s := c.slotOf(c.followed); s != nil && c.followed != c.meeting.floor {
		s.tellAgain()
	}
	c.view = view
	if stage := view.Stage; stage != nil {
		c.tracking = stage.Source == c.meeting.floor || c.tracking && stage.Source == c.meeting.lastFloor
	}
	if !c.follows() {
		c.scout.vacate()
	}
	if c.dropsNewSpeaker() {
		c.endScout(now)
	} else {
		c.assign(now)
	}
	if view.Stage != nil {
		c.shard.visitFirst(now, c.place)
	}
}

func (c *Client) follows() bool { return c.view.Stage != nil && c.view.Stage.Source == 0 }

// dropsNewSpeaker reports whether the view has no place for a tile that plays the speaker for whom the stage waits.
func (c *Client) dropsNewSpeaker() bool {
	src := c.scout.source
	if src == nil {
		return false
	}
	tile := c.slotOf(src.key.ID)
	return tile != nil && tile.playing != noLayer && !slices.ContainsFunc(c.view.Tiles, func(t protocol.Tile) bool { return t.Source == src.key.ID })
}

func (c *Client) floorChanged(now mono.Time) {
	m := c.meeting
	if !c.follows() {
		c.tracking = c.view.Stage != nil && (c.view.Stage.Source == m.floor || c.tracking && c.view.Stage.Source == m.lastFloor)
		return
	}
	c.scout.vacate()
	stage := c.slotOf(c.followed)
	if m.floor == c.followed && stage != nil {
		stage.tellAgain()
	}
	if m.floor == 0 || m.floor == c.followed || stage == nil || stage.playing == noLayer || stage.target == noLayer {
		c.follow(now)
		return
	}
	c.scout.take(now, m.source(m.floor))
	c.scout.stage, c.scout.target, c.scout.lackAt = true, stage.target, cmp.Or(c.untoldLacks()[stage.asked], now)
	if src := c.scout.source; !src.listed || src.Unreachable || !(liveLayers(src.Rates) &^ src.Withheld).Has(stage.target) {
		c.follow(now) // there is nothing to wait for, and something to explain
		return
	}
	c.scout.want(media.Only(stage.target))
	c.wake(now)
}

// checkScout moves a follower's stage once the new speaker can be decoded, if only at the base layer, or a notice is due.
func (c *Client) checkScout(now mono.Time) {
	scout := &c.scout
	if tile := c.slotOf(scout.source.key.ID); tile != nil {
		scout.inheritLack(tile.untoldLack())
	}
	since, src := scout.seatedAt, scout.source
	if !scout.standIn && now.Sub(since) >= blankFor {
		scout.standIn = true
		scout.want(scout.wanted)
	}
	if scout.entry(now, scout.target) == nil && (!scout.standIn || scout.entry(now, protocol.Low) == nil) &&
		now.Sub(since) < scoutFor && scout.lacking(now) <= stalledAfter && src.listed && !src.Unreachable {
		src.askKeyframe(now, scout.target)
		if scout.standIn {
			src.askKeyframe(now, protocol.Low)
		}
		return
	}
	c.endScout(now)
}

func (c *Client) endScout(now mono.Time) {
	since, lackAt := c.scout.seatedAt, c.scout.lackAt
	c.follow(now)
	if stage := c.slotOf(c.followed); stage != nil {
		stage.seatedAt = min(stage.seatedAt, since) // it has done its waiting
		stage.inheritLack(lackAt)
	}
}

func (c *Client) follow(now mono.Time) {
	c.scout.vacate()
	c.followed = c.meeting.floor
	c.assign(now)
}

func (c *Client) slotOf(id protocol.SourceID) *slot {
	for _, s := range c.showing {
		if s.source.key.ID == id {
			return s
		}
	}
	return nil
}

// listPicks returns the view's sources, each once, the most important first.
func (c *Client) listPicks() []pick {
	picks := c.shard.picks[:0]
	add := func(tile protocol.Tile, stage bool) {
		if tile.Source != 0 && !slices.ContainsFunc(picks, func(p pick) bool { return p.Source == tile.Source }) {
			tile.Layer = min(tile.Layer, protocol.High)
			picks = append(picks, pick{Tile: tile, stage: stage})
		}
	}
	if c.follows() {
		add(protocol.Tile{Source: c.followed, Layer: c.view.Stage.Layer}, true)
	} else if c.view.Stage != nil {
		add(*c.view.Stage, true)
	}
	for _, tile := range c.view.Tiles {
		add(tile, false)
	}
	c.shard.picks = picks
	return picks
}

// assign puts the view's sources into slots. A source that stays in the view stays in its slot.
func (c *Client) assign(now mono.Time) {
	picks := c.listPicks()
	defer clear(picks)
	var stageSlot *slot
	lowered := c.untoldLacks()
	for _, s := range c.showing {
		if i := slices.IndexFunc(picks, func(p pick) bool { return p.Source == s.source.key.ID }); i >= 0 && s.fits(s.source) {
			picks[i].slot = s
			continue
		}
		s.release()
		if s.stage {
			stageSlot = s
		}
	}
	c.showing = c.showing[:0]
	var surplus []pick
	for rank, p := range picks {
		s := p.slot
		if s == nil {
			// The stage keeps its slot where it can, so that a browser keeps its large decoder.
			src := c.meeting.sources[p.Source]
			s = stageSlot
			if s == nil || !p.stage || !s.fits(src) {
				s = c.freeSlot(src, picks[rank+1:])
			}
			if s == nil {
				surplus = append(surplus, p)
				continue
			}
			s.take(now, c.meeting.source(p.Source))
			if slices.Contains(c.unslotted, p.Source) {
				s.told = status{layer: noLayer, reason: protocol.NoSlot}
			} else if i := slices.Index(c.leftTold, p.Source); i >= 0 {
				s.told.layer, c.leftTold = retell, slices.Delete(c.leftTold, i, i+1)
			}
		} else if p.Layer != s.asked || s.stage && !p.stage && c.follows() {
			s.tellAgain()
		}
		fresh := p.slot == nil || p.Layer != s.asked
		if fresh && s.playsDue() {
			s.lackAt = 0
		}
		s.asked, s.stage = p.Layer, p.stage
		if fresh {
			s.inheritLack(lowered[s.asked])
		}
		c.showing = append(c.showing, s)
	}
	c.refuseSurplus(surplus)
	c.forgetProgress(now)
	c.reviewSoon(now)
}

// fits is false of a source whose codec only the client's other slots have. Nil is one that is not listed.
func (s *slot) fits(src *source) bool {
	return src == nil || !src.listed || !s.client.wire.carries(src.Codec) || s.format(src.Codec).PayloadType != 0
}

// freeSlot returns the vacant slot with the fewest formats that fits a source, or else takes that of the least important of lesser, or is nil.
func (c *Client) freeSlot(src *source, lesser []pick) (free *slot) {
	for i := range c.slots {
		if s := &c.slots[i]; s.source == nil && s.fits(src) && (free == nil || len(s.Formats) < len(free.Formats)) {
			free = s
		}
	}
	for i := len(lesser) - 1; i >= 0 && free == nil; i-- {
		if s := lesser[i].slot; s != nil && s.fits(src) {
			s.release()
			free, lesser[i].slot = s, nil
		}
	}
	return free
}

func (s *slot) release() {
	if s.told != (status{}) {
		s.client.leaveTold(s.source.key.ID)
	}
	s.vacate()
}

// refit moves a source whose codec has just become known, if it needs another slot.
func (c *Client) refit(now mono.Time, src *source) {
	if s := c.slotOf(src.key.ID); s != nil && !s.fits(src) || slices.Contains(c.unslotted, src.key.ID) {
		c.assign(now)
	}
}

func (c *Client) refuseSurplus(surplus []pick) {
	for _, p := range surplus {
		if !slices.Contains(c.unslotted, p.Source) {
			c.tell(p.Source, status{layer: noLayer, reason: protocol.NoSlot})
		}
	}
	for _, id := range c.unslotted {
		if c.slotOf(id) == nil && !slices.ContainsFunc(surplus, func(p pick) bool { return p.Source == id }) {
			c.leaveTold(id)
		}
	}
	c.unslotted = c.unslotted[:0]
	for _, p := range surplus {
		c.unslotted = append(c.unslotted, p.Source)
	}
}

// leaveTold remembers a source that has no slot and a status. That ends if the source leaves the client's view, but a follower's
// stage changes before its slot does, and a status may cross a view on its way. So if the source gets a slot, its status is stated anew.
func (c *Client) leaveTold(id protocol.SourceID) {
	if !slices.Contains(c.leftTold, id) {
		c.leftTold = append(c.leftTold[max(0, len(c.leftTold)+1-MaxSlots):], id)
	}
}

// wantOfFloor sets the layers that the client will need of the next speaker.
func (c *Client) wantOfFloor(layers media.LayerSet) {
	if layers != c.floorLayers {
		c.meeting.floorWants.move(c.floorLayers, layers)
		c.meeting.markChanged()
		c.floorLayers = layers
	}
}
