package service

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
	"trunkline/internal/store/moderation"
)

const (
	// A job looks at its holders briskly while something is changing, steadily while the recording is live or on the move, and else rarely.
	briskly  = 200 * time.Millisecond
	steadily = time.Second
	rarely   = 30 * time.Second
	// startWithin is how long a start's acknowledgement waits for its recorders.
	startWithin = 1800 * time.Millisecond
	// mostRecorders is how many relays recording.Choose names.
	mostRecorders = 3
	// overlap is how long a recorder runs beside its successor.
	overlap = 3 * time.Second
	// lingerFor is how long a job with no copy lasts after it was last invited.
	lingerFor = 10 * time.Second
)

// job is a relay's part in one recording. Its turns never wait for a disk or the network.
type job struct {
	*Service
	info     recording.Info
	woken    chan struct{}
	held     atomic.Pointer[replica.Replica] // or nil
	live     atomic.Bool
	reopened bool // its copy was on the disk at the start
	unsaved  unsaved

	mu        sync.Mutex // taken before the Service's
	peers     map[cluster.RelayID]*peer
	chosen    []cluster.Relay
	version   uint64 // of the last start
	begunAt   time.Time
	invitedAt time.Time
	changedAt time.Time // when the State last did
	expiredAt time.Time // when the other relays last agreed to that
	neededAt  time.Time // when a chosen recorder last lacked the past
	waiters   []func()
	recorder  *recorder // the last one, or nil
	chores    chores
	belated   bool // it was the first recorder, and began later than any acknowledgement
	hidden    bool // it is gone for all relays that say, so nobody waits for its copies, though one may stay a while
	// droppingAt is since when it has not vouched for its copy. dropped is what it had.
	droppingAt, droppedAt time.Time
	dropped               replica.Meta
}

// jobFor finds or starts a job.
func (s *Service) jobFor(info recording.Info, held *replica.Replica) *job {
	s.mu.Lock()
	defer s.mu.Unlock()
	if j := s.jobs[info.ID]; j != nil {
		return j
	}
	info = recording.Info{ID: info.ID, Meeting: info.Meeting, Generation: info.Generation, Private: info.Private, Region: info.Region, Started: info.Started}
	j := &job{Service: s, info: info, woken: make(chan struct{}, 1), peers: map[cluster.RelayID]*peer{}, changedAt: time.Now()}
	if held != nil {
		j.held.Store(held)
		j.reopened = true
		held.Update(j.recallPeers)
	}
	if s.stopping.Err() == nil {
		s.jobs[info.ID] = j
		s.running.Go(j.run)
		wake(s.woken)
	}
	return j
}

func (j *job) run() {
	ctx, cancel := context.WithCancel(j.stopping)
	defer cancel()
	j.look()
	for {
		j.mu.Lock()
		pace := j.turn(ctx, j.reach.Load())
		j.mu.Unlock()
		if pace == 0 {
			j.Service.mu.Lock()
			delete(j.jobs, j.info.ID)
			j.Service.mu.Unlock()
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-j.woken:
		case <-time.After(pace):
		}
	}
}

