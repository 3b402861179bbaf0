package mesh

import "cmp"

// When the regions at both ends of a trunk split, each of two pairs of parts may run a link on it. If only
// distant relays join the pairs, no greeting tells them of each other, and a packet could cross both ways.

// hasGreaterTwin reports whether the adverts show another link on a trunk, to which this part's pair is to give way.
// No path passes a region twice, so the answer does not rest on the link that it closes.
func (rt *router) hasGreaterTwin(t *trunk, own *pair) bool {
	if own == nil || rt.part == rt.roster.whole(rt.self.Region) {
		return false
	}
	for _, relay := range t.ranked {
		near, far := rt.otherLink(relay)
		if near == 0 || far&own.farPart != 0 {
			continue
		}
		// Both pairs decide alike: by the relays that they join, then by the leading side's parts.
		wins := far.beats(own.farPart, t.byName)
		if t.leads {
			wins = near.beats(rt.part, rt.roster.regions[rt.self.Region])
		}
		if lead := cmp.Compare(near.count()+far.count(), rt.part.count()+own.farPart.count()); lead > 0 || lead == 0 && wins {
			return true
		}
	}
	return false
}

// otherLink returns the parts at the ends of a link that a reachable relay has with another part of this region, or zeros.
func (rt *router) otherLink(relay *Relay) (near, far places) {
	record := rt.records.Get(recordKey{kindAdvert, relay})
	if record == nil || !rt.Reachable(relay) {
		return 0, 0
	}
	for _, end := range record.advert.ends {
		if end.far.Region == rt.self.Region && end.farPart&rt.part == 0 {
			return end.farPart, record.advert.part
		}
	}
	return 0, 0
}
