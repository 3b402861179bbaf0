package receive

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	slotSSRC, rtxSSRC  = 10, 11
	originID, twccID   = 6, 4
	vp8Type, rtxType   = 96, 97
	start              = mono.Time(time.Hour)
	source, otherFace  = protocol.SourceID(7), protocol.SourceID(8)
	keyByte, deltaByte = 0, 1
)

// rig is a Receiver with one slot, and the relay's side of that slot.
type rig struct {
	t        testing.TB
	now      mono.Time
	playout  *Playout
	receiver *Receiver

	seq, transportSeq uint16
	origins           map[protocol.SourceID]uint32
	sent              map[uint16]*rtp.Packet

	packets []protocol.Origin
	frames  []protocol.Origin // each one's last packet
	rtcp    []rtcp.Packet
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t, now: start, origins: map[protocol.SourceID]uint32{}}
	r.playout = NewPlayout(Hooks{
		Packet: func(p *Packet) { r.packets = append(r.packets, p.Origin) },
		Frame:  func(f *Frame) { r.frames = append(r.frames, f.Last.Origin) },
	})
	r.connect()
	return r
}

func (r *rig) connect() {
	r.seq, r.sent = r.seq+65530, map[uint16]*rtp.Packet{}
	r.receiver = NewReceiver(Config{
		Slots: []Slot{{SSRC: slotSSRC, RTXSSRC: rtxSSRC}}, Formats: []Format{{Codec: media.VP8, PayloadType: vp8Type, RTX: rtxType}},
		OriginID: originID, TransportSeqID: twccID,
		Send: func(data []byte) {
			packets, err := rtcp.Unmarshal(data)
			if err != nil {
				r.t.Fatal(err)
			}
			r.rtcp = append(r.rtcp, packets...)
		},
	}, r.playout)
}

// frame returns the next frame of a source, which the test then delivers or loses.
func (r *rig) frame(from protocol.SourceID, kind byte, packets int) []*rtp.Packet {
	var frame []*rtp.Packet
	for i := range packets {
		r.origins[from]++
		packet := r.padding()
		packet.Marker, packet.CSRC, packet.Payload = i == packets-1, []uint32{uint32(from)}, make([]byte, 1000)
		if i == 0 {
			packet.Payload[0], packet.Payload[1] = 0x10, kind
		}
		_ = packet.SetExtension(originID, binary.BigEndian.AppendUint32(nil, r.origins[from]))
		frame = append(frame, packet)
	}
	return frame
}

func (r *rig) padding() *rtp.Packet {
	r.seq++
	r.sent[r.seq] = &rtp.Packet{Header: rtp.Header{
		Version: 2, PayloadType: vp8Type, SequenceNumber: r.seq, SSRC: slotSSRC, Padding: true, PaddingSize: 9,
	}}
	return r.sent[r.seq]
}

func (r *rig) encode(packet *rtp.Packet) []byte {
	r.transportSeq++
	_ = packet.SetExtension(twccID, binary.BigEndian.AppendUint16(nil, r.transportSeq))
	data, err := packet.Marshal()
	if err != nil {
		r.t.Fatal(err)
	}
	return data
}

func (r *rig) deliver(packets ...*rtp.Packet) {
	for _, packet := range packets {
		data := r.encode(packet)
		r.receiver.HandleRTP(data, false, r.now, r.now)
	}
}

func asRepair(packet *rtp.Packet) *rtp.Packet {
	repair := packet.Clone()
	repair.SSRC, repair.PayloadType = rtxSSRC, rtxType
	repair.Payload = append(binary.BigEndian.AppendUint16(nil, packet.SequenceNumber), packet.Payload...)
	return repair
}

func (r *rig) wait(d time.Duration) {
	end := r.now.Add(d)
	for r.receiver.Deadline() <= end {
		r.now = max(r.now, r.receiver.Deadline())
		r.receiver.Advance(r.now)
	}
	r.now = end
}

// take removes and returns the RTCP packets of one type.
func take[T rtcp.Packet](r *rig) (taken []T) {
	r.rtcp = slices.DeleteFunc(r.rtcp, func(packet rtcp.Packet) bool {
		typed, ok := packet.(T)
		if ok {
			taken = append(taken, typed)
		}
		return ok
	})
	return taken
}

