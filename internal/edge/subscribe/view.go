package subscribe

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/cursor"
	"trunkline/internal/edge/directory"
	"trunkline/internal/edge/notice"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// layout puts the sources of a client's view into its slots.
type layout struct {
	showing []*slot // the slots that have a source, the most important first
	// preroll waits for the new speaker's keyframe on behalf of a follower, whose stage stays meanwhile.
	preroll slot
	slots   []slot

	view          protocol.View
	followed      protocol.SourceID // who is on a follower's stage
	speakerLayers media.LayerSet
	tracking      bool // its explicit stage has been keeping up with the floor

	// Sources that have a status and no slot.
	unslotted []protocol.SourceID
	leftTold  []protocol.SourceID // the latest; see leaveTold
	stood     []stoodPicture      // the first that is due comes first

	timer   *timer
	meeting *Meeting
	member  *directory.Member
	cursors *cursor.Set
	outbox  *notice.Outbox
}

// prerollFor is how long a follower's stage stays with the old speaker while the new one cannot be decoded.
const prerollFor = 1500 * time.Millisecond

// pick is one source of a view.
type pick struct {
	protocol.Tile
	stage bool
	slot  *slot
}

// setView reports whether it has taken the view.
func (v *layout) setView(now mono.Time, view protocol.View) bool {
	if view.Version < v.view.Version {
		return false
	}
	if !v.Follows() {
		v.followed = v.meeting.ActiveSpeaker
	} else if s := v.slotOf(v.followed); s != nil && v.followed != v.meeting.ActiveSpeaker {
		s.shortfall.Repeat()
	}
	v.view = view
	if stage := view.Stage; stage != nil {
		v.tracking = stage.Source == v.meeting.ActiveSpeaker || v.tracking && stage.Source == v.meeting.LastSpeaker
	}
	if !v.Follows() {
		v.preroll.vacate()
	}
	if v.dropsNewSpeaker() {
		v.endPreroll(now)
	} else {
		v.assign(now)
	}
	return true
}

// Follows reports whether the stage follows the floor.
func (v *layout) Follows() bool { return v.view.Stage != nil && v.view.Stage.Source == 0 }

// dropsNewSpeaker reports whether the view has no place for a tile that plays the speaker for whom the stage waits.
func (v *layout) dropsNewSpeaker() bool {
	src := v.preroll.source
	if src == nil {
		return false
	}
	tile := v.slotOf(src.Key.ID)
	return tile != nil && tile.Playing != media.NoLayer && !slices.ContainsFunc(v.view.Tiles, func(t protocol.Tile) bool { return t.Source == src.Key.ID })
}

func (v *layout) activeSpeakerChanged(now mono.Time) {
	m := v.meeting
	if !v.Follows() {
		v.tracking = v.view.Stage != nil && (v.view.Stage.Source == m.ActiveSpeaker || v.tracking && v.view.Stage.Source == m.LastSpeaker)
		v.fetchForFrozenStage(now)
		return
	}
	v.preroll.vacate()
	stage := v.slotOf(v.followed)
	if m.ActiveSpeaker == v.followed && stage != nil {
		stage.shortfall.Repeat()
	}
	if m.ActiveSpeaker == 0 || m.ActiveSpeaker == v.followed || stage == nil || stage.Playing == media.NoLayer || stage.Target == media.NoLayer {
		v.follow(now)
		return
	}
	v.preroll.take(now, m.Source(m.ActiveSpeaker))
	v.preroll.stage, v.preroll.Target = true, stage.Target
	v.preroll.shortfall.Inherit(cmp.Or(v.untoldSinceByLayer()[stage.asked], now))
	if src := v.preroll.source; !src.Listed || src.Unreachable || !(feed.LiveLayers(src.Rates) &^ src.Withheld).Has(stage.Target) {
		v.follow(now) // there is nothing to wait for, and something to explain
		return
	}
	v.preroll.want(media.Only(stage.Target))
	v.timer.wake(now)
}

