package cascade

import (
	"trunkline/internal/base/media"
	"trunkline/internal/base/wire"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// SpeakerLinger is how long the last speaker's layers flow on.
const SpeakerLinger = speakerLinger

// Cache restores the order of one incarnation's packets as a Node does, for a relay that is outside the mesh.
type Cache struct {
	forwarder forwarder // has one tap, and no neighbour
	source    source
}

// NewCache gives each *feed.Frames to emit.
func NewCache(listed feed.Source, emit func(feed.Event)) *Cache {
	e := &entry{meeting: &meeting{watches: []watch{{}}}}
	e.Source = listed
	return &Cache{
		forwarder: forwarder{tables: &tables{emit: func(_ Tap, event feed.Event) { emit(event) }}},
		source:    source{key: media.KeyOf(listed.Meeting, listed.ID), incarnation: listed.Incarnation, entry: e},
	}
}

// Add takes a packet, in any order. It keeps the payload.
func (c *Cache) Add(now mono.Time, header *wire.MediaHeader, payload []byte) {
	s := &c.source
	if header.Incarnation != s.incarnation&wire.IncarnationMask {
		return
	}
	packet := &c.forwarder.packets.Take(1, 128)[0]
	*packet = media.Packet{Header: header.Header, Payload: payload}
	packet.Incarnation = s.incarnation
	if s.streams[header.Layer].add(cached{Packet: packet, trail: header.Trail, at: now}) != nil {
		c.forwarder.assemble(now, s, header.Layer)
	}
}

// Tend lets old packets go, and asks for a keyframe of each stream that a loss holds up. Call it ten times a second.
func (c *Cache) Tend(now mono.Time, ask func(feed.WantKeyframe)) {
	s := &c.source
	for layer := range protocol.Layer(protocol.LayerCount) {
		st := &s.streams[layer]
		st.expire(now)
		if !s.isMicrophone() && st.stuck(now, repairWait-tick) {
			ask(feed.WantKeyframe{Source: s.key, Incarnation: s.incarnation, Layer: layer, After: st.keyframe})
		}
	}
	if s.isMicrophone() {
		c.forwarder.assembleSound(now, s)
	}
}

// Reached is how far each stream that has flowed lately has come with no gap.
func (c *Cache) Reached(now mono.Time) (reached [protocol.LayerCount]media.Seq) {
	for layer := range reached {
		switch st := &c.source.streams[layer]; {
		case st.next == 0 || now.Sub(st.newestAt) >= resumeSpan:
		case st.firstHole() != 0:
			reached[layer] = st.firstHole() - 1
		default:
			reached[layer] = st.newest
		}
	}
	return reached
}
