package main

import (
	"fmt"
	"slices"
	"strings"
)

// Aired is a packet that a WHEP player got from a relay.
type Aired struct {
	Relay int
	Got
}

func (c *checker) changesOf(register string) []Call {
	return slices.DeleteFunc(slices.Clone(c.Calls), func(w Call) bool { return w.Register != register || w.Rank == 0 })
}

// candidates are the changes that can be in force: from some rank on, and asked for by some instant.
func candidates(changes []Call, least int, by T) []Call {
	return slices.DeleteFunc(slices.Clone(changes), func(w Call) bool { return w.Rank < least || w.From > by || !w.mayApply() })
}

func shows(name string) func(Call) bool {
	return func(w Call) bool { return slices.Contains(strings.Fields(w.Value), name) }
}

// scenes are a room's, with what each relay must know of them in each hundredth of a second.
type scenes struct {
	*checker
	changes []Call
	known   map[[2]int]int
}

// anywhere stands for a relay that knows of each change as it is confirmed.
const anywhere = -1

func (s *scenes) least(relay int, at T) int {
	key := [2]int{relay, int(at / (10 * ms))}
	if _, has := s.known[key]; !has {
		s.known[key] = s.standing(s.changes, max(0, relay), at.Truncate(10*ms), relay != anywhere)
	}
	return s.known[key]
}

func (s *scenes) mayShow(name string, least int, by T) bool {
	return least == 0 || slices.ContainsFunc(s.changes, func(w Call) bool { return w.Rank >= least && w.From <= by && w.mayApply() && shows(name)(w) })
}

// surelyOnAir reports that no scene around an instant can have left a sender out.
func (s *scenes) surelyOnAir(t Tag) bool {
	p := s.People[t.Sender]
	all := candidates(s.changes, s.least(p.lastRelay(t.Captured), t.Captured-longestGap), t.Captured+longestGap)
	return p.Room != air || p.Language != "" || !slices.ContainsFunc(all, func(w Call) bool { return !shows(p.Name)(w) })
}

// judgePacket wants a scene with its sender, which had not been replaced when it was sent. It may have been on its way when that began.
func (s *scenes) judgePacket(who string, least int, g Got) {
	sender := s.People[g.Sender]
	if g.Damaged || sender.Room != air || sender.Language != "" {
		return
	}
	s.Checked["off_air"]++
	if !s.mayShow(sender.Name, least, g.Captured+longestGap) {
		s.violate("off_air", g.Captured, "%s gets %s that %s sent on %s at %s, where scene %d stands%s", who, layerNames[g.Layer], sender,
			relayName(sender.lastRelay(g.Captured)), stamp(g.Captured), least, history(s.changes, g.Captured+limit))
	}
}

// checkOffAir wants nobody but the crew to get a packet or a name of somebody whom the scene leaves out.
// A recording is held to the scene of the sender's relay, and after 2 s to the latest of all.
func (c *checker) checkOffAir() {
	s := c.scenes
	for _, a := range c.Aired {
		s.judgePacket("a WHEP player on "+relayName(a.Relay), s.least(a.Relay, a.Captured), a.Got)
	}
	for _, p := range c.watchers() {
		for _, g := range p.Got {
			if sender := c.People[g.Sender]; sender.Room == air {
				s.judgePacket(p.Name, max(s.least(sender.lastRelay(g.Captured), g.Captured-longestGap), s.least(anywhere, g.Captured-2*second)), g)
			}
		}
	}
	for _, p := range c.People {
		if p.Room != air || p.Sender || p.crew() {
			continue
		}
		for _, g := range p.Got {
			relay := p.Conns[g.Conn].Relay
			s.judgePacket(p.Name+" on "+relayName(relay), s.least(relay, g.Captured), g)
		}
		for _, l := range p.Log {
			relay := p.Conns[l.Conn].Relay
			for _, name := range c.named(l.M) {
				c.Checked["off_air"]++
				if slices.Contains(cast, name) && !s.mayShow(name, s.least(relay, l.At-second), l.At) {
					c.violate("off_air", l.At, "%s on %s hears of %s: %s%s", p, relayName(relay), name, asJSON(l.M), history(s.changes, l.At))
				}
			}
		}
	}
}

func (p *Person) crew() bool { return p.Kind == "host" || p.Kind == "speaker" }

