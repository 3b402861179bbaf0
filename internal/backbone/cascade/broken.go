package cascade

import (
	"trunkline/internal/backbone/link"
	"trunkline/internal/base/media"
	"trunkline/internal/base/tagged"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

// A relay cannot tell a packet that parity will yet repair from one whose ticket was lost with a link. The relay that is asked
// for it can. Its word goes down the tree to the taps, which then need not wait to see whether the stream goes on.

// noteBreak tells a branch that it will never get a packet, and asks for the keyframe that it then needs.
func (s *source) noteBreak(b *branch, layer protocol.Layer, seq media.Seq) {
	m := &b.marks[layer]
	m.askKeyframe(m.had.after, false)
	s.tellBreak(b, layer, seq)
}

func (s *source) tellBreak(b *branch, layer protocol.Layer, seq media.Seq) {
	if m := &b.marks[layer]; seq > m.broken {
		m.broken = seq
		b.peer.Link.SendMessage(s.message(kindBreak).Uint(breakIncarnation, uint64(s.incarnation)).Uint(breakLayer, uint64(layer)).
			Uint(breakSeq, uint64(seq)), link.Urgent)
	}
}

func (fw *forwarder) receiveBreak(from *neighbour, f *tagged.Fields) {
	s, layer, seq := fw.sources.Get(readKey(f)), protocol.Layer(min(f.Uint(breakLayer), protocol.LayerCount)), readSeq(f, breakSeq)
	if s == nil || s.entry == nil || s.parent != from || uint64(s.incarnation) != f.Uint(breakIncarnation) || layer == protocol.LayerCount {
		return
	}
	st := &s.streams[layer]
	if st.keyframe > seq {
		return
	}
	c := st.at(seq)
	if c == nil {
		fw.tell(s.entry.meeting, feed.Broken{Source: s.key, Incarnation: s.incarnation, Layer: layer})
	}
	for _, b := range s.branches {
		if b.carried(s.isActiveSpeaker()).Has(layer) && (c == nil || !s.reaches(c, b)) {
			s.tellBreak(b, layer, seq)
		}
	}
}
