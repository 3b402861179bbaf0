package facts

import (
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"trunkline/internal/backbone/cascade"
	"trunkline/internal/base/cluster"
	"trunkline/internal/store/stream"
)

// Fold is one change to a Table. Read comes first, and Finish last.
type Fold struct {
	table   *Table
	change  Table
	now     Date
	step    uint64
	events  []dueEvent
	horizon Horizon
	awaits  Date // see Result
}

// Standing is what the reporter knows of a relay.
type Standing struct {
	// Listed says that it is in the cluster file.
	Listed bool
	// All its facts up to Known have been read. It then ran as Boot, which started at BootAt. Known is zero if it has not been heard.
	Known, BootAt Date
	Boot          uint64
	// Unready is how long after BootAt it had yet to admit clients, by then.
	Unready time.Duration
	// Heard says that this was learnt just now.
	Heard bool
	// LastAt is when it was last in touch, or when the reporter began, if that is later.
	LastAt Date
	// Away says that it is out of reach. LostAt is when the last relay that remembers it lost it, or zero.
	Away   bool
	LostAt Date
}

// Horizon is the dates up to which the relays have been heard.
type Horizon struct {
	// Events is that of every relay but those that have been silent for UnreachedFor. No later event is made.
	Events Date
	// All is that of every relay in the file. No late fact can belong to a run that ended before it.
	All Date
}

// Result is what a Fold has made.
type Result struct {
	Events []Event
	// Change is nil if there is none.
	Change *Table
	// Awaits is a date up to which the relays should be heard, for more events, or zero.
	Awaits Date
}

// Fold begins a change, which step names. If the clock has been set back, so is every span, but for the dates that the receiver has had.
func (t *Table) Fold(now Date, step uint64) *Fold {
	f := &Fold{table: t, now: now, step: step}
	if back := t.At - now; back > 0 {
		for meeting, spans := range t.Spans {
			for key, s := range spans {
				moved := *s
				for _, date := range []*Date{&moved.From, &moved.Until, &moved.Due} {
					*date = max(0, *date-back)
				}
				f.put(meeting, key, &moved)
			}
		}
	}
	return f
}

// put sets a span, or with nil deletes it.
func (f *Fold) put(meeting, key string, s *span) {
	if old := f.table.Spans[meeting][key]; old == s || old != nil && s != nil && *old == *s {
		return
	}
	f.change.set(meeting, key, s)
	f.table.set(meeting, key, s)
	f.table.tidy(meeting, key)
}

// Read takes a stream's next facts, each with the cursor after it. What lay before first has been trimmed.
// lag is how far the writer's clock is behind the reporter's.
func (f *Fold) Read(writer Writer, first stream.Cursor, records iter.Seq2[stream.Cursor, []byte], lag time.Duration) {
	was := f.table.cursorOf(writer)
	is := cursor{max(was.At, first), was.Gap || first > was.At, was.Forgotten}
	for next, record := range records {
		var said fact
		if json.Unmarshal(record, &said) == nil {
			said.At = max(1, min(said.At.Add(lag), f.now))
			f.take(writer, said)
		}
		is.At, is.Gap = next, is.Gap && said.Kind != restates
	}
	if is != was {
		f.table.setCursor(writer, &is)
		f.change.setCursor(writer, &is)
	}
}

func (f *Fold) take(writer Writer, said fact) {
	key := fmt.Sprintf("%v.%d", writer, said.Stay)
	switch s := f.table.Spans[said.Meeting][key]; {
	case said.Kind == restates:
		for meeting, spans := range f.table.Spans {
			for key, s := range spans {
				if s.Writer == writer {
					f.close(meeting, key, said.At, false)
				} else if s.Writer.Relay == writer.Relay && s.From <= said.At {
					f.cut(meeting, key, said.At)
				}
			}
		}
	case said.Kind == begins && s != nil:
		f.reopen(said.Meeting, key)
	case said.Kind == begins:
		s = &span{Source: said.Source, Incarnation: said.Incarnation, From: said.At, Writer: writer}
		if reported := f.table.cursorOf(writer).Forgotten; said.At <= reported {
			s.takeUpAt(reported)
		}
		f.put(said.Meeting, key, s)
	case s != nil && said.Kind == polled:
		f.notePolled(said.Meeting, key)
	case s != nil && (said.Kind == ends || said.Kind == moves):
		if s.Guessed {
			f.reopen(said.Meeting, key)
		}
		f.close(said.Meeting, key, said.At, said.Kind == moves)
	}
}

