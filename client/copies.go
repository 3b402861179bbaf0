package client

import (
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// When anybody waits for a resting source, its relay sends all viewers the last keyframe and the frames since again.
// They leave a decoder where it was, so an application that has had them all is not given them.

const (
	// leastRest comes before any copies, and is longer than any pause within them.
	leastRest = 500 * time.Millisecond
	// mostCopied is more frames than a relay keeps.
	mostCopied = 8192
)

// chain is a keyframe that the application was given, and the frames since.
type chain struct {
	layer     protocol.Layer
	sums      []uint64
	timestamp uint32 // of the last frame that came
	// held are frames that equal the first of those. They are copies only if the rest follow: a sender may go back to its first slide.
	held    []Frame
	heardAt mono.Time
}

// copies has the chain of each source.
type copies struct {
	seed   maphash.Seed
	chains map[protocol.SourceID]*chain
}

func newCopies() copies {
	return copies{seed: maphash.MakeSeed(), chains: map[protocol.SourceID]*chain{}}
}

// sift takes a frame, and returns those that the application must be given now.
func (c copies) sift(frame Frame, now mono.Time) []Frame {
	const ticks = 90 * int32(leastRest/time.Millisecond)
	had := c.chains[frame.Source]
	if had == nil {
		return []Frame{frame}
	}
	rested := int32(frame.Timestamp-had.timestamp) >= ticks || now.Sub(had.heardAt) >= leastRest
	had.timestamp, had.heardAt = frame.Timestamp, now
	opens := frame.Key && rested && len(had.held) == 0
	matches := (opens || len(had.held) > 0) && frame.Layer == had.layer && maphash.Bytes(c.seed, frame.Data) == had.sums[len(had.held)]
	had.held = append(had.held, frame)
	if !matches {
		return had.release()
	}
	if len(had.held) == len(had.sums) {
		had.held = nil
	}
	return nil
}

func (c *chain) release() (frames []Frame) {
	frames, c.held = c.held, nil
	return frames
}

// note takes a frame that the application is being given.
func (c copies) note(frame Frame, now mono.Time) {
	if frame.Key {
		c.chains[frame.Source] = &chain{layer: frame.Layer, timestamp: frame.Timestamp, heardAt: now}
	}
	if had := c.chains[frame.Source]; had != nil && len(had.sums) < mostCopied {
		had.sums = append(had.sums, maphash.Bytes(c.seed, frame.Data))
	} else {
		delete(c.chains, frame.Source)
	}
}

// overdue returns the held frames that no more have followed.
func (c copies) overdue(now mono.Time) (frames []Frame) {
	for _, had := range c.chains {
		if now.Sub(had.heardAt) >= leastRest {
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
