package stream

import (
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

// A relay that is leaving is no replica, and the replicas fetch what it holds as they would from any other.
// It only has to ask them how far they have synced that.

// handOver is what a leaving node held when it began, and what the replicas have confirmed.
type handOver struct {
	ends   map[ID]Cursor
	synced map[cluster.RelayID]map[ID]Cursor
	askAt  mono.Time
}

// HandedOver reports whether two active replicas, or all that there are, have synced what the node held at the first call
// and what it has written since. Call it until then.
func (n *Node) HandedOver(now mono.Time) bool {
	if n.handOver == nil {
		n.handOver = &handOver{ends: map[ID]Cursor{}, synced: map[cluster.RelayID]map[ID]Cursor{}}
		for id, r := range n.streams {
			n.handOver.ends[id] = r.end
		}
	}
	h, heirs := n.handOver, n.heirs()
	var pages []pack.Writer
	for e := n.changes.Front(); e != nil && len(pages) <= localPages; e = e.Next() {
		r := copyIn(e)
		if n.isHandedOver(r, heirs) {
			continue
		}
		if len(pages) == 0 || len(pages[len(pages)-1]) > payload-2*MaxTopic {
			pages = append(pages, pack.Writer{kindAskSynced})
		}
		pages[len(pages)-1] = appendID(pages[len(pages)-1], r.id).Uint(uint64(r.end))
	}
	if now >= h.askAt {
		h.askAt = now.Add(commitAgain)
		for _, page := range pages {
			for _, heir := range heirs {
				n.config.Send(heir, page)
			}
		}
	}
	return len(pages) == 0
}

func (n *Node) isHandedOver(r *localCopy, heirs []cluster.RelayID) bool {
	end, copies := n.handOver.ends[r.id], 0
	if r.id.Relay == n.config.Self {
		end = r.end
	}
	for _, heir := range heirs {
		if n.handOver.synced[heir][r.id] >= end {
			copies++
		}
	}
	return end <= r.first || copies > 0 && copies >= min(replicas/2+1, len(heirs))
}

// heirs are the first active relays of the nearest regions whose disks work, which are their replicas.
func (n *Node) heirs() (heirs []cluster.RelayID) {
	p := &n.place
	if p.layout == nil {
		return nil
	}
	for _, region := range p.layout.Nearest(p.region) {
		for _, id := range p.regions[region] {
			if peer := n.peers.Get(id); peer != nil && peer.silent || !p.saves(id) {
				continue
			}
			if relay, _ := p.layout.Find(id); relay.Stage == cluster.Active && id != n.config.Self && len(heirs) < replicas {
				heirs = append(heirs, id)
			}
		}
	}
	return heirs
}

func (n *Node) receiveAskSynced(now mono.Time, from cluster.RelayID, fields *pack.Reader) {
	n.Hurry(now.Add(pollEvery))
	answer := pack.Writer{kindAreSynced}
	for len(fields.Rest()) > 0 {
		id, end := readID(fields), Cursor(fields.Uint())
		if r := n.streams[id]; r != nil && fields.OK() {
			n.await(r, end)
			answer = appendID(answer, id).Uint(uint64(min(end, max(r.synced, r.first))))
		}
	}
	n.config.Send(from, answer)
}

func (n *Node) receiveAreSynced(from cluster.RelayID, fields *pack.Reader) {
	for n.handOver != nil && len(fields.Rest()) > 0 {
		if n.handOver.synced[from] == nil {
			n.handOver.synced[from] = map[ID]Cursor{}
		}
		if id, synced := readID(fields), Cursor(fields.Uint()); fields.OK() && n.streams[id] != nil {
			n.handOver.synced[from][id] = synced
		}
	}
}
