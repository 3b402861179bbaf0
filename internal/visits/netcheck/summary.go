package netcheck

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"text/tabwriter"
)

// mostNamed bounds the people whom a Place lists.
const mostNamed = 20

// Place is an office, an address that several people share, or the rest of a region.
type Place struct {
	Name   string      `json:"name"`
	People int         `json:"people"`
	Ways   map[Way]int `json:"ways"`
	// Slow counts those with less than FullRate.
	Slow       int   `json:"slow"`
	MedianRate int64 `json:"median_rate_bps"`
	// Troubled has the first of those who cannot watch, or are slow.
	Troubled []Result `json:"troubled"`
}

// Summarize counts each person's latest result on each network. officeOf gives "" for a network that is no office's. The worst place is first.
func Summarize(results []Result, officeOf func(netip.Prefix) string) []Place {
	type visit struct {
		participant string
		network     netip.Prefix
	}
	latest, sharing := map[visit]Result{}, map[netip.Prefix]int{}
	for _, r := range results {
		earlier, again := latest[visit{r.Participant, r.Network}]
		if !again {
			sharing[r.Network]++
		}
		if !r.At.Before(earlier.At) {
			latest[visit{r.Participant, r.Network}] = r
		}
	}
	byPlace := map[string][]Result{}
	for _, r := range latest {
		name := "others in " + r.Region
		if office := officeOf(r.Network); office != "" {
			name = "office " + office
		} else if sharing[r.Network] > 1 {
			name = strings.TrimSuffix(r.Network.String(), "/32")
		}
		byPlace[name] = append(byPlace[name], r)
	}
	places := []Place{}
	for _, name := range slices.Sorted(maps.Keys(byPlace)) {
		places = append(places, sum(name, byPlace[name]))
	}
	slices.SortStableFunc(places, func(a, b Place) int {
		return cmp.Or(b.Ways[None]-a.Ways[None], b.Slow-a.Slow, b.People-a.People)
	})
	return places
}

func sum(name string, results []Result) Place {
	place := Place{Name: name, People: len(results), Ways: map[Way]int{}, Troubled: []Result{}}
	for _, way := range ways {
		place.Ways[way] = 0
	}
	slices.SortFunc(results, func(a, b Result) int {
		return cmp.Or(cmp.Compare(a.Rate, b.Rate), cmp.Compare(a.Participant, b.Participant))
	})
	var rates []int64
	var blocked, slow []Result
	for _, r := range results {
		place.Ways[r.Way]++
		if r.Rate > 0 {
			rates = append(rates, r.Rate)
		}
		if r.Way == None {
			blocked = append(blocked, r)
		} else if r.slow() {
			slow = append(slow, r)
		}
	}
	if len(rates) > 0 {
		place.MedianRate = rates[(len(rates)-1)/2]
	}
	place.Slow = len(slow)
	place.Troubled = append(place.Troubled, slices.Concat(blocked, slow)[:min(mostNamed, len(blocked)+len(slow))]...)
	return place
}

// Table has a row for each place, and then names the troubled.
func Table(places []Place) string {
	if len(places) == 0 {
		return "Nobody has tested their connection.\n"
	}
	var text, troubled strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "PLACE\tPEOPLE\tUDP\tTCP\tTLS\tONLY HTTPS\tBLOCKED\tSLOW\tMEDIAN MBPS")
	for _, p := range places {
		_, _ = fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%.1f\n",
			p.Name, p.People, p.Ways[UDP], p.Ways[TCP], p.Ways[TLS], p.Ways[HTTPS], p.Ways[None], p.Slow, float64(p.MedianRate)/1e6)
		for _, r := range p.Troubled {
			trouble := fmt.Sprintf("has %.1f Mbps", float64(r.Rate)/1e6)
			if r.Way == None {
				trouble = "cannot watch"
			}
			fmt.Fprintf(&troubled, "\n%s: %q %s.", p.Name, cmp.Or(r.Name, r.Participant), trouble)
		}
	}
	_ = table.Flush() // a strings.Builder never fails
	if troubled.Len() > 0 {
		text.WriteString(troubled.String() + "\n")
	}
	return text.String()
}
