package membership

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/wire"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

const (
	// DeadAfter is how long a relay that has joined may be out of reach. By then no session that was away can need it.
	DeadAfter = quorum.Lease + time.Minute
	// unheardAfter is the same for one that has never had a link.
	unheardAfter = 30 * time.Second
	// exitWithin is how long one that has left keeps its links, to hear that.
	exitWithin = 3 * time.Second
	// gatherFor lets relays that stop together be judged together.
	gatherFor = 150 * time.Millisecond
	// The file's relays leave only if leastStopping of a region's are stopping or down, which could be most of a cell,
	// and leastStaying stay.
	leastStopping, leastStaying = quorum.MaxCell/2 + 1, 3
)

// leader is what a relay knows only while it leads. A new leader's waits begin again.
type leader struct {
	requests map[string]pending
	// Since when each relay has been out of reach, each member has had its stage, and each voter has been one.
	absent, seated map[cluster.RelayID]mono.Time
	staged         map[Member]mono.Time
	failed         map[cluster.RelayID]mono.Time // until when one that fell silent is made no voter
	busy           bool
}

type pending struct {
	request
	first, last mono.Time
}

func (l *leader) take(now mono.Time, asked request) {
	p := l.requests[asked.Name]
	if p.request != asked {
		p = pending{request: asked, first: now}
	}
	p.last = now
	l.requests[asked.Name], l.busy = p, true
}

// since keeps when each key was first seen, and forgets the rest.
func since[K comparable](now mono.Time, before map[K]mono.Time, keys []K) map[K]mono.Time {
	after := make(map[K]mono.Time, len(keys))
	for _, key := range keys {
		after[key] = before[key]
		if after[key] == 0 {
			after[key] = now
		}
	}
	return after
}

func (n *Node) lead(now mono.Time) {
	if !n.Leads() {
		if n.log.Leader() != 0 || !n.reachesMostVoters() || !slices.Contains(n.log.Snapshot().Voters, n.id) { // or it is standing again
			n.leader = nil
		}
		return
	}
	if n.leader == nil {
		n.leader = &leader{requests: map[string]pending{}, failed: map[cluster.RelayID]mono.Time{}}
	}
	l := n.leader
	var absent []cluster.RelayID
	for _, relay := range n.layout.Relays() {
		if !n.reaches(relay.ID) {
			absent = append(absent, relay.ID)
		}
	}
	l.absent, l.staged, l.seated = since(now, l.absent, absent), since(now, l.staged, n.roster.Members), since(now, l.seated, n.log.Snapshot().Voters)
	maps.DeleteFunc(l.requests, func(_ string, p pending) bool { return now.Sub(p.last) > 4*requestAgain })
	l.busy = true
	if !n.log.Idle() {
		return
	}
	serving, _ := n.roster.Over(n.config.File(), n.config.Self)
	commands := n.grant(now, serving)
	if len(commands) == 0 {
		commands = n.expire(now, serving)
	}
	for _, c := range commands {
		n.config.Log.Info("proposing a change of members", "peer", c.Name, "stage", c.Stage, "dropped", c.Drop)
		n.log.Propose(now, encode(c))
	}
	if len(commands) == 0 {
		n.tendVoters(now, serving)
	}
	l.busy = !n.log.Idle() || len(l.requests) > 0 || len(cluster.ActiveOf(serving.Relays())) < len(serving.Relays())
}

