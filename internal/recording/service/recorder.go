package service

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"trunkline/internal/activity"
	"trunkline/internal/base/cluster"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/recording/capture"
	"trunkline/internal/recording/replica"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// lateness is how long after its end a window is saved. A sample that comes later costs a second write.
	lateness = 400 * time.Millisecond
	// captionWait is how long after it was posted a caption reaches a recorder, in a batch.
	captionWait = 600 * time.Millisecond
	// leeway is how far two recorders' clocks may differ.
	leeway = 10 * time.Millisecond
	// backlog is how many pieces wait in memory for a slow or full disk.
	backlog = 64
	// A recording stops when its meeting has been empty for emptyFor, or for unusedFor if nobody has come yet.
	emptyFor  = 5 * time.Minute
	unusedFor = 12 * time.Hour
)

// recorder drives a capture, and writes its pieces. A nil one has stopped.
type recorder struct {
	*job
	began    time.Time
	halt     context.CancelFunc
	halted   bool
	origin   atomic.Int64 // the mono.Time at which the recording's clock is zero
	vantage  atomic.Uint32
	rolling  atomic.Bool
	restored atomic.Bool // some copy has come from a backup, so it notes what is free
	ruled    atomic.Bool // there may be rulings to note
	done     atomic.Bool // all is saved
	ended    atomic.Bool // it has heard of the stop
	// informed says that it would know of a source, since it reaches most relays or the recording's region.
	informed   atomic.Bool
	attendedAt atomic.Int64 // the mono.Time at which it last saw anybody, or zero
	// empty is for how long the meeting has been. Until it sees somebody, it also goes by the senior recorder's word.
	empty, seniorEmpty atomic.Int64
	held               *replica.Replica
	followed           atomic.Pointer[recording.ByRelay] // since its first tick
	// first is the window of its first tick. junior says that another ran then.
	first  int
	junior atomic.Bool
	// seams has the windows in which its relay came back or went, of which it has missed a part.
	seams recording.Windows

	// The job's lock guards these. It has looked for other relays in the windows of turns, and has missed some.
	turns    recording.Windows
	turnedAt time.Time
	missed   recording.ByRelay

	// The Service's lock guards these.
	events   []feed.Event
	captions []protocol.Item
	deleted  []protocol.ItemID

	noted    noted
	repeater recording.Repeater
	screens  map[protocol.SourceID]bool // that it has noted as shared
	pending  []dated
	ticks    []tick
	tickedAt mono.Time
	readyAt  mono.Time // when it was first rolling, or Never
	pieces   chan *piece
	tails    chan batch
	awaited  atomic.Int64      // the window that the writer is to account for next
	stuck    recording.Windows // that the ledger was last told of
	tracer   tracer            // the writer's
	tailed   int               // how much of pending has gone there
}

type dated struct {
	at mono.Time
	recording.Sample
}

// tick is a moment at which the recorder ran.
type tick struct {
	at              mono.Time
	onAir, informed bool
}

type piece struct {
	window  int
	samples []recording.Sample
	// kept says that it is to be saved, and covered that the window is then accounted for.
	kept, covered bool
	// ran is set for a window that the recorder has not run through.
	ran *[2]time.Duration
}

func (r *recorder) runs() bool           { return r != nil && !r.halted }
func (r *recorder) saved() bool          { return r == nil || r.done.Load() }
func (r *recorder) clock() time.Duration { return r.timeOf(mono.Now()) }

func (r *recorder) timeOf(at mono.Time) time.Duration {
	return max(0, at.Sub(mono.Time(r.origin.Load())))
}

func (r *recorder) setClock(clock time.Duration) { r.origin.Store(int64(mono.Now().Add(-clock))) }

// steer keeps the job's recorder on the clock of the one that has run longest. A slow answer only says less of that clock.
func (j *job) steer(reach *reach) {
	if !j.recorder.runs() {
		return
	}
	r, senior := j.recorder, new(peer)
	vantage := j.vantageIn(reach)
	r.vantage.Store(uint32(vantage))
	r.informed.Store(vantage != recording.CutOff || reach.missing() < cluster.CountMembers(reach.relays))
	for _, relay := range j.holders(reach) {
		if p := j.peers[relay.ID]; p.Running > senior.Running {
			senior = p
		}
	}
	restored := slices.ContainsFunc(j.sources(reach), func(s source) bool { return s.Meta.Restored != 0 })
	restored = restored && (j.Restored || reach.missing() < 2) // or a later cut may hide a stop
	if !r.restored.Swap(restored) && restored {
		r.ruled.Store(true)
	}
	r.seniorEmpty.Store(int64(senior.Empty))
	age, doubt := senior.age(time.Now())
	if senior.Running > 0 && senior.Running+age > time.Since(r.began)+lateness && r.first > 0 {
		r.junior.Store(true)
	}
	if senior.Running > 0 && senior.Running+age > time.Since(r.began) && (senior.Clock+age-r.clock()).Abs() > doubt+leeway {
		r.setClock(senior.Clock + age)
	}
}

