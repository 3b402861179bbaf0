package link

import "trunkline/internal/base/pack"

// Selective acknowledgement: a receiver names the bytes of messages that it has beyond a gap, so only the gaps are sent again.

// mostSpans keeps that list to a few dozen bytes.
const mostSpans = 8

type span struct{ from, to int64 }

// appendAhead appends each span's distance from the one before, and its length.
func (in *inbox) appendAhead(w pack.Writer) pack.Writer {
	last := in.received
	for i, spans := 0, 0; i < len(in.ahead) && spans < mostSpans; spans++ {
		s := span{in.ahead[i].offset, in.ahead[i].offset}
		for ; i < len(in.ahead) && in.ahead[i].offset <= s.to; i++ {
			s.to = max(s.to, in.ahead[i].offset+int64(len(in.ahead[i].data)))
		}
		w, last = w.Uint(uint64(s.from-last)).Uint(uint64(s.to-s.from)), s.to
	}
	return w
}

// noteAhead reads that. A receiver drops nothing that it has named, so a report that has been overtaken is still true.
func (o *outbox) noteAhead(last int64, report []byte) {
	o.ahead = o.ahead[:0]
	for r := pack.NewReader(report); r.More() && len(o.ahead) < mostSpans && last >= 0; {
		s := span{from: last + int64(r.UintUpTo(trunkWindow))}
		s.to = s.from + int64(r.UintUpTo(2*trunkWindow))
		if !r.OK() || s.from <= o.acked || s.to > o.end() {
			return
		}
		o.ahead, last = append(o.ahead, s), s.to
	}
}

// skipAhead counts as sent what the peer has already. It returns where the bytes that it lacks next end.
func (o *outbox) skipAhead() (gapEnd int64) {
	for _, s := range o.ahead {
		if o.sent < s.from {
			return s.from
		}
		o.sent = max(o.sent, s.to)
	}
	return o.end()
}
