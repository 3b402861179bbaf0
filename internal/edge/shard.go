// Package edge is a relay's side of its clients' media: it takes senders' packets in, and fans
// frames out to viewers' slots.
//
// A Shard is a state machine for many clients. It has no clock, socket or lock: one goroutine gives
// it events and the time, and calls Poll by the deadline that Poll returned. It meets the cascade
// only through package feed. docs/edge.md describes the policies.
//
// A sender's packet passes these stages, and none holds it:
//
//  1. Route (ingest.go). Its stream is found, its gaps are asked for, and it goes to the cascade.
//
// A frame for viewers passes these. Only the marked ones hold it.
//
//  2. Take (source.go). It joins its stream's cache, and each viewer of it is given a time for a visit.
//     (Held: by the cadence, for a visit that is due anyway.)
//  3. Review (review.go). Now and then a visit first chooses each slot's layer, by what the source, the last mile and the CPU allow.
//  4. Pull (serve.go, slot.go). Each slot takes its next frames from the cache. (Held: by the last mile's pacer.)
//  5. Batch (batch.go). The visit's packets, and its sound, are ordered and padded into runs of one size.
//  6. Write (packet.go). Each is numbered, remembered for a resend, and built in the link's buffer, where it is sealed.
package edge

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/congestion"
	"trunkline/internal/edge/feed"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/prefetch"
)

// pollBatch is how many viewers one Poll serves. Between batches the driver reads its clock and its
// socket, so that a long fan-out neither skews send times nor keeps a sender waiting.
const pollBatch = 24

// Config describes a Shard.
type Config struct {
	// Request takes each request for the cascade, in order. It must not call the Shard.
	Request func(feed.Request)
	Random  *rand.Rand
	// MaxSources is how many sources a meeting may list before new ones are refused. Zero means any number.
	MaxSources int
	// Epoch is the date at mono.Time zero, for sender reports.
	Epoch time.Time
}

// Shard holds clients and the meetings that they are in.
type Shard struct {
	request    func(feed.Request)
	random     *rand.Rand
	cadence    cadence
	share      shedding.Share
	shed       shedding.Step // of share
	affordAt   mono.Time     // see tellLinks
	higherAt   mono.Time     // it last sent a higher layer of a source that has a base layer
	epoch      time.Time
	maxSources int

	meetings   map[string]*meeting
	sources    map[media.SourceKey]*source
	publishers map[incarnationKey]*Client
	statuses   map[statusOf]*Notice // since the last sweep
	sweepAt    mono.Time            // for caches that have gone stale

	// clients and wakes are indexed by a client's place. A frame marks its viewers in wakes alone,
	// which is dense, and Poll scans it: there is no timer for each client.
	clients    []*Client
	wakes      []mono.Time
	visitedAt  []mono.Time
	sendBy     []mono.Time // of its pacer, after its last visit
	vacant     []int32
	cursor     int
	due        [pollBatch]int32
	footprints []prefetch.List // by place too

	// first are the places of the clients whose stage is about to change. They are served before all others, and only that.
	first     []int32
	packed    bool // see SetPacked
	stageOnly bool // of the visits under way

	lateFrameAt mono.Time     // when a frame last came that must not be held
	lateness    time.Duration // see TakeLateness

	surveys allowance // of time spent on surveys of new last miles

	senders    []*Client
	senderWake mono.Time

	// Those whose demand may have changed since the cascade was told.
	changedMeetings []*meeting
	changedSources  []*source

	arena   media.Arena
	inbound rtp.Packet
	sound   []byte
	batch   batch
	wants   []congestion.Want
	others  []*slot
	picks   []pick
}

type incarnationKey struct {
	source      media.SourceKey
	incarnation uint32
}

// NewShard returns a Shard with no clients.
func NewShard(config Config) *Shard {
	return &Shard{
		request: config.Request, random: config.Random, cadence: prompt, share: shedding.All, epoch: config.Epoch,
		maxSources: cmp.Or(config.MaxSources, math.MaxInt),
		meetings:   map[string]*meeting{},
		sources:    map[media.SourceKey]*source{},
		publishers: map[incarnationKey]*Client{},
		statuses:   map[statusOf]*Notice{},
		senderWake: mono.Never, affordAt: mono.Never,
	}
}