func (r *rig) nacked() (seqs []uint16) {
	for _, nack := range take[*rtcp.TransportLayerNack](r) {
		for _, pair := range nack.Nacks {
			seqs = append(seqs, pair.PacketList()...)
		}
	}
	return seqs
}

func (r *rig) wantFrames(want ...protocol.Origin) {
	r.t.Helper()
	if !slices.Equal(r.frames, want) {
		r.t.Fatalf("frames end at %v, want %v", r.frames, want)
	}
}

func TestGapIsAskedForAtOnceAndAgain(t *testing.T) {
	r := newRig(t)
	key := r.frame(source, keyByte, 3)
	r.deliver(key[0], key[2])
	lost := []uint16{key[1].SequenceNumber}
	if got := r.nacked(); !slices.Equal(got, lost) {
		t.Fatalf("NACKed %v, want %v", got, lost)
	}
	if r.wait(assumedRoundTrip - time.Millisecond); len(r.nacked()) > 0 {
		t.Fatal("asked again sooner than a browser")
	}
	if r.wait(retryTick); !slices.Equal(r.nacked(), lost) {
		t.Fatal("did not ask again")
	}
	r.wantFrames()
	r.deliver(asRepair(key[1]), asRepair(key[1]))
	r.wantFrames(3)
}

func TestBrokenChainAsksForKeyframe(t *testing.T) {
	r := newRig(t)
	r.deliver(r.frame(source, keyByte, 1)...)
	r.frame(source, deltaByte, 1)
	r.deliver(r.frame(source, deltaByte, 1)...)
	if r.wait(framePatience - time.Millisecond); len(take[*rtcp.PictureLossIndication](r)) > 0 {
		t.Fatal("asked for a keyframe while a repair could still come")
	}
	r.wait(retryTick)
	r.deliver(r.frame(source, deltaByte, 1)...)
	if got := len(take[*rtcp.PictureLossIndication](r)); got != 1 {
		t.Fatalf("%d keyframe requests, want 1", got)
	}
	r.deliver(r.frame(source, keyByte, 1)...)
	if r.wantFrames(1, 5); !slices.Equal(r.packets, []protocol.Origin{1, 3, 4, 5}) {
		t.Errorf("handed up %v", r.packets)
	}
}

func TestKeyframeAndLostPaddingDoNotWait(t *testing.T) {
	r := newRig(t)
	r.deliver(r.frame(source, keyByte, 1)...)
	r.padding()
	r.deliver(r.frame(source, deltaByte, 1)...)
	r.wantFrames(1, 2)
	r.deliver(r.frame(source, deltaByte, 2)[0])
	r.origins[otherFace] = 100
	r.deliver(r.frame(otherFace, keyByte, 1)...)
	if r.wantFrames(1, 2, 101); len(r.nacked()) != 2 {
		t.Error("each gap is asked for once, before it is known to be of no use")
	}
	if r.wait(time.Second); len(r.nacked()) > 0 {
		t.Error("asked again for packets that are of no use")
	}
}

func TestLostStartOfSlotIsAskedForOnlyAfterAnEarlierPacket(t *testing.T) {
	for padded, want := range map[bool]int{false: 0, true: 2} {
		r := newRig(t)
		if padded {
			r.deliver(r.padding())
		}
		key := r.frame(source, keyByte, 3)
		r.deliver(key[2])
		if got := r.nacked(); len(got) != want {
			t.Errorf("padded: %t; asked for %v", padded, got)
		}
		r.deliver(key[1], key[0])
		r.wantFrames(3)
	}
}

func TestALateRepairStillMendsAGap(t *testing.T) {
	r := newRig(t)
	r.deliver(r.frame(source, keyByte, 1)...)
	lost := r.frame(source, deltaByte, 1)[0]
	r.deliver(r.frame(source, deltaByte, 1)...)
	r.wait(framePatience + time.Second)
	r.deliver(asRepair(lost))
	r.wantFrames(1, 2, 3)
}

