package main

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"
)

// slots are the stage, two tiles that stay for the whole run, and one that changes. A fifth shows guests, and is not judged for freezes.
const slots = 4

// Kinds of viewer. All change their view every 2 s.
//
//	explicit  names each new speaker as its stage
//	follow    leaves the stage to the relay
//	pinned    keeps one source on the stage, so that a lowered layer shows
//	returner  watches one source on the stage for 2 s, and comes back to it 12 s later
//	pester    is explicit, and asks for a keyframe on every slot ten times a second
//	wanderer  is explicit, and changes relay every 3 to 7 s
var kinds = []string{"explicit", "follow", "explicit", "pinned", "follow", "returner", "explicit", "pester", "wanderer", "explicit", "follow"}

// Styles of resume: with the token alone, with the view, or with the view and marks.
var styles = []string{"token", "marks", "view", "token", "marks"}

type viewer struct {
	*client
	want      Want
	favourite int
	guest     uint32 // the camera in its fifth slot
	view      View
	stated    uint64 // the last version that this connection has had
	saved     uint64 // the highest that has had an ack
	views     int    // changes that its own timer has made
	streams   map[[2]uint8]*position
}

// position is the last packet that a viewer has had of a stream.
type position struct {
	decoder
	name
	last    Tag
	at      T
	skipped uint32 // the last frame before which origins had a gap, since the keyframe
}

// slot repairs one video slot much as a browser does: a NACK at once and after each round trip, ten times at most,
// and a PLI when packets come and that has not helped.
type slot struct {
	newest            uint16
	missing           map[uint16]*hole
	stuckSince        T // packets have come since then, and no frame
	packetAt, askedAt T
}

type hole struct {
	askedAt T
	tries   int
}

func (v *viewer) choose() {
	v.streams = map[[2]uint8]*position{}
	v.favourite = v.run.zipf(v.random)
	v.want.Sender[1] = v.run.zipf(v.random, v.favourite)
	v.want.Sender[2] = v.run.zipf(v.random, v.favourite, v.want.Sender[1])
	v.want.Sender[0], v.want.Layer[0] = int(v.run.speaker.Load()), 2
	if v.Kind == "pinned" {
		v.want.Sender[0], v.want.Layer[0] = v.favourite, 1+v.random.IntN(2)
	}
	v.page()
}

func (v *viewer) page() {
	v.want.Sender[3] = v.run.zipf(v.random, v.favourite, v.want.Sender[1], v.want.Sender[2])
	if v.Kind == "returner" {
		v.want.Sender[0] = v.want.Sender[1]
		if v.views%7 == 0 {
			v.want.Sender[0] = v.favourite
		}
	}
	v.views++
	v.state()
}

func (v *viewer) browse(phase T) {
	for time.Sleep(phase); v.run.ctx.Err() == nil; sleep(v.run.ctx, 2*time.Second) {
		v.mu.Lock()
		v.page()
		v.mu.Unlock()
	}
}

// state records what the viewer wants now, and tells its relay if it may.
func (v *viewer) state() {
	v.want.At = v.run.now()
	v.Wants = append(v.Wants, v.want)
	tile := func(slot int) Tile {
		return Tile{v.run.senders[v.want.Sender[slot]].camera.source.Load(), layerNames[v.want.Layer[slot]]}
	}
	stage := tile(0)
	if v.Kind == "follow" {
		stage.Source = 0
	}
	v.view = View{Version: v.view.Version + 1, Stage: &stage, Tiles: []Tile{tile(1), tile(2), tile(3)}}
	if v.guest != 0 {
		v.view.Tiles = append(v.view.Tiles, Tile{v.guest, "low"})
	}
	v.tell(false)
}

// tell sends the view. One that resumes with its token alone first gives the relay half a second to say what it has saved.
func (v *viewer) tell(anyway bool) {
	if k := v.call; k != nil && (anyway || v.stated < v.view.Version && (k.told || v.Style != "token" || v.run.now()-k.rec.From > 500*ms)) {
		v.stated = v.view.Version
		v.send(Message{Type: "view", View: new(v.view)})
	}
}

func (v *viewer) fill(join *Message) {
	v.stated = 0
	if join.Resume == "" || v.Style != "token" {
		join.View, v.stated = new(v.view), v.view.Version
	}
	if join.Resume != "" && (v.Style == "marks" || v.run.scenario.saved) {
		join.Saved = v.saved
	}
	if v.Style == "marks" {
		var newest T
		for _, p := range v.streams {
			newest = max(newest, p.at)
		}
		for _, p := range v.streams {
			if newest-p.at < 5*time.Second {
				join.Marks = append(join.Marks, Mark{p.source, p.origin, p.last.last() && p.has(p.last.Frame), p.skipped == 0 || p.last.Frame-p.skipped >= 16, len(join.Marks) == 0})
			}
		}
	}
}

func (v *viewer) hear(k *call, m *Message) {
	if m.Type == "ack" {
		v.saved = max(v.saved, k.views[m.ID])
	}
	switch {
	case m.Type == "floor" && v.Kind != "pinned" && v.Kind != "returner":
		speaker := slices.IndexFunc(v.run.senders, func(s *sender) bool { return s.camera.source.Load() == m.Source })
		if speaker < 0 || speaker == v.want.Sender[0] {
			return
		}
		v.want.Sender[0], v.want.At = speaker, v.run.now()
		if v.Kind == "follow" {
			v.Wants = append(v.Wants, v.want)
		} else {
			v.state()
		}
	case m.Type == "sources" && v.number%4 == 0 && v.Line.Capacity == 0:
		for _, s := range m.Sources {
			if s.Kind == "camera" && strings.HasPrefix(s.Participant, "guest") && s.ID != v.guest {
				v.guest = s.ID
				v.state()
			}
		}
	case m.ID == 1 && m.Type == "ack" && m.View != nil && m.View.Version >= v.view.Version:
		v.stated = v.view.Version
	case m.ID == 1 && (m.Type == "ack" || m.Reason == "no_quorum"):
		v.tell(true)
	}
}

