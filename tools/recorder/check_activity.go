package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// deed is one post, vote or deletion, from its first sending to its ack. With no ack it never ends.
type deed struct {
	Span
	Message
	by      *Person
	item    string // a post's id, by its ack
	mayHide bool   // its author's relay went backstage while it was on its way
	refused bool   // outright, each time that it was sent
}

// deeds are the show's posts by their texts, and its deletions and votes by their targets.
type deeds struct {
	posts            map[string]*deed
	deletions, votes map[string][]*deed
}

func (c *checker) gatherDeeds() deeds {
	all := deeds{map[string]*deed{}, map[string][]*deed{}, map[string][]*deed{}}
	for _, p := range c.People {
		var d *deed
		var sent Logged
		undecided := 0
		for _, l := range p.Log {
			switch m := l.M; {
			case l.Out && (m.Type == "post" || m.Type == "vote" || m.Type == "set_state"):
				if d == nil || d.Key != m.Key || d.Version != m.Version {
					d, undecided = &deed{Span: Span{l.At, never}, Message: m, by: p}, 0
					all.add(d)
				}
				sent, undecided, d.refused = l, undecided+1, false
			case d != nil && m.Type == "standing":
				d.mayHide = d.mayHide || m.Backstage != 0 && p.Kind != "audience" && d.To == never
			case d == nil || l.Out || l.Conn != sent.Conn || m.ID != sent.M.ID:
			case m.Type == "ack":
				d.To = l.At
				if relay := p.Conns[l.Conn].Relay; (d.Item == nil || d.Item.Kind != "caption") && c.outOfTouch(relay, d.Span, seesPartition) {
					c.violate("activity", l.At, "a %s of %s is acknowledged on %s, which reached no other region", d.Type, p, relayName(relay))
				}
				c.counts["acknowledged: "+d.Type+map[bool]string{true: " that overtakes"}[d.Acked != nil]]++
				if m.Item != nil {
					d.item = m.Item.ID
				}
			case !m.Applied:
				undecided--
				d.refused = undecided == 0
			}
		}
	}
	return all
}

func (all deeds) add(d *deed) {
	switch d.Type {
	case "post":
		all.posts[d.Item.Text] = d
	case "vote":
		all.votes[d.Target] = append(all.votes[d.Target], d)
	default:
		all.deletions[d.Target] = append(all.deletions[d.Target], d)
	}
}

// spread reports whether every relay must know of a deed at an instant: 3 s without a fault have passed since its ack.
func (c *checker) spread(d *deed, at T) bool { return d.To < at && c.calm(d.To, limit) <= at }

func (c *checker) checkActivity() {
	all := c.gatherDeeds()
	var final *Export
	for _, e := range c.Exports {
		where := "an export on " + relayName(e.Relay)
		for _, item := range e.Items {
			c.judgeItem(all, item, e.From, where)
		}
		c.judgeList(all, e.Items, e.Span, where, "chat", "caption", "question", "poll")
		if !e.Final {
			continue
		}
		if final == nil {
			final = &e
			c.judgeTotals(all, e)
		} else if asJSON(e.Items) != asJSON(final.Items) {
			c.violate("activity", e.From, "in the end %s differs from that on %s", where, relayName(final.Relay))
		}
	}
	for _, p := range c.People {
		if shown := c.follow(all, p); shown != nil && final != nil {
			for _, item := range final.Items {
				c.Checked["activity"]++
				if own, has := shown[item.ID]; len(item.Votes) > 0 && (has || !item.Backstage || p.Kind != "audience") && !slices.Equal(own.Votes, item.Votes) {
					c.violate("activity", c.End, "in the end %s has %s, and the export %s", p, asJSON(own), asJSON(item))
				}
			}
		}
	}
}

// follow judges all that a client was shown, and returns its last lists.
func (c *checker) follow(all deeds, p *Person) (shown map[string]Item) {
	var overtaken map[string]string // by id: the item that was to follow it, and has come as news
	complete := false
	for _, l := range p.Log {
		a := l.M.Activity
		if a == nil {
			continue
		}
		k := p.Conns[l.Conn]
		where := fmt.Sprint(p, " on ", relayName(k.Relay))
		if a.Begins {
			shown, overtaken, complete = map[string]Item{}, map[string]string{}, false
		}
		for _, item := range a.Items {
			d := c.judgeItem(all, item, l.At-second, where)
			_, again := shown[item.ID]
			shown[item.ID] = item
			if d == nil {
				continue
			}
			c.judgeSight(p, d, l.At)
			if news := !again && !a.Begins && !a.Older; news && overtaken[item.ID] != "" {
				c.violate("activity", l.At, "%s is shown %s after its author's next, %s", where, item.ID, overtaken[item.ID])
			} else if news && d.After != nil {
				overtaken[d.After.ID], overtaken[cmp.Or(d.Acked, d.After).ID] = item.ID, item.ID
			}
		}
		for _, id := range a.Gone {
			delete(shown, id)
		}
		for id, votes := range a.Totals {
			if item, has := shown[id]; has {
				item.Votes = votes
				shown[id] = item
			}
		}
		if a.Complete {
			complete = true
			c.judgeList(all.seenBy(p), slices.Collect(maps.Values(shown)), Span{k.From, l.At}, where, "question", "poll")
		}
	}
	if !complete {
		return nil
	}
	return shown
}

