package cascade

import (
	"testing"

	"trunkline/internal/base/media"
)

// Each packet is marked as the frame's last once it has been looked at. A second look would end the frame there.
func TestEachPacketOfAnUnfinishedFrameIsLookedAtOnce(t *testing.T) {
	const first, last = media.FirstCycle, media.FirstCycle + maxCached - 1
	var st stream
	for seq := first; seq <= last; seq++ {
		packet := &media.Packet{Payload: []byte{0}, Header: media.Header{Seq: seq, First: seq == first, Last: seq == last}}
		st.add(cached{Packet: packet})
		if end := st.frameEnd(first, &st.nextScan); (end != 0) != (seq == last) || seq == last && end != last+1 {
			t.Fatalf("after packet %d the frame ends at %d", seq, end)
		}
		packet.Last = true
	}
}