// checkPreroll moves a follower's stage once the new speaker can be decoded, if only at the base layer, or a notice is due.
func (v *layout) checkPreroll(now mono.Time) {
	preroll := &v.preroll
	if tile := v.slotOf(preroll.source.Key.ID); tile != nil {
		preroll.shortfall.Inherit(tile.untoldSince())
	}
	since, src := preroll.assignedAt, preroll.source
	if preroll.borrowed == 0 && now.Sub(since) >= blankFor {
		preroll.borrowed = media.Only(protocol.Low)
		preroll.want(preroll.wanted)
	}
	if preroll.entry(now, preroll.Target) == nil && (preroll.borrowed == 0 || preroll.entry(now, protocol.Low) == nil) &&
		now.Sub(since) < prerollFor && !preroll.shortfall.Overdue(now) && src.Listed && !src.Unreachable {
		src.askKeyframe(now, preroll.Target)
		if preroll.borrowed != 0 {
			src.askKeyframe(now, protocol.Low)
		}
		return
	}
	v.endPreroll(now)
}

func (v *layout) endPreroll(now mono.Time) {
	since, lackAt := v.preroll.assignedAt, v.preroll.shortfall.Since()
	v.follow(now)
	if stage := v.slotOf(v.followed); stage != nil {
		stage.assignedAt = min(stage.assignedAt, since) // it has done its waiting
		stage.shortfall.Inherit(lackAt)
	}
}

func (v *layout) follow(now mono.Time) {
	v.preroll.vacate()
	v.followed = v.meeting.ActiveSpeaker
	v.assign(now)
}

func (v *layout) slotOf(id protocol.SourceID) *slot {
	for _, s := range v.showing {
		if s.source.Key.ID == id {
			return s
		}
	}
	return nil
}

// listPicks returns the view's sources, each once, the most important first.
func (v *layout) listPicks() []pick {
	picks := v.timer.scheduler.picks[:0]
	add := func(tile protocol.Tile, stage bool) {
		if tile.Source != 0 && !slices.ContainsFunc(picks, func(p pick) bool { return p.Source == tile.Source }) && !v.refusesOffAir(tile.Source) {
			tile.Layer = min(tile.Layer, protocol.High)
			picks = append(picks, pick{Tile: tile, stage: stage})
		}
	}
	if v.Follows() {
		add(protocol.Tile{Source: v.followed, Layer: v.view.Stage.Layer}, true)
	} else if v.view.Stage != nil {
		add(*v.view.Stage, true)
	}
	for _, tile := range v.view.Tiles {
		add(tile, false)
	}
	v.timer.scheduler.picks = picks
	return picks
}

// assign puts the view's sources into slots. A source that stays in the view stays in its slot.
func (v *layout) assign(now mono.Time) {
	picks := v.listPicks()
	defer clear(picks)
	var stageSlot *slot
	var playing media.LayerSet
	lowered := v.untoldSinceByLayer()
	for _, s := range v.showing {
		playing |= media.Only(s.Playing)
		if i := slices.IndexFunc(picks, func(p pick) bool { return p.Source == s.source.Key.ID }); i >= 0 && s.fits(s.source.Entry) {
			picks[i].slot = s
			continue
		}
		s.release()
		if s.stage {
			stageSlot = s
		}
	}
	v.showing = v.showing[:0]
	var surplus []pick
	for rank, p := range picks {
		s := p.slot
		if s == nil {
			// The stage keeps its slot where it can, so that a browser keeps its large decoder.
			src := v.meeting.Find(p.Source)
			s = stageSlot
			if s == nil || !p.stage || !s.fits(src) {
				s = v.freeSlot(src, picks[rank+1:])
			}
			if s == nil {
				surplus = append(surplus, p)
				continue
			}
			s.take(now, v.meeting.Source(p.Source))
			if slices.Contains(v.unslotted, p.Source) {
				s.shortfall.Assume(notice.Status{Layer: media.NoLayer, Reason: protocol.NoSlot})
			} else if i := slices.Index(v.leftTold, p.Source); i >= 0 {
				s.shortfall.Restate()
				v.leftTold = slices.Delete(v.leftTold, i, i+1)
			}
		} else if p.Layer != s.asked || s.stage && !p.stage && v.Follows() {
			s.shortfall.Repeat()
		}
		fresh := p.slot == nil || p.Layer != s.asked
		if fresh && s.playsDue() {
			s.shortfall.Clear()
		}
		s.asked, s.stage = p.Layer, p.stage
		if fresh {
			s.shortfall.Inherit(lowered[s.asked])
			s.hadLayer = playing.Has(s.asked)
		}
		v.showing = append(v.showing, s)
	}
	v.refuseSurplus(surplus)
	v.cursors.Forget(now, v.Uses)
	v.timer.ReallocateSoon(now)
}

