package main

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"
)

// Roll is all pages of the main meeting's attendees, each asked of any relay.
type Roll struct {
	Span
	Pages     [][]string
	Unreached []string
}

func (r *run) callRoll() {
	time.Sleep(500 * ms)
	roll, size := Roll{Span: Span{From: r.now()}}, 1+r.pick(9)
	for after := ""; after != "" || roll.Pages == nil; {
		var page struct {
			Attendees []Seat
			Unreached []string
			Next      string
		}
		if r.get(r.anyRelay(), fmt.Sprintf("/meetings/%s/attendees?limit=%d&after=%s", meeting, size, url.QueryEscape(after)), &page) != http.StatusOK {
			return
		}
		var named []string
		for _, a := range page.Attendees {
			named = append(named, a.Participant)
		}
		roll.Pages, roll.Unreached, after = append(roll.Pages, slices.Compact(named)), append(roll.Unreached, page.Unreached...), page.Next
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	roll.To = r.now()
	r.rec.Rolls = append(r.rec.Rolls, roll)
}

// checkRolls wants the pages in order, nobody on two, and everybody on one who stayed on a relay that answered.
func (c *checker) checkRolls() {
	for _, roll := range c.Rolls {
		all := slices.Concat(roll.Pages...)
		if !slices.IsSorted(all) || len(slices.Compact(slices.Clone(all))) < len(all) {
			c.violate("attendees", roll.From, "the pages overlap: %v", roll.Pages)
		}
		for _, p := range c.People {
			for _, k := range p.Conns {
				if p.Room != meeting || p.Guest || k.MediaUp == 0 || k.MediaUp > roll.From-second || k.To < roll.To+second || slices.Contains(roll.Unreached, relayName(k.Relay)) {
					continue
				}
				c.Checked["attendees"]++
				if !slices.Contains(all, p.Name) {
					c.violate("attendees", roll.From, "no page has %s, on %s: %v", p, relayName(k.Relay), roll.Pages)
				}
			}
		}
	}
}