// turn returns when the next is due, or zero if the job is over.
func (j *job) turn(ctx context.Context, reach *reach) time.Duration {
	defer j.tellHosts(reach)
	if !j.concerned(reach) {
		j.live.Store(j.Moderation.Recording(j.info.Meeting).ID == j.info.ID)
		if time.Since(j.changedAt) > lingerFor && (!j.live.Load() || !j.Moderation.Serves(j.info.Meeting)) {
			return 0
		}
		return steadily
	}
	if !j.Moderation.Knows(j.info.Meeting) { // it carries on as it was
		return briskly
	}
	ruled := j.Moderation.Recording(j.info.Meeting)
	if ruled.Abandoned && j.recorder.attended() {
		j.Moderation.ResumeRecording(j.info, ruled.Version)
		ruled = moderation.Recorded{Info: j.info, Version: j.version} // it goes on until that is committed
	}
	j.live.Store(ruled.ID == j.info.ID)
	if j.live.Load() {
		j.version = ruled.Version
	}
	gone := j.gone(reach, j.info)
	agreed := gone && j.mayRemove()
	j.hidden = gone && !j.keptElsewhere(reach)
	if j.hidden {
		j.stopRecorder()
		if agreed {
			j.drop(true)
		}
		return steadily
	}
	wasChosen := j.rank(j.Self) >= 0
	j.chosen = recording.Choose(reach.layout, j.described(), j.candidates(reach))
	if wasChosen && j.rank(j.Self) < 0 {
		j.chores.repairs.stop()
	}
	j.takeUp(ctx, reach)
	j.steer(reach)
	j.missRelays(reach)
	j.followState(reach, ruled)
	pace := j.pace()
	j.poll(ctx, reach, pace)
	j.retire(reach)
	j.startChores(ctx, reach)
	return pace
}

// concerned reports whether this relay has a copy, or a reason to see that others have.
func (j *job) concerned(reach *reach) bool {
	j.Service.mu.Lock()
	defer j.Service.mu.Unlock()
	return j.held.Load() != nil || time.Since(j.invitedAt) < lingerFor || j.live.Load() && (j.hosted[j.info.Meeting] || reach.sends[j.info.Meeting])
}

// gone reports whether a recording has been deleted, or has had its time. A relay that is cut off does not go by its own date.
func (s *Service) gone(reach *reach, info recording.Info) bool {
	keep := s.Keep()
	return s.Moderation.Deleted(info.Meeting, info.ID) || keep > 0 && reach.most() && s.Moderation.SteadyDate().Sub(info.Started) > keep &&
		s.Moderation.Recording(info.Meeting).ID != info.ID
}

func (j *job) described() recording.Info {
	info := j.info
	info.State = recording.Finishing
	if j.live.Load() {
		info.State = recording.Live
	}
	return info
}

func (j *job) rank(id cluster.RelayID) int {
	return slices.IndexFunc(j.chosen, func(r cluster.Relay) bool { return r.ID == id })
}

func (j *job) begins() bool { return time.Since(j.begunAt) < startWithin }

func (j *job) pace() time.Duration {
	own := j.status()
	switch {
	case j.begins() || own.Meta.State != recording.Live && time.Since(j.changedAt) < lingerFor:
		return briskly
	case j.live.Load() || !own.Meta.State.Over() || !told(own.Meta, own.Meta.State) || j.Bucket != nil || !j.settled(own):
		return steadily
	}
	return rarely
}

// takeUp begins a copy and a recorder, if this relay has been chosen. A new holder first hears from those that it might displace.
func (j *job) takeUp(ctx context.Context, reach *reach) {
	stopgap := j.isStopgap(reach)
	if j.rank(j.Self) < 0 && !stopgap {
		return
	}
	if j.held.Load() == nil && !j.chores.busy() && (stopgap || j.begins() || j.heardAll(reach)) &&
		(j.live.Load() || len(j.holders(reach)) > 0 && time.Since(j.droppedAt) > lingerFor) {
		j.beginCopy()
		if late := j.Moderation.Date().Sub(j.info.Started); late < absence && !stopgap && len(j.holders(reach)) == 0 && !j.Moderation.Noted(j.info.Meeting, j.info.ID) && reach.missing() < 2 {
			j.belated = late > startWithin
			j.held.Load().Update(func(m *replica.Meta) { m.Close(recording.Before(late - recording.PieceSpan)) }) // it is the first, so the recording begins here
		}
	}
	if held := j.held.Load(); held != nil && j.live.Load() && !j.recorder.runs() {
		j.startRecorder(ctx, held)
	}
}

