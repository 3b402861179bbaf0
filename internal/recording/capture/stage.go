package capture

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// patience is how long it waits for a better layer, or at first for the floor. The cache has what came meanwhile.
	patience = 300 * time.Millisecond
	// A player that seeks decodes from the last keyframe. So one is asked for after keyEvery, if keyAfter pictures have followed it.
	keyEvery = 10 * time.Second
	keyAfter = 100
)

// lane is one picture that is being taken down: the stage, or a face beside it.
type lane struct {
	face bool
	// target is what the audience is to see. source is what it sees until that has a keyframe.
	target, source *source
	layer          protocol.Layer
	wanted         media.LayerSet
	readyAt        mono.Time // since when it could have switched, or zero
	askedAt        mono.Time
	claimedAt      mono.Time // when the target took the floor, or zero
	// opening is the pictures of a layer that has been entered, while none of them is known to be as new as lastAt.
	opening       []*media.Frame
	enteredAt     mono.Time
	lastAt, keyAt mono.Time
	sinceKey      int
	// doubted is the layer's later pictures, while its clock doubts their dates.
	doubted []*media.Frame
	// shown is the last picture. goneAt is when the stage last lost its source.
	shown  recording.Sample
	goneAt mono.Time
}

// onStage is the newest screen, or else the floor, or else the last camera or the oldest, as on the meeting page.
func (c *Capture) onStage() *source {
	var screen, camera *source
	for _, src := range c.sources.All() {
		if src.Kind == media.Screen && (screen == nil || src.Since > screen.Since) {
			screen = src
		}
		if src.Kind == media.Camera && (camera == nil || cmp.Or(cmp.Compare(src.Since, camera.Since), cmp.Compare(src.ID, camera.ID)) < 0) {
			camera = src
		}
	}
	if activeSpeaker := c.sources.Get(cmp.Or(c.activeSpeaker.Source, c.chapters.activeSpeaker)); activeSpeaker != nil && activeSpeaker.Kind != media.Microphone {
		camera = activeSpeaker
	} else if last := c.stage.target; last != nil && c.sources.Get(last.ID) == last {
		camera = last
	}
	return cmp.Or(screen, camera)
}

// direct moves the stage to what should be on it.
func (c *Capture) direct(now mono.Time) {
	c.markChapter(now)
	c.followSpeaker(now)
	s := &c.stage
	target, voice := c.cast(now)
	c.aim(now, s, target)
	if voice != nil {
		c.showName(now, voice)
	}
}

// aim moves a lane to the best layer of a source, which may be nil.
func (c *Capture) aim(now mono.Time, s *lane, target *source) {
	if last := s.target; target != last {
		if last != nil && s.source != nil {
			c.switchLayer(now, s, 0) // however short its turn was
		}
		s.target, s.wanted, s.readyAt, s.askedAt, s.claimedAt = target, 0, 0, 0, 0
		if last != nil {
			c.want(last)
		}
	}
	if target == nil {
		return
	}
	if target.ID == c.activeSpeaker.Source && !s.face {
		s.claimedAt = min(now, c.activeSpeaker.Since).Add(-target.delay)
	}
	best := s.bestOf(feed.LiveLayers(target.Rates) &^ target.Withheld)
	if wanted := media.Only(s.bestOf(feed.LiveLayers(target.Rates))) | media.Only(best); wanted != s.wanted {
		s.wanted = wanted
		c.want(target)
	}
	c.switchLayer(now, s, patience)
	overdue := s.source == target && s.layer == best && now.Sub(s.keyAt) >= keyEvery && s.sinceKey >= keyAfter
	// A picture that rests as it takes the stage is taken again, to outlast what a later recorder has of the last source.
	lone := s.source == target && target.Encoder && s.opening == nil && s.lastAt.Sub(s.enteredAt) < stall && now.Sub(s.enteredAt) >= feed.RestsAfter
	if (overdue || lone || !s.playable(best)) && (s.askedAt == 0 || now.Sub(s.askedAt) >= patience) {
		s.askedAt = now
		c.request(feed.WantKeyframe{Source: media.KeyOf(c.meeting, target.ID), Incarnation: target.Incarnation, Layer: best, After: target.layers[best].newest()})
	}
}

