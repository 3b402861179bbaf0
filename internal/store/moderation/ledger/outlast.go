package ledger

import "trunkline/internal/sys/mono"

// An ending's version is the next meeting's generation, under which other stores keep what that meeting writes.
// So it lapses only with a ruling on Reused, which any relay renews that is asked about the name.

// reuseRenewal leaves the rest of Retention for those stores to forget.
const reuseRenewal = 30 * day

func (r *Ruling) ofEnding() bool {
	return r.Topic == Ended || r.Topic == Voided || r.Topic == Cleared || r.Topic == Continued
}

// sparesOthers says that a ruling keeps some from lapsing.
func (r *Ruling) sparesOthers() bool { return r.Topic == Occupied || r.Topic == Reused }

func (n *Node) keepEnding(now mono.Time, meeting string) {
	ended, reused := n.Lookup(Question{Meeting: meeting, Topic: Ended}), n.Lookup(Question{Meeting: meeting, Topic: Reused})
	if date := n.Date(now); ended.At != 0 && max(ended.At, reused.At)+reuseRenewal < date {
		n.Issue(now, Ruling{Question: reused.Question, At: date}, func([]string, error) {})
	}
}

// outlived reports whether an old disk has brought back a ruling on Backstage, after the one that overruled it has lapsed.
// Until then that one may be on its way, and may yet lose.
func (b *table) outlived(r *Ruling) bool {
	if r.Topic != Backstage {
		return false
	}
	live := Ruling{Question: r.Question, At: b.lookup(Question{Meeting: r.Meeting, Topic: WentLive}).At}
	return r.At < live.At && live.overAt(b.midnights)
}
