package main

import (
	"fmt"
	"slices"
)

// membersAt are the relays that have joined by an instant, and have not gone for good.
func (c *checker) membersAt(at T) (members []int) {
	for relay := range c.Regions * perRegion {
		member := !c.Joins || relay%perRegion < firstRelays
		for _, f := range c.Faults {
			if f.To <= at && f.hits(relay) && (f.ForGood || f.Kind == "join") {
				member = !f.ForGood
			}
		}
		if member {
			members = append(members, relay)
		}
	}
	return members
}

func (c *checker) absentAt(at T) []bool {
	absent := slices.Repeat([]bool{true}, c.Regions*perRegion)
	for _, relay := range c.membersAt(at) {
		absent[relay] = false
	}
	return absent
}

// fault says what is wrong with a roster, beside the first of the same round.
func (r Roster) fault(first Roster, members []int) string {
	var active []int
	voters := 0
	for _, m := range r.Members {
		voters += int(bit(m.Voter, 0))
		if m.Stage == "active" {
			active = append(active, relayNumber(m.Name))
		} else if m.Stage != "left" || m.Voter {
			return fmt.Sprintf("has %+v", m)
		}
	}
	slices.Sort(active)
	switch {
	case !slices.Equal(active, members):
		return fmt.Sprintf("has %s, not %s", names(active), names(members))
	case voters < min(3, len(members)) || voters > 5:
		return fmt.Sprint("has ", voters, " voters")
	case !slices.Equal(r.Members, first.Members):
		return fmt.Sprintf("has %v, and %s has %v", r.Members, relayName(first.Relay), first.Members)
	}
	return ""
}

// checkMembers wants every relay to name the same members and voters, and those that run.
func (c *checker) checkMembers() {
	var first Roster
	for _, r := range c.Rosters {
		if r.At != first.At {
			first = r
		}
		c.Checked["members"]++
		if fault := r.fault(first, c.membersAt(r.At)); fault != "" {
			c.violate("members", r.At, "the roster of %s %s", relayName(r.Relay), fault)
		}
	}
}
