package cascade

import (
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Under a scene every source is still carried, for the crew. The taps are told which are off air, and only the others have the floor.
// Caches outlast a scene, so a home also marks each packet that it takes off air.

func (t *tables) offAir(e *entry) bool {
	return e.Voice.Language == "" && !t.pins[e.meeting.name].Airs(e.Kind, e.Voice.Screen, e.Participant)
}

func (t *tables) sceneEvent(m *meeting) feed.SceneChanged {
	return feed.SceneChanged{Meeting: m.name, Pin: t.pins[m.name].Pin, Version: t.pins[m.name].version}
}

// sceneOf is the version of the pin that this relay has for a source's meeting, or zero.
func (t *tables) sceneOf(s *source) uint64 {
	if s.entry == nil {
		return 0
	}
	return t.pins[s.entry.meeting.name].version
}

// awaitsScene reports whether a home had better not ask for a keyframe yet. Whoever needs it knows of a later scene,
// which may put the source on air. A keyframe from before that would be of no use to the audience, and have shut the gate.
func (t *tables) awaitsScene(now mono.Time, s *source, n *need) bool {
	return n.scene > t.sceneOf(s) && now.Sub(n.sceneAt) < feed.KeyframeInterval && t.offAir(s.entry)
}

// changeScene has the pictures that come on air at this home make keyframes, which are then here before anybody has asked.
func (n *Node) changeScene(m *meeting) {
	n.tell(m, n.sceneEvent(m))
	for _, e := range m.entries.All() {
		if e.source == nil {
			continue
		}
		waited := e.source.announced.OffAir
		n.announce(e.source)
		if !waited || n.offAir(e) || e.Kind == media.Microphone || e.state != live || e.home != n.Mesh.Self() {
			continue
		}
		for layer := range protocol.Layer(protocol.LayerCount) {
			if st := &e.source.streams[layer]; e.Rates[layer] > 0 {
				st.askKeyframe(st.newest)
			}
		}
		n.touch(e.source)
	}
}

// fillFloor gives the floor to the first of a scene's people who has a camera, unless somebody on air has it.
func (a *arbiter) fillFloor(now mono.Time, m *meeting) {
	p, holder := a.pins[m.name], m.holder()
	if !p.IsScene() || holder != nil && !a.offAir(holder) {
		return
	}
	var first *entry
	for _, e := range m.entries.All() {
		if e.source == nil || e.Kind != media.Camera || e.state != live || a.senderAbsent(e) {
			continue
		}
		if place := p.Place(e.Participant); place >= 0 && (first == nil || place < p.Place(first.Participant)) {
			first = e
		}
	}
	// A relay that is new to the meeting may not have heard who speaks. A claim that is on its way here wins.
	if first != nil && (holder != nil || now.Sub(first.born) >= newsLag) {
		a.claimSpeaker(now, now.Add(-newsLag), first.source.key)
	}
}
