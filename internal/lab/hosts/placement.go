package hosts

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"

	"trunkline/internal/lab/scenario"
)

// What an idle relay and a sender cost their host, in attendees.
const relayWeight, senderWeight = 15, 4

// Placement says which host runs each relay, and with it the clients that first knock there. The
// zero value has one host.
type Placement struct {
	Self  int
	Homes []int // by relay
}

// Of returns a relay's host.
func (p Placement) Of(relay int) int {
	if p.Homes == nil {
		return 0
	}
	return p.Homes[relay]
}

// Here reports whether a relay is this host's.
func (p Placement) Here(relay int) bool { return p.Of(relay) == p.Self }

// Packed reports whether this host has so many relays that they are most of its work.
func (p Placement) Packed(s *scenario.Scenario) bool {
	const relaysPerCore = 8
	here := 0
	for index, relay := range s.Relays() {
		if p.Here(index) && !relay.Added {
			here++
		}
	}
	return here > relaysPerCore*runtime.NumCPU()
}

// Attendees is how many this host has, if each region's are spread evenly over its relays.
func (p Placement) Attendees(s *scenario.Scenario) (attendees int) {
	here := make([]int, len(s.Regions))
	for index, relay := range s.Relays() {
		if p.Here(index) && !relay.Added {
			here[relay.Region]++
		}
	}
	for region, count := range attendeesByRegion(s) {
		attendees += count * here[region] / s.Regions[region].Relays
	}
	return attendees
}

func attendeesByRegion(s *scenario.Scenario) []int {
	counts := make([]int, len(s.Regions))
	for _, meeting := range s.Meetings {
		for region, count := range s.Audience(&meeting) {
			counts[region] += count
		}
	}
	return counts
}

// Place evens out the load of count hosts, and splits no more regions than it must. With more hosts
// than regions the first gets no relay, since it audits every link.
func Place(s *scenario.Scenario, self, count int) (Placement, error) {
	if most := len(s.Relays()) + 1; count > most {
		return Placement{}, fmt.Errorf("%d hosts are too many: this scenario has work for %d at most", count, most)
	}
	loads := attendeesByRegion(s)
	for region := range loads {
		loads[region] += relayWeight * s.Regions[region].Relays
	}
	for _, meeting := range s.Meetings {
		for region, senders := range meeting.Senders {
			loads[region] += senderWeight * senders
		}
	}
	if count <= len(s.Regions) {
		return Placement{self, packRegions(s, loads, count)}, nil
	}
	return Placement{self, splitRegions(s, loads, count-1)}, nil
}

// packRegions gives each region, the largest first, to the host that has least.
func packRegions(s *scenario.Scenario, loads []int, count int) (homes []int) {
	order := make([]int, len(loads))
	for region := range order {
		order[region] = region
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(loads[b], loads[a]) })
	hostOf, totals := make([]int, len(loads)), make([]int, count)
	for _, region := range order {
		hostOf[region] = slices.Index(totals, slices.Min(totals))
		totals[hostOf[region]] += loads[region]
	}
	for _, relay := range s.Relays() {
		homes = append(homes, hostOf[relay.Region])
	}
	return homes
}

// splitRegions gives each region a host, and each further one to the region whose hosts have most.
func splitRegions(s *scenario.Scenario, loads []int, count int) (homes []int) {
	shares := slices.Repeat([]int{1}, len(loads))
	for range count - len(loads) {
		neediest := -1
		for region, load := range loads {
			if shares[region] < s.Regions[region].Relays && (neediest < 0 || load*shares[neediest] > loads[neediest]*shares[region]) {
				neediest = region
			}
		}
		shares[neediest]++
	}
	first := 1
	for region, share := range shares {
		relays := s.Regions[region].Relays
		for rank := range relays + s.Added[region] {
			homes = append(homes, first+rank%relays*share/relays)
		}
		first += share
	}
	return homes
}
