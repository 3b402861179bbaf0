package admin

import (
	"encoding/json"
	"net/http"
	"net/netip"
	"slices"

	"trunkline/internal/base/inspect"
	"trunkline/internal/congestion/sharedlink"
	"trunkline/internal/visits/netcheck"
	"trunkline/internal/visits/visitlog"
)

// Checks is what people have found who tested their connection.
type Checks struct {
	Coverage
	// Incomplete says that some results have not come, or had no room.
	Incomplete bool             `json:"incomplete"`
	Places     []netcheck.Place `json:"places"`
}

func (s *Service) getChecks(r *http.Request) any {
	in, err := s.ReadVisits(r.Context(), visitlog.Checks)
	if err != nil {
		return unavailable(err)
	}
	checks := Checks{Coverage: Coverage{s.Name, in.Unreached}, Incomplete: in.Short || in.Full}
	var results []netcheck.Result
	for _, record := range in.Checks() {
		var result netcheck.Result
		if json.Unmarshal(record, &result) != nil {
			checks.Incomplete = true
			continue
		}
		results = append(results, result)
	}
	checks.Places = netcheck.Summarize(results, s.officeFinder(s.status(r.Context(), aboutHealth).Offices))
	return checks
}

// officeFinder names a network by the cluster file, or by where an office's relays dial from.
func (s *Service) officeFinder(running []inspect.Office) func(netip.Prefix) string {
	listed, dialled := s.Cluster().Offices, map[netip.Prefix]string{}
	for _, office := range running {
		for _, relay := range office.Relays {
			if from, err := netip.ParseAddr(relay.Address); err == nil {
				dialled[sharedlink.KeyOf(from)] = office.Name
			}
		}
	}
	return func(network netip.Prefix) string {
		for _, office := range listed {
			if slices.ContainsFunc(office.Networks, network.Overlaps) {
				return office.Name
			}
		}
		return dialled[network]
	}
}

func (s *Service) eraseChecks(r *http.Request) any {
	return s.eraseVisits(r.Context(), visitlog.Checks)
}
