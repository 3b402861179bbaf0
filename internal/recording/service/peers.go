package service

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
)

// absence is how long a holder of a finished recording may be away before its copy is made again. It covers a restart.
const absence = time.Minute

// peer is what a job knows of another relay.
type peer struct {
	status
	// askedAt is when the question was sent that status answers, and answeredAt when that came.
	askedAt, answeredAt time.Time
	delay               time.Duration // of the path, then
	triedAt             time.Time
	missedAt            time.Time // since when it has been silent or out of reach, or zero
	metAt               time.Time // since when it has answered
	asking, silent      bool
	suspected           bool // of having a copy that status does not show
	uncompared          bool // this relay has restarted before its copy was finished, and has had no answer since
	owed                bool // it had a copy before it last started, which may not have been made again
}

// answers reports whether its status is its present word.
func (p *peer) answers() bool { return p.missedAt.IsZero() && !p.answeredAt.IsZero() }

// age is that of its status, give or take the doubt.
func (p *peer) age(now time.Time) (age, doubt time.Duration) {
	half := p.answeredAt.Sub(p.askedAt) / 2
	return now.Sub(p.answeredAt) + half, max(0, half-p.delay)
}

func (j *job) peer(id cluster.RelayID) *peer {
	if j.peers[id] == nil {
		j.peers[id] = new(peer)
	}
	return j.peers[id]
}

// recallPeers takes the holders that a copy on disk knew of to be there still. If the disk was another's, this relay can be among them.
func (j *job) recallPeers(m *replica.Meta) {
	if _, moved := m.Taken[j.Self]; moved {
		m.Taken, m.Others = maps.Clone(m.Taken), maps.Clone(m.Others)
		delete(m.Taken, j.Self)
		delete(m.Others, j.Self)
	}
	for id := range m.Taken {
		j.peer(id).Meta.Since, j.peer(id).uncompared = m.Since, !m.State.Over()
	}
}

// statusOf is zero for a relay that has not answered.
func (j *job) statusOf(id cluster.RelayID) status {
	if id == j.Self {
		return j.status()
	}
	if p := j.peers[id]; p != nil && p.missedAt.IsZero() {
		return p.status
	}
	return status{}
}

func (j *job) candidates(reach *reach) (candidates []recording.Candidate) {
	own := j.status()
	for _, relay := range reach.layout.Relays() {
		p := j.peers[relay.ID]
		switch {
		case relay.ID == j.Self:
			p = &peer{status: own}
		case p == nil && !reach.has(relay.ID):
			continue
		case p == nil:
			p = new(peer)
		case !reach.has(relay.ID) && p.missedAt.IsZero():
			p.missedAt = time.Now()
		}
		expected := p.holds() && !p.Unfit && !j.live.Load() && time.Since(p.missedAt) < absence
		if p.missedAt.IsZero() || expected {
			candidates = append(candidates, recording.Candidate{Relay: relay, Since: p.Meta.Since, Unfit: p.Unfit || relay.Stage != cluster.Active})
		}
	}
	return candidates
}

// holders lists the other relays that answer and have a copy.
func (j *job) holders(reach *reach) (holders []cluster.Relay) {
	for _, relay := range reach.relays {
		if p := j.peers[relay.ID]; p != nil && p.holds() && p.answers() {
			holders = append(holders, relay)
		}
	}
	return holders
}

// heardAll reports whether each relay that is chosen, or may have a copy, has answered or has had the time to.
func (j *job) heardAll(reach *reach) bool {
	return !slices.ContainsFunc(reach.relays, func(relay cluster.Relay) bool {
		p := j.peers[relay.ID]
		if p == nil {
			return relay.ID != j.Self && j.rank(relay.ID) >= 0
		}
		return !p.silent && (p.answeredAt.IsZero() || p.suspected && !p.holds())
	})
}

// settled reports whether the chosen relays, and no others, have copies that are alike.
func (j *job) settled(own status) bool {
	for id, p := range j.peers {
		if chosen := j.rank(id) >= 0; (chosen || p.missedAt.IsZero()) && (chosen != p.holds() || chosen && (!p.answers() || !p.has(j.Self, own) || !own.has(id, p.status))) {
			return false
		}
	}
	return j.rank(j.Self) >= 0
}

// has reports whether a relay vouches for all of another's copy.
func (s *status) has(id cluster.RelayID, other status) bool {
	return s.holds() && !s.Dropping && s.Meta.Taken[id] == other.Meta.Digest && s.Meta.Lacking().Within(other.Meta.Covers.With(other.Unsaved)) == nil
}

// strangersOf gives the candidates among some relays, if none had a copy.
func strangersOf(relays []cluster.Relay) (strangers []recording.Candidate) {
	for _, relay := range cluster.ActiveOf(relays) {
		strangers = append(strangers, recording.Candidate{Relay: relay})
	}
	return strangers
}