func (j *job) vantageIn(reach *reach) recording.Vantage {
	self, _ := reach.layout.Find(j.Self)
	atHome := func(relay cluster.Relay) bool { return reach.layout.Regions[relay.Region].Name == j.info.Region }
	switch {
	case j.Stranded() || len(reach.relays) == 1 || !slices.ContainsFunc(reach.relays, atHome):
		return recording.CutOff
	case atHome(self):
		return recording.AtHome
	}
	return recording.Abroad
}

// startRecorder does nothing while the meeting's last one is closing, since they share a tap.
func (j *job) startRecorder(ctx context.Context, held *replica.Replica) {
	r := &recorder{job: j, held: held, began: time.Now(), readyAt: mono.Never, pieces: make(chan *piece, backlog), tails: make(chan batch, backlog)}
	r.noted = noted{map[sender]bool{}, map[recording.Matter]bool{}, map[recording.Matter]recording.Ruled{}}
	r.screens = map[protocol.SourceID]bool{}
	r.ruled.Store(true)
	r.setClock(max(0, j.Moderation.Date().Sub(j.info.Started), held.Meta().Duration-recording.PieceSpan)) // its last window may have only begun
	r.first = recording.WindowOf(r.clock() + capture.Tick)
	r.awaited.Store(int64(r.first))
	if j.recorder == nil && (j.belated || j.reopened && !j.Restored) { // after a restore, the rest may have been recorded
		r.seams = recording.Window(r.first)
	}
	started := mono.Now().Add(min(0, time.UnixMilli(int64(j.version)).Sub(j.Moderation.Date())))
	j.Service.mu.Lock()
	defer j.Service.mu.Unlock()
	if j.recorders[j.info.Meeting] != nil {
		return
	}
	j.Log.Info("recording", "meeting", j.info.Meeting, "recording", j.info.ID)
	capturing, halt := context.WithCancel(ctx)
	j.recorder, j.recorders[j.info.Meeting], r.halt = r, r, halt
	j.running.Go(func() { r.capture(ctx, capturing, started) })
	late := r.first > 0 || !j.begins() // a start may be a repeat
	j.running.Go(func() { r.write(ctx, late) })
}

func (j *job) stopRecorder() {
	if r := j.recorder; r.runs() {
		j.Log.Info("stopped recording", "meeting", j.info.Meeting, "recording", j.info.ID)
		r.halted = true
		r.halt()
	}
}

// capture takes the time of the last start. It ends with capturing, but for its last backfill.
func (r *recorder) capture(ctx, capturing context.Context, started mono.Time) {
	meeting, heard := r.info.Meeting, max(started, mono.Time(r.origin.Load()))
	defer r.Moderation.FollowPin(meeting)() // first, or it would be greeted with those who are off air
	c := capture.New(mono.Now(), meeting, r.tap.Send, func(at mono.Time, s recording.Sample) {
		if s.Track.IsSound() && at < heard { // from the relay's cache
			return
		}
		s.Vantage = recording.Vantage(r.vantage.Load())
		r.pending = append(r.pending, dated{at, s})
	})
	c.Start, c.Author = started, 1+rand.Uint32N(math.MaxUint32)
	follower := r.newFollower(heard)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	filler := r.newBackfiller(c, cancel)
	r.Moderation.NoteHost(r.info, 0)
	generation := r.Moderation.Generation(meeting)
	leave := r.followCaptions(generation)
	var empty time.Duration
	for running := true; running; {
		running = mono.Sleep(capturing, capture.Tick)
		r.Service.mu.Lock()
		now, events := mono.Now(), r.events
		r.events = make([]feed.Event, 0, len(events))
		r.Service.mu.Unlock()
		delays := r.Backbone.Delays(meeting)
		filler.withCapture(func(c *capture.Capture) { c.Advance(now, events, delays) })
		follower.Advance(now, events, delays)
		r.noteVoices(follower)
		filler.advance(ctx, now, follower)
		r.rolling.Store(c.Rolling())
		if c.Rolling() {
			r.readyAt = min(r.readyAt, now)
		}
		r.takeCaptions(mono.Never)
		r.noteSenders(now, events)
		r.noteShares(now, events)
		if r.ruled.Swap(false) {
			r.noteRulings(now)
			if later := r.Moderation.Generation(meeting); later != generation {
				leave()
				generation, leave = later, r.followCaptions(later)
			}
		}
		r.ticks = append(r.ticks, tick{now, c.OnAir(), r.informed.Load()})
		r.flush(recording.StartOf(recording.WindowOf(r.timeOf(now.Add(-lateness)))))
		empty = r.countEmpty(empty, now, c.Attended())
		r.empty.Store(int64(empty))
		r.tickedAt = now
	}
	filler.withCapture((*capture.Capture).Close)
	awaitBackfill := filler.finish(ctx, r.tickedAt)
	r.Service.mu.Lock()
	delete(r.recorders, meeting)
	r.Service.mu.Unlock()
	if stop := mono.Now(); r.ended.Load() {
		follower.Stop()
		r.noteVoices(follower)
		r.ticks = append(r.ticks, tick{at: stop.Add(lateness), informed: true})
		r.flush(recording.Forever)
		mono.Sleep(r.stopping, captionWait)
		r.takeCaptions(stop)
	} else {
		r.seams = r.seams.With(recording.Window(recording.WindowOf(r.timeOf(r.tickedAt))))
	}
	leave()
	r.flush(recording.Forever)
	awaitBackfill()
	close(r.pieces)
}

