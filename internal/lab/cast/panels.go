package cast

import (
	"slices"
	"time"

	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

// seatPanels chooses the senders of the panels that are soon to begin.
func (s *stage) seatPanels(at time.Duration) {
	for m := s.meeting; len(m.Panelists) < len(m.Panels) && m.Panels[len(m.Panelists)].At-scenario.PanelLead <= at; {
		senders := []int{s.seated[s.speaker]}
		if panel := m.Panels[len(m.Panelists)]; panel.Layout == protocol.ScreenLayout {
			m.Panelists = append(m.Panelists, append(senders, s.shareScreen(panel)))
			continue
		}
		for _, seat := range s.random.Perm(len(s.seated)) {
			if seat != s.speaker && len(senders) < protocol.MaxShown {
				senders = append(senders, s.seated[seat])
			}
		}
		m.Panelists = append(m.Panelists, senders)
	}
}

// shareScreen adds a screen at the speaker's first relay. No other switch comes until it has given the floor back.
func (s *stage) shareScreen(panel scenario.Panel) int {
	speaker := s.seated[s.speaker]
	person := s.Senders[speaker].Person
	person.Founder, person.Joins, person.Leaves = false, panel.At-scenario.PanelLead, panel.Until+scenario.PanelLead
	screen := s.add(Sender{Person: person, Seat: len(s.seated), Screen: true})
	s.meeting.Switches = append(s.meeting.Switches, Switch{panel.At, screen, true}, Switch{panel.Until, speaker, true})
	return screen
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
