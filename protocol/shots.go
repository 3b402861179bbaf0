package protocol

import (
	"cmp"
	"slices"
)

// Shot is one picture of what is on air. testdata/shots.json holds Go and the browser to the same.
type Shot struct {
	// Source is zero for somebody whose camera is off, and who is shown by name.
	Source      SourceID `json:"source,omitempty"`
	Participant string   `json:"participant,omitempty"`
	// Name is written in its corner. A screen or a clip has none.
	Name string `json:"name,omitempty"`
	Box
}

// Box is a place in a frame of 16 by 9, in hundredths of its width and height. A picture is fitted into it whole.
type Box struct {
	X    int `json:"x"`
	Y    int `json:"y"`
	Size int `json:"size"` // both ways
}

// Main reports whether the shot is the large one, which is worth a view's stage. A panel has none.
func (b Box) Main() bool { return b.Size > panelSize }

const panelSize, faceSize = 50, 20

// Shots lays a scene out, from the sources that are listed and the floor. Somebody who sends nothing takes no place.
// With a nil scene it is the newest screen beside its sender's face, or else the floor.
func (s *Scene) Shots(sources []Source, floor SourceID) []Shot {
	c := cast{sources, floor}
	content, people := c.choose(s)
	var shots []Shot
	for _, participant := range people {
		camera := c.find(Camera, participant)
		if who := cmp.Or(camera, c.find(Microphone, participant)); who != nil {
			shots = append(shots, Shot{Participant: participant, Name: cmp.Or(who.Name, participant)})
		}
		if camera != nil {
			shots[len(shots)-1].Source = camera.ID
		}
	}
	for i := range shots {
		shots[i].Box = boxOf(i, len(shots), content != nil)
	}
	switch {
	case content == nil:
		return shots
	case len(shots) == 0:
		return []Shot{{Source: content.ID, Participant: content.Participant, Box: Box{Size: 100}}}
	}
	return slices.Insert(shots, 0, Shot{Source: content.ID, Participant: content.Participant, Box: Box{0, faceSize / 2, 100 - faceSize}})
}

// boxOf centres people in a column beside the content, or else in rows of two.
func boxOf(place, people int, beside bool) Box {
	switch {
	case beside:
		return Box{100 - faceSize, (100-people*faceSize)/2 + place*faceSize, faceSize}
	case people == 1:
		return Box{Size: 100}
	}
	rows, row := (people+1)/2, place/2
	return Box{(100-min(2, people-2*row)*panelSize)/2 + place%2*panelSize, (100-rows*panelSize)/2 + row*panelSize, panelSize}
}

// cast is what a scene is made from.
type cast struct {
	sources []Source
	floor   SourceID
}

func (c cast) choose(s *Scene) (content *Source, people []string) {
	switch {
	case s == nil:
		content = c.best(func(one *Source) bool { return one.Kind == Screen }, 0)
		face := c.best(func(one *Source) bool { return one.Kind == Camera && one.ID == c.floor }, 0)
		if content != nil {
			face = cmp.Or(c.find(Camera, content.Participant), face)
		}
		if face != nil {
			people = []string{face.Participant}
		}
		return content, people
	case s.Layout == ScreenLayout:
		return c.find(Screen, s.From), s.People
	case s.Layout == ClipLayout:
		return c.find(Camera, s.From), s.People
	case s.Layout != SpeakerLayout:
		return nil, s.People
	}
	var speaker, camera, voice *Source
	for _, participant := range s.People {
		own := c.find(Camera, participant)
		if own != nil && own.ID == c.floor {
			speaker = own
		}
		camera, voice = cmp.Or(camera, own), cmp.Or(voice, c.find(Microphone, participant))
	}
	if who := cmp.Or(speaker, camera, voice); who != nil {
		people = []string{who.Participant}
	}
	return nil, people
}

func (c cast) find(kind Kind, participant string) *Source {
	return c.best(func(one *Source) bool {
		return one.Kind == kind && !one.Screen && one.Language == "" && one.Participant == participant
	}, c.floor)
}

// best is the preferred one of the sources that fit, or else the newest, or nil.
func (c cast) best(fits func(*Source) bool, preferred SourceID) (best *Source) {
	for i := range c.sources {
		switch one := &c.sources[i]; {
		case !fits(one):
		case one.ID == preferred:
			return one
		case best == nil || cmp.Or(cmp.Compare(one.Since, best.Since), cmp.Compare(one.ID, best.ID)) > 0:
			best = one
		}
	}
	return best
}
