package receive

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// heldRig is a Receiver with two slots, whose relay sends frames of one packet.
type heldRig struct {
	t        *testing.T
	now      mono.Time
	receiver *Receiver
	seqs     [2]uint16
	handed   []uint32 // the origins of heldSource, as they were handed up
}

const (
	heldSource, heldOther = protocol.SourceID(7), protocol.SourceID(8)
	heldOriginID          = 6
	heldPayloadType       = 96
)

func newHeldRig(t *testing.T) *heldRig {
	r := &heldRig{t: t, now: mono.Time(time.Hour)}
	r.receiver = NewReceiver(Config{
		Slots:    []Slot{{SSRC: 10, RTXSSRC: 20}, {SSRC: 11, RTXSSRC: 21}},
		Formats:  []Format{{Codec: media.VP8, PayloadType: heldPayloadType, RTX: heldPayloadType + 1}},
		OriginID: heldOriginID, Send: func([]byte) {},
	}, NewPlayout(Hooks{Packet: func(p *Packet) {
		if p.Source == heldSource {
			r.handed = append(r.handed, uint32(p.Origin))
		}
	}}))
	return r
}

func (r *heldRig) send(slot int, source protocol.SourceID, origin uint32, key bool) {
	r.seqs[slot]++
	packet := rtp.Packet{
		Header: rtp.Header{
			Version: 2, PayloadType: heldPayloadType, SequenceNumber: r.seqs[slot], SSRC: uint32(10 + slot),
			Timestamp: origin * 6000, Marker: true, CSRC: []uint32{uint32(source)},
		},
		Payload: make([]byte, 100),
	}
	packet.Payload[0] = 0x10
	if !key {
		packet.Payload[1] = 1
	}
	_ = packet.SetExtension(heldOriginID, binary.BigEndian.AppendUint32(nil, origin))
	data, err := packet.Marshal()
	if err != nil {
		r.t.Fatal(err)
	}
	r.receiver.HandleRTP(data, false, r.now, r.now)
	r.pass(66 * time.Millisecond)
}

func (r *heldRig) pass(d time.Duration) {
	end := r.now.Add(d)
	for r.receiver.Deadline() <= end {
		r.now = max(r.now, r.receiver.Deadline())
		r.receiver.Advance(r.now)
	}
	r.now = end
}

// The Playout has forgotten the stream by the time that the packet is released.
func TestAPacketHeldBehindAGapIsNotHandedUpAfterLaterOnes(t *testing.T) {
	for name, release := range map[string]func(*heldRig){
		"the client leaves its relay": func(r *heldRig) { r.receiver.Flush(r.now) },
		"the slot is used again":      func(r *heldRig) { r.send(0, heldOther, 1, true) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newHeldRig(t)
			r.send(0, heldSource, 1, true)
			r.seqs[0]++ // packet 2 is lost, and the slot is vacated before that is repaired
			r.send(0, heldSource, 3, false)
			r.pass(5 * time.Second)

			r.send(1, heldSource, 100, true) // the source is back in the view, in another slot
			r.send(1, heldSource, 101, false)
			r.pass(21 * time.Second) // and has left it again

			release(r)
			if len(r.handed) < 3 || !slices.IsSorted(r.handed) {
				t.Errorf("one stream's packets were handed up in the order %v", r.handed)
			}
		})
	}
}
