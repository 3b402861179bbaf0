package link

import (
	"iter"

	"trunkline/internal/base/window"
	"trunkline/internal/base/wire"
)

// Refused takes the start of a packet that came back from a closed port, and reports whether this link sent it lately.
// The peer has then read neither that packet nor any later one.
func (l *Link) Refused(prefix wire.Prefix) bool {
	counter := window.Nearest(l.sealer.next, prefix.Counter, 24)
	if prefix.LinkID != l.sealer.prefix.LinkID || counter >= l.sealer.next || counter < l.sealer.next-replayWindow {
		return false
	}
	l.refused = counter + 1
	return true
}

// Unread yields the media that the peer of a link which has ended cannot have had: what was never sent, and what followed a refusal.
func (l *Link) Unread() iter.Seq[wire.MediaHeader] {
	return func(yield func(wire.MediaHeader) bool) {
		for seq := l.sent.First(); seq < l.sent.End(); seq++ {
			if sent := l.sent.At(seq); l.refused != 0 && sent.counter >= l.refused-1 {
				if header, _ := wire.ParseMediaHeader(sent.Header[:]); !yield(header) { // this link wrote it
					return
				}
			}
		}
		for c := range l.queue {
			for line := &l.queue[c]; line.Len() > 0; line.DropBefore(line.First() + 1) {
				if !yield(line.At(line.First()).header) {
					return
				}
			}
		}
	}
}
