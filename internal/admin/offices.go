package admin

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/signal/signalling"
)

func (s *Service) getOffices(r *http.Request) any {
	status := s.status(r.Context(), aboutHealth)
	return struct {
		Coverage
		Offices []inspect.Office `json:"offices"`
	}{status.Coverage, append([]inspect.Office{}, status.Offices...)}
}

func feeds(office inspect.Office) bool {
	return slices.ContainsFunc(office.Relays, func(relay inspect.OfficeRelay) bool { return relay.Parent != "" })
}

// ownOffices leaves out those with which this relay has only idle links, since every relay has such.
func (s *Service) ownOffices(ctx context.Context) []inspect.Office {
	return slices.DeleteFunc(s.Offices(ctx), func(office inspect.Office) bool { return office.Viewers == 0 && !feeds(office) })
}

func mergeOffices(listed []cluster.Office, answers []*answer) (offices []inspect.Office) {
	places := map[string]int{}
	for i, office := range listed {
		places[office.Name] = i
		offices = append(offices, inspect.Office{Name: office.Name, Region: office.Region, Meetings: []string{}, Relays: []inspect.OfficeRelay{}})
	}
	for _, a := range answers {
		for _, part := range a.Offices {
			if i, known := places[part.Name]; known {
				offices[i].Add(part)
			}
		}
	}
	return offices
}

func (s *Status) officeWarnings() (warnings []string) {
	for _, office := range s.Offices {
		if len(office.Relays) == 0 {
			warnings = append(warnings, fmt.Sprintf("office %s has no relay running", office.Name))
		} else if office.Shed > 0 {
			warnings = append(warnings, fmt.Sprintf("the line of office %s has no room for %d of its relay's streams", office.Name, office.Shed))
		}
	}
	return warnings
}

func (c collector) collectOffices(s scrape) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	layout := c.Cluster().Layout
	self, _ := layout.Find(cluster.IDOf(c.Name))
	for _, office := range c.Offices(ctx) {
		if office.Region == layout.Regions[self.Region].Name || feeds(office) {
			s.gauge("office_relays", "An office's relays that have a link with this one.", float64(len(office.Relays)), "office", office.Name)
		}
		if office.Viewers > 0 || feeds(office) {
			s.gauge("office_viewers", "This relay's attendees whose media comes from an office's relay.", float64(office.Viewers), "office", office.Name)
		}
		if feeds(office) {
			s.gauge("office_sent_bytes_per_second", "What crosses an office's line for its relays.", float64(office.Rate)/8, "office", office.Name)
			s.gauge("office_saved_bytes_per_second", "How much more those send to their viewers.", float64(office.Saved)/8, "office", office.Name)
			s.gauge("office_shed_streams", "Streams that they want, and that have no room on the line.", float64(office.Shed), "office", office.Name)
		}
	}
}

// listed returns this relay's part of a page of attendees.
func (s *Service) listed(q question) []signalling.Attendee {
	match := func(participant string) bool {
		return participant > q.After && strings.HasPrefix(participant, q.Participant)
	}
	if q.Behind == "" {
		return s.Signalling.Attendees(q.Meeting, match, q.Limit)
	}
	line, _ := netip.ParsePrefix(q.Behind) // or it names an office
	elsewhere := func(a signalling.Attendee) bool { return a.Office != q.Behind && !line.Contains(a.Address) }
	behind := map[string]bool{}
	for _, a := range slices.DeleteFunc(s.Signalling.Attendees(q.Meeting, match, math.MaxInt), elsewhere) {
		behind[a.Participant] = true
	}
	return slices.DeleteFunc(s.Signalling.Attendees(q.Meeting, func(participant string) bool { return behind[participant] }, q.Limit), elsewhere)
}
