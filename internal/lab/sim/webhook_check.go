package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"trunkline/internal/backbone/cascade"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/faults"
	"trunkline/internal/lab/receiver"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webhook/facts"
	"trunkline/protocol"
)

const (
	// reportLimit is how long after the last fault all events may take: the longest wait for a silent relay, and then for a retry.
	reportLimit = 70 * time.Second
	// dateNoise is how far an event's date may be from what happened.
	dateNoise = 500 * time.Millisecond
	// Facts are on their relay's disk within savedWithin, and on another within copiedWithin.
	savedWithin  = 3 * (leastSync + syncSpread)
	copiedWithin = time.Second
)

// see notes what a client is told is going on.
func (a *application) see(meeting string, m *protocol.Message) {
	for _, source := range m.Sources {
		a.seen[receiver.Subject{Meeting: meeting}], a.seen[receiver.Subject{Meeting: meeting, Source: source.ID}] = true, true
	}
}

// watchStays marks the stays of which the reporter cannot know, for as long as another could be taken for their sequel.
func (a *application) watchStays() {
	for _, s := range a.stays {
		home := s.process.host
		if s.until != 0 && a.now.Sub(s.until) > facts.UnreachedFor {
			continue
		}
		s.doubtful = s.doubtful || home.process != s.process || !home.running() || slices.ContainsFunc(a.hosts, func(h *host) bool {
			return h.running() && h.process.webhooks.Reports() && !h.process.cascade.Mesh.Reachable(h.process.cascade.Mesh.Relay(home.ID))
		})
	}
	a.after(lookEvery, a.watchStays)
}

// died takes the end of a process.
func (a *application) died(p *process) {
	disk := &p.host.webhookDisk
	disk.lastTurn = p.ranAt.Add(-p.offset)
	for _, s := range a.stays {
		s.lost = s.lost || s.process == p && disk.lastTurn.Sub(s.from) < savedWithin
	}
}

// loseDisk excuses what no other relay can have had yet.
func (a *application) loseDisk(h *host) {
	h.webhookDisk.outbox, h.webhookDisk.streams = nil, nil
	for _, s := range a.stays {
		s.lost = s.lost || s.process.host == h && (h.webhookDisk.lastTurn.Sub(s.from) < copiedWithin || a.wasCutAfter(s.from))
	}
}

func (a *application) wasCutAfter(at mono.Time) bool {
	return slices.ContainsFunc(a.timeline.Events, func(e audit.Event) bool {
		return e.Kind != scenario.Crash && e.Kind != scenario.Add && (e.End == 0 || e.End.Add(copiedWithin) > at)
	})
}

// finish ends every fault, waits for the events, and checks them.
func (a *application) finish() {
	a.inForce = nil
	a.network.set(faults.Conditions(a.scenario, nil))
	for _, h := range a.lasting() {
		h.start()
		if h.process.pauses > 0 {
			h.process.pauses = 0
			h.process.wakeSoon()
		}
	}
	a.await(reportLimit, time.Second, func() bool { return len(a.shortfalls()) == 0 })
	a.runUntil(a.now.Add(facts.EmptyFor)) // for any event too many
	a.result.Promises[Reported].Checked += int64(len(a.seen) + len(a.stays))
	for _, breach := range slices.Concat(a.Breaches, a.shortfalls(), a.excesses()) {
		a.violate(Reported, "%s", breach)
	}
}

func sorted[V any](bySubject map[receiver.Subject]V) []receiver.Subject {
	return slices.SortedFunc(maps.Keys(bySubject), func(a, b receiver.Subject) int {
		return cmp.Or(cmp.Compare(a.Meeting, b.Meeting), cmp.Compare(a.Source, b.Source))
	})
}

// runAt is the index of a subject's run that has an instant, or -1.
func (a *application) runAt(subject receiver.Subject, at mono.Time) int {
	return slices.IndexFunc(a.Runs[subject], func(run receiver.Run) bool {
		return instantOf(run.From).Add(-dateNoise) <= at && at <= instantOf(run.Until).Add(dateNoise)
	})
}

// shortfalls lists the events that have yet to come, and the facts that have yet to go.
func (a *application) shortfalls() (lacks []string) {
	for _, subject := range sorted(a.seen) {
		if a.Runs[subject] == nil {
			lacks = append(lacks, fmt.Sprint("clients saw ", subject, ", which has had no event"))
		}
	}
	for _, s := range a.stays {
		if a.Runs[s.Subject] == nil && !s.lost || !s.doubtful && a.runAt(s.Subject, s.from) < 0 {
			lacks = append(lacks, fmt.Sprint(s.Subject, " was on ", s.process.host.Name, " at ", a.stamp(s.from), ", and no event says so"))
		}
	}
	for _, subject := range sorted(a.Runs) {
		if a.Running(subject) != nil {
			lacks = append(lacks, fmt.Sprint(subject, " has not ended"))
		}
	}
	for _, h := range a.lasting() {
		if held := h.process.webhooks.Streams.Size(); held > 0 {
			lacks = append(lacks, fmt.Sprint(h.Name, " still holds ", held, " bytes of facts"))
		}
	}
	return lacks
}

// excesses lists the sources that have been reported twice, and the meetings that have been taken for one.
func (a *application) excesses() (wrongs []string) {
	for _, subject := range sorted(a.Runs) {
		if runs := len(a.Runs[subject]); subject.Source != 0 && runs > 1 {
			wrongs = append(wrongs, fmt.Sprint(subject, " has started ", runs, " times"))
		}
	}
	// A room is surely empty from emptyAt, and last had a visitor at lastAt.
	emptyAt, lastAt := map[string]mono.Time{}, map[string]mono.Time{}
	for _, s := range a.stays {
		room := receiver.Subject{Meeting: s.Meeting}
		if run := a.runAt(room, s.from); run >= 0 && s.from > emptyAt[s.Meeting] && lastAt[s.Meeting] != 0 && run == a.runAt(room, lastAt[s.Meeting]) {
			wrongs = append(wrongs, fmt.Sprint(s.Meeting, " was empty before ", a.stamp(s.from), ", and no event says so"))
		}
		holds := facts.EmptyFor
		if s.doubtful {
			holds = 2 * facts.UnreachedFor
		} else if s.moves {
			holds += cascade.ResumeWithin
		}
		emptyAt[s.Meeting], lastAt[s.Meeting] = max(emptyAt[s.Meeting], cmp.Or(s.until, a.now).Add(holds+dateNoise)), s.from
	}
	return wrongs
}
