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
	"trunkline/internal/store/moderation"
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

	// The Service's lock guards these.
	events   []feed.Event
	captions []protocol.Item

	noted   noted
	pending []dated
	onAirAt []mono.Time
	pieces  chan piece
}

type dated struct {
	at mono.Time
	recording.Sample
}

type piece struct {
	window  int
	samples []recording.Sample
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
	r.vantage.Store(uint32(j.vantageIn(reach)))
	for _, relay := range j.holders(reach) {
		if p := j.peers[relay.ID]; p.Running > senior.Running {
			senior = p
		}
	}
	age, doubt := senior.age(time.Now())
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
	r := &recorder{job: j, began: time.Now(), pieces: make(chan piece, backlog)}
	r.noted = noted{map[sender]bool{}, map[recording.Matter]uint64{}}
	r.ruled.Store(true)
	r.setClock(time.Since(j.begunAt))
	if !j.begins() {
		r.setClock(max(j.Moderation.Date().Sub(j.info.Started), held.Meta().Duration))
	}
	j.Service.mu.Lock()
	defer j.Service.mu.Unlock()
	if j.recorders[j.info.Meeting] != nil {
		return
	}
	j.Log.Info("recording", "meeting", j.info.Meeting, "recording", j.info.ID)
	capturing, halt := context.WithCancel(ctx)
	j.recorder, j.recorders[j.info.Meeting], r.halt = r, r, halt
	j.running.Go(func() { r.capture(capturing) })
	j.running.Go(func() { r.write(ctx, held) })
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
	defer r.followCaptions()()
	deadline := time.Now().Add(unusedFor)
	for running := true; running; {
		running = sleep(ctx, capture.Tick)
		r.Service.mu.Lock()
		now, events, captions := mono.Now(), r.events, r.captions
		r.events, r.captions = make([]feed.Event, 0, len(events)), nil
		r.Service.mu.Unlock()
		c.Advance(now, events, r.Backbone.Delays(meeting))
		r.rolling.Store(c.Rolling())
		r.takeCaptions(now, captions)
		r.noteSenders(now, events)
		r.noteRulings(now)
		if c.OnAir() {
			r.onAirAt = append(r.onAirAt, now)
		}
		r.flush(recording.StartOf(recording.WindowOf(r.timeOf(now.Add(-lateness)))))
		if c.Attended() || !r.reach.Load().most() && time.Until(deadline) < emptyFor {
			deadline = time.Now().Add(emptyFor)
		} else if time.Now().After(deadline) {
			deadline = time.Now().Add(emptyFor)
			r.running.Go(r.stopAbandoned)
		}
	}
	c.Close()
	r.flush(recording.Forever)
	close(r.pieces)
	r.Service.mu.Lock()
	defer r.Service.mu.Unlock()
	delete(r.recorders, meeting)
}

func (r *recorder) stopAbandoned() {
	if ruled := r.Moderation.Recording(r.info.Meeting); ruled.ID == r.info.ID {
		r.Moderation.Do(moderation.Request{Meeting: r.info.Meeting, Message: &protocol.Message{Type: protocol.StopRecording}, Seen: ruled.Version, IfSeen: true})
	}
}

// followCaptions joins the meeting's activity as one of the audience, who get nothing from backstage.
func (r *recorder) followCaptions() (leave func()) {
	who := activity.Who{Meeting: activity.Meeting{Name: r.info.Meeting, Generation: r.Moderation.Generation(r.info.Meeting)}, Role: protocol.Audience}
	member := &activity.Member{Who: who, Send: func(message *protocol.Message, _ []byte) {
		r.Service.mu.Lock()
		defer r.Service.mu.Unlock()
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
			stream := recording.Stream{Track: recording.Caption, Source: protocol.SourceID(item.ID >> 32), Incarnation: uint32(item.ID), Text: item.Text, Language: item.Language}
			r.pending = append(r.pending, dated{now.Add(min(0, posted.Sub(r.Moderation.EarlierDate()))), recording.Sample{Stream: stream, Seq: 1}})
		}
	}
}

// flush hands the writer what lies before a time.
func (r *recorder) flush(before time.Duration) {
	windows := map[int][]recording.Sample{}
	r.onAirAt = slices.DeleteFunc(r.onAirAt, func(at mono.Time) bool {
		if r.timeOf(at) < before {
			windows[recording.WindowOf(r.timeOf(at))] = nil
		}
		return r.timeOf(at) < before
	})
	r.pending = slices.DeleteFunc(r.pending, func(s dated) bool {
		at := r.timeOf(s.at)
		if window := recording.WindowOf(at); at < before {
			s.At = at - recording.StartOf(window)
			windows[window] = append(windows[window], s.Sample)
		}
		return at < before
	})
	for _, window := range slices.Sorted(maps.Keys(windows)) {
		select {
		case r.pieces <- piece{window, windows[window]}:
		default: // the disk is unfit, so other relays have it
		}
	}
}

func (r *recorder) write(ctx context.Context, held *replica.Replica) {
	defer wake(r.woken)
	defer r.done.Store(true)
	for p := range r.pieces {
		for tries := 0; ; tries++ {
			err := held.Add(p.window, p.samples)
			if err != nil && tries == 0 && !errors.Is(err, recording.ErrNotFound) {
				r.Log.Error("a recording cannot be saved on this disk", "meeting", r.info.Meeting, "recording", r.info.ID, "error", err)
			}
			if err == nil || errors.Is(err, recording.ErrNotFound) || !sleep(ctx, steadily) {
				break
			}
		}
	}
}
