package media

import (
	"crypto/sha256"
	"slices"

	"trunkline/protocol"
)

// A scene is a wider pin. It has marks in place of its participants, so that one register holds all that a relay enforces.

// Mark stands for a participant in a scene.
type Mark [8]byte

// MarkOf is the start of the participant's hash.
func MarkOf(participant string) Mark {
	sum := sha256.Sum256([]byte(participant))
	return Mark(sum[:])
}

// PinOfScene takes a scene that has been checked.
func PinOfScene(scene *protocol.Scene) Pin {
	p := Pin{Layout: scene.Layout}
	if scene.From != "" {
		p.from = MarkOf(scene.From)
	}
	for i, participant := range scene.People {
		p.people[i] = MarkOf(participant)
	}
	return p
}

// NobodyOnAir stands in for a pin that is not known yet.
var NobodyOnAir = Pin{Layout: protocol.PanelLayout}

// IsScene reports whether only some sources are on air.
func (p Pin) IsScene() bool { return p.Layout != "" }

// Scene leaves out the participants whom participantOf gives as empty. It is nil unless the pin is a scene.
func (p Pin) Scene(participantOf func(Mark) string) *protocol.Scene {
	if !p.IsScene() {
		return nil
	}
	scene := &protocol.Scene{Layout: p.Layout}
	if p.Layout.HasContent() {
		scene.From = participantOf(p.from)
	}
	for _, mark := range p.marks() {
		if participant := participantOf(mark); participant != "" {
			scene.People = append(scene.People, participant)
		}
	}
	return scene
}

// AllNamedIn reports whether what Scene gave has left nobody out.
func (p Pin) AllNamedIn(scene *protocol.Scene) bool {
	return len(scene.People) == len(p.marks()) && (scene.From != "") == p.Layout.HasContent()
}

func (p Pin) marks() []Mark {
	if end := slices.Index(p.people[:], Mark{}); end >= 0 {
		return p.people[:end]
	}
	return p.people[:]
}

// Place is a participant's among a scene's people, or negative.
func (p Pin) Place(participant string) int { return slices.Index(p.marks(), MarkOf(participant)) }

// Airs reports whether the audience may have a participant's source. ofScreen is set for a screen's sound.
func (p Pin) Airs(kind Kind, ofScreen bool, participant string) bool {
	switch {
	case !p.IsScene():
		return true
	case kind == Screen || ofScreen:
		return p.Layout == protocol.ScreenLayout && p.from == MarkOf(participant)
	}
	return p.Place(participant) >= 0 || p.Layout == protocol.ClipLayout && p.from == MarkOf(participant)
}

// sceneHolds reports whether a source is a scene's content or its only person, either of which keeps the floor.
func (p Pin) sceneHolds(kind Kind, participant string) bool {
	if p.Layout.HasContent() {
		return p.from == MarkOf(participant) && kind != Microphone && (kind == Screen) == (p.Layout == protocol.ScreenLayout)
	}
	return kind == Camera && len(p.marks()) == 1 && p.Place(participant) == 0
}
