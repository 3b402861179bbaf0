package cascade

import (
	"cmp"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

// A source whose sender is absent stays listed, since it may resume. These end one that is known not to.

// weakestVersion loses to any other of its incarnation.
const weakestVersion = 1

// EndEarlier ends a source, if there is one, that its session has not brought to its present incarnation.
func (d *directory) EndEarlier(now mono.Time, source feed.Source) {
	m, key := d.meeting(source.Meeting), entryKey{id: uint32(source.ID)}
	e := m.entries.Get(key)
	shared := e != nil && e.Incarnation == source.Incarnation
	if e != nil && e.state == ended || shared && !d.senderAbsent(e) {
		return
	}
	e = d.originate(now, m, key, listing{Source: source, state: ended})
	if e == nil {
		return
	}
	if !shared {
		e.version = weakestVersion // another resume with the same token may be the live one
	}
}

// Forbid has those of a participant's sources that a ruling stops expire as soon as their sender is absent. Every relay does that
// for itself, so a home that is alive still has the last word: its next version of the entry stands.
// It writes one at once for the others, since it may have missed a ruling that this one lifts.
func (d *directory) Forbid(now mono.Time, meeting, participant string, stops func(kind media.Kind, host bool) bool) {
	m := d.meetings.Get(meeting)
	if m == nil {
		return
	}
	for _, e := range m.entries.All() {
		switch {
		case !e.listsPerson() || e.state == ended || cmp.Or(e.FullName, e.Participant) != participant:
		case e.isStopped(stops):
			for _, w := range m.watches {
				if w.Records {
					d.emit(w.tap, feed.Forbidden{Source: e.source.key})
				}
			}
			e.forbidden = e.edition()
			d.tendEntry(now, e)
		case e.home == d.Mesh.Self() && e.state == live:
			d.originate(now, m, e.key, e.listing)
		}
	}
}

// ForbidAll does the same to each source of a meeting that has been ended, unless its entry was written after that date.
func (d *directory) ForbidAll(now mono.Time, meeting string, endedAt uint64) {
	m := d.meetings.Get(meeting)
	if m == nil {
		return
	}
	for _, e := range m.entries.All() {
		if e.listsPerson() && e.state != ended && e.version <= endedAt {
			e.forbidden = e.edition()
			d.tendEntry(now, e)
		}
	}
}
