package cascade

import (
	"cmp"

	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
)

const (
	// movingRounds of reports take a change from one relay, through its region's tally, to every other.
	movingRounds = 3
	movingSpan   = movingRounds * countEvery
	// anyNumber is more than a meeting has.
	anyNumber = 1<<28 - 1
)

// census is a number of clients, and how far moves may have made it wrong.
type census struct {
	clients int
	surplus int // of those, how many are programs or, in a sum, second devices
	roll    feed.Roll
	unsure  int // of those, how many another relay's report may have too
	away    int // how many more have gone without leaving, and may be in no report
	told    int // in a tally: the whole meeting's count, as its writer tells it
	repeats int // in a tally: as its writer's last roll call found
}

// people counts each client but the surplus, unless the roll tells better.
func (c census) people() int { return cmp.Or(c.roll.Len(), c.clients-c.surplus) }

func (c census) lacksRoll() bool { return c.roll == "" && c.people() > 0 }

func (c *census) add(other census) {
	if c.lacksRoll() || other.lacksRoll() {
		c.roll = ""
	} else {
		c.roll = c.roll.Union(other.roll)
	}
	c.surplus += other.surplus
	c.clients, c.unsure, c.away = c.clients+other.clients, c.unsure+other.unsure, min(c.away+other.away, anyNumber)
}

// nearest is the number closest to a count that the census allows.
func (c census) nearest(count int) int {
	return min(max(count, c.people()-c.unsure), c.people()+c.away)
}

// isUrgent reports whether others must not wait for the next round: the first clients have arrived since a report, so the
// rest may follow, or the wait for a lost relay's clients is over.
func (c census) isUrgent(reported census) bool {
	return c.unsure > 0 && reported.unsure == 0 || c.away < anyNumber && reported.away == anyNumber
}

// moves are a relay's own moving clients.
type moves struct {
	rounds   [movingRounds + 1]census // the present one first
	tendedAt mono.Time
	apartAt  mono.Time // when this relay was last apart from most others
}

// tendMoves forgets the moves that every report has by now.
func (m *meeting) tendMoves(now mono.Time, apart bool) {
	v := &m.moves
	if now.Ceil(countEvery) > v.tendedAt.Ceil(countEvery) {
		copy(v.rounds[1:], v.rounds[:])
		v.rounds[0] = census{}
	}
	if m.clients() > 0 && now.Sub(v.tendedAt) >= countEvery {
		// The relay was stopped. It has yet to find out who is left, and the others' reports may have expired.
		v.rounds[0].unsure, m.heads.lossAt = m.clients(), now
	}
	v.tendedAt = now
	if apart {
		v.apartAt = now
	}
}

func (v *moves) note(before, after feed.Watch) {
	v.rounds[0].add(census{unsure: max(0, after.Resumed-before.Resumed), away: max(0, after.Dropped-before.Dropped)})
}

// census counts this relay's clients. While it is cut off, it cannot learn that the silent ones have resumed elsewhere.
func (m *meeting) census(now mono.Time) (own census) {
	for _, round := range m.moves.rounds {
		own.add(round)
	}
	for _, w := range m.watches {
		own.add(census{clients: w.Clients, surplus: w.Programs, roll: w.Roll})
		if m.moves.apartAt != 0 && now.Sub(m.moves.apartAt) < movingSpan {
			own.unsure += w.Silent
		}
	}
	own.unsure = min(own.unsure, own.clients)
	return own
}
