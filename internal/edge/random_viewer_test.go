package edge

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/subscribe"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

type randomPosition struct {
	origin protocol.Origin
	at     mono.Time
}

type randomViewer struct {
	w           *randomWorld
	name        int
	meeting     string
	shard       int
	client, old *Client

	// What it is like.
	hostile   bool
	slotCount int
	down      Formats
	loss      float64
	rate      int // of its line in bits a second, or zero

	// Of its present connection.
	slots    map[uint32]*randomSlot
	arrivals feedback.Arrivals
	number   uint16
	told     map[protocol.SourceID]protocol.Reason

	busyUntil     mono.Time
	view          protocol.View
	activeSpeaker protocol.SourceID
	had           map[streamID]randomPosition
	seen          map[[2]uint32]bool // by source and origin
	playedAt      map[protocol.SourceID]mono.Time
}

func (w *randomWorld) addViewer() {
	v := &randomViewer{
		w: w, name: len(w.viewers), meeting: w.anyMeeting(), hostile: w.oneIn(4), slotCount: randomOf(w, 1, 2, 3, 4, 5, 5, 5, subscribe.MaxSlots), down: randomFormats,
		loss: randomOf(w, 0, 0, 0.01, 0.1), rate: randomOf(w, 0, 0, 300_000, 1_500_000),
		had: map[streamID]randomPosition{}, seen: map[[2]uint32]bool{}, playedAt: map[protocol.SourceID]mono.Time{},
	}
	if w.oneIn(4) {
		v.down.TransportCC = 0
	}
	if w.oneIn(2) {
		v.down.Colour, v.down.Orientation, v.down.CaptureTime = 0, 0, 0
	}
	if w.oneIn(12) {
		v.down.Extensions = Extensions{}
	}
	w.viewers = append(w.viewers, v)
	v.attach(Session{})
	v.changeView()
}

func (v *randomViewer) attach(session Session) {
	w := v.w
	shard, slots, told := w.IntN(len(w.shards)), map[uint32]*randomSlot{}, map[protocol.SourceID]protocol.Reason{}
	v.shard, v.slots, v.told, v.arrivals = shard, slots, told, feedback.Arrivals{}
	session.Meeting, session.Participant, session.CNAME = v.meeting, "viewer", testCNAME
	session.Down, session.Sound = v.down, Formats{Codecs: randomFormats.Codecs[media.Opus:], Extensions: v.down.Extensions}
	if session.Slots = viewerSession(v.slotCount).Slots; w.oneIn(4) {
		for i := range session.Slots {
			session.Slots[i].RTX = 0
		}
	}
	for i := range uint32(w.IntN(4)) {
		session.Voices = append(session.Voices, randomVoiceSSRC+i)
	}
	var c *Client
	session.Notify = func(n *Notice) {
		switch {
		case n.Type == protocol.Status:
			told[n.Source] = n.Reason
		case n.Type == protocol.Floor && (c == nil || c == v.client):
			v.activeSpeaker = n.Source
		default:
			return
		}
		w.note("viewer %d is told %s", v.name, n.JSON)
		v.forgetStatuses()
	}
	c = w.shards[shard].Attach(w.now, session)
	v.client = c
	w.after(w.millis(300), func() {
		c.Connect(w.now, &clearLink{rtp: func(encoded []byte) { v.receive(c, slots, slices.Clone(encoded)) }, rtcp: func(compound []byte) {
			if _, err := rtcp.Unmarshal(compound); err != nil {
				w.fail("a viewer's RTCP cannot be read: %v", err)
			}
		}})
		w.poke(shard)
	})
	c.SetView(w.now, v.view)
	w.poke(shard)
}

// forgetStatuses ends those of the sources that have left the view.
func (v *randomViewer) forgetStatuses() {
	maps.DeleteFunc(v.told, func(id protocol.SourceID, _ protocol.Reason) bool {
		onStage := v.view.Stage != nil && cmp.Or(v.view.Stage.Source, v.activeSpeaker) == id
		return !onStage && !slices.ContainsFunc(v.view.Tiles, func(tile protocol.Tile) bool { return tile.Source == id })
	})
}

func (v *randomViewer) changeView() {
	w := v.w
	anySource := func() protocol.SourceID {
		id := protocol.SourceID(1 + w.IntN(len(w.senders)+1))
		if w.oneIn(15) {
			id += randomMicrophones
		}
		return id
	}
	v.view = protocol.View{Version: v.view.Version + 1}
	if !w.oneIn(5) {
		v.view.Stage = &protocol.Tile{Source: randomOf(w, 0, anySource()), Layer: protocol.Layer(w.IntN(3))}
	}
	for range w.IntN(5) {
		v.view.Tiles = append(v.view.Tiles, protocol.Tile{Source: anySource(), Layer: protocol.Layer(w.IntN(3) * w.IntN(2))})
	}
	w.note("viewer %d asks for %v and %v", v.name, v.view.Stage, v.view.Tiles)
	v.forgetStatuses()
	v.client.SetView(w.now, v.view)
	w.poke(v.shard)
}

