package receive

import (
	"testing"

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
