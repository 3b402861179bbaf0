package subscribe

import (
	"net/netip"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/congestion/line"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// risingSpan is how long a load is new. Transient queues are no news after that, and cost the relays nothing.
const risingSpan = 5 * time.Second

// lines is a shard's viewers by address. Only those lines cost any work that are watched.
type lines struct {
	exchange         line.Exchange // nil if no line is ever rationed
	all              map[netip.Prefix]*sharedLine
	watched          []*sharedLine
	grants           []line.Grant
	usage            []line.Usage
	tickedAt, tickAt mono.Time
}

// sharedLine is a shard's viewers at one address.
type sharedLine struct {
	grant   line.Grant
	members []*Subscriber // the earliest first
	voters  []*Subscriber
	watched bool
	asked   bool // the relay wants its usage
	cutAt   mono.Time
	lineQueue
}

// lineSeat is a viewer's place on a sharedLine.
type lineSeat struct {
	*sharedLine
	rungs int        // while it is rationed
	load  units.Rate // of those
	waits [urgencies]bool
	voted bool // it is among the voters
}

// ShareLines has the viewers at one address rationed together, by the relay's line.Table.
func (s *Scheduler) ShareLines(exchange line.Exchange) {
	s.lines = lines{exchange: exchange, all: map[netip.Prefix]*sharedLine{}}
}

// SetAddress says where the client's media goes.
func (sub *Subscriber) SetAddress(now mono.Time, address netip.Addr) {
	ls, key := &sub.scheduler.lines, line.KeyOf(address)
	if ls.exchange == nil || len(sub.slots) == 0 || !sub.out.HasTWCC() || sub.mile.line.sharedLine != nil && sub.mile.line.grant.Key == key {
		return
	}
	sub.leaveLine()
	l := ls.all[key]
	if l == nil {
		l = &sharedLine{grant: line.Grant{Key: key}}
		ls.all[key] = l
		if i := slices.IndexFunc(ls.grants, func(g line.Grant) bool { return g.Key == key }); i >= 0 {
			l.grant, l.asked = ls.grants[i], true
			ls.watch(l)
		}
	}
	l.members, sub.mile.line = append(l.members, sub), lineSeat{sharedLine: l}
	sub.followGrant(now, len(l.members)-1)
	l.setPace()
}

func (sub *Subscriber) leaveLine() {
	l := sub.mile.line.sharedLine
	if l == nil {
		return
	}
	for _, list := range []*[]*Subscriber{&l.members, &l.voters, &l.waiting[stageFirst], &l.waiting[stageKeyframe], &l.waiting[tilesAfter]} {
		*list = slices.DeleteFunc(*list, func(other *Subscriber) bool { return other == sub })
	}
	l.load, sub.mile.line = l.load-sub.mile.line.load, lineSeat{}
	if len(l.members) == 0 {
		delete(sub.scheduler.lines.all, l.grant.Key)
	}
}

func (ls *lines) watch(l *sharedLine) {
	if !l.watched {
		l.watched, ls.watched = true, append(ls.watched, l)
	}
}

// vote follows a report that has left the last mile with a sign of a shared line.
func (sub *Subscriber) vote() {
	if seat := &sub.mile.line; seat.sharedLine != nil && !seat.voted {
		seat.voted, seat.voters = true, append(seat.voters, sub)
		sub.scheduler.lines.watch(seat.sharedLine)
	}
}

// PollLines serves the viewers that wait for a shared line, and returns when to call it again. Call it after Poll.
func (s *Scheduler) PollLines(now mono.Time) mono.Time {
	ls, next := &s.lines, mono.Never
	if now >= ls.tickAt && ls.exchange != nil {
		ls.tick(now)
	}
	for _, l := range ls.watched {
		next = min(next, ls.tickAt, l.serve(now))
	}
	return next
}

// tick reports the usage of the watched lines, and follows the grants.
func (ls *lines) tick(now mono.Time) {
	span := max(now.Sub(ls.tickedAt), line.Tick/2)
	ls.usage, ls.tickedAt, ls.tickAt = ls.usage[:0], now, line.NextTick(now)
	for _, l := range ls.watched {
		if votes := l.countVotes(now); l.asked || votes.Alarming() {
			usage := l.measure(now, span)
			usage.Rising = votes.Rising
			ls.usage = append(ls.usage, usage)
		}
		l.asked = false
	}
	ls.grants = ls.exchange(now, ls.usage)
	for _, grant := range ls.grants {
		if l := ls.all[grant.Key]; l != nil {
			l.asked = true
			l.follow(now, grant)
			ls.watch(l)
		}
	}
	ls.watched = slices.DeleteFunc(ls.watched, func(l *sharedLine) bool {
		if !l.asked && l.grant.State.Rationed() {
			l.follow(now, line.Grant{Key: l.grant.Key})
		}
		l.watched = l.asked || len(l.voters) > 0
		return !l.watched
	})
}

// rising reports whether a new load meets transient queues.
func (m *lastMile) rising(now mono.Time) bool {
	return m.estimator.MeetsTransientQueues() && now.Sub(m.trial.began) < risingSpan && !m.estimator.Shared()
}

// countVotes drops the voters that no longer see a sign, and returns as much of the usage as tells whether it is alarming.
func (l *sharedLine) countVotes(now mono.Time) line.Usage {
	votes, queuing := line.Usage{Viewers: len(l.members)}, 0
	l.voters = slices.DeleteFunc(l.voters, func(sub *Subscriber) bool {
		e := &sub.mile.estimator
		if e.Strained(now) {
			votes.Strained++
		}
		if e.MeetsTransientQueues() {
			queuing++
		}
		votes.Rising = votes.Rising || sub.mile.rising(now)
		sub.mile.line.voted = e.Strained(now) || e.MeetsTransientQueues()
		return !sub.mile.line.voted
	})
	votes.Rising = votes.Rising && 3*queuing >= votes.Viewers
	return votes
}

func (l *sharedLine) measure(now mono.Time, span time.Duration) line.Usage {
	usage := line.Usage{Key: l.grant.Key, Cuts: l.grant.Cuts}
	for _, sub := range l.members {
		sub.mile.estimator.Measure(now, span, &usage)
		sub.mile.estimator.EndTick(l.grant.Calm)
		for rank, s := range sub.showing {
			var below units.Rate
			// A picture that waits for CPU keeps its rung, or other relays would send higher layers in its place.
			for layer, served := protocol.Low, s.served()|s.offered()&media.Only(protocol.Low); layer < protocol.LayerCount; layer++ {
				if served.Has(layer) {
					cost := max(below, s.cost(layer))
					usage.Demand[rungOf(rank, layer, served)] += cost - below
					below = cost
				}
			}
		}
	}
	return usage
}

// rungOf is that of a layer of a view's picture. The least that is served stands in for a base layer that is not.
func rungOf(rank int, layer protocol.Layer, served media.LayerSet) int {
	if served&media.UpTo(layer) == media.Only(layer) {
		return min(rank, line.BaseRungs-1)
	}
	return line.BaseRungs + 2*min(rank, 1) + int(layer-protocol.Medium)
}

func (l *sharedLine) follow(now mono.Time, grant line.Grant) {
	if grant.Cuts != l.grant.Cuts {
		l.cutAt = now
	}
	l.grant = grant
	for place, sub := range l.members {
		sub.followGrant(now, place)
	}
	l.setPace()
}

func (l *sharedLine) setPace() {
	pace := units.Unlimited
	if l.grant.State.Rationed() {
		pace = l.grant.ShardPace(len(l.members), l.load)
	}
	l.pacer.SetRate(pace)
}

func (sub *Subscriber) followGrant(now mono.Time, place int) {
	seat, e := &sub.mile.line, &sub.mile.estimator
	rationed, rungs := seat.grant.State.Rationed(), seat.grant.Rungs(place)
	if rationed != e.Shared() || rationed && rungs != seat.rungs {
		sub.ReviewSoon(now)
	}
	switch seat.rungs = rungs; {
	case rationed && !e.Shared():
		e.Share(&seat.pacer)
	case !rationed && e.Shared():
		e.Share(nil)
	case rationed && seat.cutAt == now:
		e.Restart()
	}
	if seat.grant.State == line.Shared {
		e.ConfirmShared()
	}
}

// fitLine takes from the slots' wants the layers that are beyond the viewer's rungs.
func (sub *Subscriber) fitLine(now mono.Time, wants []congestion.Want) {
	seat := &sub.mile.line
	seat.sharedLine.load, seat.load = seat.sharedLine.load-seat.load, 0
	for rank, s := range sub.showing {
		served := s.served()
		layers := seat.within(rank, served)
		if layers == 0 && served != 0 {
			sub.mile.shedAt = now
		}
		seat.load += s.cost(media.Highest(layers))
		if layers == 0 && s == sub.standIn(now) {
			layers = media.Only(s.Playing)
		}
		wants[rank].Wanted = media.Only(media.Highest(layers))
	}
	seat.sharedLine.load += seat.load
	seat.setPace()
}

// within returns those of a picture's layers that the viewer has the rungs for.
func (seat *lineSeat) within(rank int, layers media.LayerSet) media.LayerSet {
	for layers != 0 && rungOf(rank, media.Highest(layers), layers) >= seat.rungs {
		layers &^= media.Only(media.Highest(layers))
	}
	return layers
}
