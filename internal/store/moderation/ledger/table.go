package ledger

import (
	"slices"
	"strings"

	"trunkline/internal/base/ordered"
	"trunkline/internal/sys/mono"
)

// MaxPerMeeting bounds what one meeting's hosts can make its replicas keep. It is four for each of a large crowd.
const MaxPerMeeting = 50000

// table is the set of rulings that stand.
type table struct {
	byQuestion     map[Question]*line
	meetings       map[string]tally
	lines          []*line // in order of position
	digests        [partitionCount]digest
	midnights      midnights
	proven         clock // the last date that was fit to delete by
	provenMidnight Date  // by which mutes lapse
	lapsed         ordered.Map[Question, lapsed]
	// spares says that a brief ruling's meeting is occupied.
	spares func(*Ruling) bool
	now    mono.Time
}

// midnights are the last by the date, and by running time. Brief rulings go by the first.
type midnights struct{ date, running Date }

// lapsed is a ruling whose time is over, by a date that may be wrong.
type lapsed struct {
	Ruling
	since mono.Time
}

type line struct {
	Ruling
	position
	digest    digest
	partition int
	learnt    mono.Time
}

// tally sums up one meeting's lines.
type tally struct {
	count  int
	digest digest
	newest Date
}

// scope is a part of a table: one meeting, or else some partitions.
type scope struct {
	meeting    string
	partitions partitions
}

func (s scope) has(meeting string, partition int) bool {
	return s.meeting == meeting || s.meeting == "" && s.partitions.has(partition)
}

// HasRoom reports whether a ruling on a question may be made. One that stands may always be changed,
// and a meeting ended or pinned. Those of ended meetings, set-ups and recordings take no room.
// Rulings from other relays are taken regardless, so that all agree.
func (n *Node) HasRoom(q Question) bool {
	b := &n.table
	if !q.takesRoom() || b.byQuestion[q] != nil || b.meetings[q.Meeting].count < MaxPerMeeting {
		return true
	}
	taken := 0
	for _, l := range b.lines[b.search(position{at: b.reopened(q.Meeting) + 1}):] {
		taken += count(l.Meeting == q.Meeting && l.takesRoom())
	}
	return taken < MaxPerMeeting
}

func (q Question) takesRoom() bool {
	return q.Participant != "" && q.Topic != Part && q.Topic != RecordingDeleted
}

func (b *table) lookup(q Question) Ruling {
	if l := b.byQuestion[q]; l != nil {
		return l.Ruling
	}
	return Ruling{Question: q}
}

// search counts the lines before p.
func (b *table) search(p position) int {
	i, _ := slices.BinarySearchFunc(b.lines, p, func(l *line, p position) int { return l.compare(p) })
	return i
}

// expired says that a ruling's time was over at the last midnight. All forget then, so that tables stay alike.
func (b *table) expired(r *Ruling) bool {
	if r.onMute() && r.At+stageSpan >= b.provenMidnight || r.ofEnding() && b.lookup(Question{Meeting: r.Meeting, Topic: Reused}).At != 0 {
		return false
	}
	return r.overAt(b.midnights) && (!r.brief() || r.Topic == Occupied || !b.spares(r))
}

func midnightOf(date Date) Date { return date / day * day }

func (r *Ruling) overAt(last midnights) bool {
	if r.brief() {
		return r.At+stageSpan < last.date
	}
	return (!r.lasting() || r.spent()) && r.At+retention < last.running
}

// HistoryPrefix begins the key of a note that lasts only until it says yes.
const HistoryPrefix = "\x0f"

func (r *Ruling) spent() bool {
	return r.Yes && r.Topic == RecordingDeleted && strings.HasPrefix(r.Participant, HistoryPrefix)
}

// add returns the ruling that stands now, and whether that is news.
func (b *table) add(ruling Ruling) (Ruling, bool) {
	old := b.byQuestion[ruling.Question]
	if b.setAside(ruling) {
		return ruling, false
	}
	if old != nil {
		ruling = b.merge(old.Ruling, ruling)
		if ruling == old.Ruling {
			return ruling, false
		}
	}
	place := ruling.position()
	fresh := &line{ruling, place, ruling.digest(place), partitionOf(ruling.Meeting), b.now}
	if old != nil {
		i := b.search(old.position)
		b.lines = slices.Delete(b.lines, i, i+1)
		b.count(old, -1)
	}
	b.byQuestion[ruling.Question], b.lines = fresh, slices.Insert(b.lines, b.search(fresh.position), fresh)
	b.count(fresh, +1)
	return ruling, true
}

func (b *table) count(l *line, change int) {
	b.digests[l.partition] = b.digests[l.partition].with(l.digest)
	before := b.meetings[l.Meeting]
	b.meetings[l.Meeting] = tally{before.count + change, before.digest.with(l.digest), max(before.newest, l.At)}
	if before.count+change == 0 {
		delete(b.meetings, l.Meeting)
	}
}

// digestOf sums up a scope's part of the first count lines. It costs as much as there are lines after them.
func (b *table) digestOf(s scope, count int) digest {
	sum := b.meetings[s.meeting].digest
	for partition := range s.partitions.all() {
		sum = sum.with(b.digests[partition])
	}
	for _, l := range b.lines[count:] {
		if s.has(l.Meeting, l.partition) {
			sum = sum.with(l.digest)
		}
	}
	return sum
}

func (b *table) forget(unwanted func(*line) bool) {
	b.lines = slices.DeleteFunc(b.lines, func(l *line) bool {
		if !unwanted(l) {
			return false
		}
		delete(b.byQuestion, l.Question)
		b.count(l, -1)
		return true
	})
}

// setDates sets aside the rulings whose time is over. It reports whether a day has changed.
func (b *table) setDates(date, running Date) bool {
	last, proven := midnights{midnightOf(date), midnightOf(running)}, midnightOf(date)
	if b.proven.date != 0 {
		proven = midnightOf(b.proven.dateAt(b.now))
	}
	if last == b.midnights && proven == b.provenMidnight {
		return false
	}
	b.midnights, b.provenMidnight = last, proven
	b.forget(func(l *line) bool { return l.sparesOthers() && b.setAside(l.Ruling) })
	b.forget(func(l *line) bool { return b.setAside(l.Ruling) })
	return true
}

// bringBack returns the rulings that were set aside, and whose time is not over after all.
func (b *table) bringBack() (back []Ruling) {
	for q, l := range b.lapsed.All() {
		expired := b.expired(&l.Ruling)
		if !expired {
			back = append(back, l.Ruling)
		}
		if !expired || b.now.Sub(l.since) > lapsedSpan {
			b.lapsed.Delete(q)
		}
	}
	return back
}

// setAside keeps a ruling apart if its time is over, and reports whether it is.
func (b *table) setAside(ruling Ruling) bool {
	if !b.expired(&ruling) {
		return false
	}
	if ruling.At >= b.lapsed.Get(ruling.Question).At {
		b.lapsed.Set(ruling.Question, lapsed{ruling, b.now})
	}
	return true
}
