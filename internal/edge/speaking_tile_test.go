package edge

import (
	"testing"
	"time"

	"trunkline/protocol"
)

// On a packed relay a flush often finds a fresh keyframe with another frame after it.
func TestASpeakingTileChangesItsLayerOnAPackedRelay(t *testing.T) {
	for phase := range 12 {
		p := newParty(t, 2, 0)
		p.shard.SetBusy(true)
		speaker := p.people[0]
		speaker.layers[protocol.Medium].interval = time.Second / 25
		var stalled bool
		session := viewerSession(2)
		session.Participant, session.Sound, session.Voices, session.Down.TransportCC = "listener", soundFormats, []uint32{firstVoiceSRC}, 0
		session.Notify = func(n *Notice) { stalled = stalled || n.Reason == protocol.SourceStalled }
		c := p.shard.Attach(p.now, session)
		c.Connect(p.now, &clearLink{rtp: func([]byte) {}, rtcp: func([]byte) {}})
		view := viewOf(1, 2, speaker.id)
		c.SetView(p.now, view)
		p.talk(4*time.Second, usual)
		p.run(time.Duration(7*phase) * time.Millisecond)

		before := len(speaker.layers[protocol.Medium].asked)
		c.SetView(p.now, protocol.View{Version: 2, Stage: view.Stage, Tiles: []protocol.Tile{{Source: speaker.id, Layer: protocol.Medium}}})
		p.talk(20*time.Second, usual)
		if playing := c.playing(speaker.id); playing != protocol.Medium || stalled {
			t.Errorf("phase %d: after 20 s the tile plays %v, the sender has made %d keyframes for it, and source_stalled was told: %v",
				phase, playing, len(speaker.layers[protocol.Medium].asked)-before, stalled)
		}
	}
}