func (c *Capture) want(src *source) {
	c.request(feed.Want{Meeting: c.meeting, Source: src.ID, Layers: c.wantedOf(src.ID)})
}

func (c *Capture) wantedOf(id protocol.SourceID) (layers media.LayerSet) {
	for s := range c.lanes {
		if s.target != nil && s.target.ID == id {
			layers |= s.wanted
		}
	}
	return layers
}

// leave ends a lane's pictures.
func (c *Capture) leave(now mono.Time, s *lane) {
	c.open(now, s, 0)
	s.source, s.opening = nil, nil
}

// clear ends the last picture of a source that has gone, unless another's is about to. A panel ends it too.
func (c *Capture) clear(now mono.Time) {
	s := &c.stage
	if s.source != nil && c.sources.Get(s.source.ID) == nil {
		c.open(now, s, 0)
		s.opening = nil
	}
	if s.shown.Source == 0 || s.shown.Blank() && s.shown.Name() == "" || c.sources.Get(s.shown.Source) != nil && !c.scene.panel || s.target != nil && now.Sub(s.goneAt) <= feed.KeyframeInterval+patience {
		return
	}
	s.shown, s.lastAt = recording.BlankAfter(s.shown), max(s.goneAt, s.lastAt.Add(leastStep))
	c.emit(s.lastAt, s.shown)
}

// bestOf is the highest of some layers that is worth a lane's size.
func (s *lane) bestOf(layers media.LayerSet) protocol.Layer {
	if s.face {
		layers &^= media.Only(protocol.High)
	}
	return media.Highest(layers | media.Only(protocol.Low))
}

func (c *Capture) switchLayer(now mono.Time, s *lane, wait time.Duration) {
	best := s.bestOf(feed.LiveLayers(s.target.Rates) &^ s.target.Withheld)
	var usable media.LayerSet
	for layer := range best + 1 {
		if s.playable(layer) && !s.target.lags(layer) {
			usable |= media.Only(layer)
		}
	}
	if s.face && s.target.onlyHigh() && s.playable(protocol.High) && cmp.Or(c.laneOf(s.target, protocol.High), s) == s {
		usable = media.Only(protocol.High)
	}
	layer := media.Highest(usable)
	if usable == 0 || s.source == s.target && layer == s.layer {
		s.readyAt = 0
		return
	}
	if s.readyAt == 0 {
		s.readyAt = now
	}
	if layer == best && (s.source != nil || s.face) || now.Sub(s.readyAt) >= wait {
		s.readyAt = 0
		c.enter(now, s, layer)
	}
}

// playable reports whether a layer of the target is being shown, or could be.
func (s *lane) playable(layer protocol.Layer) bool {
	st := &s.target.layers[layer]
	return s.source == s.target && s.layer == layer && st.last == st.newest() || st.fromKeyframe(st.recent) != nil && !s.outdates(s.target, layer)
}

// outdates reports whether the layer that is shown has gone on after another of its source stopped.
// A source that may rest is shown however old its picture is, which would then be an earlier slide.
func (s *lane) outdates(src *source, layer protocol.Layer) bool {
	return (src.Kind == media.Screen || src.MayRest()) && s.shown.Source == src.ID && src.layers[s.shown.Layer].readyAt().Sub(src.layers[layer].readyAt()) > patience
}

// lags reports whether a camera's layer has stopped while a lower one goes on.
func (src *source) lags(layer protocol.Layer) bool {
	return src.Kind == media.Camera && slices.ContainsFunc(src.layers[:layer], func(lower stream) bool {
		return lower.readyAt().Sub(src.layers[layer].readyAt()) > patience
	})
}

// onlyHigh reports whether its other layers have stopped while that one goes on.
func (src *source) onlyHigh() bool {
	return src.layers[protocol.High].readyAt().Sub(max(src.layers[protocol.Low].readyAt(), src.layers[protocol.Medium].readyAt())) > patience
}

func (st *stream) newest() media.Seq {
	if len(st.recent) == 0 {
		return 0
	}
	return st.recent[len(st.recent)-1].LastSeq()
}

func (st *stream) readyAt() mono.Time {
	if len(st.recent) == 0 {
		return 0
	}
	return st.recent[len(st.recent)-1].Ready
}
