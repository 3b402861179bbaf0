// Package service is one relay's part in making, keeping and reading recordings.
//
// The ledger says which recording of a meeting is live, and which are deleted. Nothing else is agreed on. Each relay that has a
// host, a sender or a copy asks the holders how they are, works out by recording.Choose who should hold the recording, and
// invites those. Each of them does the same, and records if it chooses itself. Relays that disagree only make more copies.
//
//   - A chosen holder takes what it lacks from every other. That fills a gap, and makes a lost copy again.
//   - A recorder takes the sound that it lacks from each voice's home (package backfill).
//   - A recorder that is not chosen stops only when the chosen ones have been running for a while.
//   - A copy is ready when its recording.Account covers every window up to the stop, and else says what is missing.
//   - A copy is dropped only if a listing shows all of it in the bucket, or if two others say that they have it, when they are asked
//     after this one has stopped vouching for them. So no two rest on each other.
//   - Nothing is listed or read until the relay has the meeting's rulings, so an old disk brings no deleted recording back.
//     After a cold start it needs the bucket's too.
//   - The cascade's goroutine only appends to a queue. Neither it nor the election waits for a disk.
package service

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"trunkline/internal/activity"
	"trunkline/internal/backbone"
	"trunkline/internal/base/cluster"
	"trunkline/internal/base/inspect"
	"trunkline/internal/feed"
	"trunkline/internal/inquiry"
	"trunkline/internal/recording"
	"trunkline/internal/recording/backfill"
	"trunkline/internal/recording/bucket"
	"trunkline/internal/recording/replica"
	"trunkline/internal/recording/transfer"
	"trunkline/internal/store/moderation"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Config names the parts of a running relay.
type Config struct {
	Self       cluster.RelayID
	Dir        string // this relay's data directory
	NewDisk    bool   // that was empty at the start
	Restored   bool   // that may be from a backup
	Backbone   *backbone.Backbone
	Moderation *moderation.Store
	Activity   func(task func(mono.Time, *activity.Node))
	// Keep is how long a recording is kept after its start, or zero for good.
	Keep   func() time.Duration
	Bucket *bucket.Bucket // or nil
	// Keys gives the cluster's, the one that signs first.
	Keys func() []cluster.Key
	// Announce, unless nil, tells the webhook that a recording is ready. It reports false if it is to be called again.
	Announce func(context.Context, recording.Info) bool
	Stranded func() bool
	// Send and SendBulk offer datagrams to HandleDatagram and HandleBulk on another relay. They must not block.
	// SendUrgently is SendBulk that does not wait behind media.
	Send, SendBulk, SendUrgently func(to cluster.RelayID, payload []byte)
	Log                          *slog.Logger
}

// Service is a recording.Library. Any goroutine may call its methods.
type Service struct {
	Config
	started   time.Time
	diskSince time.Time
	erased    sync.Map // by id, the edition of which the bucket has nothing to erase
	disk      *replica.Disk
	inquiry   *inquiry.Exchange
	transfer  *transfer.Exchange
	tap       *backbone.Tap
	ownSound  ownSound
	copying   *semaphore.Weighted
	bridging  *semaphore.Weighted // leaves all cores but one to live media
	leaving   atomic.Bool
	longest   longestKeep
	reach     atomic.Pointer[reach]
	woken     chan struct{}
	stopping  context.Context //nolint:containedctx // jobs begin at any time
	stop      context.CancelFunc
	running   sync.WaitGroup

	mu        sync.Mutex      // the moderation store takes it under its own, so nothing calls that store under it
	jobs      map[string]*job // by id
	recorders map[string]*recorder
	news      map[string][]func() // meetings whose rulings have changed, and who waits for their recorders
	hosted    map[string]bool
	tended    map[string]bool
	reviews   map[string]bool // the meetings for which one waits
	views     map[[2]string]*view
	outlets   map[cluster.RelayID]outlets
	awaited   map[cluster.RelayID]bool // those that are yet to be greeted: true unless they are silent
	coldStart time.Time                // since when some relay has always been running, as far as this one has heard
	recalls   map[[2]string]bool       // by meeting and id
	pasts     map[string]past          // by meeting
}

