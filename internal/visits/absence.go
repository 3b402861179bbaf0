package visits

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/visits/trouble"
	"trunkline/protocol"
)

// A sender whose connection is lost has had an outage, or has gone. Only a return tells which,
// so the freeze of their picture is held back, and joins a record only if they come back.

// longestSilence covers the time that a relay takes to find a sender's connection dead.
const longestSilence = 20 * time.Second

type sender struct{ meeting, participant string }

type absence struct {
	since time.Time
	over  atomic.Bool // the sender has come back in time
}

// absences has a lock of its own, since samples read it outside the Tracker's.
type absences struct {
	mu       sync.Mutex
	bySender map[sender]*absence
}

// NoteSender takes the news that a sender of video has connected, or has lost its connection. It does not block.
func (b *Tracker) NoteSender(room, participant string, connected bool) {
	meeting, _ := media.MeetingOf(room)
	who, all := sender{meeting, participant}, &b.absences
	all.mu.Lock()
	defer all.mu.Unlock()
	if a := all.bySender[who]; connected && a != nil {
		a.over.Store(true)
		delete(all.bySender, who)
	} else if !connected && a == nil {
		all.bySender[who] = &absence{since: time.Now()}
	}
}

func (all *absences) of(who sender) *absence {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.bySender[who]
}

// expire takes those who have been away for so long as gone.
func (all *absences) expire(after time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	maps.DeleteFunc(all.bySender, func(_ sender, a *absence) bool { return time.Since(a.since) > after })
}

// heldSpell is in its visit's Frozen, and not in its Spells.
type heldSpell struct {
	Spell
	absence *absence
}

// hold keeps a spell that has just ended, if its sender's absence explains it.
func (v *visit) hold(s Spell) bool {
	if s.Kind != trouble.Freeze || s.Reason != protocol.SourceUnreachable && s.Reason != protocol.SourceStalled {
		return false
	}
	a := v.tracker.absences.of(sender{v.Meeting, s.Sender})
	if a == nil || v.dateOf(a.since).Sub(s.From) > longestSilence {
		return false
	}
	v.held = append(v.held, heldSpell{s, a})
	return true
}

// settleHeld records the held spells of senders who are back, and drops those of senders who have been away for patience.
func (v *visit) settleHeld(patience time.Duration) {
	for i := len(v.held) - 1; i >= 0; i-- {
		h := v.held[i]
		back := h.absence.over.Load()
		if !back && time.Since(h.absence.since) < patience {
			continue
		}
		v.held = slices.Delete(v.held, i, i+1)
		if back {
			v.addSpells(h.Spell)
		} else {
			v.discount(h.Spell)
		}
	}
}

// discount takes out of Frozen the part of a dropped spell in which nothing else was frozen.
func (v *visit) discount(dropped Spell) {
	others := slices.Clone(v.Spells)
	for _, h := range v.held {
		others = append(others, h.Spell)
	}
	for _, s := range v.open {
		s.To, s.Seconds = v.notedAt, v.notedAt.Sub(s.From).Seconds()
		others = append(others, s)
	}
	others = slices.DeleteFunc(others, func(s Spell) bool { return s.Kind != trouble.Freeze })
	most := 0.0 // joined spells cover their gaps too
	for _, s := range others {
		most += s.Seconds
	}
	without := covered(others)
	alone := covered(append(others, dropped)) - without
	v.Frozen = round(max(0, min(most, v.Frozen-alone.Seconds())))
}

// covered is the time that lies in any of the spells. It sorts them.
func covered(spells []Spell) (total time.Duration) {
	slices.SortFunc(spells, func(a, b Spell) int { return a.From.Compare(b.From) })
	var end time.Time
	for _, s := range spells {
		if s.To.After(end) {
			total, end = total+min(s.To.Sub(s.From), s.To.Sub(end)), s.To
		}
	}
	return total
}
