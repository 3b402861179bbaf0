package main

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
)

// voice stands in a Tag's Layer for sound.
const voice = 3

// Tag is what the recorder writes into each payload. Seq and Frame run on across a sender's connections.
type Tag struct {
	Sender, Layer uint8
	Index, Count  uint8 // of the packet in its frame
	Back          uint8 // how many frames earlier the one is that it needs, or 0 for a keyframe
	Seq, Frame    uint32
	Captured      T
}

func (t Tag) key() bool  { return t.Back == 0 }
func (t Tag) last() bool { return t.Index == t.Count-1 }

// A payload is a VP8 descriptor (which a relay may rewrite) and frame header, or Opus's first byte. Then come the tag, filler and a checksum.
const (
	frameHeaderLen = 10
	tagLen         = 21
	maxPayload     = 1150
	opusHeader     = 0x78
	soundLen       = 80
)

func bit(b bool, n int) byte {
	if b {
		return 1 << n
	}
	return 0
}

func (t Tag) seal(head, body []byte, size int) []byte {
	be := binary.BigEndian
	p := append(append(make([]byte, 0, size), head...), body...)
	p = append(p, t.Sender, t.Layer, t.Index, t.Count, t.Back)
	p = be.AppendUint64(be.AppendUint32(be.AppendUint32(p, t.Seq), t.Frame), uint64(t.Captured))
	p = append(p, make([]byte, max(0, size-len(p)-4))...)
	return be.AppendUint32(p, crc32.ChecksumIEEE(p[len(head):]))
}

// picture makes a VP8 payload. temporal is the frame's temporal layer, or -1 for a sender that has none.
func (t Tag) picture(size, temporal int, baseFrames uint8) []byte {
	head := []byte{0x80 | bit(t.Index == 0, 4), 0x80, 0x80 | byte(t.Frame>>8), byte(t.Frame)}
	if temporal >= 0 {
		head[0], head[1] = head[0]|bit(temporal == 2, 5), 0xe0
		head = append(head, baseFrames, byte(temporal)<<6|bit(t.key() || temporal == 1, 5))
	}
	return t.seal(head, []byte{0x10 | bit(!t.key(), 0), 0, 0, 0x9d, 0x01, 0x2a, 0x40, 0x01, 0xb4, 0}, size)
}

func (t Tag) sound() []byte { return t.seal(nil, []byte{opusHeader}, soundLen) }

func readTag(p []byte, sound bool) (Tag, bool) {
	be, head, body := binary.BigEndian, 0, 1
	if !sound {
		head, body = 4, frameHeaderLen
		if len(p) > 1 && p[1]&0x40 != 0 {
			head = 6
		}
	}
	if len(p) < head+body+tagLen+4 || be.Uint32(p[len(p)-4:]) != crc32.ChecksumIEEE(p[head:len(p)-4]) {
		return Tag{}, false
	}
	t := p[head+body:]
	return Tag{t[0], t[1], t[2], t[3], t[4], be.Uint32(t[5:]), be.Uint32(t[9:]), T(be.Uint64(t[13:]))}, true
}

// decoder follows which frames of one layer of one sender can be decoded, with repairs in any order.
type decoder struct {
	frames map[uint32]*frame
	newest uint32 // that was decoded
}

type frame struct {
	Tag
	have    uint64
	decoded bool
}

func (d *decoder) has(number uint32) bool { f := d.frames[number]; return f != nil && f.decoded }

// add returns the frames that the packet lets play, in order.
func (d *decoder) add(t Tag) (played []Tag) {
	if d.frames == nil {
		d.frames = map[uint32]*frame{}
	}
	f := d.frames[t.Frame]
	if f == nil {
		if len(d.frames) > 400 {
			maps.DeleteFunc(d.frames, func(n uint32, _ *frame) bool { return n+200 < t.Frame })
		}
		f = &frame{Tag: t}
		d.frames[t.Frame] = f
	}
	f.have |= 1 << t.Index
	for n, reach := t.Frame, t.Frame; n <= reach; n++ {
		if f := d.frames[n]; f != nil && !f.decoded && f.have == 1<<f.Count-1 && (f.key() || d.has(n-uint32(f.Back))) {
			f.decoded, reach = true, n+4
			if n > d.newest {
				d.newest, played = n, append(played, f.Tag)
			}
		}
	}
	return played
}