// close ends a stay that its relay had not yet said was over. A source that may resume elsewhere gets the time for that.
func (f *Fold) close(meeting, key string, at Date, mayResume bool) {
	s := *f.table.Spans[meeting][key]
	if s.State == staying && s.Until != 0 {
		return
	}
	if s.State == dormant {
		s.From, s.Round = min(s.Until, at), s.Round+1
	}
	s.State, s.Until = staying, max(s.From, at)
	s.Due = s.Until.Add(s.grace(mayResume))
	f.put(meeting, key, &s)
}

func (s *span) grace(mayResume bool) time.Duration {
	if s.Source == nil {
		return EmptyFor
	} else if mayResume {
		return cascade.ResumeWithin
	}
	return GoneFor
}

// cut closes a stay of a relay that has restarted.
func (f *Fold) cut(meeting, key string, at Date) {
	was := f.table.Spans[meeting][key]
	f.close(meeting, key, at, true)
	if s := *f.table.Spans[meeting][key]; s != *was {
		s.Cut = true
		f.put(meeting, key, &s)
	}
}

// awaitReturn has a cut stay's grace run from when its relay was ready, since its clients may have had no way back until then.
func (f *Fold) awaitReturn(meeting, key string, relay Standing) {
	if s := f.table.Spans[meeting][key]; s != nil && s.Cut && s.Due > s.Until {
		longer := *s
		longer.Due = max(s.Due, s.Until.Add(min(relay.Unready, UnreachedFor)+s.grace(true)))
		f.put(meeting, key, &longer)
	}
}

func (f *Fold) reopen(meeting, key string) {
	s := *f.table.Spans[meeting][key]
	if s.State == dormant {
		s.From, s.Round = s.Until, s.Round+1
	}
	s.State, s.Until, s.Due, s.Guessed = staying, 0, 0, false
	f.put(meeting, key, &s)
}

// judge applies a relay's standing to a stay of it that no fact has closed.
func (f *Fold) judge(meeting, key string, s *span, relay Standing) {
	switch {
	case relay.Boot != s.Writer.Boot && s.From <= relay.Known:
		f.cut(meeting, key, relay.BootAt)
	case relay.Heard && !s.isOpen():
		f.reopen(meeting, key)
	case s.State == dormant && !relay.Listed:
		f.put(meeting, key, nil)
		f.change.setCursor(s.Writer, f.table.askToRestate(s.Writer, s.Until))
	case s.isOpen() && f.silent(relay):
		closed := *s
		closed.State, closed.Until, closed.Due = presumed, max(s.From, min(relay.LastAt, cmp.Or(f.table.Lost[s.Writer.Relay], never))), f.now
		if !f.resumed(meeting, s) { // so that a later meeting of the name is not taken for this one
			closed.Due = min(f.now, closed.Until.Add(EmptyFor))
		}
		f.put(meeting, key, &closed)
	}
}

// resumed reports whether a stay's source has gone on elsewhere.
func (f *Fold) resumed(meeting string, s *span) bool {
	for _, other := range f.table.Spans[meeting] {
		if s.Source != nil && other.Source != nil && other.Source.ID == s.Source.ID && other.Incarnation > s.Incarnation {
			return true
		}
	}
	return false
}

