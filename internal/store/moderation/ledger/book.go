package ledger

import (
	"maps"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// MaxPerMeeting bounds what one meeting's hosts can make its keepers keep. It is four for each of a large crowd.
const MaxPerMeeting = 50000

// book is the set of rulings that stand.
type book struct {
	byQuestion map[Question]*line
	meetings   map[string]tally
	lines      []*line            // in order of position
	digests    [shelfCount]uint64 // the XOR of each shelf's hashes
	midnight   Date               // the last
	lapsed     map[Question]lapsed
	now        mono.Time
}

// lapsed is a ruling whose time is over, by a date that may be wrong.
type lapsed struct {
	Ruling
	since mono.Time
}

type line struct {
	Ruling
	position
	shelf  int
	learnt mono.Time
}

// tally sums up one meeting's lines.
type tally struct {
	count  int
	digest uint64
}

// scope is a part of a book: one meeting, or else some shelves.
type scope struct {
	meeting string
	shelves shelves
}

func (s scope) has(meeting string, shelf int) bool {
	return s.meeting == meeting || s.meeting == "" && s.shelves.has(shelf)
}

// HasRoom reports whether a ruling on a question may be made. One that stands may always be changed,
// and a meeting ended. Rulings from other relays are taken regardless, so that all agree.
func (n *Node) HasRoom(q Question) bool {
	return q.Topic == Ended || n.book.byQuestion[q] != nil || n.book.meetings[q.Meeting].count < MaxPerMeeting
}

// search counts the lines before p.
func (b *book) search(p position) int {
	i, _ := slices.BinarySearchFunc(b.lines, p, func(l *line, p position) int { return l.compare(p) })
	return i
}

// expired says that a ruling's time was over at the last midnight. All forget then, so that books stay alike.
func (b *book) expired(r *Ruling) bool { return r.overAt(b.midnight) }

func midnightOf(date Date) Date { return date / day * day }

func (r *Ruling) overAt(last Date) bool {
	if r.Topic >= OnStage && r.Topic <= ScreenMuted {
		return r.At+Date(StageSpan/time.Millisecond) < last
	}
	return r.At+Date(Retention/time.Millisecond) < last
}

// add reports whether the ruling is news.
func (b *book) add(ruling Ruling) bool {
	fresh, old := &line{ruling, ruling.position(), shelfOf(ruling.Meeting), b.now}, b.byQuestion[ruling.Question]
	if b.setAside(ruling) || old != nil && fresh.compare(old.position) <= 0 {
		return false
	}
	if old != nil {
		i := b.search(old.position)
		b.lines = slices.Delete(b.lines, i, i+1)
		b.count(old, -1)
	}
	b.byQuestion[ruling.Question], b.lines = fresh, slices.Insert(b.lines, b.search(fresh.position), fresh)
	b.count(fresh, +1)
	return true
}

func (b *book) count(l *line, change int) {
	b.digests[l.shelf] ^= l.hash
	before := b.meetings[l.Meeting]
	b.meetings[l.Meeting] = tally{before.count + change, before.digest ^ l.hash}
	if before.count+change == 0 {
		delete(b.meetings, l.Meeting)
	}
}

// digestOf sums up a scope's part of the first count lines. It costs as much as there are lines after them.
func (b *book) digestOf(s scope, count int) uint64 {
	digest := b.meetings[s.meeting].digest
	for shelf := range s.shelves.all() {
		digest ^= b.digests[shelf]
	}
	for _, l := range b.lines[count:] {
		if s.has(l.Meeting, l.shelf) {
			digest ^= l.hash
		}
	}
	return digest
}

func (b *book) forget(unwanted func(*line) bool) {
	b.lines = slices.DeleteFunc(b.lines, func(l *line) bool {
		if !unwanted(l) {
			return false
		}
		delete(b.byQuestion, l.Question)
		b.count(l, -1)
		return true
	})
}

// setDate sets aside the rulings whose time is over. It returns those whose time is not, after all.
func (b *book) setDate(date Date) (back []Ruling) {
	last := midnightOf(date)
	if last == b.midnight {
		return nil
	}
	b.midnight = last
	maps.DeleteFunc(b.lapsed, func(_ Question, l lapsed) bool {
		if !b.expired(&l.Ruling) {
			back = append(back, l.Ruling)
			return true
		}
		return b.now.Sub(l.since) > lapsedSpan
	})
	b.forget(func(l *line) bool { return b.setAside(l.Ruling) })
	return back
}

// setAside keeps a ruling apart if its time is over, and reports whether it is.
func (b *book) setAside(ruling Ruling) bool {
	if !b.expired(&ruling) {
		return false
	}
	if b.lapsed == nil {
		b.lapsed = map[Question]lapsed{}
	}
	if ruling.At >= b.lapsed[ruling.Question].At {
		b.lapsed[ruling.Question] = lapsed{ruling, b.now}
	}
	return true
}
