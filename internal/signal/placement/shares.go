package placement

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Every client hears of new shares, so they are stated only when leastShift of them would go elsewhere, and at most every restateEvery.
const (
	leastShift   = 10
	restateEvery = 2 * time.Second
)

// mostRush is how many clients a busy relay can take in at once, well before the last gives it up for silent.
const mostRush = 100

// Shares is where the relay's clients should go if it fails. Nobody may change it.
func (b *Board) Shares() protocol.Shares { return b.shares }

// ReviseShares reports whether it has replaced the shares. The last stand while no neighbour takes clients,
// since it is then more likely this relay that is in trouble.
func (b *Board) ReviseShares(now mono.Time, attendees int) bool {
	if now < b.restateAt {
		return false
	}
	fresh := b.deal(now, attendees)
	if len(fresh) == 0 || b.shares != nil && shift(b.shares, fresh) < leastShift {
		return false
	}
	b.shares, b.restateAt = fresh, now.Add(restateEvery)
	return true
}

// deal gives each share of the attendees in turn to the emptiest neighbour that has room for it.
// They all come at once, so beyond mostRush a neighbour gets no more than the others with room, however empty it is.
// A relay that is short of CPU itself disregards room: the cause is then likely shared, and a far relay only slower to reach.
func (b *Board) deal(now mono.Time, attendees int) protocol.Shares {
	shares, each := protocol.Shares{}, float64(max(attendees, fewClients))/protocol.AllShares
	dealt := make([]int, len(b.neighbours()))
	for range protocol.AllShares {
		best, leastOver, leastLevel := -1, 0.0, 0.0
		for i, n := range b.neighbours() {
			given := each * float64(dealt[i])
			hasRoom := given < float64(n.spare) || b.overloadedSince != 0 || b.contended
			over, level := max(given-mostRush, 0), float64(n.attendees)+given
			if n.takes(now) && hasRoom && (best < 0 || over < leastOver || over == leastOver && level < leastLevel) {
				best, leastOver, leastLevel = i, over, level
			}
		}
		if best >= 0 {
			dealt[best]++
		}
	}
	for i, n := range b.neighbours() {
		if n.takes(now) {
			shares[n.Name] = dealt[i]
		}
	}
	return shares
}

// Full reports whether no neighbour is known to have room for even one more attendee.
func (b *Board) Full(now mono.Time) bool {
	return !slices.ContainsFunc(b.neighbours(), func(n neighbour) bool { return n.takes(now) && n.spare > 0 })
}

// takes reports whether nothing but room decides how many clients a neighbour can take.
func (n *neighbour) takes(now mono.Time) bool { return now < n.until && n.spare != absent }

// shift is how many shares go elsewhere.
func shift(from, to protocol.Shares) int {
	lost, gained := 0, 0
	for name, share := range from {
		lost += max(0, share-to[name])
	}
	for name, share := range to {
		gained += max(0, share-from[name])
	}
	return max(lost, gained)
}
