package facts

// Early releases made events by polling. Their stored outboxes, and the facts from an upgrade of them, still open.

// notePolled has a stay open no run, unless its relay is heard to have it still.
func (f *Fold) notePolled(meeting, key string) {
	s := *f.table.Spans[meeting][key]
	s.Polled = true
	if s.isOpen() {
		s.State, s.Until = dormant, max(s.From, f.table.Before)
	}
	f.put(meeting, key, &s)
}

// Import returns the table for a poller's outbox, whose last event has the date before. The receiver has had the starts
// in begun, and not their ends. Those go on for UnreachedFor, or as long as the facts say.
func Import(now, before Date, begun []Event) *Table {
	t := &Table{At: now, Before: before}
	for _, start := range begun {
		key := runKey(start.Source)
		t.set(start.Meeting, key, &span{State: running, Source: start.Source, From: before, Until: before, Due: now, StartID: start.ID, StartAt: before})
		t.set(start.Meeting, "imported "+key, &span{Source: start.Source, From: before, Until: before, Due: now.Add(UnreachedFor)})
	}
	return t
}