// fits is false of a source whose codec only the client's other slots have. Nil is one that is not listed.
func (s *slot) fits(src *directory.Entry) bool {
	return src == nil || !src.Listed || !s.sub.out.Carries(src.Codec) || s.Carries(src.Codec)
}

// freeSlot returns the vacant slot with the fewest formats that fits a source, or else takes that of the least important of lesser, or is nil.
func (v *layout) freeSlot(src *directory.Entry, lesser []pick) (free *slot) {
	for i := range v.slots {
		if s := &v.slots[i]; s.source == nil && s.fits(src) && (free == nil || len(s.Formats) < len(free.Formats)) {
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
	if s.shortfall.Told() != (notice.Status{}) {
		s.sub.leaveTold(s.source.Key.ID)
	}
	s.vacate()
}

// refit moves a source whose codec has just become known, if it needs another slot.
func (v *layout) refit(now mono.Time, src *directory.Entry) {
	if s := v.slotOf(src.Key.ID); s != nil && !s.fits(src) || slices.Contains(v.unslotted, src.Key.ID) {
		v.assign(now)
	}
}

func (v *layout) refuseSurplus(surplus []pick) {
	for _, p := range surplus {
		if !slices.Contains(v.unslotted, p.Source) {
			v.outbox.Tell(p.Source, notice.Status{Layer: media.NoLayer, Reason: protocol.NoSlot})
		}
	}
	for _, id := range v.unslotted {
		if v.slotOf(id) == nil && !slices.ContainsFunc(surplus, func(p pick) bool { return p.Source == id }) {
			v.leaveTold(id)
		}
	}
	v.unslotted = v.unslotted[:0]
	for _, p := range surplus {
		v.unslotted = append(v.unslotted, p.Source)
	}
}

// leaveTold remembers a source that has no slot and a status. That ends if the source leaves the client's view, but a follower's
// stage changes before its slot does, and a status may cross a view on its way. So if the source gets a slot, its status is stated anew.
func (v *layout) leaveTold(id protocol.SourceID) {
	if !slices.Contains(v.leftTold, id) {
		v.leftTold = append(v.leftTold[max(0, len(v.leftTold)+1-MaxSlots):], id)
	}
}

// wantOfSpeaker sets the layers that the client will need of the next speaker.
func (v *layout) wantOfSpeaker(layers media.LayerSet) {
	if layers != v.speakerLayers {
		v.meeting.WantOfSpeaker(v.speakerLayers, layers)
		v.speakerLayers = layers
	}
}

// OnStage reports whether the stage shows a participant.
func (v *layout) OnStage(participant string) bool {
	return len(v.showing) > 0 && v.showing[0].stage && v.showing[0].source.Participant == participant
}

// Playing returns the layer of a source that plays and the timing of its slot, or media.NoLayer.
func (v *layout) Playing(id protocol.SourceID) (protocol.Layer, *rewrite.Video) {
	if s := v.slotOf(id); s != nil {
		return s.Playing, &s.Video
	}
	return media.NoLayer, nil
}

// Uses reports whether a slot shows a source, or waits to.
func (v *layout) Uses(id protocol.SourceID) bool {
	return v.slotOf(id) != nil || v.preroll.source != nil && v.preroll.source.Key.ID == id
}

// Restate has a source's status told again at the next review, if it has one.
func (v *layout) Restate(id protocol.SourceID) {
	if s := v.slotOf(id); s != nil {
		s.shortfall.Repeat()
	}
}

// Vouched tells a source's status again at once: a follower had it before it knew that this is its stage.
func (v *layout) Vouched(now mono.Time, id protocol.SourceID) {
	if s := v.slotOf(id); s != nil {
		s.shortfall.Repeat()
		v.timer.ReallocateSoon(now)
	}
}
