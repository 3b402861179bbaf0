package edge

import (
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/feed"
)

// addPlainViewer attaches a viewer whose offer has no header extensions. It counts its packets of media,
// and those whose payload no sender has sent.
func addPlainViewer(w *world, slots int) (c *Client, packets, damaged *int) {
	const descriptor = 6 // the relay rewrites its counters
	sent := map[string]bool{}
	w.overhear = func(event *feed.Frames) {
		for _, packet := range event.Recent[len(event.Recent)-1].Packets {
			sent[string(packet.Payload[descriptor:])] = true
		}
	}
	packets, damaged = new(int), new(int)
	session := viewerSession(slots)
	session.Down.Extensions, session.Notify = Extensions{}, func(*Notice) {}
	c = w.shard.Attach(w.now, session)
	c.Connect(w.now, &clearLink{rtcp: func([]byte) {}, rtp: func(encoded []byte) {
		var packet rtp.Packet
		if err := packet.Unmarshal(encoded); err != nil {
			*packets, *damaged = *packets+1, *damaged+1
		} else if len(packet.Payload) > 0 {
			if *packets++; !sent[string(packet.Payload[descriptor:])] {
				*damaged++
			}
		}
	}})
	return c, packets, damaged
}

// Only 255 bytes of padding fit at the end of a packet, and this viewer has no header extension to hold more.
func TestAViewerWithNoHeaderExtensionsGetsWhatWasSent(t *testing.T) {
	w := newWorld(t)
	c, packets, damaged := addPlainViewer(w, 4)
	w.addCameras(4)
	c.SetView(w.now, viewOf(1, 1, 2, 3, 4))
	w.run(10 * time.Second)
	if *packets < 1000 || *damaged > 0 {
		t.Errorf("%d of its %d packets are damaged", *damaged, *packets)
	}
}
