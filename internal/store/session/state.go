package session

import (
	"fmt"
	"math"

	"trunkline/internal/base/pack"
	"trunkline/internal/store/quorum"
	"trunkline/protocol"
)

// State is all that is saved of a session.
type State struct {
	Meeting      string
	View         protocol.View
	Publications []protocol.Publication
	Hand         Hand
	// SentIn is the incarnation of the resumed connection that has sent media, or zero.
	SentIn uint32
}

// Hand is a place in the queue of raised hands.
type Hand struct {
	At      uint64 // milliseconds since 1970, or zero if it is down
	OnStage bool   // its owner could send already
	Changes uint64 // tells the later of a saved hand and a token's
}

func (h Hand) appendTo(w pack.Writer) pack.Writer {
	return w.Uint(h.At).Bool(h.OnStage).Uint(h.Changes)
}

func readHand(r *pack.Reader) (h Hand) {
	if r.More() {
		h.At, h.OnStage = r.Uint(), r.Bool()
	}
	if r.More() {
		h.Changes = r.Uint()
	}
	return h
}

// Value ranks a state by its view's version, so an old view never replaces a newer one.
func (s *State) Value() quorum.Value {
	w := make(pack.Writer, 0, 16+len(s.Meeting)+5*len(s.View.Tiles)).Text(s.Meeting).Bool(s.View.Stage != nil)
	if s.View.Stage != nil {
		w = appendTile(w, *s.View.Stage)
	}
	w = w.Uint(uint64(len(s.View.Tiles)))
	for _, tile := range s.View.Tiles {
		w = appendTile(w, tile)
	}
	w = w.Uint(uint64(len(s.Publications)))
	for _, p := range s.Publications {
		w = w.Text(p.MID).Text(string(p.Kind)).Uint32(uint32(p.Source)).Uint(uint64(p.Incarnation))
	}
	if s.Hand != (Hand{}) || s.SentIn != 0 {
		w = s.Hand.appendTo(w).Uint(uint64(s.SentIn))
	}
	return quorum.Value{Rank: s.View.Version, Data: w}
}

// StateOf ignores trailing bytes, so that a later version can add fields.
func StateOf(value quorum.Value) (State, error) {
	r := pack.NewReader(value.Data)
	s := State{Meeting: r.Text(), View: protocol.View{Version: value.Rank}}
	if r.Bool() {
		s.View.Stage = new(readTile(&r))
	}
	for range r.Count() {
		s.View.Tiles = append(s.View.Tiles, readTile(&r))
	}
	for range r.Count() {
		s.Publications = append(s.Publications, protocol.Publication{
			MID:         r.Text(),
			Kind:        protocol.Kind(r.Text()),
			Source:      protocol.SourceID(r.Uint32()),
			Incarnation: uint32(r.UintUpTo(math.MaxUint32)),
		})
	}
	s.Hand = readHand(&r)
	if r.More() {
		s.SentIn = uint32(r.UintUpTo(math.MaxUint32))
	}
	if !r.OK() {
		return State{}, fmt.Errorf("saved session: %w", r.Err())
	}
	return s, nil
}

func appendTile(w pack.Writer, tile protocol.Tile) pack.Writer {
	return w.Uint32(uint32(tile.Source)).Byte(byte(tile.Layer))
}

func readTile(r *pack.Reader) protocol.Tile {
	return protocol.Tile{Source: protocol.SourceID(r.Uint32()), Layer: protocol.Layer(r.UintUpTo(protocol.LayerCount - 1))}
}