func (all deeds) seenBy(p *Person) deeds {
	all.posts = maps.Clone(all.posts)
	maps.DeleteFunc(all.posts, func(_ string, d *deed) bool { return (d.Item.Backstage || d.mayHide) && p.Kind == "audience" })
	return all
}

func (c *checker) judgeSight(p *Person, d *deed, at T) {
	if p.Kind != "audience" {
		return
	}
	c.Checked["backstage"]++
	if d.Item.Backstage {
		c.violate("backstage", at, "%s is shown %s of %s", p, asJSON(d.Item), d.by)
	}
}

// judgeItem returns the item's post, if it has one.
func (c *checker) judgeItem(all deeds, item Item, at T, where string) *deed {
	c.Checked["activity"]++
	d, wrong := all.posts[item.Text], ""
	switch {
	case d == nil || d.refused:
		wrong = "was never posted, or was refused"
	case d.item != "" && d.item != item.ID:
		wrong = "was acknowledged as " + d.item
	case d.Item.Anonymous && item.Participant+item.Name != "", !d.Item.Anonymous && item.Participant != d.by.Name:
		wrong = "has the wrong author"
	case slices.ContainsFunc(all.deletions[item.ID], func(deletion *deed) bool { return c.spread(deletion, at) }):
		wrong = "was deleted"
	default:
		return d
	}
	c.violate("activity", at, "%s has %s, which %s", where, asJSON(item), wrong)
	return d
}

// judgeList wants a list to have each post of some kinds that has spread, once, and dated after its author's one before.
func (c *checker) judgeList(all deeds, items []Item, read Span, where string, kinds ...string) {
	listed, dates := map[string]int{}, map[string]uint64{}
	for _, item := range items {
		listed[item.Text]++
		dates[item.ID] = item.At
	}
	for text, d := range all.posts {
		c.Checked["activity"]++
		deleted := slices.ContainsFunc(all.deletions[d.item], func(deletion *deed) bool { return !deletion.refused && deletion.From < read.To })
		switch {
		case listed[text] > 1:
			c.violate("activity", read.From, "%s has %s twice", where, text)
		case listed[text] == 0 && !deleted && slices.Contains(kinds, d.Item.Kind) && c.spread(d, read.From):
			c.violate("activity", read.From, "%s lacks %s of %s, acknowledged at %s", where, asJSON(d.Item), d.by, stamp(d.To))
		case d.After != nil && dates[d.item] != 0 && max(dates[d.After.ID], dates[cmp.Or(d.Acked, d.After).ID]) >= dates[d.item]:
			c.violate("activity", read.From, "%s lists %s before %s, which its author posted earlier", where, d.item, d.After.ID)
		}
	}
}

// judgeTotals counts each subject's last vote. Any vote may be that, unless one that was sent after its ack has an ack too.
func (c *checker) judgeTotals(all deeds, e Export) {
	for _, item := range e.Items {
		votes, choices, story := all.votes[item.ID], map[string]map[int]bool{}, ""
		for _, v := range votes {
			story += fmt.Sprintf("\n        %s chose %d on %s, %s-%s, version %d, refused=%t", v.by.Name, v.Choice, relayName(v.by.lastRelay(v.From)), stamp(v.From), stamp(min(v.To, c.End)), v.Version, v.refused)
			if choices[v.by.Name] == nil {
				acked := slices.ContainsFunc(votes, func(w *deed) bool { return w.by.Name == v.by.Name && w.To != never })
				choices[v.by.Name] = map[bool]map[int]bool{false: {0: true}, true: {}}[acked]
			}
			if !v.refused && !slices.ContainsFunc(votes, func(w *deed) bool { return w.by.Name == v.by.Name && w.From > v.To && w.To != never }) {
				choices[v.by.Name][v.Choice] = true
			}
		}
		for i, total := range item.Votes {
			least, most := 0, 0
			for _, may := range choices {
				least, most = least+int(bit(may[i+1] && len(may) == 1, 0)), most+int(bit(may[i+1], 0))
			}
			c.Checked["totals"]++
			if total < least || total > most {
				c.violate("totals", e.From, "choice %d of %s has %d votes, not %d to %d%s", i+1, item.ID, total, least, most, story)
			}
		}
	}
}
