package main

import (
	"fmt"
	"slices"
	"sort"
)

func (h *Hop) onTrunk() bool { return regionOf(h.From) != regionOf(h.To) }
func (h *Hop) way() [2]int   { return [2]int{regionOf(h.From), regionOf(h.To)} }
func (h *Hop) trunk() [2]int { return trunkOf(regionOf(h.From), regionOf(h.To)) }

func (c *checker) describe(path []*Hop) string {
	id := path[0].ID
	text := fmt.Sprintf("%s.%d %s #%d:", c.People[c.senderOf[id.Source]], id.Incarnation, layerNames[max(id.Layer, voice*bit(path[0].Voice, 0))], id.Seq)
	for _, h := range path {
		text += fmt.Sprintf(" %s>%s@%.4f-%.4f%s", relayName(h.From), relayName(h.To), h.At.Seconds(), h.Arrives.Seconds(), []string{"", "(lost)", "(overflowed)", "(cut)"}[h.Outcome])
	}
	return text
}

// restarted reports whether a relay became a new process between two instants.
func (c *checker) restarted(relay uint8, from, to T) bool {
	return c.during(from, to, func(f Fault) bool { return f.kills() && f.hits(int(relay)) })
}

// checkPaths follows every packet over all of its hops, for the whole run: one_copy, enters_once and no_loops.
func (c *checker) checkPaths() {
	sent := map[Sent]bool{} // by id and timestamp, since a long run uses an id again
	for _, p := range c.People {
		for _, s := range p.Sent {
			sent[Sent{ID: s.ID, Timestamp: s.Timestamp}] = true
		}
	}
	type window struct {
		from  T
		trunk [2]int
	}
	bytes, copied := map[window]int{}, map[window]int{}
	paths, unsettled := map[PacketID][]*Hop{}, c.unsettled()
	for i := range c.Hops {
		h := &c.Hops[i]
		if h.Type != mediaType {
			continue
		}
		before := paths[h.ID]
		paths[h.ID] = append(paths[h.ID], h)
		path := paths[h.ID]
		c.checkLoop(path)
		c.checkEntry(path)
		if !h.onTrunk() {
			continue
		}
		c.Checked["one_copy"]++
		short := h.ID
		short.Seq &= 0xffff
		if !sent[Sent{ID: short, Timestamp: h.Timestamp}] && !c.ingested(h.ID.Source) {
			c.violate("one_copy", h.At, "no sender sent %s", c.describe(path))
		}
		again := slices.ContainsFunc(before, func(e *Hop) bool { return e.trunk() == h.trunk() })
		passed := slices.ContainsFunc(before, func(e *Hop) bool { return e.trunk() == h.trunk() && e.Outcome == delivered })
		unsteady := false
		for _, from := range unsettled {
			if h.At >= from && h.At < from+limit {
				unsteady, bytes[window{from, h.trunk()}] = true, bytes[window{from, h.trunk()}]+int(h.Size)
				copied[window{from, h.trunk()}] += int(h.Size) * int(bit(passed, 0))
			}
		}
		switch {
		case passed && !unsteady:
			c.violate("one_copy", h.At, "a copy in steady state of %s", c.describe(path))
		case passed:
			c.remark("trunk copies within 3 s of a fault", h.At, "%s", c.describe(path))
		case again:
			c.counts["trunk copies of a dropped packet"]++
		}
	}
	for w, n := range copied {
		if share := float64(n) / float64(bytes[w]); share > 0.2 {
			c.violate("one_copy", w.from, "%.0f%% of trunk %s-%s was copies for 3 s", 100*share, regionName(w.trunk[0]), regionName(w.trunk[1]))
		}
	}
}

// checkEntry wants a path's last hop to reach no relay or region that the packet has reached before, unless that copy met a dead process.
func (c *checker) checkEntry(path []*Hop) {
	h := path[len(path)-1]
	c.Checked["enters_once"]++
	if h.Outcome != delivered {
		return
	}
	for _, e := range path[:len(path)-1] {
		sameRegion := e.onTrunk() && h.onTrunk() && regionOf(e.To) == regionOf(h.To)
		if e.Outcome != delivered || e.To != h.To && !sameRegion {
			continue
		}
		if c.restarted(e.To, e.Arrives, e.Arrives) {
			c.counts["second entries after the first met a dead process"]++
		} else {
			c.violate("enters_once", h.At, "%s", c.describe(path))
		}
		return
	}
}

