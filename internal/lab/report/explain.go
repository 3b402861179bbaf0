package report

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Warning is one that a relay logged. It explains a run, and is no evidence for any promise.
type Warning struct {
	Seconds float64 `json:"seconds"` // from the start of the duration
	Text    string  `json:"text"`
}

// Withheld is the CPU that a hypervisor kept from a host while it had work to do, from the first join on.
type Withheld struct {
	CoreSeconds float64 `json:"core_seconds"`
	// WorstCores is the most in any half second, which ended at WorstAt.
	WorstCores float64 `json:"worst_cores"`
	WorstAt    string  `json:"worst_at,omitempty"`
}

const shownWarnings = 5

// explain tells what the hosts lacked, and what most relays warned of.
func (t table) explain(r *Report) {
	if len(r.Hosts) > 0 {
		worst := slices.MaxFunc(r.Hosts, func(a, b Host) int { return cmp.Compare(a.Withheld.CoreSeconds, b.Withheld.CoreSeconds) })
		if w := worst.Withheld; w.CoreSeconds > 0 {
			t.line("Withheld\t%.1f core-seconds from %s, and %.1f cores at %s", w.CoreSeconds, worst.Name, w.WorstCores, w.WorstAt)
		}
	}
	warned := map[string][]string{}
	for _, relay := range r.RelayDetail {
		for _, warning := range relay.Warnings {
			message, err := strconv.QuotedPrefix(warning.Text)
			if err != nil {
				message, _, _ = strings.Cut(warning.Text, " ")
			}
			warned[message] = slices.Compact(append(warned[message], relay.Name))
		}
	}
	messages := slices.SortedFunc(maps.Keys(warned), func(a, b string) int { return cmp.Or(len(warned[b])-len(warned[a]), cmp.Compare(a, b)) })
	for _, message := range messages[:min(len(messages), shownWarnings)] {
		t.line("Warning\t%s on %d of the relays, such as %s", message, len(warned[message]), warned[message][0])
	}
}
