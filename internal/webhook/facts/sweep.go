package facts

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"time"

	"trunkline/protocol"
)

type entry struct {
	key string
	*span
}

// dueEvent is an event with the date by which it is put in order.
type dueEvent struct {
	Event
	due Date
}

// chain is spans of one source or meeting that have no gap between them. It is or will be one run.
type chain struct {
	from, until, due Date
	source           *Source
	incarnation      uint32
	opener           string // names its first stay
	run              *span  // nil until it has started
	stays            []entry
	sources          []*chain // of a meeting
	latest           Date     // of the events that this sweep has made for it
}

func runKey(source *Source) string {
	if source == nil {
		return "run"
	}
	return fmt.Sprint("run ", source.ID)
}

func chainOf(e entry) *chain {
	c := &chain{from: e.From, until: e.Until, due: e.due(), source: e.Source, incarnation: e.Incarnation}
	if e.State == running {
		c.run = e.span
	} else {
		c.opener, c.stays = fmt.Sprint(e.key, " ", e.Round), []entry{e}
	}
	return c
}

// link joins the chains that meet. The one that is running comes first, and then the rest by date.
func link(parts []*chain) (chains []*chain) {
	slices.SortFunc(parts, func(a, b *chain) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.opener, b.opener)) })
	for _, part := range parts {
		if len(chains) == 0 || part.from > chains[len(chains)-1].due {
			chains = append(chains, part)
			continue
		}
		c := chains[len(chains)-1]
		if len(c.stays) == 0 {
			c.source = part.source // a run has only its id
		}
		c.until, c.due, c.incarnation = max(c.until, part.until), max(c.due, part.due), max(c.incarnation, part.incarnation)
		c.run, c.stays, c.sources = cmp.Or(c.run, part.run), append(c.stays, part.stays...), append(c.sources, part.sources...)
	}
	if i := slices.IndexFunc(chains, func(c *chain) bool { return c.run != nil }); i > 0 {
		chains = slices.Concat(chains[i:i+1], chains[:i], chains[i+1:])
	}
	return chains
}

// sweep makes a meeting's events. A run that is earlier than the running one waits for its end, so that the events alternate.
func (f *Fold) sweep(meeting string) {
	bySource := map[protocol.SourceID][]entry{}
	for key, s := range f.table.Spans[meeting] {
		bySource[s.sourceID()] = append(bySource[s.sourceID()], entry{key, s})
	}
	parts := partsOf(bySource[0])
	for _, id := range slices.Sorted(maps.Keys(bySource)) {
		if id == 0 {
			continue
		}
		f.supersede(meeting, bySource[id])
		for _, c := range link(partsOf(bySource[id])) {
			if !f.dropIfReported(meeting, c, bySource[id]) {
				parts = append(parts, &chain{from: c.from, until: c.until, due: c.due, opener: c.opener, sources: []*chain{c}})
			}
		}
	}
	var order Date
	for _, c := range link(parts) {
		if f.dropIfReported(meeting, c, bySource[0]) {
			continue
		}
		if !f.start(meeting, c, 0, &order) {
			return
		}
		f.sweepSources(meeting, c, &order)
		if !f.end(meeting, c, &order) {
			return
		}
	}
}

func partsOf(entries []entry) (parts []*chain) {
	for _, e := range entries {
		if e.isStay() || e.State == running {
			parts = append(parts, chainOf(e))
		}
	}
	return parts
}

// supersede closes a source's stays where a later incarnation begins. Their relay may not have heard of that.
func (f *Fold) supersede(meeting string, entries []entry) {
	slices.SortFunc(entries, func(a, b entry) int {
		return cmp.Or(cmp.Compare(b.Incarnation, a.Incarnation), cmp.Compare(a.key, b.key))
	})
	for i := range entries {
		for _, later := range entries[:i] {
			s := *entries[i].span
			if at := max(s.From, later.From); s.isStay() && later.isStay() && later.Incarnation > s.Incarnation && at <= later.due() && at < s.due() {
				s.State, s.Until, s.Due = staying, at, at
				entries[i].span = &s
				f.put(meeting, entries[i].key, &s)
			}
		}
	}
}

// dropIfReported drops late stays that add nothing to a run which has ended.
func (f *Fold) dropIfReported(meeting string, c *chain, entries []entry) bool {
	over := c.due != never
	reported := over && slices.ContainsFunc(c.stays, func(stay entry) bool { return stay.Polled })
	reported = reported || slices.ContainsFunc(entries, func(run entry) bool {
		meets := run.State == past && c.from <= run.Due && run.From <= c.due
		return meets && (run.Incarnation > c.incarnation || over && run.Incarnation == c.incarnation)
	})
	if c.run != nil || len(c.sources) > 0 || !reported {
		return false
	}
	for _, stay := range c.stays {
		f.retire(meeting, stay)
	}
	return true
}