func TestAGapTooLongToRepairAsksForAKeyframe(t *testing.T) {
	for _, lost := range []int{mostMissing + 1, maxWindow + 1} {
		r := newRig(t)
		r.deliver(r.frame(source, keyByte, 1)...)
		r.frame(source, deltaByte, lost)
		r.deliver(r.frame(source, deltaByte, 1)...)
		if nacked, plis := r.nacked(), take[*rtcp.PictureLossIndication](r); len(nacked) > 0 || len(plis) == 0 {
			t.Errorf("%d lost: asked for %d packets and %d keyframes", lost, len(nacked), len(plis))
		}
		r.deliver(r.frame(source, keyByte, 1)...)
		r.wantFrames(1, protocol.Origin(lost+3))
	}
}

func TestTheMarksOfAnInheritedSessionAreCompleteOnlyAfterAWhile(t *testing.T) {
	r := newRig(t)
	r.playout.Inherited = true
	for _, want := range []bool{false, false, true} {
		r.deliver(r.frame(source, keyByte, 2)...)
		r.receiver.Flush(r.now)
		if marks := r.playout.Marks(); marks[0].Complete != want {
			t.Fatalf("marks are %v, want complete to be %v", marks, want)
		}
		r.now = r.now.Add(time.Second)
	}
}

func TestStreamContinuesOnAnotherConnection(t *testing.T) {
	r := newRig(t)
	r.deliver(r.frame(otherFace, keyByte, 2)[0])
	r.deliver(r.frame(source, keyByte, 2)...)
	r.receiver.Flush(r.now)
	want := []protocol.Mark{{Source: otherFace, Origin: 1, FullRate: true, Complete: true}, {Source: source, Origin: 2, Intact: true, FullRate: true}}
	if marks := r.playout.Marks(); !slices.Equal(marks, want) {
		t.Fatalf("marks are %v, want %v", marks, want)
	}
	r.connect()
	r.deliver(r.frame(source, deltaByte, 1)...)
	r.wantFrames(2, 3)

	r.connect() // this relay replays, and then leaves a frame out
	r.origins[source] = 0
	r.deliver(r.frame(source, keyByte, 3)...)
	r.origins[source]++
	r.deliver(r.frame(source, deltaByte, 1)...)
	if r.wantFrames(2, 3); !slices.Equal(r.packets, []protocol.Origin{1, 1, 2, 3, 5}) {
		t.Errorf("handed up %v", r.packets)
	}
}

func TestLossyPathLosesNothing(t *testing.T) {
	for seed := range uint64(20) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 1))
		inFlight := map[int][]*rtp.Packet{} // by the millisecond of arrival
		const frames, interval = 60, 33
		early := 0
		for ms := range (frames + 30) * interval {
			var sending []*rtp.Packet
			switch {
			case ms%interval != 0:
			case ms == 0:
				r.deliver(r.padding())
				sending = r.frame(source, keyByte, 30)
			case ms < frames*interval:
				sending = r.frame(source, deltaByte, 1+random.IntN(6))
			default:
				sending = append(sending, r.padding())
			}
			for _, seq := range r.nacked() {
				if packet := r.sent[seq]; packet != nil {
					sending = append(sending, asRepair(packet))
				}
			}
			for _, packet := range sending {
				for range []int{0, 2, 1, 1, 1, 1, 1, 1, 1, 1}[random.IntN(10)] {
					at := ms + 20 + random.IntN(8)
					inFlight[at] = append(inFlight[at], packet)
				}
			}
			if len(r.frames) == 0 { // a browser asks once if a later frame is whole before the first
				early += len(take[*rtcp.PictureLossIndication](r))
			}
			r.deliver(inFlight[ms]...)
			r.wait(time.Millisecond)
		}
		for i, origin := range r.packets {
			if int(origin) != i+1 {
				t.Fatalf("seed %d: packet %d was handed up in place of %d", seed, origin, i+1)
			}
		}
		if plis := take[*rtcp.PictureLossIndication](r); len(r.frames) != frames || early > 1 || len(plis) > 0 {
			t.Fatalf("seed %d: %d frames of %d, and %d keyframe requests after the first, %d before", seed, len(r.frames), frames, len(plis), early)
		}
	}
}

func TestFeedbackTellsWhatItReportsMissing(t *testing.T) {
	r := newRig(t)
	var missed []uint16
	r.playout.hooks.Missed = func(_ int, number uint16) { missed = append(missed, number) }
	key := r.frame(source, keyByte, 3)
	r.deliver(key[0])
	r.encode(key[1])
	r.deliver(key[2])
	if r.wait(time.Second); !slices.Equal(missed, []uint16{2}) {
		t.Errorf("missed %v", missed)
	}
}