// checkLoop judges a path's last hop by the words of the promise: the packet must not come to a relay
// process that sent it on, or to a region that it has left. It says whether the copy descends from that one.
func (c *checker) checkLoop(path []*Hop) {
	h, before := path[len(path)-1], path[:len(path)-1]
	c.Checked["no_loops"]++
	returns := func(e *Hop) bool {
		return e.From == h.To && !c.restarted(h.To, e.At, h.Arrives) || h.onTrunk() && e.onTrunk() && regionOf(e.From) == regionOf(h.To)
	}
	if !slices.ContainsFunc(before, returns) {
		return
	}
	for holder, upTo := h.From, len(before); ; {
		parent := slices.IndexFunc(before[:upTo], func(e *Hop) bool { return e.To == holder && e.Outcome == delivered })
		if parent < 0 { // rebuilt from parity
			parent = slices.IndexFunc(before[:upTo], func(e *Hop) bool { return e.To == holder && e.Outcome != cut })
		}
		if parent < 0 {
			c.violate("no_loops", h.At, "came back by another path (not by descent): %s", c.describe(path))
			c.counts["no_loops: by another path"]++
			return
		}
		if returns(before[parent]) {
			c.violate("no_loops", h.At, "LOOPED: %s", c.describe(path))
			c.counts["no_loops: by descent"]++
			return
		}
		holder, upTo = before[parent].From, parent
	}
}

// checkParity says how much of the trunks is parity, and how much of that is a resend in all but name.
func (c *checker) checkParity() {
	type key struct {
		from, to  uint8
		link, seq uint16
	}
	dropped := map[key]bool{}
	var all, media, parity, rows, pairs, idlePairs, losses int
	budgets := map[[2]int][]int{} // by way and second: what parity was allowed, less what there was
	for i := range c.Hops {
		h := &c.Hops[i]
		if !h.onTrunk() {
			continue
		}
		if budgets[h.way()] == nil {
			budgets[h.way()] = make([]int, c.Hops[len(c.Hops)-1].At/second+10)
		}
		budgets[h.way()][h.At/second] += int(h.Size)*int(bit(h.Type == mediaType, 0))/2 + int(h.Size)*int(bit(h.Outcome != delivered, 1)) - int(h.Size)*int(bit(h.Type == parityType, 0))
		switch all += int(h.Size) + 28; h.Type {
		case mediaType:
			media += int(h.Size) + 28
			dropped[key{h.From, h.To, h.Link, h.LinkSeq}] = h.Outcome != delivered
			if h.Outcome != delivered {
				losses++
			}
		case parityType:
			parity, rows = parity+int(h.Size)+28, rows+1
			if h.Count < 2 {
				c.violate("one_copy", h.At, "%s>%s sent parity over %d packets", relayName(h.From), relayName(h.To), h.Count)
			} else if h.Count == 2 {
				pairs++
				if !dropped[key{h.From, h.To, h.Link, h.LinkSeq}] && !dropped[key{h.From, h.To, h.Link, h.LinkSeq + 1}] {
					idlePairs++
				}
			}
		}
	}
	for way, seconds := range budgets {
		for from := 0; from+10 <= len(seconds); from++ {
			left := 50_000
			for _, n := range seconds[from : from+10] {
				left += n
			}
			if left < 0 {
				c.violate("one_copy", T(from)*second, "%s>%s had %d bytes of parity beyond its bound in 10 s", regionName(way[0]), regionName(way[1]), -left)
			}
		}
	}
	if 2*parity > media {
		c.violate("one_copy", c.End, "parity is %d%% of media bytes, which is copies by another name", 100*parity/media)
	}
	c.notes = append(c.notes, fmt.Sprintf("trunk bytes are %.3f of media, parity %.3f; %d rows for %d dropped packets; %d rows over two packets, of which %d over two that both arrived",
		float64(all)/float64(media), float64(parity)/float64(media), rows, losses, pairs, idlePairs))
}

// place is a sender's camera, or with -1 any sound, in a region that it enters.
type place struct{ sender, region int }

// trunkTally counts the media on one way of a trunk.
type trunkTally struct{ base, overflowed, higher, higherMid int }

// trunkSecond is what the trunks carried in one second.
type trunkSecond struct {
	ways    map[[2]int]*trunkTally
	has     map[place]bool
	lastWay map[place][2]int // also from before that second
}

func (c *checker) tallyTrunks(since, from T) trunkSecond {
	s := trunkSecond{map[[2]int]*trunkTally{}, map[place]bool{}, map[place][2]int{}}
	first := sort.Search(len(c.Hops), func(i int) bool { return c.Hops[i].At >= since })
	for i := first; i < len(c.Hops) && c.Hops[i].At < from+second; i++ {
		h := &c.Hops[i]
		if h.Type != mediaType || !h.onTrunk() {
			continue
		}
		to := place{c.senderOf[h.ID.Source], regionOf(h.To)}
		if h.Voice {
			to.sender = -1
		}
		s.lastWay[to] = h.way()
		if h.At < from {
			continue
		}
		s.has[to] = true
		if s.ways[h.way()] == nil {
			s.ways[h.way()] = new(trunkTally)
		}
		if t := s.ways[h.way()]; h.ID.Layer == 0 {
			t.base, t.overflowed = t.base+1, t.overflowed+int(bit(h.Outcome == overflowed, 0))
		} else {
			t.higher, t.higherMid = t.higher+1, t.higherMid+int(bit(h.At > from+400*ms && h.At < from+600*ms, 0))
		}
	}
	return s
}

