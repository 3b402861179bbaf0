package client

import (
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"trunkline/internal/clientcore/receive"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// When anybody waits for a resting source, its relay sends all viewers the last keyframe and the frames since again,
// dated one tick apart. They leave a decoder where it was, so an application that has had them all is not given them.
// A sender may repeat its own bytes too, so nothing is left out without those dates.

const (
	// leastRest comes before any copies, and is how long a keyframe waits for the frame that shows it to be one.
	leastRest = 500 * time.Millisecond
	// copiesEndAfter is the pause after which copies are taken to have ended short of the application's picture.
	copiesEndAfter = 2 * time.Second
	// mostCopied is more frames than a relay keeps.
	mostCopied = 8192
)

// chain is a keyframe that the application was given, and the frames since.
type chain struct {
	layer     protocol.Layer
	sums      []uint64
	timestamp uint32 // of the last frame that came
	heardAt   mono.Time
	// held are frames that equal the first of those, and wait for the rest.
	held      []Frame
	copied    bool // their dates have shown them to be copies
	releaseAt mono.Time
}

// copies has the chain of each source.
type copies struct {
	seed   maphash.Seed
	chains map[protocol.SourceID]*chain
}

func newCopies() copies {
	return copies{seed: maphash.MakeSeed(), chains: map[protocol.SourceID]*chain{}}
}

// begin takes the first packet of a frame.
func (c copies) begin(p *receive.Packet) {
	if had := c.chains[p.Source]; had != nil && len(had.held) > 0 && !p.Key && p.Timestamp == had.timestamp+1 {
		had.copied, had.releaseAt = true, mono.Never
	}
}

// sift takes a whole frame, and returns those that the application must be given now.
func (c copies) sift(frame Frame, now mono.Time) []Frame {
	const ticks = 90 * int32(leastRest/time.Millisecond)
	had := c.chains[frame.Source]
	if had == nil {
		return []Frame{frame}
	}
	if frame.Key && had.copied { // those were cut short, and no frame needs them
		had.release()
	}
	step := int32(frame.Timestamp - had.timestamp)
	opens := frame.Key && len(had.held) == 0 && len(had.sums) > 1 && (step >= ticks || now.Sub(had.heardAt) >= leastRest)
	matches := (opens || had.copied && step == 1) && frame.Layer == had.layer && maphash.Bytes(c.seed, frame.Data) == had.sums[len(had.held)]
	had.held, had.timestamp, had.heardAt = append(had.held, frame), frame.Timestamp, now
	switch {
	case !matches:
		return had.release()
	case opens:
		had.releaseAt = now.Add(leastRest)
	case len(had.held) < len(had.sums):
		had.releaseAt = now.Add(copiesEndAfter)
	default:
		had.release()
	}
	return nil
}

func (c *chain) release() (frames []Frame) {
	frames, c.held, c.copied = c.held, nil, false
	return frames
}

// note takes a frame that the application is being given.
func (c copies) note(frame Frame, now mono.Time) {
	if frame.Key {
		c.chains[frame.Source] = &chain{layer: frame.Layer}
	}
	if had := c.chains[frame.Source]; had != nil && len(had.sums) < mostCopied {
		had.sums, had.timestamp, had.heardAt = append(had.sums, maphash.Bytes(c.seed, frame.Data)), frame.Timestamp, now
	} else {
		delete(c.chains, frame.Source)
	}
}

// overdue returns the held frames that no more have followed.
func (c copies) overdue(now mono.Time) (frames []Frame) {
	for _, had := range c.chains {
		if now >= had.releaseAt {
			frames = append(frames, had.release()...)
		}
	}
	return frames
}

// forgetUnwatched drops the chains of sources whose decoders the application may have dropped. c.mu must be held.
func (c *Client) forgetUnwatched() {
	maps.DeleteFunc(c.assembler.copies.chains, func(id protocol.SourceID, had *chain) bool {
		_, listed := c.state.sources[id]
		stage := c.view.Stage
		staged := stage != nil && (stage.Source == id || stage.Source == 0 && c.state.floor == id)
		if listed && (staged || slices.ContainsFunc(c.view.Tiles, func(tile protocol.Tile) bool { return tile.Source == id })) {
			return false
		}
		for _, frame := range had.release() { // later frames may need them
			c.assembler.push(frame)
		}
		return true
	})
}
