package visitreport

import (
	"bytes"
	"encoding/csv"
	"slices"
	"strconv"
	"strings"
	"time"

	"trunkline/internal/visits/stafflist"
)

// CSV has a row for each person, the worst off first, then for those who have watched only the replay, and a last one if some may be missing.
func (r *Report) CSV() []byte {
	sheet := bytes.NewBufferString("\ufeff") // or Excel would not read it as UTF-8
	w := csv.NewWriter(sheet)
	row := func(cells ...string) { _ = w.Write(cells) } // a Buffer takes all
	seconds := func(value float64) string { return strconv.FormatFloat(value, 'f', 1, 64) }
	row("participant", "name", "role", "region", "office", "joined_utc", "left_utc", "seconds", "visits",
		"frozen_s", "downgraded_s", "relays_lost", "bad_time", "main_reason", "complete", "address", "replay_utc")
	for _, p := range slices.Concat(r.People, r.programs) {
		reason := ""
		if len(p.Causes) > 0 {
			reason = string(p.Causes[0].Reason)
		}
		row(stafflist.Defuse(p.Participant), stafflist.Defuse(p.Name), string(p.Role), stafflist.Defuse(p.Region), stafflist.Defuse(p.Office),
			p.periods[0].From.Format(time.DateTime), p.periods[len(p.periods)-1].To.Format(time.DateTime), seconds(p.Seconds), strconv.Itoa(p.Visits),
			seconds(p.Frozen), seconds(p.Downgraded), strconv.Itoa(p.RelaysLost), strconv.FormatBool(p.Bad(p.Seconds)), reason, strconv.FormatBool(!p.Incomplete),
			stafflist.Defuse(r.addresses[p.Participant]), r.watchedAt(p.Participant))
	}
	for _, p := range r.latecomers {
		row(slices.Concat([]string{stafflist.Defuse(p.Participant), stafflist.Defuse(p.Name), "replay"}, make([]string, 11),
			[]string{"true", stafflist.Defuse(r.addresses[p.Participant]), r.watchedAt(p.Participant)})...)
	}
	if r.mayLackPeople {
		row(slices.Concat([]string{"", strings.Join(r.Lacks, " "), "missing"}, make([]string, 11), []string{"false", "", ""})...)
	}
	w.Flush()
	return sheet.Bytes()
}
