package cast

import (
	"slices"
	"time"

	"trunkline/protocol"
)

// panelLead is how long before a panel its senders are settled.
const panelLead = 3 * time.Second

// seatPanels chooses the senders of the panels that are soon to begin.
func (s *stage) seatPanels(at time.Duration) {
	for m := s.meeting; len(m.Panelists) < len(m.Panels) && m.Panels[len(m.Panelists)].At-panelLead <= at; {
		senders := []int{s.seated[s.speaker]}
		for _, seat := range s.random.Perm(len(s.seated)) {
			if seat != s.speaker && len(senders) < protocol.MaxShown {
				senders = append(senders, s.seated[seat])
			}
		}
		m.Panelists = append(m.Panelists, senders)
	}
}

// panelsNear gives the senders of those that are on at a time, or nearly.
func (s *stage) panelsNear(at time.Duration) (near [][]int) {
	for i, senders := range s.meeting.Panelists {
		if at < s.meeting.Panels[i].Until+time.Second {
			near = append(near, senders)
		}
	}
	return near
}

func (s *stage) staysOnAir(seat int, at time.Duration) bool {
	return !slices.ContainsFunc(s.panelsNear(at), func(senders []int) bool { return !slices.Contains(senders, s.seated[seat]) })
}

func (s *stage) inPanel(seat int, at time.Duration) bool {
	return slices.Contains(slices.Concat(s.panelsNear(at)...), s.seated[seat])
}
