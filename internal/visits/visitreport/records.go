package visitreport

import (
	"fmt"

	"trunkline/internal/visits"
	"trunkline/internal/visits/trouble"
	"trunkline/internal/visits/visitlog"
)

// Records makes what it can of the visits that ended with some connections. It leaves out those that went on, or were erased.
func Records(contents visitlog.Contents, debts []visitlog.Debt) (records []visits.Record) {
	latest := map[uint64]visitlog.Debt{}
	for _, d := range debts {
		if session := visitlog.SessionOf(d.Session); d.Incarnation >= latest[session].Incarnation {
			latest[session] = d
		}
	}
	for _, v := range fold(contents).visits {
		last := v.connections[len(v.connections)-1]
		debt, owed := latest[last.Session]
		if !owed || last.Incarnation > debt.Incarnation {
			continue
		}
		record := visits.Record{
			ID: fmt.Sprintf("%x", debt.Session), Meeting: debt.Meeting, Participant: last.Participant, Name: last.Name, Role: last.Role,
			Joined: v.From, Left: v.To, Seconds: v.seconds(), Spells: []visits.Spell{}, Incomplete: true,
		}
		var sum trouble.Sum
		for i, c := range v.connections {
			period := v.periodOf(i)
			record.AddStay(visits.Stay{Relay: c.relay, Office: c.Office, From: period.From, To: period.To, End: visits.Unreported})
			sum.Add(c.trouble)
		}
		record.Frozen, record.Downgraded = sum.Frozen, sum.Downgraded
		records = append(records, record)
	}
	return records
}
