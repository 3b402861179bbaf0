package visitreport

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"trunkline/internal/visits/visitlog"
)

// mostNamed bounds the relays that a report names for one reason.
const mostNamed = 8

// backWithin is how long after a relay's failure its clients are in the records again.
const backWithin = time.Minute

func some(names []string) string {
	if len(names) > mostNamed {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:mostNamed], ", "), len(names)-mostNamed)
	}
	return strings.Join(names, ", ")
}

func (r *Report) within(periods []Period) (count int) {
	for _, p := range periods {
		if r.meets(p) {
			count++
		}
	}
	return count
}

// endsAll reports whether no relay has written soon after an outage. That is how a backup ends.
func (h *history) endsAll(o Outage) bool {
	return !slices.ContainsFunc(h.batches, func(b visitlog.Batch) bool { return b.At.After(o.At) && b.At.Sub(o.At) <= backWithin })
}

func (r *Report) addLacks(in Input, h *history) {
	r.Lacks = []string{}
	lack := func(is bool, format string, values ...any) {
		if is {
			r.Lacks = append(r.Lacks, fmt.Sprintf(format, values...))
		}
	}
	var outages []string
	for _, o := range r.Outages {
		outages = append(outages, fmt.Sprintf("%s at %s UTC (%s connected)", o.Relay, o.At.Format(time.TimeOnly), count(o.Connections)))
	}
	var stalls []string
	for _, b := range h.batches {
		if b.Stood > 0 && r.meets(Period{b.At.Add(-b.Span), b.At}) {
			stalls = append(stalls, fmt.Sprintf("%s (%s or more, before %s UTC)", b.Relay, span(b.Stood.Seconds()), b.At.Format(time.TimeOnly)))
		}
	}
	headless := 0
	for _, v := range h.visits {
		if v.headless {
			headless++
		}
	}
	blank := slices.ContainsFunc(r.Outages, h.endsAll)
	// The clients of one relay that is dead or alone move to the others.
	r.mayLackPeople = len(in.Unreached) > 1 || len(in.Older)+r.within(h.trimmed)+r.within(h.refused)+h.unreadable > 0 || in.Full || in.Short || blank
	lack(len(outages) > 0, "Records break off on %s. Those who did not come back count as leaving then. The freeze of that failure is not timed, and their own earlier troubles may be understated.", some(outages))
	lack(blank, "No relay has records of the time just after that. If the disks were restored from a backup, whoever came only then is missing.")
	lack(len(stalls) > 0, "A relay that stands still cannot time the freeze which that causes. It happened on %s.", some(stalls))
	lack(len(in.Unreached) > 0, "No answer came from %s. Visits there are missing unless they had been copied to other relays.", some(in.Unreached))
	lack(len(in.Older) > 0, "An older release, which keeps no records for reports, runs on %s. Visits there are missing.", some(in.Older))
	lack(headless > 0, "Visits that began on a relay which left no record of them: %s. Their time counts, but not their troubles there.", count(headless))
	lack(r.within(h.trimmed) > 0, "Visits that are left out because their first records have expired or been deleted: at least %s.", count(r.within(h.trimmed)))
	lack(in.Full || r.within(h.refused) > 0, "The relays had no room for some records, so visits may be missing or too long. Delete reports to make room.")
	lack(in.Short, "Some records had not reached the relay that made this report. Ask again.")
	lack(h.unreadable > 0, "Records that this release cannot read: %s.", count(h.unreadable))
}
