package decision

import (
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/pack"
	"trunkline/internal/store/moderation/ledger"
	"trunkline/internal/sys/mono"
)

const (
	// freshFor is how long a report shows that its voter runs.
	freshFor = time.Second
	// handOverWithin is how long an heir may take to win the lead.
	handOverWithin = time.Second
	// refreshEvery is how often a former voter looks for a state with no rulings.
	refreshEvery = 5 * time.Second
	// leaderlessAfter outlasts an election.
	leaderlessAfter = 5 * time.Second
)

// report is what a voter has told the leader.
type report struct {
	saved    ledger.Mark
	declines bool // to lead
	at       mono.Time
}

func (n *Node) report() report {
	return report{n.config.Ledger.SavedMark(), n.draining || !n.view.InTouch, n.now}
}

func (r report) append(w pack.Writer) pack.Writer {
	return w.Uint64(r.saved.Log).Uint(r.saved.Serial).Bool(r.declines)
}

func readReport(r *pack.Reader, now mono.Time) report {
	return report{ledger.Mark{Log: r.Uint64(), Serial: r.Uint()}, r.Bool(), now}
}

func (n *Node) reportOf(id cluster.RelayID) report {
	if id == n.config.Self {
		return n.report()
	}
	return n.leader.reports[id]
}

// sound reports whether a relay runs, and has saved all that is below the floor.
func (n *Node) sound(id cluster.RelayID) bool {
	said := n.reportOf(id)
	return n.now.Sub(said.at) < freshFor && n.serialOf(said.saved) >= max(1, n.state.floor) && n.reaches(id)
}

// tend is the leader's part of a look.
func (n *Node) tend(now mono.Time) {
	l, voters, wanted := n.leader, n.log.Snapshot().Voters, n.view.Voters
	without := func(some, others []cluster.RelayID) []cluster.RelayID {
		return slices.DeleteFunc(slices.Clone(some), func(id cluster.RelayID) bool { return slices.Contains(others, id) })
	}
	surplus, lacking := without(voters, wanted), without(wanted, voters)
	if len(wanted) == 0 {
		surplus = nil
	}
	ceded := !n.view.InTouch && most(wanted, n.reaches) // the side that is in touch cannot reach this leader
	resigns := n.draining || ceded || slices.Contains(surplus, n.config.Self)
	if resigns || len(surplus)+len(lacking) > 0 || n.state.floor < n.state.last {
		for _, id := range without(slices.Concat(voters, lacking), []cluster.RelayID{n.config.Self}) {
			n.send(id, []byte{kindPoll})
		}
	}
	if l.heir != 0 && now.Sub(l.handedAt) >= handOverWithin {
		n.log.Transfer(now, n.config.Self)
		delete(l.reports, l.heir)
		l.heir = 0
		return
	}
	heirs := slices.DeleteFunc(without(voters, surplus), func(id cluster.RelayID) bool { return !n.sound(id) || n.reportOf(id).declines })
	switch {
	case l.heir != 0:
	case resigns && len(heirs) > 0:
		l.heir, l.handedAt, n.handedOver = heirs[n.config.Random.IntN(len(heirs))], now, true
		n.log.Transfer(now, l.heir)
	case l.decides:
		l.changing = n.changeVoter(now, voters, without(surplus, []cluster.RelayID{n.config.Self}), lacking)
	}
}

// changeVoter makes one change after which most voters are sound, and reports whether that waits for the log to be idle.
// It removes before it adds, since a new voter counts before it has recovered.
func (n *Node) changeVoter(now mono.Time, voters, surplus, lacking []cluster.RelayID) (waits bool) {
	for _, id := range slices.Concat(surplus, lacking) {
		after := slices.DeleteFunc(slices.Clone(voters), func(voter cluster.RelayID) bool { return voter == id })
		adds := len(after) == len(voters)
		if adds {
			after = append(after, id)
		}
		recovered := func(voter cluster.RelayID) bool { return n.sound(voter) && (voter != id || len(voters) == 1) }
		if most(after, recovered) && (!adds || n.sound(id)) {
			waits = !n.log.Idle()
			n.log.SetVoter(now, id, adds)
			return waits
		}
	}
	return false
}

