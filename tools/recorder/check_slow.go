package main

import "slices"

// slow reports whether a fault has one relay stopped for over a third of its first 3 s, while all others run freely.
func (c *checker) slow(f Fault) bool {
	var stopped T
	for _, s := range c.Stops {
		if f.hits(s.Relay) {
			stopped += max(0, min(s.To, f.From+limit)-max(s.From, f.From))
		}
	}
	alone := len(f.Relays) == 1 && !c.during(f.From, f.From+limit, func(other Fault) bool { return other.From != f.From })
	return alone && (f.Kind == "stutter" || f.Kind == "throttle" && stopped > limit/3)
}

// checkSlow wants each client of a slow relay to have been told to move within 3 s, unless it has gone by itself.
func (c *checker) checkSlow() {
	for _, f := range c.Faults {
		if !c.slow(f) {
			continue
		}
		var last T
		for _, p := range c.People {
			for n, k := range p.Conns {
				if !f.hits(k.Relay) || k.MediaUp == 0 || !k.overlaps(f.From, f.From) {
					continue
				}
				c.Checked["left_when_slow"]++
				free := k.To
				if i := slices.IndexFunc(p.Log, func(l Logged) bool { return l.Conn == n && l.M.Type == "move" }); i >= 0 {
					free = p.Log[i].At
				}
				last = max(last, free-f.From)
				if free-f.From > limit {
					c.violate("left_when_slow", f.From, "%s is kept for %v; %s", p, (free - f.From).Round(ms), f)
				}
			}
		}
		c.notes = append(c.notes, "the last client is told to move, or has gone, after "+last.Round(ms).String()+": "+f.label())
	}
}
