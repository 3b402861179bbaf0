package edge

import "trunkline/internal/sys/prefetch"

// usualVisit is about how many packets a visit with tiles sends.
const usualVisit = 20

// noteFootprint lists the memory that a visit to the client reads. It has left the caches since the last
// visit, and to wait for it line by line would cost as much as to encrypt the packets.
func (c *Client) noteFootprint() {
	list := &c.shard.footprints[c.place]
	*list = (*list)[:0]
	prefetch.Add(list, c)
	prefetch.AddSlice(list, c.showing)
	if c.link != nil {
		c.link.Footprint(list)
	}
	for _, s := range c.showing {
		prefetch.Add(list, s)
		prefetch.Add(list, s.progress)
	}
}

// fetchAhead starts to load what the visits after the first of places will read.
func (s *Shard) fetchAhead(places []int32) {
	if len(places) > 2 {
		prefetch.Slice(s.footprints[places[2]])
	}
	if len(places) > 1 {
		s.footprints[places[1]].Fetch()
	}
}

// fetchHistories starts to load the records that the next packets will take.
func (c *Client) fetchHistories() {
	prefetch.Ring(c.history.ring, int(c.history.next), usualVisit)
	c.mile.estimator.Prefetch(usualVisit)
}