// isStopgap reports whether a voice of this relay's has lost its recorders. Only this relay has what it has said since.
func (j *job) isStopgap(reach *reach) (lost bool) {
	for id, p := range j.peers {
		if p.Running >= overlap && reach.has(id) {
			return false
		}
		lost = lost || p.Running > 0 && !reach.has(id)
	}
	if !j.live.Load() || !reach.speaks[j.info.Meeting] || j.unfit() {
		return false
	}
	usual := recording.Choose(reach.layout, j.described(), strangersOf(reach.layout.Relays()))
	return lost || !slices.ContainsFunc(usual, func(relay cluster.Relay) bool { return reach.has(relay.ID) }) // the voice may have come since
}

func (j *job) beginCopy() {
	j.held.Store(j.disk.Create(replica.Meta{Info: j.described(), Since: j.Moderation.Date().UnixMilli()}))
	j.chores = chores{}
}

// followState ends the recorder at a stop, and takes from the other holders what they know of the end.
func (j *job) followState(reach *reach, ruled moderation.Recorded) {
	held, live := j.held.Load(), j.live.Load()
	if held == nil {
		return
	}
	j.Moderation.NoteRecording(j.info)
	var end recording.End
	var stops []moderation.Stop
	if !live && j.recorder.runs() {
		end = j.endBy(ruled)
		j.recorder.ended.Store(true)
		j.stopRecorder()
	}
	if !live {
		stops = j.Moderation.Stops(j.info)
	}
	private := live && ruled.Private
	var generation uint64 // a start beyond a cut may not have known of an ending
	if live {
		generation = ruled.Generation
	}
	for _, p := range j.peers {
		generation, private = max(generation, p.Meta.Generation), private || p.Meta.Private
	}
	joint := jointAccount(j.sources(reach))
	held.Update(func(m *replica.Meta) {
		before := m.State
		m.Generation, m.Private, m.Unattended = max(m.Generation, generation), m.Private || private, m.Unattended.Without(joint.Attended())
		if live {
			if before != recording.Live { // it may have covered all that follows its stop
				m.Trim(recording.Before(m.Pieces.End()))
			}
			m.State, m.End, m.Announced, m.Warned = recording.Live, recording.End{At: recording.Forever, Of: j.version}, false, false
		} else {
			j.learnEnd(m, end, stops)
		}
		if !live && m.State == recording.Live && (j.recorder.saved() || !j.disk.Fit()) ||
			m.State.Over() && (m.State != m.Verdict() || m.Lacking().Within(joint.Covers) != nil) {
			m.State = recording.Finishing
		}
		if m.State != before || end.At != 0 {
			j.changedAt = time.Now()
		}
	})
}

// endBy ends the recording just after the stop's date, or now if that is later. After a partition, learnEnd may bring that back.
// It goes by the later of two readings of that date, since a step of the clocks can make only one of them early.
func (j *job) endBy(ruled moderation.Recorded) recording.End {
	now, version := j.recorder.clock(), ruled.Version
	end := recording.End{At: now + lateness, Of: j.version} // another copy may date the same sample later
	if ruled.Abandoned {
		return recording.End{At: recording.Forever, Of: j.version, Idle: end.At}
	}
	if ending := j.Moderation.Generation(j.info.Meeting); ending > j.version && (version <= j.version || ending < version) {
		version = ending
	}
	if version <= j.version {
		return end
	}
	date := time.UnixMilli(int64(version))
	at := max(date.Sub(j.info.Started), now-j.Moderation.Date().Sub(date))
	end.Earliest = min(now, at) + lateness
	end.At = max(now, end.Earliest)
	missedSince := func(w recording.Windows) bool { return w.End() > at }
	if end.At > end.Earliest+recording.StopSpread && slices.ContainsFunc(slices.Collect(maps.Values(j.recorder.missed)), missedSince) {
		end.Missed = version
	}
	if !j.Moderation.StopIsLogged(j.info.Meeting) {
		return end.InForceBy(version)
	}
	return end
}