func (v *randomViewer) clog() {
	w, c, shard := v.w, v.client, v.shard
	c.Clog()
	w.after(w.millis(1<<w.IntN(14)), func() { c.Unclog(w.now); w.poke(shard) })
}

func (v *randomViewer) move() {
	w := v.w
	var marks []protocol.Mark
	if w.oneIn(2) {
		for id, had := range v.had {
			if w.now.Sub(had.at) < 5*time.Second {
				marks = append(marks, protocol.Mark{Source: id.source, Origin: had.origin, Complete: true})
			}
		}
		slices.SortFunc(marks, func(a, b protocol.Mark) int {
			return cmp.Or(cmp.Compare(a.Source, b.Source), cmp.Compare(a.Origin, b.Origin))
		})
	}
	for i := range marks {
		if m := &marks[i]; v.hostile {
			m.Origin, m.Intact, m.FullRate, m.Playing = m.Origin-protocol.Origin(w.IntN(3)), w.oneIn(2), w.oneIn(2), w.oneIn(2)
		}
	}
	if v.client.Detach(false); v.old != nil {
		v.old.Detach(false)
	}
	w.wakeAt = [2]mono.Time{}
	v.attach(Session{Resumed: true, Marks: marks})
}

func (v *randomViewer) handOver() {
	w, old, oldShard := v.w, v.client, v.shard
	if v.old != nil && v.old.attached() {
		return
	}
	v.attach(Session{Resumed: true, Overlap: true})
	c, shard, marks := v.client, v.shard, old.HandOver(w.now)
	v.old = old
	w.poke(oldShard)
	w.after(w.millis(100), func() { c.TakeOver(w.now, marks); w.poke(shard) })
	w.after(1600*time.Millisecond, func() { old.Detach(false); w.poke(oldShard) })
}

func (v *randomViewer) anySlot() uint32 { return uint32(firstSlotSSRC + v.w.IntN(min(v.slotCount, 5))) }

func (v *randomViewer) sendRTCP(compound []byte) {
	v.client.ReceiveRTCP(v.w.now, compound)
	v.w.poke(v.shard)
}

func (v *randomViewer) step() {
	w := v.w
	for w.every(50*time.Millisecond) && v.arrivals.Pending() {
		report := v.arrivals.Append(nil, 1, firstSlotSSRC)
		for v.hostile && w.oneIn(2) {
			report[transport.FeedbackHeader+w.IntN(len(report)-transport.FeedbackHeader)] ^= byte(w.Uint32())
		}
		v.sendRTCP(report)
	}
	if v.hostile && w.oneIn(13) {
		v.lie()
	}
}

func (v *randomViewer) lie() {
	w, ssrc := v.w, v.anySlot()
	switch s, choice := v.slots[ssrc], w.IntN(3); {
	case choice == 0:
		v.sendRTCP(feedback.AppendPLI(nil, 1, ssrc))
	case choice == 1 && s != nil:
		seq := s.seq - uint16(w.IntN(1<<w.IntN(12)))
		v.sendRTCP(feedback.AppendNACK(nil, 1, ssrc, []uint16{seq, seq + 1, seq + 2, seq + 5}))
	default:
		var arrivals feedback.Arrivals
		number, at := v.number-uint16(w.IntN(200)), randomOf(w, w.now, mono.Time(w.Int64N(1<<50)))
		for range 1 + w.IntN(100) {
			number, at = number+uint16(1+w.IntN(2)), at+mono.Time(w.Int64N(1<<w.IntN(33))*int64(w.IntN(3)-1))
			arrivals.Record(number, at)
		}
		v.sendRTCP(arrivals.Append(nil, 1, 1))
	}
}

// cross takes a packet over the viewer's line, as far as the feedback goes. The checks see every packet.
func (v *randomViewer) cross(c *Client, p *rtp.Packet, size int) {
	w := v.w
	lost, at := !w.calm && w.Float64() < v.loss, w.now
	if v.rate > 0 && !w.calm {
		if lost = lost || v.busyUntil.Sub(w.now) > 150*time.Millisecond; !lost {
			v.busyUntil = max(v.busyUntil, w.now).Add(time.Duration(size+tagLen+transport.NetworkHeaders) * 8 * time.Second / time.Duration(v.rate))
			at = v.busyUntil
		}
	}
	if number := p.GetExtension(randomFormats.TransportCC); number != nil && c == v.client {
		if v.number = binary.BigEndian.Uint16(number); !lost {
			v.arrivals.Record(v.number, at)
		}
	}
	if lost && p.SSRC < firstRTXSSRC {
		w.after(40*time.Millisecond, func() {
			if c == v.client {
				v.sendRTCP(feedback.AppendNACK(nil, 1, p.SSRC, []uint16{p.SequenceNumber}))
			}
		})
	}
}
