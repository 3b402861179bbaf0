package reporter

import (
	"cmp"
	"maps"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/stream"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webhook/facts"
)

// The outbox keeps cursorsEach cursors for each relay, and spareCursors more. Only a replica from before that many restarts is folded twice.
const cursorsEach, spareCursors = 4, 256

// fold reads the facts that have come, and enters their events.
func (n *Node) fold(now mono.Time, clock clock) {
	if n.outbox.Table == nil {
		n.outbox.startTable(clock.date(now))
	}
	strays := n.unmerged()
	for _, relay := range n.relays {
		strays = append(strays, n.office.strays[relay.ID]...)
	}
	slices.SortStableFunc(strays, func(a, b *outbox) int { return cmp.Compare(b.Version, a.Version) })
	for _, stray := range strays {
		n.outbox.merge(clock.date(now), stray)
	}
	held, stored := map[cluster.RelayID][]stream.Head{}, map[facts.Writer]bool{}
	for _, h := range n.Streams.Heads(facts.Topic) {
		read, _ := n.outbox.Table.Cursor(facts.WriterOf(h.ID))
		if n.office.durable {
			n.Streams.Trim(h.ID, read)
		}
		if h.End > h.First {
			held[h.Relay], stored[facts.WriterOf(h.ID)] = append(held[h.Relay], h), true
		}
	}
	self := n.peer(now, n.config.Self)
	if n.hasGap(n.config.Self, self) {
		n.recorder.Restate()
	}
	self.noteReply(now, now, &reply{Claim: n.claim(now)})

	f, standings := n.outbox.Table.Fold(clock.date(now), n.outbox.Version+1), map[cluster.RelayID]facts.Standing{}
	horizon := facts.Horizon{Events: clock.date(now), All: clock.date(now)}
	for _, relay := range n.relays {
		p := n.peer(now, relay.ID)
		heard := n.readClaimed(f, clock, relay.ID, held[relay.ID])
		if p.whole && p.pending == nil {
			p.touchedAt, p.awaitedAt = now, now
		}
		standing := n.standing(now, clock, relay.ID)
		standing.Listed, standing.Heard = true, heard
		standings[relay.ID], horizon.All = standing, min(horizon.All, standing.Known)
		answers := p.inReach && !p.silent && n.within(now, p.awaitedAt)
		if answers {
			delete(held, relay.ID)
		}
		if answers || n.within(now, p.touchedAt) {
			horizon.Events = min(horizon.Events, standing.Known)
		}
	}
	n.readUnclaimed(now, f, clock, held)
	f.ForgetCursors(cursorsEach*len(n.relays)+spareCursors,
		func(id cluster.RelayID) bool { return standings[id].Listed }, func(writer facts.Writer) bool { return !stored[writer] })
	for writer := range n.outbox.Table.Cursors {
		if !standings[writer.Relay].Listed {
			standings[writer.Relay] = n.standing(now, clock, writer.Relay)
		}
	}
	folded := f.Finish(horizon, standings)
	n.office.awaits = folded.Awaits
	n.outbox.enter(folded)
}

// within reports whether this relay has been the reporter for less than UnreachedFor since an instant.
func (n *Node) within(now, since mono.Time) bool {
	return now.Sub(max(since, n.tenure.since)) < facts.UnreachedFor
}

func (n *Node) standing(now mono.Time, clock clock, relay cluster.RelayID) facts.Standing {
	p := n.peer(now, relay)
	return facts.Standing{
		Known: clock.date(p.known.askedAt), Boot: p.known.Boot, BootAt: clock.date(p.known.answeredAt).Add(-p.known.Uptime), Unready: p.known.Unready,
		LastAt: clock.date(max(p.touchedAt, n.tenure.since)), Away: !p.inReach, LostAt: clock.date(n.reachedAt[relay]),
	}
}

// readClaimed reads a relay's facts up to its claim, if all have come.
func (n *Node) readClaimed(f *facts.Fold, clock clock, relay cluster.RelayID, held []stream.Head) bool {
	p := n.peers[relay]
	if p.pending == nil {
		return false
	}
	var heads []stream.Head
	for _, claimed := range p.pending.Heads {
		h := stream.Head{ID: stream.ID{Topic: facts.Topic, Relay: relay, Boot: claimed.Boot}, First: claimed.First, End: claimed.End}
		read, _ := n.outbox.Table.Cursor(facts.WriterOf(h.ID))
		i := slices.IndexFunc(held, func(has stream.Head) bool { return has.Boot == h.Boot })
		if i >= 0 && held[i].End >= h.End {
			h.First = max(h.First, min(held[i].First, h.End))
		} else if max(read, h.First) < h.End {
			return false
		}
		heads = append(heads, h)
	}
	for _, h := range held { // what only other relays still have of its other boots
		if !h.Behind && h.Boot != p.pending.Boot {
			heads = append(heads, h)
		}
	}
	n.read(f, clock, p, heads)
	p.known, p.pending, p.whole = *p.pending, nil, true
	return true
}

// readUnclaimed reads what other relays have of those that cannot be asked.
func (n *Node) readUnclaimed(now mono.Time, f *facts.Fold, clock clock, held map[cluster.RelayID][]stream.Head) {
	for _, relay := range slices.Sorted(maps.Keys(held)) {
		n.read(f, clock, n.peer(now, relay), slices.DeleteFunc(held[relay], func(h stream.Head) bool { return h.Behind }))
	}
}

// read folds one relay's streams, each up to its head.
func (n *Node) read(f *facts.Fold, clock clock, p *peer, heads []stream.Head) {
	slices.SortStableFunc(heads, func(a, b stream.Head) int { return cmp.Compare(a.Boot, b.Boot) })
	for _, h := range heads {
		from, _ := n.outbox.Table.Cursor(facts.WriterOf(h.ID))
		f.Read(facts.WriterOf(h.ID), h.First, func(yield func(stream.Cursor, []byte) bool) {
			for next, record := range n.Streams.Read(h.ID, max(from, h.First)) {
				if next > h.End || !yield(next, record) {
					return
				}
			}
		}, clock.lag(p.newest))
	}
}

// hasNews reports whether facts have come that have not been folded.
func (n *Node) hasNews() bool {
	return n.outbox.Table != nil && slices.ContainsFunc(n.Streams.Heads(facts.Topic), func(h stream.Head) bool {
		read, _ := n.outbox.Table.Cursor(facts.WriterOf(h.ID))
		return h.End > max(read, h.First)
	})
}

func (n *Node) hasGap(relay cluster.RelayID, p *peer) bool {
	if n.outbox.Table == nil {
		return false
	}
	_, gap := n.outbox.Table.Cursor(facts.Writer{Relay: relay, Boot: p.known.Boot})
	return gap
}