func (v *viewer) mediaUp(*call) {}

func (v *viewer) prepare(k *call) {
	receive, voices := func(packet []byte) { v.receive(k, packet) }, 3*int(bit(v.Listens, 0))
	if v.HTTPS && k.hello.HasHTTPS {
		k.tunnel = newTunnel(k, voices, receive)
		return
	}
	k.pc = newPeer(k.tap, receive)
	addSlots(k.pc, webrtc.RTPCodecTypeVideo, slots+1)
	addSlots(k.pc, webrtc.RTPCodecTypeAudio, voices)
	k.pc.OnTrack(drainTrack)
}

func drainTrack(track *webrtc.TrackRemote, receiver *webrtc.RTPReceiver) {
	go func() {
		for buf, err := make([]byte, 1500), error(nil); err == nil; {
			_, _, err = receiver.Read(buf)
		}
	}()
	for buf, err := make([]byte, 1500), error(nil); err == nil; {
		_, _, err = track.Read(buf)
	}
}

func (v *viewer) receive(k *call, data []byte) {
	var packet rtp.Packet
	if packet.Unmarshal(data) != nil {
		return
	}
	stream, name, place, reported := k.tap.describe(&packet.Header)
	if stream == nil {
		return
	}
	ssrc, seq, payload := packet.SSRC, packet.SequenceNumber, packet.Payload
	if stream.repairs != 0 {
		if len(payload) < 2 {
			return
		}
		ssrc, seq, payload = stream.repairs, binary.BigEndian.Uint16(payload), payload[2:]
	}
	tag, ok := readTag(payload, stream.sound)
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.call != k {
		return
	}
	now, s := v.run.now(), k.slots[ssrc]
	if !stream.sound {
		if s == nil {
			s = &slot{newest: seq, missing: map[uint16]*hole{}}
			k.slots[ssrc] = s
		}
		for delete(s.missing, seq); int16(seq-s.newest) > 0; {
			s.newest++
			if s.newest != seq && k.tunnel == nil {
				s.missing[s.newest] = new(hole)
			}
		}
		if ok && tag.key() && tag.Index == 0 {
			maps.DeleteFunc(s.missing, func(old uint16, _ *hole) bool { return int16(seq-old) > 0 })
		}
		v.repair(k, ssrc, s, now)
	}
	if len(payload) == 0 {
		return
	}
	got := Got{At: now, Conn: int16(k.number), Slot: int16(stream.slot), RTPSeq: seq, RTX: stream.repairs != 0, Damaged: !ok, Asked: reported, Tag: tag, place: place}
	if len(packet.CSRC) == 1 {
		got.CSRC = packet.CSRC[0]
	}
	v.record(got)
	if !ok {
		return
	}
	p := v.streams[[2]uint8{tag.Sender, tag.Layer}]
	if p == nil {
		p = new(position)
		v.streams[[2]uint8{tag.Sender, tag.Layer}] = p
	}
	if tag.Seq > p.last.Seq {
		if tag.key() && tag.Index == 0 {
			p.skipped = 0
		} else if tag.Seq != p.last.Seq+1 {
			p.skipped = tag.Frame
		}
		p.name, p.last, p.at = name, tag, now
	}
	if !stream.sound {
		s.packetAt = now
		if len(p.add(tag)) > 0 {
			s.stuckSince = 0
		} else if s.stuckSince == 0 {
			s.stuckSince = now
		}
	}
}

// record keeps the order of the socket, which is lost in pion: it has a reader for each slot.
func (v *viewer) record(got Got) {
	i := len(v.Got)
	for ; i > 0 && v.Got[i-1].Conn == got.Conn && v.Got[i-1].place > got.place; i-- {
		got.At = v.Got[i-1].At // it had come by then
	}
	v.Got = slices.Insert(v.Got, i, got)
}

func (v *viewer) repair(k *call, ssrc uint32, s *slot, now T) {
	var seqs []uint16
	for seq, h := range s.missing {
		if h.tries > 0 && now-h.askedAt < 100*ms+v.Line.Delay {
			continue
		}
		h.askedAt, h.tries = now, h.tries+1
		if h.tries > 10 {
			delete(s.missing, seq)
		} else {
			seqs = append(seqs, seq)
		}
	}
	if len(seqs) > 0 {
		slices.SortFunc(seqs, func(a, b uint16) int { return int(int16(a - b)) })
		k.sendRTCP(k.tap.nack(ssrc, seqs))
	}
}

func (v *viewer) tick(k *call) {
	now := v.run.now()
	v.tell(false)
	if k.rec.MediaUp == 0 {
		return
	}
	for ssrc, s := range k.slots {
		v.repair(k, ssrc, s, now)
		patience := second
		if len(s.missing) == 0 {
			patience = 300 * ms
		}
		stuck := s.stuckSince != 0 && s.packetAt-s.stuckSince > patience && now-s.packetAt < second
		if stuck && now-s.askedAt > 1200*ms || v.Kind == "pester" && now-s.askedAt > 90*ms {
			s.askedAt = now
			v.PLIs++
			k.sendRTCP(&rtcp.PictureLossIndication{SenderSSRC: 1, MediaSSRC: ssrc})
		}
	}
	if now >= k.reportAt {
		k.reportAt = now + 100*ms - tick/2
		if k.tunnel != nil {
			k.tunnel.report()
		} else if packets := k.tap.feedback(); len(packets) > 0 {
			k.sendRTCP(packets...)
		}
	}
}
