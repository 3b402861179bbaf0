package send

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const start = mono.Time(time.Hour)

var (
	key, delta = []byte{0x10, 0, 7}, []byte{0x10, 1, 8}
	uplinks    = []Uplink{{
		MID: "9", PayloadType: 96, RTX: 97, MIDID: 1, RIDID: 2, RepairedRIDID: 3, TransportSeqID: 4,
		Layers: []Encoding{{"l", 10, 11}, {"m", 20, 21}},
	}}
)

// rig is a Sender and what it has sent, as read by pion.
type rig struct {
	*Sender
	t               *testing.T
	rtp             []rtp.Packet
	rtcp            []rtcp.Packet
	opened, askedOf []protocol.Layer
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t}
	hooks := Hooks{Keyframe: func(_ protocol.Kind, layer protocol.Layer, asked bool) {
		if asked {
			r.askedOf = append(r.askedOf, layer)
		} else {
			r.opened = append(r.opened, layer)
		}
	}}
	r.Sender = New([]Track{{Kind: protocol.Camera, Layers: 2}}, hooks, rand.New(rand.NewPCG(1, 1)))
	return r
}

func (r *rig) SendRTP(header, payload []byte) {
	var packet rtp.Packet
	if err := packet.Unmarshal(slices.Concat(header, payload)); err != nil {
		r.t.Fatal(err)
	}
	r.rtp = append(r.rtp, packet)
}

func (r *rig) SendRTCP(data []byte) {
	packets, _ := rtcp.Unmarshal(data)
	r.rtcp = append(r.rtcp, packets...)
}

func (r *rig) write(payload []byte) bool {
	return r.Write(protocol.Camera, protocol.Medium, 1000, true, payload, start)
}

func (r *rig) hear(packet rtcp.Packet) {
	data, _ := packet.Marshal()
	r.HandleRTCP(data, start)
}

func TestEveryConnectionOpensWithKeyframes(t *testing.T) {
	r := newRig(t)
	first := r.NextSeq(protocol.Camera, protocol.Medium)
	for range 2 {
		if r.write(key) {
			t.Fatal("sent without a connection")
		}
		if r.Open(uplinks, r, start); r.write(delta) || !r.write(key) || !r.write(delta) {
			t.Fatal("the layer did not start at its keyframe")
		}
		r.Close()
	}
	if !slices.Equal(r.opened, []protocol.Layer{0, 1, 0, 1}) || len(r.askedOf) > 0 {
		t.Errorf("keyframes: opening %v, asked %v", r.opened, r.askedOf)
	}
	for i, p := range r.rtp {
		if p.SequenceNumber != first+uint16(i) || p.SSRC != 20 || string(p.GetExtension(1)) != "9" ||
			string(p.GetExtension(2)) != "m" || int(binary.BigEndian.Uint16(p.GetExtension(4))) != i+1 {
			t.Errorf("packet %d is %v", i, p)
		}
	}
}

func TestFeedbackIsAnswered(t *testing.T) {
	r := newRig(t)
	r.Open(uplinks, r, start)
	r.write(key)
	seq := r.rtp[0].SequenceNumber
	nack := &rtcp.TransportLayerNack{MediaSSRC: 20, Nacks: rtcp.NackPairsFromSequenceNumbers([]uint16{seq, seq + 1, seq + historyLen})}
	r.hear(nack)
	want := append(binary.BigEndian.AppendUint16(nil, seq), key...)
	if p := r.rtp[len(r.rtp)-1]; len(r.rtp) != 2 || p.SSRC != 21 || p.PayloadType != 97 || string(p.GetExtension(3)) != "m" || !bytes.Equal(p.Payload, want) {
		t.Fatalf("sent %v", r.rtp)
	}
	r.hear(&rtcp.PictureLossIndication{MediaSSRC: 20})
	r.hear(&rtcp.FullIntraRequest{FIR: []rtcp.FIREntry{{SSRC: 10}}})
	if !slices.Equal(r.askedOf, []protocol.Layer{protocol.Medium, protocol.Low}) {
		t.Errorf("keyframes asked of %v", r.askedOf)
	}
	r.Advance(start.Add(time.Second))
	if report, ok := r.rtcp[0].(*rtcp.SenderReport); !ok || report.SSRC != 20 || report.RTPTime != 91000 || report.NTPTime != 3601<<32 {
		t.Errorf("report is %v", r.rtcp[0])
	}

	r.Open(uplinks, r, start)
	if r.hear(nack); len(r.rtp) != 2 {
		t.Error("resent to another home")
	}
}

func TestALayersLastPictureIsRepairedForAsLongAsItRests(t *testing.T) {
	r := newRig(t)
	r.Open(uplinks, r, start)
	r.write(key)
	nack, _ := (&rtcp.TransportLayerNack{MediaSSRC: 20, Nacks: []rtcp.NackPair{{PacketID: r.rtp[0].SequenceNumber}}}).Marshal()
	later := start.Add(10 * time.Second)
	if r.HandleRTCP(nack, later); len(r.rtp) != 2 {
		t.Fatal("it was not resent")
	}
	r.Write(protocol.Camera, protocol.Medium, 901000, true, delta, later)
	if r.HandleRTCP(nack, later.Add(time.Second)); len(r.rtp) != 3 {
		t.Error("it was resent after the layer had gone on")
	}
}
