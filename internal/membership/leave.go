package membership

import (
	"slices"
	"strings"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

const (
	// settleFor lets the others learn who is leaving before clients are moved, so that none goes to such a relay.
	settleFor = 300 * time.Millisecond
	// drainBy is how long a drain waits for the log.
	drainBy = 1500 * time.Millisecond
	// logPatience is how long a leave waits for a log that has no leader, or for any active relay to be in reach.
	logPatience = 20 * time.Second
	// reportEvery is how often a relay says what its leave waits for.
	reportEvery = 10 * time.Second
)

// Departure is how a relay stops. Its functions are called from Advance, until they report that they are done.
type Departure struct {
	// ForGood has one of the file's relays leave. Otherwise it is expected back, unless many of its region stop.
	ForGood bool
	// Drain begins to hand clients and trunks over, and reports whether that has ended.
	Drain func() bool
	// Holding names the data that Active relays do not have yet.
	Holding func() []string
	// HandOnSessions comes last, since the store then answers no more. It returns the store's boot when it is done, or else zero.
	HandOnSessions func() uint32
}

type departure struct {
	Departure
	began, reportAt mono.Time
	leavingAt       mono.Time // when the roster first showed that
	movedAt         mono.Time // when it last did not wait for the log
	index           uint64    // of the log then
	stays, over     bool
	boot            uint32
}

// Stop begins a departure.
func (n *Node) Stop(now mono.Time, steps Departure) {
	if n.departure == nil {
		n.departure, n.lookedAt = &departure{Departure: steps, began: now, movedAt: now, reportAt: now.Add(reportEvery)}, 0
		self, _ := n.config.File().Find(n.id)
		n.departure.stays = n.expectedBack() && len(n.config.File().Regions[self.Region].Relays) < leastStopping+leastStaying
	}
}

// Stopped reports whether the relay may exit.
func (n *Node) Stopped() bool { return n.departure != nil && n.departure.over }

func (n *Node) expectedBack() bool { return n.config.Self.Listed && !n.departure.ForGood }

func (n *Node) depart(now mono.Time) {
	d, stage := n.departure, n.Stage()
	if d == nil || d.over {
		return
	}
	if stage == cluster.Leaving && d.leavingAt == 0 {
		d.leavingAt, d.stays = now, false
	}
	if index := n.log.Snapshot().Index; index != d.index {
		d.index, d.movedAt = index, now
	}
	hopeless := d.stays || stage > cluster.Leaving || !n.Founded() || n.expectedBack() && d.leavingAt == 0 && now.Sub(d.began) >= drainBy
	due := hopeless || n.expectedBack() || now.Sub(d.began) >= drainBy || d.leavingAt != 0 && now.Sub(d.leavingAt) >= settleFor
	if !due || !d.Drain() {
		return
	}
	if stage == cluster.Leaving && n.reachesAnHeir() && !n.handOver(now) && n.reachesMostVoters() {
		d.movedAt = now
		return
	}
	d.over = hopeless || now.Sub(d.movedAt) >= logPatience
	if !d.over {
		return
	}
	n.log.Retire(n.reaches)
	switch {
	case stage > cluster.Leaving:
		n.config.Log.Info("has left the cluster")
	case !n.expectedBack():
		n.config.Log.Warn("this relay stops and is still a member, since no other stays or most voters are out of reach: keep its disk")
	}
}

// handOver reports whether only the log is still awaited.
func (n *Node) handOver(now mono.Time) bool {
	d := n.departure
	if d.boot != 0 {
		return true
	}
	holding := d.Holding()
	switch {
	case len(holding) > 0:
	case !slices.Contains(n.log.Snapshot().Voters, n.id):
		d.boot, holding = d.HandOnSessions(), []string{"sessions"}
	case n.log.Leader() != 0: // to give up could cost the log its majority
		holding = []string{"its vote"}
	default:
		return true
	}
	if now >= d.reportAt {
		d.reportAt = now.Add(reportEvery)
		n.config.Log.Warn("this relay leaves once others have saved what it holds", "holds", strings.Join(holding, ","),
			"advice", "`trunkline status` names relays that are down or cannot save; a second signal stops this one now, but keep its disk")
	}
	return false
}

func (n *Node) reachesMostVoters() bool {
	voters := n.log.Snapshot().Voters
	return 2*len(slices.DeleteFunc(slices.Clone(voters), n.reaches)) < len(voters)
}

func (n *Node) reachesAnHeir() bool {
	return slices.ContainsFunc(cluster.ActiveOf(n.layout.Relays()), func(relay cluster.Relay) bool { return relay.ID != n.id && n.reaches(relay.ID) })
}
