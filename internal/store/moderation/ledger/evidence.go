package ledger

import (
	"slices"

	"trunkline/internal/base/cluster"
)

// farVoices is how many replicas speak for another region. One alone may have just restarted, or have been cut off.
const farVoices = 2

// evidence sums up what a relay that is catching up has heard about one partition, itself included.
type evidence struct {
	witnesses int // how many replicas it takes to include one of every majority
	// These count the tables that have all that their relays ever confirmed, and those of them that have caught up.
	whole, wholeHere, running, runningHere int

	ownWhole            bool
	heardCell, heardAll bool
}

func (n *Node) evidenceOn(partition int) evidence {
	cell, heard, home := &n.replicas[partition], n.start.heard, n.regionOf[n.config.Self]
	e, replicas := evidence{witnesses: cell.Witnesses(), heardAll: len(heard) > len(n.others)}, 0
	for relay, says := range heard {
		keeps, isNear := slices.Contains(cell.Members(), relay), n.regionOf[relay] == home
		replicas += count(keeps)
		if says.past < Kept || !says.of.has(partition) {
			continue
		}
		here, runs := keeps || isNear, says.past == caughtUp
		e.whole, e.wholeHere = e.whole+1, e.wholeHere+count(here)
		e.running, e.runningHere = e.running+count(runs), e.runningHere+count(runs && here)
		e.ownWhole = e.ownWhole || relay == n.config.Self
	}
	e.heardCell = replicas == len(cell.Members())
	return e
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// verdict says whether the partition is sure to be current, or likely: as current as it can be, if no other relay is in reach.
func (n *Node) verdict(partition int) (likely, sure bool) {
	e := n.evidenceOn(partition)
	own := count(e.ownWhole) // its own disk may have been rolled back, so that is no witness
	switch {
	case e.heardAll:
		return true, true
	case e.running == 0:
		likely = e.wholeHere >= e.witnesses && (e.heardCell || e.whole-own >= e.witnesses)
		return likely, likely && len(n.unsurveyed(partition)) == 0
	case e.wholeHere-own >= e.witnesses:
		return true, true
	case e.heardCell:
		return true, e.runningHere > 0 || e.running >= farVoices
	default:
		return e.whole-own >= e.witnesses, false
	}
}

// unsurveyed picks replicas of a partition in the other regions of which too few have been heard.
func (n *Node) unsurveyed(partition int) (ask []cluster.RelayID) {
	for i, region := range n.config.Layout.Regions {
		if i == n.regionOf[n.config.Self] {
			continue
		}
		wanted, silent := farVoices, make([]cluster.RelayID, 0, farVoices)
		for _, relay := range region.Relays {
			if !n.assigned[relay.ID].has(partition) {
				continue
			}
			if _, heard := n.start.heard[relay.ID]; heard {
				wanted--
			} else {
				silent = append(silent, relay.ID)
			}
		}
		for j := range min(wanted, len(silent)) {
			ask = append(ask, silent[(n.start.rounds/surveyEvery*farVoices+j)%len(silent)])
		}
	}
	return ask
}

// survey asks those who could make the likely partitions sure.
func (n *Node) survey(ask func(cluster.RelayID)) {
	s := &n.start
	if n.behind < farGossips && n.allBlank() && (s.rounds == 0 || 2*len(s.heard) > len(n.others)) { // it may be a first start
		for _, relay := range n.others {
			if _, heard := s.heard[relay]; !heard {
				ask(relay)
			}
		}
	}
	due := s.likely &^ n.current
	if due == 0 && n.behind < farGossips && s.rounds%farEvery == 0 && len(s.heard) > len(n.near)+1 {
		due = n.held &^ n.current // the rest of the cluster is starting
		due &= -due               // any one partition shows a first start
	}
	for partition := range due.all() {
		for _, relay := range n.unsurveyed(partition) {
			ask(relay)
		}
	}
}
