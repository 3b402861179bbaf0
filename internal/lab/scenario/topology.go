package scenario

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Relay is one relay of a scenario.
type Relay struct {
	Name   string
	Region int
	Zone   string // empty in a scenario with none
	Added  bool   // by an event, and down until then
}

// Relays returns every relay, region by region. The lab numbers relays by their place in it.
func (s *Scenario) Relays() []Relay {
	var relays []Relay
	for index, region := range s.Regions {
		for i := range region.Relays + s.Added[index] {
			relays = append(relays, Relay{Name: relayName(region.Name, i+1), Region: index, Zone: s.zone(i), Added: i >= region.Relays})
		}
	}
	return relays
}

// zone is that of a region's relay, counted from zero.
func (s *Scenario) zone(rank int) string {
	if s.Zones == 0 {
		return ""
	}
	return string(rune('a' + rank%s.Zones))
}

func relayName(region string, number int) string { return fmt.Sprintf("%s-%d", region, number) }

// TrunkBetween returns the index of the trunk that joins two regions, or -1.
func (s *Scenario) TrunkBetween(a, b int) int {
	return slices.IndexFunc(s.Trunks, func(t Trunk) bool { return t.Between == [2]int{a, b} || t.Between == [2]int{b, a} })
}

// NoPath is the delay between regions that no trunks connect. Sums of it do not overflow.
const NoPath = time.Duration(math.MaxInt64 / 4)

// LeastDelays returns the least one-way delay over trunks between every two regions, before any event.
func (s *Scenario) LeastDelays() [][]time.Duration {
	delays := make([][]time.Duration, len(s.Regions))
	for from := range delays {
		delays[from] = slices.Repeat([]time.Duration{NoPath}, len(s.Regions))
		delays[from][from] = 0
	}
	for _, trunk := range s.Trunks {
		a, b := trunk.Between[0], trunk.Between[1]
		delays[a][b], delays[b][a] = trunk.Shape.Delay, trunk.Shape.Delay
	}
	for via := range delays {
		for from := range delays {
			for to := range delays {
				delays[from][to] = min(delays[from][to], delays[from][via]+delays[via][to])
			}
		}
	}
	return delays
}

// ScaleAudience keeps this share of the attendees and changes nothing else. A region or office that had
// attendees in a meeting keeps at least one, so the same trunks and lines are used.
func (s *Scenario) ScaleAudience(share float64) {
	scaled := func(counts []int) []int {
		counts = slices.Clone(counts)
		for place, count := range counts {
			if count > 0 {
				counts[place] = max(1, int(math.Round(float64(count)*share)))
			}
		}
		return counts
	}
	for i := range s.Meetings {
		meeting := &s.Meetings[i]
		meeting.Attendees, meeting.InOffices = scaled(meeting.Attendees), scaled(meeting.InOffices)
	}
}

// Audience returns a meeting's attendees by region, those in offices included.
func (s *Scenario) Audience(meeting *Meeting) []int {
	counts := slices.Clone(meeting.Attendees)
	for office, count := range meeting.InOffices {
		counts[s.Offices[office].Region] += count
	}
	return counts
}

// JoinOver is when the last first join is due.
func (s *Scenario) JoinOver() (longest time.Duration) {
	for _, meeting := range s.Meetings {
		longest = max(longest, meeting.JoinOver)
	}
	return longest
}

// Headcount returns the attendees and senders of all meetings, not counting turnover.
func (s *Scenario) Headcount() (attendees, senders int) {
	for _, meeting := range s.Meetings {
		for region, count := range s.Audience(&meeting) {
			attendees += count
			senders += meeting.Senders[region]
		}
	}
	return attendees, senders
}
