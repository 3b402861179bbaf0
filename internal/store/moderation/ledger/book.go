package ledger

import "slices"

// MaxPerMeeting bounds what one meeting's hosts can make every relay keep. It is four for each of a large crowd.
const MaxPerMeeting = 50000

// book is the set of rulings that stand.
type book struct {
	byQuestion map[Question]*line
	perMeeting map[string]int // how many lines
	lines      []*line        // in order of position
	digest     uint64         // the XOR of their hashes
	horizon    Date           // earlier rulings are forgotten
}

type line struct {
	Ruling
	position
}

// HasRoom reports whether a ruling on a question may be made. One that stands may always be changed,
// and a meeting ended. Rulings from other relays are taken regardless, so that all agree.
func (n *Node) HasRoom(q Question) bool {
	return q.Topic == Ended || n.book.byQuestion[q] != nil || n.book.perMeeting[q.Meeting] < MaxPerMeeting
}

// search counts the lines before p.
func (b *book) search(p position) int {
	i, _ := slices.BinarySearchFunc(b.lines, p, func(l *line, p position) int { return l.compare(p) })
	return i
}

// add reports whether the ruling is news.
func (b *book) add(ruling Ruling) bool {
	fresh, old := &line{ruling, ruling.position()}, b.byQuestion[ruling.Question]
	if ruling.At < b.horizon || old != nil && fresh.compare(old.position) <= 0 {
		return false
	}
	if old != nil {
		i := b.search(old.position)
		b.lines, b.digest = slices.Delete(b.lines, i, i+1), b.digest^old.hash
	} else {
		b.perMeeting[ruling.Meeting]++
	}
	b.byQuestion[ruling.Question] = fresh
	b.lines, b.digest = slices.Insert(b.lines, b.search(fresh.position), fresh), b.digest^fresh.hash
	return true
}

// digestOf sums up the first count lines. It costs as much as there are lines after them.
func (b *book) digestOf(count int) uint64 {
	digest := b.digest
	for _, l := range b.lines[count:] {
		digest ^= l.hash
	}
	return digest
}

func (b *book) forgetBefore(horizon Date) {
	b.horizon = horizon
	count := b.search(position{at: horizon})
	for _, l := range b.lines[:count] {
		delete(b.byQuestion, l.Question)
		if b.perMeeting[l.Meeting]--; b.perMeeting[l.Meeting] == 0 {
			delete(b.perMeeting, l.Meeting)
		}
		b.digest ^= l.hash
	}
	b.lines = slices.Delete(b.lines, 0, count)
}
