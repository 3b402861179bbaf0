package switching

import (
	"trunkline/internal/base/media"
	"trunkline/internal/edge/cursor"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/sys/prefetch"
	"trunkline/protocol"
)

// Head is what it takes to begin sending a frame. It lies in the frame's packets, which are seldom in the CPU's cache,
// so a Stream reads that of its newest frames once for all its readers.
type Head struct {
	Origin protocol.Origin // of its last packet
	Start  rewrite.Start
	Key    bool
}

// latest is one of a Stream's newest frames.
type latest struct {
	frame          *media.Frame
	previous, last media.Seq
	head           Head
}

// describe reads a frame, unless it is one of the newest.
func (st *Stream) describe(frame *media.Frame) latest {
	for i := range st.latest {
		if st.latest[i].frame == frame {
			return st.latest[i]
		}
	}
	first, last := frame.Packets[0], frame.Packets[len(frame.Packets)-1]
	return latest{frame, frame.Previous, last.Seq, Head{cursor.OriginOf(last), rewrite.StartOf(first), first.Key}}
}

// noteLatest follows a change of Recent.
func (st *Stream) noteLatest() {
	var next [latestFrames]latest
	for i := range min(len(next), len(st.Recent)) {
		next[i] = st.describe(st.Recent[len(st.Recent)-1-i])
	}
	st.latest = next
}

// Footprint adds what a reader of the newest frames reads.
func (st *Stream) Footprint(list *prefetch.List) {
	prefetch.Add(list, &st.Newest)
	prefetch.Add(list, &st.latest)
}

// Prefetch starts to load the newest frame.
func (st *Stream) Prefetch() { prefetch.Now(st.latest[0].frame) }
