package cascade

import "trunkline/internal/sys/mono"

// backlog is the entries that wait for room on a link. They wait here and not in the link, so that only the newest
// version of each is sent, and news goes before renewals.
type backlog struct{ news, renewals line }

// line holds an entry once, in the order of coming.
type line struct {
	entries []*entry
	holds   map[*entry]bool
}

func (l *line) join(e *entry) {
	if l.holds == nil {
		l.holds = map[*entry]bool{}
	}
	if !l.holds[e] {
		l.entries, l.holds[e] = append(l.entries, e), true
	}
}

func (l *line) leave() *entry {
	e := l.entries[0]
	l.entries[0], l.entries = nil, l.entries[1:]
	delete(l.holds, e)
	if len(l.entries) == 0 {
		*l = line{}
	}
	return e
}

// next is the line to be served, or nil.
func (b *backlog) next() *line {
	switch {
	case len(b.news.entries) > 0:
		return &b.news
	case len(b.renewals.entries) > 0:
		return &b.renewals
	}
	return nil
}

func (to *neighbour) hasRoomForBacklog() bool {
	return to.backlog.next() != nil && !to.Link.Backlogged()
}

// sendBacklog sends the entries that there is room for, if they are still owed.
func (d *directory) sendBacklog(now mono.Time, to *neighbour) {
	for to.hasRoomForBacklog() {
		e := to.backlog.next().leave()
		if e.meeting.entries.Get(e.key) == e && d.isOwed(now, e, to, e.meeting.wanting(e.home.Region)) {
			to.tell(e, e.marshal(now))
		}
	}
}