// poll asks the chosen relays, the holders, and those that a relay which knew of no holder would choose. So all holders meet.
func (j *job) poll(ctx context.Context, reach *reach, pace time.Duration) {
	natural := recording.Choose(reach.layout, j.described(), strangersOf(reach.relays))
	away := j.status().Meta.Away
	for _, relay := range reach.relays {
		chosen, p := j.rank(relay.ID) >= 0, j.peers[relay.ID]
		matters := chosen || j.doubts(away, relay, j.info) || slices.Contains(natural, relay) || p != nil && (p.holds() || p.suspected || p.Unfit || !p.missedAt.IsZero())
		if relay.ID == j.Self || !matters {
			continue
		}
		p = j.peer(relay.ID)
		if since := time.Since(p.triedAt); p.asking || since < pace*3/4 && (since < briskly || !p.suspected && p.missedAt.IsZero()) {
			continue
		}
		p.asking, p.triedAt = true, time.Now()
		q := question{Info: j.info, Invites: chosen && (j.begins() || j.heardAll(reach)), Holds: j.held.Load() != nil, Begins: len(j.waiters) > 0}
		j.running.Go(func() { j.hear(ctx, relay, p, q) })
	}
}

func (j *job) hear(ctx context.Context, relay cluster.Relay, p *peer, q question) {
	id := relay.ID
	statuses, err := j.ask(ctx, id, q)
	answeredAt, date, delay := time.Now(), j.Moderation.Date(), j.Backbone.Delay(id)
	j.mu.Lock()
	defer j.mu.Unlock()
	defer wake(j.woken)
	p.asking, p.silent = false, err != nil
	if p.silent {
		if p.missedAt.IsZero() {
			p.missedAt = time.Now()
		}
		return
	}
	if j.held.Load() != nil && p.Meta.Since != statuses[0].Meta.Since {
		j.miss(recording.ByRelay{relay.Name: j.uncomparedOf(source{relay, p.status})})
	}
	before := p.Meta.Taken
	if !p.answers() {
		p.metAt, p.uncompared = answeredAt, false
	}
	p.status, p.askedAt, p.answeredAt, p.delay, p.missedAt, p.suspected = statuses[0], p.triedAt, answeredAt, delay, time.Time{}, false
	for other := range p.Meta.Taken {
		if _, old := before[other]; !old && other != j.Self && !j.peer(other).holds() {
			j.peers[other].suspected = true
		}
	}
	if held := j.held.Load(); held != nil {
		onDisk := j.onDiskOf(id, j.info)
		dropped := j.Moderation.Dropped(j.info, held.Meta().Others[id])
		held.Update(func(m *replica.Meta) {
			if !p.holds() {
				m.Hear(relay.Name, onDisk)
			}
			noteHolder(m, id, p.Meta, dropped, date)
			noteAhead(m, id, p.status)
		})
	}
}

// noteHolder takes since when another relay has had its copy, or zero. If an earlier one has gone, it may have taken along
// what this copy lacks of its time. One that was dropped has not: the ledger says so, or its relay still tells of its End.
func noteHolder(m *replica.Meta, id cluster.RelayID, theirs replica.Meta, dropped bool, now time.Time) {
	since, dropped := theirs.Since, dropped || theirs.Since == 0 && theirs.End != recording.End{}
	_, listed := m.Taken[id]
	if m.Others[id] == since && listed == (since != 0) {
		return
	}
	if gone := m.Others[id]; gone != 0 && gone != since && !dropped {
		span := recording.Before(now.Sub(m.Started)).Without(recording.Before(time.UnixMilli(gone).Sub(m.Started)))
		m.Doubted = m.Doubted.With(span).Within(m.Lacking())
	}
	m.SetTaken(id, m.Taken[id])
	others := map[cluster.RelayID]int64{}
	maps.Copy(others, m.Others)
	others[id], m.Others = since, others
	if since == 0 {
		delete(m.Taken, id)
		delete(m.Others, id)
	}
}

// noteAhead takes how much another relay has, if this copy trails it. What that was while it recorded holds after the stop.
func noteAhead(m *replica.Meta, id cluster.RelayID, theirs status) {
	ahead := map[cluster.RelayID]int64{}
	maps.Copy(ahead, m.Ahead)
	ahead[id] = cmp.Or(theirs.DueBytes, min(ahead[id], theirs.Meta.Bytes))
	maps.DeleteFunc(ahead, func(_ cluster.RelayID, bytes int64) bool { return bytes <= m.MostBytes() })
	if !maps.Equal(ahead, m.Ahead) {
		m.Ahead = ahead
	}
}
