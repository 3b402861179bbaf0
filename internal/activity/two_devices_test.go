package activity

import (
	"testing"

	"trunkline/protocol"
)

func TestBothLinesOfAnAuthorsTwoDevicesComeAcrossAnUnseenPartition(t *testing.T) {
	w := newWorld(t, 1, 2, 2)
	reader := w.hosts[1].open("cy", protocol.Audience)
	w.run(settle)
	w.partUnseen(betweenRegions)
	w.hosts[3].open("bo", protocol.Audience).expect("", chat("first"))
	w.hosts[0].open("bo", protocol.Audience).expect("", chat("second"))
	w.run(settle)
	w.apart = never
	reader.expectOrder("second", "first") // its own side's first
}
