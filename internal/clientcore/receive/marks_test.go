package receive

import (
	"testing"
	"time"

	"trunkline/protocol"
)

// An application may have one decoder for a source, which has by then started anew on the other layer.
func TestOnlyTheLayerThatPlayedLastIsIntact(t *testing.T) {
	r := newRig(t)
	r.deliver(r.frame(source, keyByte, 2)...)
	r.origins[source] = uint32(protocol.NewOrigin(protocol.High, 0, 0))
	r.deliver(r.frame(source, keyByte, 2)...)
	r.receiver.Flush(r.now)
	if marks := r.playout.Marks(); len(marks) != 2 || marks[0].Intact || !marks[1].Intact {
		t.Errorf("marks are %+v", marks)
	}
}

func TestPacketsThatWaitedBehindAGapDoNotEndAQuietTime(t *testing.T) {
	r := newRig(t)
	r.deliver(r.frame(source, keyByte, 1)...)
	r.frame(source, deltaByte, 1) // lost
	r.deliver(r.frame(source, deltaByte, 1)...)
	since := r.now
	r.wait(400 * time.Millisecond)
	if r.receiver.Flush(r.now); len(r.packets) != 2 || r.playout.Quiet(r.now) != r.now.Sub(since) {
		t.Errorf("%v after the last of %d packets, it has been quiet for %v", r.now.Sub(since), len(r.packets), r.playout.Quiet(r.now))
	}
}