// countEmpty adds a tick to the time for which the recorder has seen an empty meeting, and gives that up when it is due.
func (r *recorder) countEmpty(empty time.Duration, now mono.Time, attended bool) time.Duration {
	switch {
	case attended:
		r.attendedAt.Store(int64(now))
		return 0
	case !r.informed.Load() || !r.reach.Load().most():
		return 0
	case r.attendedAt.Load() == 0 && empty < min(emptyFor, time.Duration(r.seniorEmpty.Load())):
		return time.Duration(r.seniorEmpty.Load())
	case empty < emptyFor || empty < unusedFor && r.attendedAt.Load() == 0 && r.held.Meta().Duration == 0:
		return empty + min(now.Sub(r.tickedAt), steadily) // a relay that stood still has seen nothing
	}
	if ruled := r.Moderation.Recording(r.info.Meeting); ruled.ID == r.info.ID {
		r.Moderation.AbandonRecording(r.info.Meeting, ruled.Version)
	}
	return empty - lingerFor
}

// attended reports whether it has seen somebody whom a recorder that now abandons the meeting cannot have seen.
func (r *recorder) attended() bool {
	return r.runs() && r.attendedAt.Load() != 0 && mono.Now().Sub(mono.Time(r.attendedAt.Load())) < emptyFor-absence
}

// followCaptions joins the meeting's activity as one of the audience, who get nothing from backstage.
func (r *recorder) followCaptions(generation uint64) (leave func()) {
	who := activity.Who{Meeting: activity.Meeting{Name: r.info.Meeting, Generation: generation}, Role: protocol.Audience}
	member := &activity.Member{Who: who, Send: func(message *protocol.Message, _ []byte) {
		r.Service.mu.Lock()
		defer r.Service.mu.Unlock()
		r.deleted = append(r.deleted, message.Activity.Gone...)
		for _, item := range message.Activity.Items {
			if item.Kind == protocol.Caption {
				r.captions = append(r.captions, item)
			}
		}
	}}
	r.Activity(func(now mono.Time, n *activity.Node) { n.Enter(now, member) })
	return func() { r.Activity(func(now mono.Time, n *activity.Node) { n.Leave(now, member) }) }
}

// takeCaptions leaves out those that were posted after a time.
func (r *recorder) takeCaptions(until mono.Time) {
	r.Service.mu.Lock()
	now, captions, deleted := mono.Now(), r.captions, r.deleted
	r.captions, r.deleted = nil, nil
	r.Service.mu.Unlock()
	for _, id := range deleted {
		r.pending = append(r.pending, dated{min(now, until), recording.Retraction(id)})
	}
	for _, item := range captions {
		posted := time.UnixMilli(int64(recording.DateOfWords(item)))
		if at := now.Add(min(0, posted.Sub(r.Moderation.EarlierDate()))); posted.After(r.info.Started) && at <= until {
			r.pending = append(r.pending, dated{at, recording.CaptionOf(item)})
		}
	}
}
