package service

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"trunkline/internal/activity"
	"trunkline/internal/config/cluster"
	"trunkline/internal/edge/feed"
	"trunkline/internal/recording"
	"trunkline/internal/recording/capture"
	"trunkline/internal/recording/replica"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// lateness is how long after its end a window is saved. A sample that comes later costs a second write.
	lateness = 400 * time.Millisecond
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
	began   time.Time
	halt    context.CancelFunc
	halted  bool
	origin  atomic.Int64 // the mono.Time at which the recording's clock is zero
	vantage atomic.Uint32
	rolling atomic.Bool
	ruled   atomic.Bool // there may be rulings to note
	done    atomic.Bool // all is saved
	ended   atomic.Bool // it has heard of the stop
	// informed says that it would know of a source, since it reaches most relays or the recording's region.
	informed   atomic.Bool
	attendedAt atomic.Int64 // the mono.Time at which it last saw anybody, or zero
	held       *replica.Replica
	// first is the window in which it began. junior says that another ran then.
	first  int
	junior atomic.Bool

	// The Service's lock guards these.
	events   []feed.Event
	captions []protocol.Item
	deleted  []protocol.ItemID

	noted    noted
	pending  []dated
	ticks    []tick
	tickedAt mono.Time
	pieces   chan piece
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
	r := &recorder{job: j, held: held, began: time.Now(), pieces: make(chan piece, backlog)}
	r.noted = noted{map[sender]bool{}, map[recording.Matter]uint64{}}
	r.ruled.Store(true)
	r.setClock(time.Since(j.begunAt))
	if !j.begins() {
		r.setClock(max(j.Moderation.Date().Sub(j.info.Started), held.Meta().Duration-recording.PieceSpan)) // its last window may have only begun
	}
	r.first = recording.WindowOf(r.clock())
	j.Service.mu.Lock()
	defer j.Service.mu.Unlock()
	if j.recorders[j.info.Meeting] != nil {
		return
	}
	j.Log.Info("recording", "meeting", j.info.Meeting, "recording", j.info.ID)
	capturing, halt := context.WithCancel(ctx)
	j.recorder, j.recorders[j.info.Meeting], r.halt = r, r, halt
	j.running.Go(func() { r.capture(capturing) })
	late := !j.begins()
	j.running.Go(func() { r.write(ctx, late) })
}

func (j *job) stopRecorder() {
	if r := j.recorder; r.runs() {
		j.Log.Info("stopped recording", "meeting", j.info.Meeting, "recording", j.info.ID)
		r.halted = true
		r.halt()
	}
}

func (r *recorder) capture(ctx context.Context) {
	meeting := r.info.Meeting
	c := capture.New(mono.Now(), meeting, r.tap.Send, func(at mono.Time, s recording.Sample) {
		s.Vantage = recording.Vantage(r.vantage.Load())
		r.pending = append(r.pending, dated{at, s})
	})
	generation := r.Moderation.Generation(meeting)
	leave := r.followCaptions(generation)
	var empty time.Duration
	for running := true; running; {
		running = sleep(ctx, capture.Tick)
		r.Service.mu.Lock()
		now, events, captions := mono.Now(), r.events, r.captions
		for _, id := range r.deleted {
			r.pending = append(r.pending, dated{now, recording.Retraction(id)})
		}
		r.events, r.captions, r.deleted = make([]feed.Event, 0, len(events)), nil, nil
		r.Service.mu.Unlock()
		c.Advance(now, events, r.Backbone.Delays(meeting))
		r.rolling.Store(c.Rolling())
		r.takeCaptions(now, captions)
		r.noteSenders(now, events)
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
		r.tickedAt = now
	}
	c.Close()
	leave()
	if r.ended.Load() {
		r.ticks = append(r.ticks, tick{at: mono.Now().Add(lateness), informed: true})
	}
	r.flush(recording.Forever)
	close(r.pieces)
	r.Service.mu.Lock()
	defer r.Service.mu.Unlock()
	delete(r.recorders, meeting)
}

// countEmpty adds a tick to the time for which the recorder has seen an empty meeting, and gives that up when it is due.
func (r *recorder) countEmpty(empty time.Duration, now mono.Time, attended bool) time.Duration {
	switch {
	case attended:
		r.attendedAt.Store(int64(now))
		return 0
	case !r.informed.Load() || !r.reach.Load().most():
		return 0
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

func (r *recorder) takeCaptions(now mono.Time, captions []protocol.Item) {
	for _, item := range captions {
		if posted := time.UnixMilli(int64(item.At)); posted.After(r.info.Started) {
			r.pending = append(r.pending, dated{now.Add(min(0, posted.Sub(r.Moderation.EarlierDate()))), recording.CaptionOf(item)})
		}
	}
}

// flush hands the writer what lies before a time.
func (r *recorder) flush(before time.Duration) {
	pieces := map[int]*piece{}
	pieceAt := func(at time.Duration) *piece {
		window := recording.WindowOf(at)
		if pieces[window] == nil {
			pieces[window] = &piece{window: window}
		}
		return pieces[window]
	}
	r.pending = slices.DeleteFunc(r.pending, func(s dated) bool {
		at := r.timeOf(s.at)
		if at < before {
			p := pieceAt(at)
			s.At = at - recording.StartOf(p.window)
			p.samples, p.kept = append(p.samples, s.Sample), true
		}
		return at < before
	})
	r.ticks = slices.DeleteFunc(r.ticks, func(t tick) bool {
		at := r.timeOf(t.at)
		if at < before {
			p := pieceAt(at)
			p.kept, p.covered = p.kept || t.onAir, p.covered || t.informed || len(p.samples) > 0
		}
		return at < before
	})
	if p := pieces[r.first]; p != nil && r.junior.Load() { // another has how it began
		p.covered = false
	}
	for _, window := range slices.Sorted(maps.Keys(pieces)) {
		select {
		case r.pieces <- *pieces[window]:
		default: // the disk is unfit, so other relays take over
			r.account(*pieces[window], false)
		}
	}
}

// write has the ledger note a late recorder's first piece, since no other holder may ever hear of its copy.
func (r *recorder) write(ctx context.Context, late bool) {
	defer wake(r.woken)
	defer r.done.Store(true)
	for p := range r.pieces {
		saved := p.kept && r.save(ctx, p)
		r.account(p, saved)
		if late && saved && p.covered {
			late = false
			r.Moderation.NoteTakenUp(r.info, p.window)
		}
	}
}

func (r *recorder) save(ctx context.Context, p piece) bool {
	for tries := 0; ; tries++ {
		err := r.held.Add(p.window, p.samples)
		if err == nil || errors.Is(err, recording.ErrNotFound) {
			return err == nil
		}
		if tries == 0 {
			r.Log.Error("a recording cannot be saved on this disk", "meeting", r.info.Meeting, "recording", r.info.ID, "error", err)
		}
		if !sleep(ctx, steadily) {
			return false
		}
	}
}

func (r *recorder) account(p piece, saved bool) {
	r.held.Update(func(m *replica.Meta) {
		if window := recording.Window(p.window); p.kept && !saved {
			m.Merge(recording.Account{Lost: window})
		} else if p.covered {
			m.Cover(window)
		}
	})
}
