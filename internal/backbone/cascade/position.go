package cascade

import "trunkline/internal/base/media"

// position is how far a relay has a stream: up to a Seq, but for some of the last. A link repairs
// only what it has carried, so what the last parent's link lost must come from the next parent.
type position struct {
	after   media.Seq // zero for none
	missing uint64    // bit i stands for after-i
}

const positionSpan = 64

func (p position) lacks(seq media.Seq) bool {
	return seq > p.after || p.missing>>(p.after-seq)&1 != 0
}

// and returns a position that lacks what either does, as far as one can say.
func (p position) and(q position) position {
	switch {
	case p.after == 0:
		return q
	case q.after < p.after:
		p, q = q, p
	}
	return position{p.after, p.missing | q.missing>>(q.after-p.after)}
}

// position leaves out the holes that a keyframe has made harmless.
func (st *stream) position() position {
	p, first := position{after: st.newest}, max(st.keyframe, st.next, media.Seq(st.cache.First()))
	for i := media.Seq(1); i < positionSpan && st.cache.Len() > 0 && int64(first)+int64(i) <= int64(st.newest); i++ {
		if st.at(st.newest-i) == nil {
			p.missing |= 1 << i
		}
	}
	return p
}