// learnEnd takes the latest stop that any holder knows of, and whether the webhook has been told of that one.
func (j *job) learnEnd(m *replica.Meta, end recording.End, stops []moderation.Stop) {
	end = end.Or(m.End)
	for _, p := range j.peers {
		end = end.Or(p.Meta.End)
	}
	for _, stop := range stops {
		if stop.Version > end.Of {
			end = end.InForceBy(stop.Date)
		}
	}
	if end.Of > m.End.Of {
		m.Announced, m.Warned = false, false
	}
	m.End = end
	for _, p := range j.peers {
		if p.Meta.End.Of == end.Of || p.Meta.End.Of == 0 {
			m.Announced, m.Warned = m.Announced || p.Meta.Announced, m.Warned || p.Meta.Warned
		}
	}
}

// await has some functions called once the recorders are rolling, or have had the time to.
func (j *job) await(waiters []func()) {
	if len(waiters) == 0 {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.waiters, j.invitedAt, j.begunAt = append(j.waiters, waiters...), time.Now(), time.Now()
	wake(j.woken)
}

// witness has this relay see to recorders for a while. Beyond a partition, one then notes when a ruling on a sender was made.
func (j *job) witness() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.invitedAt = time.Now()
	wake(j.woken)
}

// tellHosts gives the ledger's store the number of copies that are being written. A second counts only if it has the past too.
func (j *job) tellHosts(reach *reach) {
	copies, rolling := 0, len(j.chosen) > 0
	for _, relay := range reach.relays {
		s := j.statusOf(relay.ID)
		if s.Saves {
			copies = 1
		}
		rolling = rolling && (s.Rolling || j.rank(relay.ID) < 0)
	}
	copies = max(copies, len(slices.DeleteFunc(level(j.sources(reach)), func(s source) bool { return !s.Saves })))
	starting := j.live.Load() && j.begins() && !rolling
	switch {
	case !j.live.Load() || !j.concerned(reach):
		j.Moderation.SetCopies(j.info.Meeting, j.info.ID, -1)
	case copies >= 2 || !starting && len(j.chosen) > 0 && (j.heardAll(reach) || time.Since(j.changedAt) > lingerFor && len(j.holders(reach)) > 0):
		j.Moderation.SetCopies(j.info.Meeting, j.info.ID, min(copies, 2))
	}
	if !starting {
		for _, waiter := range j.waiters {
			waiter()
		}
		j.waiters = nil
	}
}

func (j *job) status() status {
	s := status{Unfit: j.unfit(), Dropping: !j.droppingAt.IsZero()}
	held := j.held.Load()
	if held == nil {
		s.Meta.End, s.Meta.Announced, s.Meta.Warned = j.dropped.End, j.dropped.Announced, j.dropped.Warned
		return s
	}
	if !j.disk.Fit() {
		s.Unsaved, s.Silent = j.unsaved.windows()
	}
	s.Meta = held.Meta()
	s.Behind = j.chores.repairs.behind()
	if r := j.recorder; r.runs() {
		s.Running, s.Clock, s.Saves, s.Rolling = time.Since(r.began)+1, r.clock(), j.disk.Fit(), r.rolling.Load()
		s.Empty = time.Duration(r.empty.Load())
		s.DueBytes = s.Meta.Bytes - held.BytesFrom(recording.WindowOf(s.Clock-dueAfter))
	}
	return s
}

func (j *job) asked(from cluster.RelayID, q question) status {
	j.mu.Lock()
	defer j.mu.Unlock()
	if q.Invites && (j.held.Load() == nil || j.rank(j.Self) < 0) {
		wake(j.woken)
	}
	if q.Invites {
		j.invitedAt = time.Now()
	}
	if q.Begins && j.begunAt.IsZero() {
		j.begunAt = time.Now()
	}
	if q.Holds && from != j.Self {
		if p := j.peer(from); !p.holds() || time.Since(p.askedAt) > 2*steadily { // it may have news
			p.suspected = true
			wake(j.woken)
		}
	}
	return j.status()
}
