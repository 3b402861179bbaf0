package protocol

import (
	"errors"
	"fmt"
	"slices"
)

// What only a host may send, to choose what is on air. Each Standing has the outcome.
const (
	SetScene   Type = "set_scene" // Scene
	ClearScene Type = "clear_scene"
)

// Layout is a kind of Scene.
type Layout string

// The layouts.
const (
	SpeakerLayout Layout = "speaker" // whichever of the people has the floor
	PanelLayout   Layout = "panel"   // the people side by side
	ScreenLayout  Layout = "screen"  // a shared screen and its sound, with the people beside it
	ClipLayout    Layout = "clip"    // a feed's camera and microphone, with the people beside it
)

// MaxOnAir is how many people a SpeakerLayout chooses from, and MaxShown how many the others show.
const (
	MaxOnAir = 12
	MaxShown = 4
)

const maxParticipant = 128 // bytes

// Scene is what a host has put on air. The audience neither gets nor hears of anything else.
type Scene struct {
	Layout Layout `json:"layout"`
	// People are the participants whose cameras and microphones are on air, in the order that they are shown.
	People []string `json:"people,omitempty"`
	// From is the participant who sends the screen or the clip.
	From string `json:"from,omitempty"`
}

// HasContent reports whether the layout has a screen or a clip.
func (l Layout) HasContent() bool { return l == ScreenLayout || l == ClipLayout }

// Check says what is wrong with a scene, if anything.
func (s *Scene) Check() error {
	most := MaxShown
	switch {
	case s == nil:
		return errors.New(`give a scene, such as {"layout": "panel", "people": ["ana", "ben"]}`)
	case s.Layout == SpeakerLayout:
		most = MaxOnAir
	case s.Layout != PanelLayout && !s.Layout.HasContent():
		return errors.New("the layout must be speaker, panel, screen or clip")
	}
	switch {
	case len(s.People) > most:
		return fmt.Errorf("a %s scene has at most %d people", s.Layout, most)
	case s.Layout.HasContent() && s.From == "":
		return fmt.Errorf("a %s scene needs from: the participant who sends the %[1]s", s.Layout)
	case !s.Layout.HasContent() && s.From != "":
		return errors.New("only a screen or a clip has from")
	case !s.Layout.HasContent() && len(s.People) == 0:
		return fmt.Errorf("a %s scene needs people. To show nobody, go backstage", s.Layout)
	case len(s.From) > maxParticipant || slices.ContainsFunc(s.People, func(id string) bool { return id == "" || len(id) > maxParticipant }):
		return fmt.Errorf("a participant has 1 to %d bytes", maxParticipant)
	case len(slices.Compact(slices.Sorted(slices.Values(s.People)))) < len(s.People) || s.Layout == ClipLayout && slices.Contains(s.People, s.From):
		return errors.New("the scene has somebody twice")
	}
	return nil
}

// Equal takes nil for no scene.
func (s *Scene) Equal(other *Scene) bool {
	return s == other || s != nil && other != nil && s.Layout == other.Layout && s.From == other.From && slices.Equal(s.People, other.People)
}