// owe wants a viewer never to go 3 s of a span without a sender's pictures, or its sound, while there is a path.
func (c *checker) owe(promise string, p *Person, sender int, sound bool, span Span) {
	span = Span{max(span.From, p.Conns[0].From), min(span.To, c.End)}
	if span.To-span.From <= limit {
		return
	}
	c.Checked[promise]++
	last, decoder := span.From, new(decoder)
	for _, g := range append(slices.Clip(p.Got), Got{At: never}) {
		if g.At != never && (int(g.Sender) != sender || (g.Layer == voice) != sound || g.Damaged || !sound && len(decoder.add(g.Tag)) == 0 || g.At < last || c.tooOld(g.At, g.Captured)) {
			continue
		}
		c.judgeFreeze(promise, p, Span{last, min(g.At, span.To)}, map[string]T{}, func(w Span) (bool, string) {
			return c.noWay(c.People[sender], p, w, !sound) || c.noCPU(c.People[sender], p, w, !sound), fmt.Sprint(c.People[sender], " on ", relayName(c.People[sender].lastRelay(w.To)), ", sound: ", sound)
		})
		if g.At >= span.To {
			return
		}
		last = g.At
	}
}

// checkOnAir wants the audience to see and hear all of a scene while it stands, and the crew to see everybody all the time.
func (c *checker) checkOnAir() {
	for _, p := range c.People {
		for number, sender := range c.People {
			if p.Room != air || p.Sender || len(p.Conns) == 0 || sender.Room != air || !slices.Contains(cast, sender.Name) {
				continue
			}
			if p.crew() {
				c.owe("on_air", p, number, false, Span{0, never})
				continue
			}
			for i, w := range c.scenes.changes {
				span := Span{w.To, never}
				if len(w.Unreached) > 0 {
					span.From = c.calm(w.To, rulingSpreads)
				}
				if i+1 < len(c.scenes.changes) {
					span.To = c.scenes.changes[i+1].From
				}
				if w.confirmed() && shows(sender.Name)(w) {
					c.owe("on_air", p, number, false, span)
					c.owe("on_air", p, number, true, span)
				}
			}
		}
	}
}

// choice is a time in which a listener had asked for a language.
type choice struct {
	Span
	language string
}

func (p *Person) choices() (all []choice) {
	for _, l := range p.Log {
		if !l.Out || l.M.Type != "join" && l.M.Type != "listen" || len(all) > 0 && all[len(all)-1].language == l.M.Language {
			continue
		}
		if len(all) > 0 {
			all[len(all)-1].To = l.At
		}
		all = append(all, choice{Span{l.At, never}, l.M.Language})
	}
	return all
}

// checkLanguages wants an interpreter to be heard by those who have chosen the language, and a second later by nobody else.
// One that nobody wants, and no relay records, stays in its region.
func (c *checker) checkLanguages() {
	wanted := map[string][]Span{}
	for _, p := range c.People {
		choices := p.choices()
		for _, chosen := range choices {
			wanted[chosen.language] = append(wanted[chosen.language], chosen.Span)
			for number, sender := range c.People {
				if sender.Sender && sender.Language != "" && sender.Language == chosen.language {
					c.owe("languages", p, number, true, chosen.Span)
				}
			}
		}
		for _, g := range p.Got {
			language := c.People[g.Sender].Language
			if language == "" {
				continue
			}
			c.Checked["languages"]++
			if !slices.ContainsFunc(choices, func(chosen choice) bool {
				return chosen.language == language && chosen.From < g.At && (chosen.To == never || g.Captured < c.calm(chosen.To, second))
			}) {
				c.violate("languages", g.At, "%s on %s hears %s, and has not chosen it", p, relayName(p.Conns[g.Conn].Relay), language)
			}
		}
	}
	var taped []Span
	for _, take := range c.Takes {
		taped = append(taped, Span{take.From - rulingSpreads, c.stopped(take)})
	}
	for i := range c.Hops {
		h := &c.Hops[i]
		language := c.People[c.senderOf[h.ID.Source]].Language
		if h.Type != mediaType || language == "" || !h.onTrunk() {
			continue
		}
		c.Checked["languages"]++
		near := func(s Span) bool { return h.At >= s.From && (s.To == never || h.At < c.calm(s.To, limit)) }
		if !slices.ContainsFunc(wanted[language], near) && !slices.ContainsFunc(taped, near) {
			c.violate("languages", h.At, "%s crosses from %s to %s, though nobody wants it", language, relayName(h.From), relayName(h.To))
		}
	}
}
