package client

import (
	"hash/maphash"
	"slices"

	"trunkline/protocol"
)

// When anybody waits for a resting source, its relay sends all viewers the last keyframe and the frames since again,
// marked as copies. They leave a decoder where it was, so an application that has had just those frames is not given them.

// mostCopied is more frames than a relay keeps.
const mostCopied = 8192

// chain is a keyframe that the application was given, and the frames since.
type chain struct {
	layer protocol.Layer
	sums  []uint64
	held  []Frame // copies of the first of those, which wait for the rest
}

// copies has the chain of each source.
type copies struct {
	seed   maphash.Seed
	chains map[protocol.SourceID]*chain
}

func newCopies() copies {
	return copies{seed: maphash.MakeSeed(), chains: map[protocol.SourceID]*chain{}}
}

// sift takes a whole frame, and returns those that the application must be given now.
func (c copies) sift(frame Frame, mark protocol.Copy) []Frame {
	had := c.chains[frame.Source]
	if had == nil {
		return []Frame{frame}
	}
	if frame.Key { // any that are held were cut short, and no frame needs them
		had.release()
	}
	matches := mark != protocol.NoCopy && (frame.Key || len(had.held) > 0) &&
		frame.Layer == had.layer && maphash.Bytes(c.seed, frame.Data) == had.sums[len(had.held)]
	had.held = append(had.held, frame)
	switch {
	case matches && len(had.held) == len(had.sums):
		had.release()
	case !matches || mark == protocol.FinalCopy:
		return had.release()
	}
	return nil
}

func (c *chain) release() (frames []Frame) {
	frames, c.held = c.held, nil
	return frames
}

// note takes a frame that the application is being given.
func (c copies) note(frame Frame) {
	if frame.Key {
		c.chains[frame.Source] = &chain{layer: frame.Layer}
	}
	if had := c.chains[frame.Source]; had != nil && len(had.sums) < mostCopied {
		had.sums = append(had.sums, maphash.Bytes(c.seed, frame.Data))
	} else {
		delete(c.chains, frame.Source)
	}
}

// forgetUnwatched drops the chains of sources that have left the view. c.mu must be held.
func (c *Client) forgetUnwatched() {
	c.assembler.forget(func(id protocol.SourceID) bool {
		stage := c.view.Stage
		staged := stage != nil && (stage.Source == id || stage.Source == 0 && c.state.floor == id)
		return !staged && !slices.ContainsFunc(c.view.Tiles, func(tile protocol.Tile) bool { return tile.Source == id })
	})
}

// forgetUnlisted drops those that a message has taken off the list. A first frame may come before its source is on it.
func (c *Client) forgetUnlisted(message *protocol.Message) {
	c.assembler.forget(func(id protocol.SourceID) bool {
		_, listed := c.state.sources[id]
		return !listed && (message.Full || slices.Contains(message.Gone, id))
	})
}

// forget drops the chains of sources whose decoders the application may have dropped.
func (a *assembler) forget(dropped func(protocol.SourceID) bool) {
	for id, had := range a.copies.chains {
		if dropped(id) {
			delete(a.copies.chains, id)
			for _, frame := range had.release() { // later frames may need them
				a.push(frame)
			}
		}
	}
}
