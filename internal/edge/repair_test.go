package edge

import (
	"testing"
	"time"

	"trunkline/internal/lab/netem"
)

func TestRememberedFailuresHideNoPacket(t *testing.T) {
	w := newWorld(t)
	w.addCameras(2)
	v := w.addViewer(viewerSession(2), netem.Shape{})
	v.watch(1, 2)
	for range 20 {
		w.run(time.Second / 3)
		for range 500 {
			s := &v.client.slots[w.random.IntN(2)]
			seq := s.seq - uint16(w.random.IntN(1000)) + 10
			want, _ := v.client.history.find(s.number, seq)
			if got, _ := v.client.findSent(s, seq); got != want {
				t.Fatalf("packet %d of %d: found %v, and the history has %v", seq, s.seq, got, want)
			}
		}
	}
	if v.client.slots[0].forgotten == 0 {
		t.Error("no search failed")
	}
}

func TestAClientThatAsksOnAfterRTXGetsThePacketItself(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(2 * time.Second)
	s := &v.client.slots[0]
	seq := s.seq - 1
	ask := func() (byRTX bool) {
		rtxSeq, resent := s.rtxSeq, v.resent
		if v.client.resend(w.now, s, seq); v.resent != resent+1 {
			t.Fatal("nothing was resent")
		}
		return s.rtxSeq != rtxSeq
	}
	if first, second := ask(), ask(); !first || !second {
		t.Error("before any copy is confirmed, resends should use RTX")
	}
	w.run(300 * ms)
	if ask() {
		t.Error("a copy on RTX is confirmed, and another was sent")
	}
}
