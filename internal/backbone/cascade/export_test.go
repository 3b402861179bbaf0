package cascade

import (
	"fmt"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/base/tagged"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

func (n *Node) neighbourOf(id cluster.RelayID) *neighbour {
	for _, to := range n.neighbours {
		if to.ID == id {
			return to
		}
	}
	return nil
}

// StaleDemand acts as if a neighbour with other routes had asked for the base layer of a source.
func (n *Node) StaleDemand(key media.SourceKey, from cluster.RelayID) {
	f, _ := tagged.Parse(writeKey(nil, key).Uint(demandLayers, uint64(media.Only(protocol.Low))))
	n.receiveDemand(n.nextTick, n.neighbourOf(from), &f)
}

// ReplayNewest offers a neighbour the newest cached packet of a source's base layer.
func (n *Node) ReplayNewest(now mono.Time, key media.SourceKey, to cluster.RelayID) {
	st := &n.sources.Get(key).streams[protocol.Low]
	c := st.at(st.newest)
	n.send(now, n.neighbourOf(to), c, c.trail, n.Mesh.Issue())
}

// Deliver acts as if a neighbour had sent a message.
func (n *Node) Deliver(now mono.Time, from cluster.RelayID, message []byte) {
	(*upper)(n).Message(now, n.neighbourOf(from).Peer, message)
}

// These describe what the messages so far have left behind.

func (n *Node) InterestOf(meeting string, from cluster.RelayID) string {
	return fmt.Sprintf("%+v", n.meetings.Get(meeting).interestOf(n.neighbourOf(from)).theirs)
}

func (n *Node) EntryOf(key media.SourceKey, now mono.Time) string {
	e := n.sources.Get(key).entry
	return fmt.Sprintf("version %x, %v left, %v old, flooded %t, heralded %t, yields %t", e.version, e.expires.Sub(now), now.Sub(e.born), e.flooded, e.heralded, e.yields)
}

func (n *Node) DemandOf(key media.SourceKey) string {
	s := n.sources.Get(key)
	return fmt.Sprintf("%+v towards %s", s.branches[0].demand, s.home().Name)
}

func (n *Node) NeedOf(key media.SourceKey, layer protocol.Layer) string {
	m := n.sources.Get(key).branches[0].marks[layer]
	return fmt.Sprintf("%+v, bridged %t", m.had, m.bridged)
}

func (n *Node) HeldAnswers() (text string) {
	for _, held := range n.vouching.held {
		text += fmt.Sprintf("%d to %s;", held.serial, held.to.Name)
	}
	return text
}

// AskRest acts as if a relay behind this one, with as much of a stream, had asked for the rest.
func (n *Node) AskRest(key media.SourceKey, layer protocol.Layer) {
	s := n.sources.Get(key)
	s.streams[layer].askRest(s.streams[layer].position(), false)
	n.touch(s)
}

// TransfersOf describes the tickets that have come in messages.
func (n *Node) TransfersOf(key media.SourceKey, layer protocol.Layer) string {
	return fmt.Sprintf("%+v", n.sources.Get(key).streams[layer].transfers)
}