func TestFeedbackRates(t *testing.T) {
	for _, test := range []struct {
		frameEvery time.Duration
		want       int
	}{{10 * time.Millisecond, 167}, {100 * time.Millisecond, 100}} { // for 10 s; with no news there is no feedback
		r := newRig(t)
		for r.now.Sub(start) < 10*time.Second {
			r.deliver(r.frame(source, keyByte, 1)...)
			r.wait(test.frameEvery)
		}
		if got := len(take[*rtcp.TransportLayerCC](r)); got < test.want*9/10 || got > test.want*11/10 {
			t.Errorf("%d feedback packets, want about %d", got, test.want)
		}
		if got := len(take[*rtcp.ReceiverReport](r)); got < 8 || got > 10 {
			t.Errorf("%d receiver reports, want one a second", got)
		}
		if r.wait(reportSilence + time.Second); r.receiver.Deadline() != mono.Never {
			t.Error("an idle receiver still has a deadline")
		}
	}
}

// steadyStream returns a function that delivers a stream's next packet, with the feedback that falls due.
func steadyStream(t testing.TB) func() {
	r := newRig(t)
	r.playout.hooks = Hooks{Packet: func(*Packet) {}, Frame: func(*Frame) {}, Arrival: func(*Packet) {}}
	r.receiver.config.Send = func([]byte) {}
	data := r.encode(r.frame(source, keyByte, 1)[0])
	const seqAt, originAt, transportSeqAt = 2, 21, 26
	return func() {
		r.receiver.HandleRTP(data, false, r.now, r.now)
		r.wait(2500 * time.Microsecond)
		binary.BigEndian.PutUint16(data[seqAt:], binary.BigEndian.Uint16(data[seqAt:])+1)
		binary.BigEndian.PutUint32(data[originAt:], (binary.BigEndian.Uint32(data[originAt:])+1)&0xffffff)
		binary.BigEndian.PutUint16(data[transportSeqAt:], binary.BigEndian.Uint16(data[transportSeqAt:])+1)
	}
}

func TestInOrderPacketsDoNotAllocate(t *testing.T) {
	next := steadyStream(t)
	if allocations := testing.AllocsPerRun(5, func() {
		for range 1000 {
			next()
		}
	}); allocations > 0 {
		t.Errorf("%v allocations in 1,000 packets", allocations)
	}
}

func BenchmarkInOrderPacket(b *testing.B) {
	next := steadyStream(b)
	for b.Loop() {
		next()
	}
}

func FuzzReceiver(f *testing.F) {
	seeds := newRig(f)
	frame := seeds.frame(source, keyByte, 3)
	for _, packet := range frame {
		packet.Payload = packet.Payload[:4]
	}
	f.Add(seeds.encode(frame[2]), seeds.encode(frame[0]), seeds.encode(asRepair(frame[1])))
	f.Fuzz(func(t *testing.T, a, b, c []byte) {
		r, last := newRig(t), map[protocol.Tile]protocol.Origin{}
		r.playout.hooks.Packet = func(p *Packet) {
			stream := protocol.Tile{Source: p.Source, Layer: p.Origin.Layer()}
			if before, seen := last[stream]; seen && !p.Origin.After(before) {
				t.Fatalf("%v came after %v", p.Origin, before)
			}
			last[stream] = p.Origin
		}
		for _, data := range [][]byte{a, b, c, a} {
			r.receiver.HandleRTP(data, false, r.now, r.now)
			r.receiver.HandleRTCP(data, r.now)
			r.wait(keyPatience)
		}
		r.receiver.Flush(r.now)
	})
}

func TestAMarkSaysWhetherFramesHaveLatelyBeenLeftOut(t *testing.T) {
	r := newRig(t)
	r.deliver(r.frame(source, keyByte, 1)...)
	r.origins[source]++
	for frame := range longestPattern + 1 {
		r.deliver(r.frame(source, deltaByte, 1)...)
		if mark := r.playout.Marks()[0]; !mark.Intact || mark.FullRate != (frame == longestPattern) {
			t.Fatalf("%d frames after one was left out, the mark is %+v", frame, mark)
		}
	}
}