// Finish makes the events that are due by a horizon. The standings are of every relay that has a cursor or is listed.
func (f *Fold) Finish(horizon Horizon, standings map[cluster.RelayID]Standing) (result Result) {
	f.horizon = horizon
	f.noteLost(standings)
	for _, meeting := range f.unsettled(standings) {
		for key, s := range f.table.Spans[meeting] {
			if s.isOpen() || s.State == presumed || s.State == dormant {
				f.judge(meeting, key, s, standings[s.Writer.Relay])
			}
			f.awaitReturn(meeting, key, standings[s.Writer.Relay])
		}
		f.sweep(meeting)
		for _, s := range f.table.Spans[meeting] {
			if s.isStay() && s.Due > horizon.Events && s.Due <= f.now {
				f.awaits = max(f.awaits, s.Due)
			}
			if !s.isOpen() && s.State != running {
				f.table.unsettled[meeting] = true
			}
		}
	}
	result.Awaits = f.awaits
	f.forgetPast()
	slices.SortStableFunc(f.events, func(a, b dueEvent) int { return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.Meeting, b.Meeting)) })
	for _, event := range f.events {
		result.Events = append(result.Events, event.Event)
	}
	if f.change.Size() > 0 {
		f.table.At, f.change.At, result.Change = f.now, f.now, &f.change
	}
	return result
}

// noteLost keeps the dates at which relays went missing, for a later reporter.
func (f *Fold) noteLost(standings map[cluster.RelayID]Standing) {
	f.change.Lost = map[cluster.RelayID]Date{}
	for id := range f.table.Lost {
		if !standings[id].Away {
			f.change.Lost[id] = 0
		}
	}
	for id, relay := range standings {
		// The clock's corrections move a date a little.
		if noted := f.table.Lost[id]; relay.Away && (noted == 0 || relay.LostAt > noted.Add(time.Second)) {
			f.change.Lost[id] = cmp.Or(relay.LostAt, relay.LastAt)
		}
	}
	f.table.applyLost(f.change.Lost)
}

// unsettled lists the meetings to look at. One whose stays are all open needs no look until it changes, or a relay restarts or falls silent.
func (f *Fold) unsettled(standings map[cluster.RelayID]Standing) []string {
	t, boots := f.table, map[cluster.RelayID]uint64{}
	for id, relay := range standings {
		if !f.silent(relay) {
			boots[id] = relay.Boot
		}
	}
	meetings := t.unsettled
	all := meetings == nil || !maps.Equal(boots, t.boots)
	t.unsettled, t.boots = map[string]bool{}, boots
	if all {
		return slices.Collect(maps.Keys(t.Spans))
	}
	for meeting := range f.change.Spans {
		meetings[meeting] = true
	}
	return slices.Collect(maps.Keys(meetings))
}

func (f *Fold) silent(relay Standing) bool { return f.now >= relay.LastAt.Add(UnreachedFor) }

func (f *Fold) forgetPast() {
	type named struct {
		meeting string
		entry
	}
	var runs []named
	for meeting := range f.table.unsettled {
		for key, s := range f.table.Spans[meeting] {
			if s.State == past && s.Due <= f.horizon.All {
				f.put(meeting, key, nil)
			} else if s.State == past {
				runs = append(runs, named{meeting, entry{key, s}})
			}
		}
	}
	if len(runs) > maxPast {
		slices.SortFunc(runs, func(a, b named) int { return cmp.Or(cmp.Compare(a.Due, b.Due), cmp.Compare(a.key, b.key)) })
		for _, run := range runs[:len(runs)-maxPast] {
			f.put(run.meeting, run.key, nil)
		}
	}
}

// ForgetCursors keeps so many. It drops the oldest of those that spent allows, and a listed relay's newest last.
func (f *Fold) ForgetCursors(keep int, listed func(cluster.RelayID) bool, spent func(Writer) bool) {
	if len(f.table.Cursors) <= keep {
		return
	}
	writers := slices.SortedFunc(maps.Keys(f.table.Cursors), func(a, b Writer) int { return cmp.Or(cmp.Compare(a.Boot, b.Boot), cmp.Compare(a.Relay, b.Relay)) })
	newest := map[cluster.RelayID]Writer{}
	for _, writer := range writers {
		newest[writer.Relay] = writer
	}
	for _, writer := range writers {
		if len(f.table.Cursors) > keep && spent(writer) && (newest[writer.Relay] != writer || !listed(writer.Relay)) {
			delete(f.table.Cursors, writer)
			f.change.setCursor(writer, nil)
		}
	}
}
