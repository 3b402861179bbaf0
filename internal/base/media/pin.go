package media

import (
	"crypto/sha256"

	"trunkline/internal/base/tagged"
	"trunkline/protocol"
)

// Pin is a host's choice of who keeps the floor, or of a scene (scene.go). The zero Pin leaves the floor free.
//
// A camera's pin is on its sender, so it holds for any camera of theirs. A screen's is on that one share.
type Pin struct {
	Source protocol.SourceID
	sender [16]byte // of a camera
	since  uint64   // of a screen: when its share began

	Layout protocol.Layout // of a scene
	from   Mark
	people [protocol.MaxOnAir]Mark
}

// The tags of a Pin. They are on disk.
const (
	pinSource tagged.Tag = iota + 1
	pinSender
	pinSince
	pinLayout
	pinFrom
	pinPeople
)

// PinOf is the pin on a listed camera or screen.
func PinOf(source protocol.SourceID, kind protocol.Kind, participant string, since uint64) Pin {
	if kind == protocol.Camera {
		return Pin{Source: source, sender: hashOf(participant)}
	}
	return Pin{Source: source, since: since}
}

// hashOf leaves room beside the longest name in a register's value.
func hashOf(participant string) [16]byte {
	sum := sha256.Sum256([]byte(participant))
	return [16]byte(sum[:])
}

// On reports whether this is the pin on a participant's camera.
func (p Pin) On(participant string) bool {
	return p.sender != [16]byte{} && p.sender == hashOf(participant)
}

// Holds reports whether the pin is on a listed source.
func (p Pin) Holds(source protocol.SourceID, kind Kind, participant string, since uint64) bool {
	if p.IsScene() {
		return p.sceneHolds(kind, participant)
	}
	if p.sender != [16]byte{} {
		return kind == Camera && p.On(participant)
	}
	return source == p.Source && (p.since == 0 || since <= p.since)
}

// Encode gives the bytes that DecodePin reads.
func (p Pin) Encode() string {
	w := tagged.Writer{}.Uint32(pinSource, uint32(p.Source))
	if p.sender != [16]byte{} {
		w = w.Bytes(pinSender, p.sender[:])
	}
	var people []byte
	for _, mark := range p.marks() {
		people = append(people, mark[:]...)
	}
	if p.Layout.HasContent() {
		w = w.Bytes(pinFrom, p.from[:])
	}
	return string(w.Uint(pinSince, p.since).Text(pinLayout, string(p.Layout)).Bytes(pinPeople, people))
}

// DecodePin gives the zero Pin for bytes that are not one.
func DecodePin(encoded string) Pin {
	f, whole := tagged.Parse([]byte(encoded))
	if !whole {
		return Pin{}
	}
	p := Pin{Source: protocol.SourceID(f.Uint32(pinSource)), since: f.Uint(pinSince), Layout: protocol.Layout(f.Text(pinLayout))}
	copy(p.sender[:], f.Bytes(pinSender))
	copy(p.from[:], f.Bytes(pinFrom))
	people := f.Bytes(pinPeople)
	for i := range p.people {
		people = people[copy(p.people[i][:], people):]
	}
	return p
}

// OnCamera reports whether this is a pin on anybody's camera.
func (p Pin) OnCamera() bool { return p.sender != [16]byte{} }