// Handle takes an event from the cascade. Call Poll after a run of them.
func (s *Shard) Handle(now mono.Time, event feed.Event) {
	switch e := event.(type) {
	case *feed.Frames:
		if src := s.sources[e.Source]; src != nil {
			src.takeFrames(now, e)
		}
	case feed.Vouched:
		if src := s.sources[e.Source]; src != nil {
			src.takeVouched(now, e)
		}
	case feed.Farthest:
		if m := s.meetings[e.Meeting]; m != nil {
			m.farthest = e.RoundTrip
		}
	case feed.KeyframeWanted:
		if c := s.publishers[incarnationKey{e.Source, e.Incarnation}]; c != nil {
			c.keyframeWanted(now, e)
		}
	case feed.SenderDoubted:
		if c := s.publishers[incarnationKey{e.Source, e.Incarnation}]; c != nil {
			c.senderDoubted(e)
		}
	case feed.FloorChanged:
		if m := s.meetings[e.Meeting]; m != nil {
			m.changeFloor(now, e)
		}
	case feed.SourceChanged:
		if m := s.meetings[e.Meeting]; m != nil {
			m.changeSource(now, e)
		}
	case feed.SourceGone:
		if m := s.meetings[e.Meeting]; m != nil {
			m.removeSource(now, e)
		}
	case feed.CountChanged:
		if m := s.meetings[e.Meeting]; m != nil {
			m.changeCount(now, e.Count)
		}
	}
}

// Audience is how many of the shard's clients are in a meeting.
func (s *Shard) Audience(meeting string) int {
	if m := s.meetings[meeting]; m != nil {
		return len(m.clients)
	}
	return 0
}

// Poll sends what is due, and returns when to call it again, which may be now. Call it after any
// other call. What it gave to the Links must have left before the next Poll's time is read.
func (s *Shard) Poll(now mono.Time) mono.Time {
	if now >= s.sweepAt {
		s.sweepAt = now.Add(feed.CacheSpan)
		s.setCadence()
		clear(s.statuses)
		for _, src := range s.sources {
			src.dropStale(now)
		}
		for _, m := range s.meetings {
			m.tellCount(now)
		}
	}
	if now >= s.senderWake {
		s.senderWake = mono.Never
		for _, c := range s.senders {
			if now >= c.sender.wakeAt && c.link != nil {
				c.sender.wakeAt = c.run(now, (*Client).serveSender)
			}
			s.senderWake = min(s.senderWake, c.sender.wakeAt)
		}
	}
	next := s.serveViewers(now)
	s.tellDemand()
	s.tellLinks(now)
	return min(next, s.senderWake, s.affordAt)
}

// serveViewers goes on from where the last batch ended, so that nobody is served twice before another.
func (s *Shard) serveViewers(now mono.Time) mono.Time {
	next, due := mono.Never, s.takeFirst(now)
	s.stageOnly = len(due) > 0
	if s.stageOnly {
		next = now
	}
	for i := 0; i < len(s.wakes) && !s.stageOnly; i++ {
		s.cursor++
		if s.cursor >= len(s.wakes) {
			s.cursor = 0
		}
		if wake := s.wakes[s.cursor]; wake > now {
			next = min(next, wake)
		} else {
			due = append(due, int32(s.cursor))
			if len(due) == pollBatch {
				next = now
				break
			}
		}
	}
	for i, place := range due {
		if i == 0 {
			s.footprints[place].Fetch()
		}
		s.fetchAhead(due[i:])
		s.lateness = max(s.lateness, now.Sub(max(s.wakes[place], s.visitedAt[place])))
		s.wakes[place], s.visitedAt[place] = s.clients[place].run(now, (*Client).visit), now
		s.noteBacklog(place)
		next = min(next, s.wakes[place])
		if s.stageOnly { // its tiles wait on
			s.lateness = max(s.lateness, now.Sub(s.wakes[place]))
		}
	}
	return next
}

// tellDemand sends the cascade the union of what the clients want, where that has changed.
func (s *Shard) tellDemand() {
	for _, m := range s.changedMeetings {
		m.tellWatch()
	}
	for _, src := range s.changedSources {
		src.tellWant()
	}
	s.changedMeetings = slices.Delete(s.changedMeetings, 0, len(s.changedMeetings))
	s.changedSources = slices.Delete(s.changedSources, 0, len(s.changedSources))
}