// checkBaseLast judges each second of each squeezed trunk, in steps of 200 ms, from 1 s after the squeeze began.
func (c *checker) checkBaseLast() {
	for _, f := range c.Faults {
		if f.Kind != "squeeze" {
			continue
		}
		told := map[string]T{} // the seconds overlap, so one counts only if it shares nothing with the last that did
		for from := f.From + second; from+second <= f.To; from += 200 * ms {
			violate := func(what, format string, args ...any) {
				if told[what] <= from {
					told[what] = from + second
					c.violate("base_last", from, format, args...)
				}
			}
			s := c.tallyTrunks(f.From-5*second, from)
			for way, t := range s.ways {
				name := regionName(way[0]) + ">" + regionName(way[1])
				if !slices.Contains(f.Trunks, trunkOf(way[0], way[1])) {
					continue
				}
				c.Checked["base_last"]++
				if t.higher > 0 && t.overflowed > 3 && 50*t.overflowed > t.base {
					violate(name, "trunk %s: %d higher packets while %d of %d base packets overflowed", name, t.higher, t.overflowed, t.base)
				}
				for sender := 0; c.People[sender].Sender; sender++ {
					home, far := c.People[sender].relayAt(from), place{sender, way[1]}
					near := home >= 0 && regionOf(home) == way[0] || s.has[place{sender, way[0]}]
					if !near || s.lastWay[far] != way || s.has[far] || !c.wanted(sender, way[1], from-500*ms, from+second, -1) {
						continue
					}
					c.counts["seconds in which a trunk withheld a base layer"]++
					if t.higherMid > 0 {
						violate(fmt.Sprint(name, sender), "trunk %s: %d higher packets and nothing of sender-%d, which was wanted", name, t.higher, sender)
					}
				}
			}
		}
	}
}

// checkGateways judges every trunk that is not squeezed, for the whole run. A gateway withholds a base layer if it sends a higher layer in the
// middle of a second, while its own clients play a source that last went this way, has been wanted beyond for 1.5 s, and does not get there.
func (c *checker) checkGateways() {
	const fifth = 200 * ms
	type moment struct {
		of, region int // a gateway or a sender, and where it sends to
		fifth      T
	}
	higher, entered := map[moment]bool{}, map[moment]int{}
	for i := range c.Hops {
		if h := &c.Hops[i]; h.Type == mediaType && h.onTrunk() && !h.Voice {
			entered[moment{c.senderOf[h.ID.Source], regionOf(h.To), h.At / fifth}] = regionOf(h.From) + 1
			if h.ID.Layer > 0 {
				higher[moment{int(h.From), regionOf(h.To), h.At / fifth}] = true
			}
		}
	}
	for gateway := range c.Regions * perRegion {
		for far := range c.Regions {
			told := map[int]T{}
			for n := c.Start / fifth; n+5 <= c.End/fifth; n++ {
				from, squeezed := n*fifth, func(f Fault) bool {
					return f.Kind == "squeeze" && slices.Contains(f.Trunks, trunkOf(regionOf(gateway), far))
				}
				if !higher[moment{gateway, far, n + 2}] || c.during(from, from+second, squeezed) {
					continue
				}
				c.Checked["base_last"] += int(bit(n%5 == 0, 0))
				for sender := 0; c.People[sender].Sender; sender++ {
					last, played := n+4, told[sender] <= n
					for last > n-25 && entered[moment{sender, far, last}] == 0 {
						last--
					}
					for i := n - 1; i < n+5; i++ {
						played = played && c.played[playKey{gateway, sender, i}]
					}
					if played && last < n && entered[moment{sender, far, last}] == regionOf(gateway)+1 && regionOf(c.People[sender].lastRelay(from+second)) != far && c.wanted(sender, far, from-1500*ms, from+second, gateway) {
						told[sender] = n + 5
						c.violate("base_last", from, "trunk %s>%s: higher layers and nothing of sender-%d, which was wanted beyond and played on that gateway", relayName(gateway), regionName(far), sender)
					}
				}
			}
		}
	}
}

// wanted reports whether one viewer in a region wanted a sender for all of a time. Unless gateway is -1, its relay must have had a path to that one.
func (c *checker) wanted(sender, region int, from, to T, gateway int) bool {
	return slices.ContainsFunc(c.subscriptions, func(s subscription) bool {
		inOffice := func(k *Conn) bool { return k.Office && k.overlaps(from, to) } // its media does not come by its relay
		if s.sender != sender || s.From > from || s.To < to || slices.ContainsFunc(s.person.Conns, inOffice) {
			return false
		}
		relay := s.person.relayAt(from)
		return relay >= 0 && regionOf(relay) == region && relay == s.person.relayAt(to) &&
			!slices.ContainsFunc(c.throughout(from, to), func(n *network) bool { return gateway >= 0 && n.joined[relay] != n.joined[gateway] })
	})
}