func (f *Fold) retire(meeting string, stay entry) {
	if stay.State != presumed {
		f.put(meeting, stay.key, nil)
		return
	}
	asleep := *stay.span
	asleep.State = dormant
	f.put(meeting, stay.key, &asleep)
}

func (f *Fold) sweepSources(meeting string, of *chain, order *Date) {
	began, orders, waits := *order, map[protocol.SourceID]Date{}, map[protocol.SourceID]bool{}
	for _, running := range []bool{true, false} {
		for _, c := range of.sources {
			id := c.source.ID
			if running != (c.run != nil) || waits[id] {
				continue
			}
			own := max(began, orders[id])
			waits[id] = !f.start(meeting, c, of.run.StartAt, &own) || !f.end(meeting, c, &own)
			orders[id], *order, of.latest = own, max(*order, own), max(of.latest, c.latest)
		}
	}
}

// start reports whether a chain is running. One that is over waits for the horizon, since it may yet prove part of another.
// One that is open waits only for a stay that began before it.
func (f *Fold) start(meeting string, c *chain, earliest Date, order *Date) bool {
	switch open := c.due == never; {
	case c.run != nil:
	case open && c.from > f.horizon.Events:
		f.table.unsettled[meeting], f.awaits = true, max(f.awaits, c.from)
	case open || c.due <= f.horizon.Events:
		at := max(c.from, earliest)
		id := f.emit(meeting, c, MeetingStarted, SourceStarted, c.opener, at, c.from, order)
		c.run = &span{State: running, StartID: id[len(id)-20:], StartAt: at, Step: f.step}
		if c.source != nil {
			c.run.Source = &Source{ID: c.source.ID}
		}
	}
	return c.run != nil
}

// end has a run take in its stays that are over, and reports whether it has ended.
func (f *Fold) end(meeting string, c *chain, order *Date) bool {
	run := *c.run
	run.From, run.Incarnation = c.from, c.incarnation
	if c.source == nil {
		run.Latest = max(run.Latest, c.latest)
	}
	takeIn := func(from, until, due Date) (over bool) {
		if from <= f.horizon.Events {
			run.Due = max(run.Due, from) // so that no late fact parts them again
		}
		if due <= f.horizon.Events {
			run.Until, run.Due = max(run.Until, until), max(run.Due, due)
		}
		return due <= f.horizon.Events
	}
	for _, source := range c.sources {
		takeIn(source.from, source.until, source.due)
	}
	goesOn := slices.ContainsFunc(c.sources, func(source *chain) bool { return source.due > f.horizon.Events })
	for _, stay := range c.stays {
		if takeIn(stay.From, stay.Until, stay.due()) {
			f.retire(meeting, stay)
		} else {
			goesOn = true
		}
	}
	if goesOn {
		f.put(meeting, runKey(c.source), &run)
		return false
	}
	f.emit(meeting, c, MeetingEnded, SourceEnded, run.StartID, max(run.Until, run.StartAt, run.Latest), c.due, order)
	f.events[len(f.events)-1].Presumed = f.mayGoOn(meeting, c)
	f.put(meeting, runKey(c.source), nil)
	f.put(meeting, run.StartID, &span{State: past, Source: run.Source, Incarnation: run.Incarnation, From: run.From, Due: run.Due})
	return true
}

// mayGoOn reports whether a relay that is still silent last had what a chain is of.
func (f *Fold) mayGoOn(meeting string, c *chain) bool {
	for _, s := range f.table.Spans[meeting] {
		same := c.source == nil || s.Source != nil && s.Source.ID == c.source.ID && s.Incarnation >= c.incarnation
		if same && (s.State == presumed || s.State == dormant) {
			return true
		}
	}
	return false
}

// emit adds an event of the meeting or of a source, no earlier in the order than the last, and returns its id.
func (f *Fold) emit(meeting string, c *chain, ofMeeting, ofSource, cause string, at, due Date, order *Date) string {
	event := Event{Type: ofMeeting, Time: time.UnixMilli(int64(at)).UTC(), Meeting: meeting, Source: c.source}
	if c.source != nil {
		event.Type = ofSource
	}
	event.ID = fmt.Sprintf("evt_%.16x", sha256.Sum256([]byte(event.Type+" "+cause)))
	*order, c.latest = max(*order, due), max(c.latest, at)
	f.events = append(f.events, dueEvent{event, *order})
	return event.ID
}
