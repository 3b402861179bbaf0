package reporter

import (
	"cmp"
	"slices"

	"trunkline/internal/webhook/facts"
	"trunkline/protocol"
)

// After a recover or a restore, two majorities can each have had an outbox, and trimmed the facts that it was made from.
// A relay whose outbox is replaced by one that does not descend from it keeps it as a stray, until the reporter has merged it.

// maxTerms bounds a lineage. What is older counts as part of it.
const maxTerms = 256

// term is the versions of one reporter that an outbox descends from. Until is zero in the present one.
type term struct {
	Ballot uint64 `json:"ballot"`
	Until  uint64 `json:"until,omitempty"`
}

type stray struct {
	Outbox   *outbox `json:"outbox"`
	mergedBy uint64  // a Step that has it, or zero
}

func (b *outbox) descendsFrom(version uint64) bool {
	return len(b.Terms) == 0 || version < b.Terms[0].Ballot ||
		slices.ContainsFunc(b.Terms, func(t term) bool { return t.Ballot <= version && version <= cmp.Or(t.Until, b.Version) })
}

// pastTerms has the present one end here.
func (b *outbox) pastTerms() []term {
	terms := slices.Clone(b.Terms)
	for i := range terms {
		terms[i].Until = cmp.Or(terms[i].Until, b.Version)
	}
	return terms
}

func (b *outbox) beginTerm(ballot uint64) {
	terms := append(b.pastTerms(), term{Ballot: ballot})
	b.Terms = terms[max(0, len(terms)-maxTerms):]
	b.Version, b.Durable = ballot, true
}

func (b *outbox) fork() facts.Fork {
	return facts.Fork{Table: b.Table, Has: func(step uint64) bool { return len(b.Terms) > 0 && b.descendsFrom(step) }}
}

// merge adds another outbox's waiting events and its runs, but for those of what is running here.
func (b *outbox) merge(now facts.Date, other *outbox) {
	if b.descendsFrom(other.Step) {
		return
	}
	b.fork().Merge(now, other.fork(), func(meeting string, source protocol.SourceID) {
		if source == 0 {
			delete(b.Meetings, meeting)
		} else if m := b.Meetings[meeting]; m != nil {
			delete(m.Sources, source)
		}
	})
	queued := map[string]bool{}
	for _, event := range b.Queue {
		queued[event.ID] = true
	}
	events := slices.DeleteFunc(slices.Clone(other.Queue), func(event facts.Event) bool {
		var source protocol.SourceID
		if event.Source != nil {
			source = event.Source.ID
		}
		return queued[event.ID] || b.has(event.Meeting, source)
	})
	b.Version++
	b.apply(&update{Events: events, Step: b.Version})
	terms := slices.DeleteFunc(other.pastTerms(), func(t term) bool { return t.Ballot < b.Terms[0].Ballot || b.descendsFrom(t.Until) })
	terms = append(terms, term{other.Step, other.Step}) // a reporter of an earlier release lists no term
	b.Terms, b.recent = append(terms, b.Terms...), nil
	slices.SortStableFunc(b.Terms, func(x, y term) int { return cmp.Compare(x.Ballot, y.Ballot) })
}

// setAside comes before the outbox is replaced whole.
func (n *Node) setAside(next *outbox) {
	if !next.descendsFrom(n.votes.Safe) && n.outbox.Table != nil {
		n.strays, n.votes.Safe = append(n.strays, &stray{Outbox: new(*n.outbox)}), 0
		n.disk.rewrite()
	}
}

// unmerged lists the strays that the outbox lacks.
func (n *Node) unmerged() (lacking []*outbox) {
	for _, s := range n.strays {
		if !n.outbox.descendsFrom(s.Outbox.Step) {
			lacking = append(lacking, s.Outbox)
		}
	}
	return lacking
}

// noteSafe takes a Step of this outbox that a majority has saved.
func (n *Node) noteSafe(step uint64) {
	n.votes.Safe = max(n.votes.Safe, step)
	n.strays = slices.DeleteFunc(n.strays, func(s *stray) bool {
		if !n.outbox.descendsFrom(s.Outbox.Step) {
			s.mergedBy = 0
			return false
		}
		s.mergedBy = cmp.Or(s.mergedBy, n.outbox.Step)
		if s.mergedBy <= step {
			n.disk.rewrite()
		}
		return s.mergedBy <= step
	})
}
