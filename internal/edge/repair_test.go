package edge

import (
	"slices"
	"testing"
	"time"

	"trunkline/internal/lab/netem"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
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

func TestASlotsLostFirstPacketIsRepairedAtOnce(t *testing.T) {
	w := newWorld(t)
	w.addCameras(1)
	w.run(100 * ms)
	v := w.addViewer(viewerSession(1), netem.Shape{Delay: 10 * ms})
	v.watch(1)
	first := -1
	for ; first < 0; first = slices.IndexFunc(v.inFlight, func(p timed) bool { return len(p.packet.Payload) > 0 }) {
		w.run(ms)
	}
	v.inFlight = slices.Delete(v.inFlight, first, first+1)
	if w.run(100 * ms); len(v.played) == 0 || v.resent == 0 {
		t.Errorf("%d frames played after %d resends", len(v.played), v.resent)
	}
}

func TestANACKThatComesTooLateBringsOneKeyframe(t *testing.T) {
	w := newWorld(t)
	high := &w.addCamera(1, 1).layers[protocol.High]
	v := w.addViewer(viewerSession(1), netem.Shape{})
	v.watch(1)
	w.run(2 * time.Second)
	s := &v.client.slots[0]
	lost, asked := s.seq-1, len(high.asked)
	w.run(3 * time.Second)
	ask := func(seq uint16) {
		v.sendRTCP(feedback.AppendNACK(nil, 1, firstSlotSSRC, []uint16{seq}))
		w.run(100 * ms)
	}
	if ask(s.seq + 5); len(high.asked) != asked {
		t.Fatal("a NACK for a packet that was never sent brought a keyframe")
	}
	if ask(lost); len(high.asked) != asked+1 {
		t.Fatal("no keyframe was asked for")
	}
	for range 30 {
		ask(lost)
	}
	if len(high.asked) != asked+1 {
		t.Errorf("%d keyframes for one packet", len(high.asked)-asked)
	}
}
