package cast

import (
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/scenario"
	"trunkline/protocol"
)

// Office is a shared line, and what its attendees want of it, over all meetings.
type Office struct {
	*scenario.Office
	Number      int
	Relay       int        // on whose host all its attendees run
	Asked, Base units.Rate // at the layers asked for, and at the base layers
	thinnest    units.Rate // that an event leaves its line; zero for no limit
}

func (c *Cast) addOffices() {
	s := c.Scenario
	for number := range s.Offices {
		stated := &s.Offices[number]
		office := Office{Office: stated, Number: number, Relay: s.RelayNear(number), thinnest: stated.Line.Capacity}
		for _, event := range s.Events {
			if rate := event.Set.Capacity; event.Kind == scenario.SetLine && event.Office == number && rate != nil && *rate != 0 && (office.thinnest == 0 || *rate < office.thinnest) {
				office.thinnest = *rate
			}
		}
		c.Offices = append(c.Offices, office)
	}
}

// groupOffices gives those in offices their groups, once it is known what they all ask for.
func (c *Cast) groupOffices() {
	for _, a := range c.Attendees {
		if meeting := &c.Meetings[a.Meeting]; a.Office != nil && a.Founder {
			a.Office.Asked += meeting.rate(a.View, a.View.Stage, a.View.TileLayer)
			a.Office.Base += meeting.rate(a.View, protocol.Low, protocol.Low)
		}
	}
	for i := range c.Attendees {
		if a := &c.Attendees[i]; a.Office != nil {
			group, office := c.Groups[a.Group], a.Office
			a.Group = c.indexOf(Group{
				Name:        group.Name + "@" + office.Family,
				Roomy:       group.Roomy && (office.Relays > 0 || fits(office.Asked, office.thinnest)),
				CarriesBase: group.CarriesBase && (office.Relays > 0 || fits(office.Base, office.thinnest)),
			})
		}
	}
}

// Delay is the least one-way delay from an attendee's region to it.
func (a *Attendee) Delay() time.Duration {
	if a.Office == nil {
		return a.View.Access.Delay
	}
	return a.View.Access.Delay + a.Office.Line.Delay
}