// neighbours are the relays with which this one compares its log. A follower has all from its leader.
func (n *Node) neighbours(now mono.Time) (ids []cluster.RelayID) {
	voters := n.log.Snapshot().Voters
	if !n.view.Founds || !n.view.InTouch || n.idle() || n.state.era >= n.view.Era && most(voters, n.isMember) && !n.awaitsFormerMember() {
		n.outdatedAt = 0
	} else if n.outdatedAt == 0 {
		n.outdatedAt = now
	}
	switch {
	case n.outdatedAt != 0:
		for _, relay := range n.view.Layout.Relays() {
			ids = append(ids, relay.ID)
		}
	case n.log.Leader() == n.config.Self:
		ids = slices.DeleteFunc(slices.Clone(n.view.Voters), func(id cluster.RelayID) bool { return slices.Contains(voters, id) })
	case n.log.Leader() == 0 && n.table.kept && (len(voters) > 0 || !n.idle()):
		ids = slices.Concat(voters, n.view.Voters)
	case !n.table.kept && now >= n.refreshAt && n.state.hasRulings(): // a former voter's disk is not to keep a document that is deleted
		ids, n.refreshAt = slices.Clone(n.view.Voters), now.Add(refreshEvery)
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id cluster.RelayID) bool { return id == n.config.Self || !n.reaches(id) })
}

// awaitsFormerMember reports whether the log may have no leader only because a voter has left while it was idle.
func (n *Node) awaitsFormerMember() bool {
	absent := slices.DeleteFunc(slices.Clone(n.log.Snapshot().Voters), n.reaches)
	return n.log.Leader() == 0 && len(absent) > 0 && !slices.ContainsFunc(absent, n.isMember)
}

// found begins a log if no relay in reach knows of one, or most of its voters are members no more. So it does if no leader
// is heard of, after an operator has recovered the cluster or any voter has left it.
func (n *Node) found(now mono.Time) {
	if n.outdatedAt != 0 {
		n.askWhoLeads(n.log.Snapshot().Voters)
	}
	switch {
	case n.outdatedAt == 0 || !most(n.view.Voters, n.reaches) || !n.config.Ledger.HasAll():
	case most(n.log.Snapshot().Voters, n.isMember) && now.Sub(max(n.outdatedAt, n.asker.heardAt)) < leaderlessAfter:
	case !slices.ContainsFunc(n.neighbours(now), func(id cluster.RelayID) bool { return !n.log.Agrees(id) }):
		voters, first := n.view.Voters, state{era: n.view.Era, last: 1}
		if old := n.log.Snapshot().Voters; n.state.era >= n.view.Era && most(old, n.isMember) {
			// The old log may yet have a leader. Its own voters end it by electing one here, and a floor has that gather from them all.
			voters, first.floor = slices.DeleteFunc(slices.Clone(old), func(id cluster.RelayID) bool { return !n.isMember(id) }), 1
		}
		n.log.Found(now, voters, first.encode())
		n.config.Log.Info("founded the log of decisions", "generation", n.log.Snapshot().Generation)
		n.follow(now)
		n.log.SetNeighbours(n.neighbours(now))
	}
}

// Drain has this relay give the lead to another voter, now and from now on.
func (n *Node) Drain() { n.draining, n.lookedAt = true, min(n.lookedAt, 1) }

// Retire ends this relay's vote, as it stops.
func (n *Node) Retire(now mono.Time) {
	n.view = n.config.View()
	n.log.Retire(n.reaches)
	n.follow(now)
}

// Status is a relay's place in the log.
type Status struct {
	Votes, Leads bool
	// Decides says that it leads, and has all earlier decisions.
	Decides bool
	// Needed says that it votes, and can wait to be replaced. A log that is idle may never do that.
	Needed bool
	// HandsOver says that it drains, and that the others have yet to get a leader who can do without it.
	HandsOver bool
	// Behind says that it votes, and its disk lacks rulings that the log no longer has.
	Behind bool
	// Forgot says that it may lack decisions for which its vote was counted.
	Forgot bool
	// Leaderless says that it has long had no leader that can decide.
	Leaderless bool
}

// Status is as of the last Advance.
func (n *Node) Status() Status {
	s := Status{Votes: slices.Contains(n.log.Snapshot().Voters, n.config.Self), Leads: n.leader != nil}
	s.Decides = s.Leads && n.leader.decides
	s.Needed = s.Votes && !n.idle()
	s.HandsOver = n.draining && s.Votes && len(n.log.Snapshot().Voters) > 2 && (s.Leads || n.handedOver && n.log.Leader() == 0)
	s.Behind = s.Votes && n.state.floor > 0 && !n.complete() && !n.idle()
	s.Forgot = s.Behind || s.Needed && !n.log.Whole()
	s.Leaderless = n.table.kept && n.lookedAt.Sub(n.ledAt) >= leaderlessAfter
	return s
}
