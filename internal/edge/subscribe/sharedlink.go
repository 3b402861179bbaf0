package subscribe

import (
	"net/netip"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/congestion/sharedlink"
	"trunkline/internal/edge/allocate"
	"trunkline/internal/edge/pace"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// risingSpan is how long a load is new. Transient queues are no news after that, and cost the relays nothing.
const risingSpan = 5 * time.Second

// After a burst of padding a shard sends nothing for burstPause, so that the policer has tokens again.
const burstPause = 20 * time.Millisecond

// tellSpan is how long a viewer votes for a policer, which outlasts a lost datagram.
const tellSpan = 7 * sharedlink.Tick

// On a full link, a tile that has fallen longestBacklog behind skips to the next keyframe.
const longestBacklog = time.Second

// sharedLinks is a shard's viewers by address. Only the links that are watched cost any work.
type sharedLinks struct {
	exchange         sharedlink.Exchange // nil if no line is ever rationed
	all              map[netip.Prefix]*sharedLink
	watched          []*sharedLink
	grants           []sharedlink.Grant
	usage            []sharedlink.Usage
	tickedAt, tickAt mono.Time
}

// sharedLink is a shard's viewers at one address.
type sharedLink struct {
	grant      sharedlink.Grant
	members    []*Subscriber // the earliest first
	voters     []*Subscriber
	watched    bool
	asked      bool // the relay wants its usage
	cutAt      mono.Time
	load       units.Rate // of all members' levels
	bucket     pace.Link
	neighbours congestion.Neighbours
}

// seat is a viewer's place on a sharedLink.
type seat struct {
	*sharedLink
	levels int        // while it is rationed
	load   units.Rate // of those
	voted  bool       // it is among the voters
	// policedAt is when it measured a policer, or came to a line that has one.
	policedAt mono.Time
}

// ShareLines has the viewers at one address rationed together, by the relay's sharedlink.Table.
func (s *Scheduler) ShareLines(exchange sharedlink.Exchange) {
	s.links = sharedLinks{exchange: exchange, all: map[netip.Prefix]*sharedLink{}}
}

// SetAddress says where the client's media goes.
func (sub *Subscriber) SetAddress(now mono.Time, address netip.Addr) {
	ls, key := &sub.scheduler.links, sharedlink.KeyOf(address)
	if ls.exchange == nil || len(sub.slots) == 0 || !sub.out.HasTWCC() || sub.access.seat.sharedLink != nil && sub.access.seat.grant.Key == key {
		return
	}
	sub.leaveSharedLink()
	l := ls.all[key]
	if l == nil {
		l = &sharedLink{grant: sharedlink.Grant{Key: key}}
		ls.all[key] = l
		if i := slices.IndexFunc(ls.grants, func(g sharedlink.Grant) bool { return g.Key == key }); i >= 0 {
			l.grant, l.asked = ls.grants[i], !ls.grants[i].Idle
			ls.watch(l)
		}
	}
	l.members, sub.access.seat = append(l.members, sub), seat{sharedLink: l}
	if l.grant.Policer != 0 && !l.grant.State.Budgeted() {
		sub.assumePolicer(now, l.grant.Policer)
	}
	sub.followGrant(now, len(l.members)-1)
	l.setPace()
}

func (sub *Subscriber) assumePolicer(now mono.Time, rate units.Rate) {
	sub.access.estimator.AssumePolicer(now, rate)
	sub.access.seat.policedAt = now
	sub.vote()
}

// hearPolicer follows a grant. Those that are still looking for the policer would only spoil each other's trains.
func (l *sharedLink) hearPolicer(now mono.Time, grant *sharedlink.Grant) {
	if l.grant.Policer != 0 || grant.Policer == 0 || grant.State.Budgeted() {
		return
	}
	for _, sub := range l.members {
		if a := &sub.access; a.seat.policedAt == 0 && (a.estimator.InDoubt() || now.Sub(sub.connectedAt) < drainSpan) {
			sub.assumePolicer(now, grant.Policer)
		}
	}
}

func (sub *Subscriber) leaveSharedLink() {
	l := sub.access.seat.sharedLink
	if l == nil {
		return
	}
	is := func(other *Subscriber) bool { return other == sub }
	l.members, l.voters = slices.DeleteFunc(l.members, is), slices.DeleteFunc(l.voters, is)
	sub.access.pacer.SetParent(nil, 0)
	l.load, sub.access.seat = l.load-sub.access.seat.load, seat{}
	if len(l.members) == 0 {
		delete(sub.scheduler.links.all, l.grant.Key)
	}
}

func (ls *sharedLinks) watch(l *sharedLink) {
	if !l.watched {
		l.watched, ls.watched = true, append(ls.watched, l)
	}
}

// vote follows a report that has left the access link with a sign of a shared link.
func (sub *Subscriber) vote() {
	if seat := &sub.access.seat; seat.sharedLink != nil && !seat.voted {
		seat.voted, seat.voters = true, append(seat.voters, sub)
		sub.scheduler.links.watch(seat.sharedLink)
	}
}

// tellPolicer follows an allocation, and has the region told of the first policer that the viewer has measured.
func (sub *Subscriber) tellPolicer(now mono.Time) {
	if a := &sub.access; a.seat.policedAt == 0 && a.estimator.Policer() != 0 {
		a.seat.policedAt = now
		sub.vote()
	}
}

// PollLines serves the viewers that wait for a shared link, and returns when to call it again. Call it after Poll.
func (s *Scheduler) PollLines(now mono.Time) mono.Time {
	ls, next := &s.links, mono.Never
	if now >= ls.tickAt && ls.exchange != nil {
		ls.tick(now)
	}
	pacerOf := func(place int32) *pace.Pacer { return &s.subscribers[place].access.pacer }
	flush := func(place int32) {
		sub := s.subscribers[place]
		sub.wake(sub.run(now, (*Subscriber).flush))
		next = min(next, s.wakes[place])
	}
	for _, l := range ls.watched {
		due := l.bucket.Serve(now, pacerOf, flush)
		next = min(next, ls.tickAt, due)
	}
	return next
}

// probeShared sends the padding that is due of a probe of the shared link.
func (sub *Subscriber) probeShared(now mono.Time) mono.Time {
	s := sub.paddingSlot()
	if s == nil || !s.HasRTX(s.source.Codec) || sub.conn.Link == nil || sub.handover.given {
		return mono.Never
	}
	like := sub.scheduler.arena.Packet(media.Header{Source: s.source.Key, Codec: s.source.Codec}, nil)
	bytes := sub.access.estimator.SharedBurst(now)
	if seat := &sub.access.seat; bytes > 0 {
		sub.access.pacer.Spend(now, seat.grant.ShardPace(len(seat.members), seat.sharedLink.load).Bytes(burstPause))
	}
	for bytes > 0 {
		bytes -= sub.out.Pad(now, &s.Stream, like, fullPadding, true)
	}
	return mono.Never
}

// tick reports the usage of the watched lines, and follows the grants.
func (ls *sharedLinks) tick(now mono.Time) {
	span := max(now.Sub(ls.tickedAt), sharedlink.Tick/2)
	ls.usage, ls.tickedAt, ls.tickAt = ls.usage[:0], now, sharedlink.NextTick(now)
	for _, l := range ls.watched {
		if votes := l.countVotes(now); l.asked || votes.Alarming() {
			usage := l.measure(now, span)
			usage.Rising, usage.Policer = votes.Rising, votes.Policer
			ls.usage = append(ls.usage, usage)
		}
		l.asked = false
	}
	ls.grants = ls.exchange(now, ls.usage)
	for _, grant := range ls.grants {
		l := ls.all[grant.Key]
		if l == nil {
			continue
		}
		l.hearPolicer(now, &grant)
		if grant.Idle && !l.grant.State.Budgeted() {
			l.grant = grant
		} else {
			l.asked = true
			l.follow(now, grant)
			ls.watch(l)
		}
	}
	ls.watched = slices.DeleteFunc(ls.watched, func(l *sharedLink) bool {
		if !l.asked && l.grant.State.Budgeted() {
			l.follow(now, sharedlink.Grant{Key: l.grant.Key})
		}
		l.watched = l.asked || len(l.voters) > 0
		return !l.watched
	})
}

// countVotes drops the voters that no longer see a sign, and returns as much of the usage as tells whether it is alarming.
func (l *sharedLink) countVotes(now mono.Time) sharedlink.Usage {
	votes, queuing, policed := sharedlink.Usage{Viewers: len(l.members)}, 0, 0
	l.voters = slices.DeleteFunc(l.voters, func(sub *Subscriber) bool {
		e := &sub.access.estimator
		if e.Strained(now) {
			votes.Strained++
		}
		if e.MeetsTransientQueues() {
			queuing++
		}
		votes.Rising = votes.Rising || e.MeetsTransientQueues() && now.Sub(sub.access.guard.began) < risingSpan && !e.Shared()
		tells := sub.access.seat.policedAt != 0 && now.Sub(sub.access.seat.policedAt) < tellSpan
		if tells {
			votes.Policer, policed = max(votes.Policer, e.Policer()), policed+1
		}
		sub.access.seat.voted = e.Strained(now) || e.MeetsTransientQueues() || tells
		return !sub.access.seat.voted
	})
	votes.Rising = votes.Rising && 3*queuing >= votes.Viewers
	if 3*policed >= votes.Viewers {
		votes.Rising = true
	} else {
		votes.Policer = 0
	}
	return votes
}

func (l *sharedLink) measure(now mono.Time, span time.Duration) sharedlink.Usage {
	usage := sharedlink.Usage{Key: l.grant.Key, Cuts: l.grant.Cuts}
	for _, sub := range l.members {
		sub.access.estimator.Measure(now, span, &usage)
		sub.access.estimator.EndTick(l.grant.Calm)
		for rank, s := range sub.showing {
			var below units.Rate
			// A picture that waits for CPU keeps its level, or other relays would send higher layers in its place.
			for layer, served := protocol.Low, s.served()|s.offered()&media.Only(protocol.Low); layer < protocol.LayerCount; layer++ {
				if served.Has(layer) {
					cost := max(below, s.cost(layer))
					usage.Demand[allocate.Level(rank, layer, served)] += cost - below
					below = cost
				}
			}
		}
	}
	return usage
}

func (l *sharedLink) follow(now mono.Time, grant sharedlink.Grant) {
	if grant.Cuts != l.grant.Cuts {
		l.cutAt = now
	}
	asks := grant.Probes != l.grant.Probes && l.grant.State.Budgeted() // a late burst would find the tokens back
	l.grant = grant
	for place, sub := range l.members {
		sub.followGrant(now, place)
		if grant.Asks(place) {
			if asks {
				sub.access.estimator.ProbeShared(now, &grant)
			}
			sub.run(now, (*Subscriber).probeShared)
		}
	}
	l.setPace()
}

func (l *sharedLink) setPace() {
	rate := units.Unlimited
	if l.grant.State.Budgeted() {
		rate = l.grant.ShardPace(len(l.members), l.load)
	}
	l.bucket.SetRate(rate)
}

func (sub *Subscriber) followGrant(now mono.Time, place int) {
	seat, e := &sub.access.seat, &sub.access.estimator
	budgeted, levels := seat.grant.State.Budgeted(), seat.grant.Levels(place)
	if budgeted != e.Shared() || budgeted && levels != seat.levels {
		sub.ReallocateSoon(now)
	}
	switch seat.levels = levels; {
	case budgeted && !e.Shared():
		e.Share(&seat.neighbours)
	case !budgeted && e.Shared():
		e.Share(nil)
		sub.access.guard = policerGuard{}
		if seat.grant.Policer != 0 { // it is alone there again
			e.AssumePolicer(now, 2*seat.grant.Policer)
		}
	case budgeted && seat.cutAt == now:
		e.Restart()
	}
	if budgeted {
		sub.access.pacer.SetParent(&seat.bucket, sub.place)
	} else {
		sub.access.pacer.SetParent(nil, 0)
	}
	if seat.grant.State == sharedlink.Shared {
		e.ConfirmShared(seat.grant.Presumed)
	}
}

// lastOnFullLink reports whether the slot is a tile on a line that has next to nothing to spare, so that it would not catch up.
func (s *slot) lastOnFullLink() bool {
	m := &s.sub.access
	return m.estimator.Shared() && m.seat.grant.BasesOnly() && !s.stage && s.source.Kind == media.Camera
}

// standIn is the last speaker's tile while the stage has yet to show the next, if the line has room for both; or nil.
func (sub *Subscriber) standIn(now mono.Time) *slot {
	if !sub.access.estimator.Shared() || !sub.access.seat.grant.Roomy() {
		return nil
	}
	last := sub.slotOf(sub.meeting.LastSpeaker)
	if last == nil || last.Playing != protocol.Low || last == sub.showing[0] {
		return nil
	}
	stage, since := sub.showing[0], now
	if stage.Target != media.NoLayer {
		since = stage.ChangedAt
	}
	if !stage.stage || now.Sub(since) > prerollFor || stage.finishedAt >= max(stage.assignedAt, since.Add(-allocate.Freeze)) {
		return nil
	}
	return last
}

// awaitsLink reports whether a follower's stage stays with the last speaker until its turn for the next one's keyframe.
func (sub *Subscriber) awaitsLink(now mono.Time) bool {
	preroll := &sub.preroll
	if !sub.access.estimator.Shared() {
		return false
	}
	if grant := &sub.access.seat.grant; !grant.Roomy() || !grant.BasesOnly() || now.Sub(preroll.assignedAt) >= prerollFor || preroll.entry(now, preroll.Target) == nil {
		return false
	}
	return !sub.access.pacer.Admit(now, allocate.NewStage)
}
