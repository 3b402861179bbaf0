package mesh

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
)

// A relay is grey when its links live, and lose or delay much. A bad link does not say which end is at fault, so each neighbour
// compares it with its own other links into the region. A relay judges only itself, by those votes. So a grey relay can blame
// nobody, and where all links are equally bad nobody stands out.
const (
	// A link is bad if it loses greyLoss more than is usual, or its round trip is greyDelay longer.
	greyLoss   = 0.03
	greyDelay  = 40 * time.Millisecond
	grossDelay = 6 * greyDelay
	// A relay is grey once the votes have been against it in greyRounds more rounds than not.
	greyRounds = 8
	// It is well again once they have not been for leastProbation. That doubles at each relapse within relapseSpan, up to mostProbation.
	leastProbation, mostProbation = 5 * time.Second, 160 * time.Second
	relapseSpan                   = 10 * time.Minute
)

// exceeds reports whether q is worse than usual by some share of the limits. The margin grows with the usual figures, as their noise does.
func (q quality) exceeds(usual quality, share float64) bool {
	return q.loss-2*usual.loss >= share*greyLoss || float64(q.rtt-usual.rtt*5/4) >= share*float64(greyDelay)
}

// median takes each figure apart, and the better of two in the middle. It is zero for none.
func median(links []quality) (middle quality) {
	if len(links) == 0 {
		return middle
	}
	slices.SortFunc(links, func(a, b quality) int { return cmp.Compare(a.loss, b.loss) })
	middle.loss = links[(len(links)-1)/2].loss
	slices.SortFunc(links, func(a, b quality) int { return cmp.Compare(a.rtt, b.rtt) })
	middle.rtt = links[(len(links)-1)/2].rtt
	return middle
}

// votes are those of some neighbours. One whose links are all bad abstains.
type votes struct {
	against []quality // of the links that are worse than their far ends' others
	sound   int       // links that are good
	bad     []quality // links that are not, whoever is at fault
}

// add takes a link, the quality of a good one, and the share of the limits that counts as bad.
func (v *votes) add(g *gauge, good quality, share float64) {
	switch {
	case g.proved().exceeds(good, share):
		v.bad = append(v.bad, g.proved())
		if g.theirs.usual.rtt != 0 && g.theirs.path.exceeds(g.theirs.usual, share) {
			v.against = append(v.against, g.proved())
		}
	case !g.few && !g.seen().exceeds(good, 0.5):
		v.sound++
	}
}

func (v *votes) allBad() bool { return len(v.bad) > 0 && v.sound == 0 }

// judgeLinks returns greyLinks, greyTrunks or nothing, and the links that show it.
func judgeLinks(region, trunks votes) (faults, []quality) {
	switch {
	case len(region.against) > region.sound+1: // of two groups with a bad path between them, only a lesser one leaves
		return greyLinks, region.against
	case region.allBad() && len(trunks.against) > trunks.sound: // a region of two has no third relay to ask
		return greyLinks, trunks.against
	case len(trunks.against) > trunks.sound+1:
		return greyTrunks, trunks.against
	}
	return 0, nil
}

// probation steadies what judgeLinks finds.
type probation struct {
	fault   faults
	links   quality // that showed it last
	foundAt mono.Time
	worse   int // rounds that have found worse than fault, less those that have not
	spell
}

func (p *probation) follow(now mono.Time, found faults, links []quality) {
	if found <= p.fault {
		p.worse = max(0, p.worse-1)
	} else {
		p.worse += weigh(found, links)
	}
	if p.worse >= greyRounds {
		p.begin(now, found)
	}
	switch {
	case p.fault == 0:
	case found >= p.fault:
		p.foundAt, p.links = now, median(links)
	case now.Sub(p.foundAt) >= p.length:
		p.fault, p.foundAt, p.endedAt = found, now, now
	}
}

// weigh is how many rounds one counts for. A round trip that long inside a region is no chance.
func weigh(found faults, links []quality) int {
	if found == greyLinks && median(links).rtt >= grossDelay {
		return greyRounds / 2
	}
	return 1
}

func (p *probation) begin(now mono.Time, fault faults) {
	if p.fault == 0 {
		p.spell.begin(now, leastProbation)
	}
	p.fault, p.worse = fault, 0
}

// lanWatch finds a region whose links are all bad. It takes twice greyRounds, in which a grey neighbour would have said so.
type lanWatch struct {
	bad    bool
	rounds int
	links  quality
}

func (w *lanWatch) follow(region votes, explained bool) {
	if region.allBad() && !explained {
		w.rounds, w.links = min(w.rounds+1, 2*greyRounds), median(region.bad)
	} else {
		w.rounds = max(0, w.rounds-1)
	}
	w.bad = w.rounds == 2*greyRounds || w.bad && w.rounds > 0
}

func (q quality) String() string {
	return fmt.Sprintf("%.0f%% lost, %d ms round trip", 100*q.loss, q.rtt.Milliseconds())
}

// mayLeave reports whether a grey relay's clients have somewhere to go. No more relays leave than stay, those with the lowest names first.
func mayLeave(self *Relay, grey, fit places, byName []*Relay) bool {
	ahead := 0
	for _, relay := range byName[:slices.Index(byName, self)] {
		if grey.has(relay) {
			ahead++
		}
	}
	return ahead < fit.count()
}