// grant returns the commands that the requests call for.
func (n *Node) grant(now mono.Time, layout *cluster.Layout) (commands []command) {
	size := map[string]int{}
	for _, region := range layout.Regions {
		size[region.Name] = len(region.Relays)
	}
	for _, name := range slices.Sorted(maps.Keys(n.leader.requests)) {
		p := n.leader.requests[name]
		m, _ := n.roster.Find(name)
		next, stage := command{Member: p.Member}, n.roster.stageOf(p.Member)
		granted := false
		next.Boot = cmp.Or(p.Boot, m.Boot)
		switch next.Number = m.Number; p.Stage {
		case cluster.Joining:
			if stage < cluster.Left {
				next.Stage, granted = stage, !m.samePlace(p.Member)
			} else {
				size[p.Region]++
				next.Number, granted = 0, size[p.Region] <= wire.MaxRelaysPerRegion
			}
			granted = granted && n.refusal(p.Member) == nil
			delete(n.leader.requests, name)
		case cluster.Active:
			next.Drop, granted = p.Listed && m.Boot == 0, (stage != cluster.Active || !p.Listed && !m.samePlace(p.Member)) && (p.Listed || stage < cluster.Left)
		case cluster.Leaving:
			granted = stage < cluster.Leaving && now.Sub(p.first) >= gatherFor && n.letsLeave(now, layout, p.request)
		default:
			granted = stage == cluster.Leaving && !slices.Contains(n.log.Snapshot().Voters, p.ID())
		}
		if granted {
			commands = append(commands, next)
		}
	}
	return commands
}

// letsLeave tells a relay if it is to stay a member.
func (n *Node) letsLeave(now mono.Time, layout *cluster.Layout, asked request) bool {
	stops := func(relay cluster.Relay) bool {
		current, serves := layout.Find(relay.ID)
		return !serves || current.Stage != cluster.Active || !n.reaches(relay.ID) || n.leader.requests[relay.Name].Stage == cluster.Leaving
	}
	lets := len(slices.DeleteFunc(layout.Relays(), stops)) > 0
	if listed, found := n.config.File().Find(asked.ID()); found && !asked.ForGood {
		region := n.config.File().Regions[listed.Region].Relays
		staying := len(slices.DeleteFunc(slices.Clone(region), stops))
		lets = staying >= leastStaying && len(region)-staying >= leastStopping
	}
	if !lets {
		n.send(now, asked.ID(), []byte{kindStay})
	}
	return lets
}

// expire returns the commands that the time calls for.
func (n *Node) expire(now mono.Time, layout *cluster.Layout) (commands []command) {
	for _, m := range n.roster.Members {
		if _, listed := n.config.File().Find(m.ID()); listed && m.Stage != cluster.Active {
			continue
		}
		staged, absent := now.Sub(n.leader.staged[m]), time.Duration(0)
		if at := n.leader.absent[m.ID()]; at != 0 {
			absent = now.Sub(at)
		}
		switch {
		case m.Stage == cluster.Removed || m.Listed:
			if staged >= quorum.Retention { // what it has handed on is no longer kept
				commands = append(commands, command{m, true})
			}
		case m.Stage == cluster.Active && m.Boot != 0 && staged >= quorum.Retention:
			m.Boot = 0
			commands = append(commands, command{m, false})
		case m.Stage == cluster.Left && (absent > 0 || staged >= exitWithin):
			m.Stage = cluster.Removed
			commands = append(commands, command{m, false})
		case m.Stage == cluster.Joining && absent >= unheardAfter, absent >= DeadAfter && n.doesWithout(layout, m):
			commands = append(commands, command{m, true})
		}
	}
	return commands
}

// doesWithout reports whether a member that is out of reach can have nothing that the others lack. Most relays must be
// in reach, for the webhook's outbox. So must one of each cell of its region, for the rulings. A whole region is thus never removed.
// Nor is a relay that may be the one from which this one must be refilled.
func (n *Node) doesWithout(layout *cluster.Layout, dead Member) bool {
	self, found := layout.Find(dead.ID())
	if !found {
		return true
	} else if n.config.Refilling != nil && n.config.Refilling() {
		return false
	}
	all := layout.Relays()
	absent := slices.DeleteFunc(slices.Clone(all), func(relay cluster.Relay) bool { return n.reaches(relay.ID) })
	return 2*len(absent) < len(all) && !slices.ContainsFunc(layout.Regions[self.Region].Relays, func(relay cluster.Relay) bool {
		cell := quorum.CellOf(layout, relay.ID)
		return !slices.ContainsFunc(cell.Members(), func(id cluster.RelayID) bool {
			member, _ := layout.Find(id)
			return member.Region == self.Region && n.reaches(id)
		})
	})
}
