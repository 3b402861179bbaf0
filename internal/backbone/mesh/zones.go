package mesh

import (
	"cmp"
	"maps"
	"slices"

	"trunkline/internal/sys/mono"
)

// A region deals its trunks out to its zones in turn. Each end of a link states its own turn, so relays whose files differ in
// zones still elect alike. A pair that runs a trunk keeps it whatever its turn, for as long as media crosses.

// firstTurn is that of the zone which a trunk is dealt to. Zero is no turn: a release that knows no zones states none.
const firstTurn = 1

// deal holds each region's zones in their turns for a trunk, by that region and the far one.
type deal map[[2]int][]string

// dealTrunks gives each end of each trunk to the zone that has the fewest so far. Zones of one name may fail together in
// all regions, and a trunk that loses both ends at once must wait to rule out a split. So of equals it takes another name than the far end has.
func (r *roster) dealTrunks() deal {
	dealt, overall, byName := deal{}, map[string]int{}, slices.Sorted(slices.Values(r.names))
	for _, name := range byName {
		near := r.number(name)
		if near < 0 {
			continue
		}
		trunks := map[string]int{}
		for _, relay := range r.regions[near] {
			trunks[relay.Zone] = 0
		}
		for _, other := range byName {
			if far := r.number(other); far >= 0 && r.adjacent[near].Has(far) {
				turns := inTurns(trunks, overall, dealt[[2]int{far, near}])
				dealt[[2]int{near, far}] = turns
				trunks[turns[0]]++
				overall[turns[0]]++
			}
		}
	}
	return dealt
}

// inTurns orders zones by the trunks that each has in its region and in all, given the far end's turns if they are known.
func inTurns(trunks, overall map[string]int, far []string) []string {
	weight := func(zone string) int {
		if len(far) > 0 && far[0] == zone {
			return 2*trunks[zone] + 1
		}
		return 2 * trunks[zone]
	}
	return slices.SortedFunc(maps.Keys(trunks), func(a, b string) int {
		return cmp.Or(weight(a)-weight(b), overall[a]-overall[b], cmp.Compare(a, b))
	})
}

// turn says how soon a relay's zone comes for the trunk to another region.
func (d deal) turn(relay *Relay, far int) uint64 {
	return firstTurn + uint64(slices.Index(d[[2]int{relay.Region, far}], relay.Zone))
}

// turns adds those of a link's ends, or is zero if one states none.
func (p *Peer) turns() uint64 {
	if p.theirs.turn == 0 {
		return 0
	}
	return p.trunk.turn + p.theirs.turn
}

// spreadIdle gives up an idle trunk that is dealt to another pair. Whoever starts first would otherwise keep all of a region's trunks.
func (gw *gateways) spreadIdle(now mono.Time, t *trunk) {
	own := t.chosen
	if !t.leads || own == nil || !own.carrying || own.turns() <= 2*firstTurn || own.busy(now) {
		return
	}
	whole := gw.part == gw.roster.whole(gw.self.Region) && own.theirs.part == gw.roster.whole(t.far)
	if whole && t.hasFirstChoice() {
		gw.config.Log.Info("an idle trunk moves to the zones that it is dealt to", "peer", own.Name)
		gw.linker.withdraw(now, own, false)
	}
}
