package capture

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A scene's main shot is the stage. Each other has a lane of its own for as long as it lasts, and a note says where they all go.

type scene struct {
	feed.SceneChanged
	changedAt mono.Time
	panel     bool            // the stage is not wanted
	shots     []protocol.Shot // that stand
	handover  handover
	noted     *recording.Direction
}

func (s *scene) change(now mono.Time, e feed.SceneChanged) {
	if s.Pin.IsScene() || e.Pin.IsScene() {
		s.changedAt = now
	}
	s.SceneChanged = e
}

// changeScene says again whose each source is, since the piece that first did may be lost.
func (c *Capture) changeScene(now mono.Time, e feed.SceneChanged) {
	c.scene.change(now, e)
	for _, src := range c.sources.All() {
		c.bill(src)
	}
}

// lanes gives the stage, and then the faces.
func (c *Capture) lanes(yield func(*lane) bool) {
	if yield(&c.stage) {
		slices.Values(c.faces)(yield)
	}
}

// laneOf is the one that takes a layer down, or nil.
func (c *Capture) laneOf(src *source, layer protocol.Layer) *lane {
	for s := range c.lanes {
		if s.source == src && s.layer == layer {
			return s
		}
	}
	return nil
}

// isNew reports whether it is still being told of what began before it, whose cached pictures must keep their dates.
func (c *Capture) isNew() bool { return c.calledAt.Sub(c.began) < findWithin }

// noteAired takes a source that has just been listed.
func (c *Capture) noteAired(src *source) {
	if c.scene.changedAt == c.calledAt && !c.isNew() {
		src.airedAt = c.calledAt.Add(-Tick)
	}
	c.bill(src)
}

func (c *Capture) bill(src *source) {
	if c.Author != 0 && src.Voice.Language == "" { // no scene leaves an interpreter out
		c.emit(c.calledAt, recording.Billing(src.ID, src.Kind, src.Voice.Screen, src.Participant, c.scene.Version))
	}
}

func (c *Capture) shots() []protocol.Shot {
	var sources []protocol.Source
	participants := map[media.Mark]string{}
	for _, src := range c.sources.All() {
		sources = append(sources, protocol.Source{ID: src.ID, Kind: src.Kind.Name(), Participant: src.Participant, Name: src.Name, Screen: src.Voice.Screen, Language: src.Voice.Language, Since: src.Since})
		if c.scene.Pin.IsScene() {
			participants[media.MarkOf(src.Participant)] = src.Participant
		}
	}
	shots := c.scene.Pin.Scene(func(mark media.Mark) string { return participants[mark] }).Shots(sources, c.activeSpeaker.Source)
	if !c.scene.Pin.IsScene() && len(shots) == 1 {
		return nil
	}
	return shots
}

// cast keeps the faces and the note up to date. It returns the stage's source, or else the voice whose name is on it, or neither.
func (c *Capture) cast(now mono.Time) (picture, voice *source) {
	shots := c.shots()
	picture, voice = c.mainShot(shots)
	standing, panel := shots, isPanel(shots)
	if c.handsOver(now, shots, picture) {
		standing = c.stillOnAir()
		if panel {
			picture, panel = c.stage.source, false
		}
	}
	c.scene.shots = standing
	c.noteShots(now, standing)
	c.castFaces(now, slices.Concat(shots, standing))
	if s := &c.stage; panel && !c.scene.panel {
		c.leave(now, s)
		s.goneAt = now.Add(-Tick)
	}
	c.scene.panel = panel
	return picture, voice
}

func (c *Capture) mainShot(shots []protocol.Shot) (picture, voice *source) {
	switch layout := c.scene.Pin.Layout; {
	case isPanel(shots):
		return nil, nil
	case layout == "" || layout == protocol.SpeakerLayout || len(shots) == 0:
		picture = c.onStage()
		voice = c.named(picture)
	case shots[0].Source == 0:
		voice = c.unseenVoice(shots[0].Participant)
	default:
		picture = c.sources.Get(shots[0].Source)
	}
	if voice != nil {
		picture = nil
	}
	return picture, voice
}

func (c *Capture) castFaces(now mono.Time, shots []protocol.Shot) {
	var wanted []*source
	for _, shot := range shots {
		if src := c.sources.Get(shot.Source); !shot.Main() && src != nil && !slices.Contains(wanted, src) {
			wanted = append(wanted, src)
		}
	}
	for _, s := range c.faces {
		if i := slices.IndexFunc(wanted, func(src *source) bool { return src.ID == s.target.ID }); i >= 0 {
			c.aim(now, s, wanted[i])
			wanted = slices.Delete(wanted, i, i+1)
		} else {
			c.leave(now, s)
			c.aim(now, s, nil)
		}
	}
	c.faces = slices.DeleteFunc(c.faces, func(s *lane) bool { return s.target == nil })
	for _, src := range wanted {
		s := &lane{face: true}
		if !c.isNew() {
			s.lastAt = now.Add(-Tick)
		}
		c.faces = append(c.faces, s)
		c.aim(now, s, src)
	}
}

// noteShots makes its first note once any source is live, or any scene is known. That may only say that the stage is all.
func (c *Capture) noteShots(now mono.Time, shots []protocol.Shot) {
	s := &c.scene
	interim := s.handover.from != nil
	if c.Author == 0 || s.noted == nil && !c.OnAir() && s.Version == 0 || s.noted != nil && s.noted.Version == s.Version && s.noted.Interim == interim && slices.Equal(s.noted.Shots, shots) {
		return
	}
	s.noted = &recording.Direction{Author: c.Author, Number: now.Sub(c.began).Milliseconds(), Version: s.Version, Pin: []byte(s.Pin.Encode()), Shots: shots, Interim: interim}
	c.emit(now.Add(-Tick), s.noted.Sample())
}
