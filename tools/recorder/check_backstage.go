package main

import "slices"

// onItsLine is how long a packet may take from its sender to a running relay's reading of it.
const onItsLine = 200 * ms

// rehearsals are the times in which a sender had been told that it is backstage, and cannot have been live.
// Its relay hears of going live a little before it does, but not before somebody has asked for that.
func (c *checker) rehearsals(p *Person) (all []Span) {
	from := never
	for _, l := range p.Log {
		switch {
		case l.M.Type != "standing":
		case l.M.Backstage != 0:
			from = min(from, l.At)
		case from != never:
			c.judgeGoingLive(p, from, l)
			to := l.At - onItsLine
			for _, f := range c.Faults { // a relay that it has left, or that was stopped, could not tell it
				if f.overlaps(l.At-limit, l.At) && len(f.Relays) > 0 && f.hits(p.lastRelay(f.From)) {
					to = min(to, f.From-onItsLine)
				}
			}
			if l.Conn > 0 && !slices.ContainsFunc(p.Log, func(e Logged) bool { return e.Conn == l.Conn && e.M.Type == "standing" && e.At < l.At }) {
				to = min(to, p.Conns[l.Conn-1].To-onItsLine)
			}
			all, from = append(all, Span{from, to}), never
		}
	}
	return append(all, Span{from, never})
}

// judgeGoingLive wants a reason for a speaker's going on air: a request to go live that is above one that can have put it backstage.
func (c *checker) judgeGoingLive(p *Person, since T, l Logged) {
	changes := slices.DeleteFunc(slices.Clone(c.Calls), func(w Call) bool { return w.Register != backstage.path() || w.Rank == 0 })
	least := c.standing(changes, p.lastRelay(since), since-onItsLine, true)
	c.Checked["backstage"]++
	if !slices.ContainsFunc(changes, func(w Call) bool { return w.Value == "" && w.Rank >= least && w.From < l.At && w.mayApply() }) {
		c.violate("backstage", l.At, "%s is put on air on %s, though nobody has gone live since change %d", p, relayName(p.Conns[l.Conn].Relay), least)
	}
}

// checkBackstage wants the audience and the players to get no packet of a rehearsal, and no name of somebody who was never live.
func (c *checker) checkBackstage() {
	rehearsals, neverLive := map[uint8][]Span{}, map[string]bool{}
	for i, p := range c.People {
		if p.Sender && p.Room == show {
			rehearsals[uint8(i)] = c.rehearsals(p)
			told := func(l Logged) bool { return l.M.Type == "standing" && l.M.Backstage == 0 }
			neverLive[p.Name] = !slices.ContainsFunc(p.Log, told)
			c.counts["speakers who were never live"] += int(bit(neverLive[p.Name], 0))
		}
	}
	judge := func(who string, packets []Got) {
		for _, g := range packets {
			c.Checked["backstage"]++
			if i := slices.IndexFunc(rehearsals[g.Sender], func(s Span) bool { return s.overlaps(g.Captured, g.Captured) }); i >= 0 {
				s := rehearsals[g.Sender][i]
				c.violate("backstage", g.At, "%s gets %s that %s sent at %s, in a rehearsal from %s to %s", who, layerNames[g.Layer], c.People[g.Sender], stamp(g.Captured), stamp(s.From), stamp(min(s.To, c.End)))
			}
		}
	}
	judge("a WHEP player", c.Played)
	for _, p := range c.watchers() {
		judge(p.Name, p.Got)
	}
	if len(rehearsals) > 0 {
		c.counts["packets to WHEP players"] = len(c.Played)
	}
	for _, p := range c.People {
		if p.Room != show || p.Kind != "audience" {
			continue
		}
		judge(p.Name, p.Got)
		for _, l := range p.Log {
			for _, name := range c.named(l.M) {
				c.Checked["backstage"]++
				if neverLive[name] {
					c.violate("backstage", l.At, "%s hears of %s, who was never live: %s", p, name, asJSON(l.M))
				}
			}
		}
	}
}

func (c *checker) named(m Message) (names []string) {
	for _, s := range m.Sources {
		names = append(names, s.Participant)
	}
	for _, s := range m.Seats {
		names = append(names, s.Participant)
	}
	if sender, known := c.senderOf[m.Source]; known && m.Type == "floor" {
		names = append(names, c.People[sender].Name)
	}
	return names
}