// reach is the cluster as this relay last saw it.
type reach struct {
	layout *cluster.Layout
	relays []cluster.Relay
	sends  map[string]bool // the meetings that have a source here
	speaks map[string]bool // those that have a microphone here
}

func (r *reach) has(id cluster.RelayID) bool {
	return slices.ContainsFunc(r.relays, func(relay cluster.Relay) bool { return relay.ID == id })
}

// leads reports whether a relay is among the first so many.
func (r *reach) leads(id cluster.RelayID, count int) bool {
	return slices.ContainsFunc(r.relays[:min(count, len(r.relays))], func(relay cluster.Relay) bool { return relay.ID == id })
}

// most reports whether at least half of the cluster is in reach.
func (r *reach) most() bool { return r.missing() <= cluster.CountMembers(r.relays) }

// missing counts the members that are out of reach.
func (r *reach) missing() int {
	return cluster.CountMembers(r.layout.Relays()) - cluster.CountMembers(r.relays)
}

// Start takes up the copies on the relay's disk.
func Start(config Config) *Service {
	s := &Service{
		Config: config, bridging: semaphore.NewWeighted(1), copying: semaphore.NewWeighted(mostWidth), disk: replica.NewDisk(config.Dir), woken: make(chan struct{}, 1), jobs: map[string]*job{},
		recorders: map[string]*recorder{}, news: map[string][]func(){}, hosted: map[string]bool{}, views: map[[2]string]*view{},
		tended: map[string]bool{}, reviews: map[string]bool{}, longest: longestKeep{turn: semaphore.NewWeighted(1)},
	}
	s.started, s.outlets, s.awaited = time.Now(), map[cluster.RelayID]outlets{}, map[cluster.RelayID]bool{}
	s.coldStart, s.recalls, s.pasts = s.started, map[[2]string]bool{}, map[string]past{}
	s.diskSince = diskSince(config.Dir, config.NewDisk || config.Restored)
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.inquiry, s.transfer = inquiry.New(config.Send, s.answer), transfer.New(config.SendBulk, s.serve)
	s.transfer.Hasten(isUrgent, config.SendUrgently)
	s.tap = config.Backbone.Tap(s.deliver)
	s.ownSound.cache = backfill.NewCache(mono.Now())
	config.Backbone.WatchSound(s.ownSound.add)
	s.look()
	replicas, err := s.disk.Replicas()
	if err != nil {
		s.Log.Error("some recordings on this disk cannot be opened", "error", err)
	}
	for _, held := range replicas {
		if s.Restored && held.Meta().State != recording.Ready {
			held.Update(func(m *replica.Meta) { m.Restored = time.Now().UnixMilli() })
			s.running.Go(func() { _ = held.Save() }) // or its job does
		}
		s.jobFor(held.Meta().Info, held)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, relay := range s.reach.Load().layout.Relays() {
		if relay.ID != s.Self {
			s.awaited[relay.ID] = true
			s.running.Go(func() { s.greet(relay.ID) })
		}
	}
	s.running.Go(s.run)
	s.running.Go(s.scrub)
	s.running.Go(s.sweep)
	s.running.Go(s.followKeys)
	return s
}

// Close saves what the recorders have, and stops.
func (s *Service) Close() {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	_ = s.unlessDiskHangs(context.Background(), s.running.Wait) // then other relays have it
	if s.Bucket != nil {
		s.Bucket.Close()
	}
}

// HandleDatagram takes what another relay gave to Send.
func (s *Service) HandleDatagram(from cluster.RelayID, payload []byte) {
	s.inquiry.Handle(from, payload)
}

// HandleBulk takes what another relay gave to SendBulk.
func (s *Service) HandleBulk(from cluster.RelayID, payload []byte) { s.transfer.Handle(from, payload) }

// Ruled is moderation.Config.Recorded.
func (s *Service) Ruled(meeting string, rolling func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r := s.recorders[meeting]; r != nil {
		r.ruled.Store(true)
	}
	s.news[meeting] = slices.Clip(s.news[meeting])
	if rolling != nil {
		s.news[meeting] = append(s.news[meeting], rolling)
	}
	wake(s.woken)
}

// SetHosted says whether a meeting has a host here, who is to be told of its copies. It does not block.
func (s *Service) SetHosted(meeting string, hosted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hosted[meeting] = true
	if !hosted {
		delete(s.hosted, meeting)
	}
}

// HandOn has other relays take this one's copies, and reports whether they have. Call it until then.
func (s *Service) HandOn() bool {
	began := !s.leaving.Swap(true)
	done := true
	for _, j := range s.allJobs() {
		if began {
			wake(j.woken)
		}
		done = done && j.handedOn()
	}
	return done
}

func wake(woken chan struct{}) {
	select {
	case woken <- struct{}{}:
	default:
	}
}

// deliver runs on the backbone's goroutine.
func (s *Service) deliver(events []feed.Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range s.recorders {
		for _, event := range events {
			r.events = append(r.events, feed.ForAudience(event))
		}
	}
}

func (s *Service) allJobs() []*job {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.jobs))
}

// run passes news of the ledger and the cluster on to the jobs.
func (s *Service) run() {
	before := new(reach)
	for {
		s.mu.Lock()
		news, pace := s.news, time.Hour
		if len(s.awaited) > 0 {
			pace = steadily
		}
		s.news = map[string][]func(){}
		s.mu.Unlock()
		s.look()
		reached, spoke := s.reach.Load(), before.speaks
		changed := !slices.Equal(reached.relays, before.relays)
		before = reached
		for meeting, waiters := range news {
			s.begin(meeting, waiters)
		}
		for _, j := range s.allJobs() {
			if _, ruled := news[j.info.Meeting]; ruled || changed || reached.speaks[j.info.Meeting] && !spoke[j.info.Meeting] {
				wake(j.woken)
			}
			pace = min(pace, steadily)
			if j.live.Load() {
				pace = briskly
			}
		}
		select {
		case <-s.stopping.Done():
			return
		case <-s.woken:
		case <-time.After(pace):
		}
	}
}

// begin starts the job of a meeting's live recording, if it has one.
func (s *Service) begin(meeting string, waiters []func()) {
	ruled := s.Moderation.Recording(meeting)
	if ruled.ID != "" {
		j := s.jobFor(ruled.Info, nil)
		j.await(waiters)
		if !j.live.Swap(true) {
			s.look() // for its sources here
			wake(j.woken)
		}
		reach := s.reach.Load()
		unbegun := reach.leads(s.Self, 1) && !s.Moderation.Noted(meeting, ruled.ID)                                               // the relay that was asked may have gone
		if unbegun || reach.missing() >= 2 && len(s.Moderation.RulingsOnSenders(meeting))+len(s.Moderation.Scenes(meeting)) > 0 { // as many as all recorders may be
			j.witness()
		}
		return
	}
	if reach := s.reach.Load(); s.Announce != nil && reach.leads(s.Self, mostRecorders+1) && s.Moderation.Date().Sub(time.UnixMilli(int64(ruled.Version))) < absence {
		s.Review(meeting) // it may have no holder left to tell of its stop
	}
	for _, rolling := range waiters {
		rolling()
	}
}

// look brings reach up to date.
func (s *Service) look() {
	fresh := &reach{sends: map[string]bool{}, speaks: map[string]bool{}}
	fresh.layout, fresh.relays, _ = s.Backbone.InReach()
	if fresh.layout == nil { // the backbone has closed
		return
	}
	if slices.ContainsFunc(s.allJobs(), func(j *job) bool { return j.live.Load() }) {
		for _, presence := range s.Backbone.Presences() {
			fresh.sends[presence.Meeting] = len(presence.Sources) > 0
			fresh.speaks[presence.Meeting] = slices.ContainsFunc(presence.Sources, func(s inspect.Source) bool { return s.Kind == protocol.Microphone })
		}
	}
	s.reach.Store(fresh)
}
