package edge

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"testing"
	"time"

	"trunkline/internal/backbone/cascade"
	"trunkline/internal/base/media"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

// A random meeting runs two real shards and a real cascade on virtual time. Its senders and viewers lose packets, mute, move and
// change their minds, and some send nonsense. Every packet that a viewer gets is held against what was sent. Then all goes
// calm, and every slot must play and every notice end. At last all leave, and nothing may be left.
//
//	go test ./internal/edge -run 'RandomMeetings$' -meetings 1000-1500
//	go test ./internal/edge -run 'RandomMeetings$' -meetings 248-249 -story
var (
	randomMeetings = flag.String("meetings", "0-24", "the seeds of the random meetings to run, as FROM-TO")
	randomStory    = flag.Bool("story", false, "print what led to a random meeting's failure")
)

func TestRandomMeetings(t *testing.T) {
	var from, to int
	if _, err := fmt.Sscanf(*randomMeetings, "%d-%d", &from, &to); err != nil {
		t.Fatalf("-meetings: %v", err)
	}
	for seed := from; seed < to; seed++ {
		playRandomMeeting(t, seed)
	}
}

// These seeds hold only while a meeting draws its numbers as it does now.
func TestRandomMeetingsThatHaveFoundFaults(t *testing.T) {
	for _, seed := range []int{
		87, 295, // padding damaged video for a viewer with no header extensions
		57, 171, // an audio slot's timestamps went back
		248, // a frame of the muted time was fetched
	} {
		playRandomMeeting(t, seed)
	}
}

func playRandomMeeting(t *testing.T, seed int) {
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		t.Parallel()
		newRandomWorld(t, seed).play()
	})
}

const (
	randomWild, randomCalm = 30 * time.Second, 25 * time.Second
	randomMicSSRC          = 77
	randomMicrophones      = 100 // a microphone's id is this much above its camera's
	randomVoiceSSRC        = 3000
	// The first byte of a packet of sound says whether its source was muted then.
	randomAllowed, randomMuted = 1, 2
)

var randomFormats = Formats{
	Codecs:     []Format{{Codec: media.VP8, PayloadType: 96, RTX: 97}, {Codec: media.H264, PayloadType: 102, RTX: 103}, {Codec: media.Opus, PayloadType: 111, RED: 63}},
	Extensions: Extensions{MID: 1, RID: 2, RepairedRID: 3, TransportCC: 4, Origin: 5, AudioLevel: 6, Colour: 7, Orientation: 8, CaptureTime: 9},
}

type randomTask struct {
	at mono.Time
	do func()
}

type randomWorld struct {
	*rand.Rand
	t    *testing.T
	seed int
	now  mono.Time
	calm bool

	node     *cascade.Node
	nodeAt   mono.Time
	shards   [2]*Shard
	wakeAt   [2]mono.Time
	stalled  [2]mono.Time // until then a shard takes no events, and sends nothing
	requests [2][]feed.Request
	events   [2][]feed.Event
	tasks    []randomTask

	senders []*randomSender
	viewers []*randomViewer
	frames  []randomFrame // by number
	story   []string
	failed  map[string]bool
}

func newRandomWorld(t *testing.T, seed int) *randomWorld {
	w := &randomWorld{Rand: rand.New(rand.NewPCG(uint64(seed), 7)), t: t, seed: seed, now: mono.Time(time.Hour), frames: make([]randomFrame, 1), failed: map[string]bool{}}
	w.node = newLoneCascade(w.now, func(tap cascade.Tap, event feed.Event) { w.events[tap] = append(w.events[tap], event) })
	for i := range w.shards {
		w.shards[i] = NewShard(Config{Random: rand.New(rand.NewPCG(uint64(seed), uint64(i))), Request: func(r feed.Request) { w.requests[i] = append(w.requests[i], r) }})
	}
	return w
}

func (w *randomWorld) oneIn(n int) bool { return w.IntN(n) == 0 }

func randomOf[T any](w *randomWorld, choices ...T) T { return choices[w.IntN(len(choices))] }

func (w *randomWorld) millis(below int) time.Duration {
	return time.Duration(w.IntN(below)) * time.Millisecond
}

func (w *randomWorld) noise(n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(w.Uint32())
	}
	return b
}

func (w *randomWorld) elapsed() time.Duration { return time.Duration(w.now) - time.Hour }

func (w *randomWorld) every(d time.Duration) bool { return w.elapsed()%d == 0 }

func (w *randomWorld) after(d time.Duration, do func()) {
	w.tasks = append(w.tasks, randomTask{w.now.Add(d), do})
}

// poke follows any call on a shard's client.
func (w *randomWorld) poke(shard int) { w.wakeAt[shard] = w.now }

func (w *randomWorld) note(format string, args ...any) {
	if *randomStory {
		w.story = append(w.story, fmt.Sprint(w.elapsed(), " ")+fmt.Sprintf(format, args...))
	}
}

// fail reports only the first failure of each format.
func (w *randomWorld) fail(format string, args ...any) {
	if w.failed[format] {
		return
	}
	for _, line := range w.story {
		w.t.Log(line)
	}
	w.failed[format], w.story = true, nil
	w.t.Errorf("seed %d at %v: %s", w.seed, w.elapsed(), fmt.Sprintf(format, args...))
}

func (w *randomWorld) settle() {
	for turns, busy := 0, true; busy; turns++ {
		if turns > 2000 {
			w.t.Fatalf("seed %d at %v: a shard never rests", w.seed, w.elapsed())
		}
		busy = false
		for i := range w.shards {
			for _, request := range w.requests[i] {
				w.node.Request(w.now, cascade.Tap(i), request)
				w.nodeAt = w.now
			}
			w.requests[i] = nil
		}
		if w.nodeAt <= w.now {
			w.nodeAt = w.node.Advance(w.now)
		}
		for i, shard := range w.shards {
			if w.now < w.stalled[i] {
				continue
			}
			for _, event := range w.events[i] {
				shard.Handle(w.now, event)
				w.poke(i)
			}
			if w.events[i] = nil; w.wakeAt[i] <= w.now {
				w.wakeAt[i], busy = shard.Poll(w.now), true
			}
		}
	}
}

func (w *randomWorld) play() {
	defer func() {
		if cause := recover(); cause != nil {
			w.fail("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	for range 4 {
		w.addSender()
	}
	for range 5 {
		w.addViewer()
	}
	for w.elapsed() < randomWild {
		w.step()
	}
	w.calm = true
	for _, s := range w.senders {
		s.rests = false
		for _, e := range s.encoders {
			e.off = false
		}
		s.publish(true)
	}
	for i, shard := range w.shards {
		shard.Shed(w.now, shedding.All)
		w.poke(i)
	}
	for w.elapsed() < randomWild+randomCalm {
		w.step()
	}
	for _, v := range w.viewers {
		v.checkPlaying()
	}
	w.checkLeaving()
}

func (w *randomWorld) step() {
	w.now = w.now.Add(time.Millisecond)
	tasks := w.tasks
	w.tasks = nil
	for _, task := range tasks {
		if task.at <= w.now {
			task.do()
		} else {
			w.tasks = append(w.tasks, task)
		}
	}
	if !w.calm && w.oneIn([]int{30, 120, 400}[w.seed%3]) {
		w.act()
	}
	for _, s := range w.senders {
		s.step()
	}
	for _, v := range w.viewers {
		v.step()
	}
	w.settle()
}

func (w *randomWorld) act() {
	s, v, shard := randomOf(w, w.senders...), randomOf(w, w.viewers...), w.IntN(len(w.shards))
	e, other := randomOf(w, s.encoders...), randomOf(w, s.encoders...)
	acts := []struct {
		what  string
		oneIn int
		do    func()
	}{
		{"mute or unmute", 1, func() { s.publish(!s.published && w.oneIn(2)) }},
		{"unmute", 1, func() { s.publish(true) }},
		{"sender moves", 1, s.move},
		{"layer stops or starts", 1, func() { e.off = !e.off }},
		{"talk or be quiet", 1, func() { s.talks = !s.talks }},
		{"take the floor", 1, func() { s.client.TakeFloor(0, 0); w.poke(s.shard) }},
		{"encoder restarts", 3, func() { e.restart(w) }},
		{"layers swap sizes", 1, func() { e.rank, other.rank, e.key, other.key = other.rank, e.rank, true, true }},
		{"rest or go on", 1, func() { s.rests = !s.rests && (s.kind == protocol.Screen || w.oneIn(4)) }},
		{"keyframe", 1, func() { e.key = true }},
		{"clog", 1, v.clog},
		{"viewer moves", 1, v.move},
		{"viewer hands over", 1, v.handOver},
		{"PLI", 1, func() { v.sendRTCP(feedback.AppendPLI(nil, 1, v.anySlot())) }},
		{"shed", 1, func() {
			w.shards[shard].Shed(w.now, randomOf(w, shedding.All, shedding.Share(0.24+0.76*w.Float64())))
			w.poke(shard)
		}},
		{"pack", 1, func() { w.shards[shard].SetBusy(w.oneIn(2)) }},
		{"stall", 4, func() { w.stalled[shard] = max(w.stalled[shard], w.now.Add(w.millis(1<<w.IntN(15)))) }},
	}
	switch choice := w.IntN(len(acts) + 10); {
	case w.seed%2 == 0 && w.now < max(w.stalled[0], w.stalled[1]):
	case choice >= len(acts):
		v.changeView()
	case w.oneIn(acts[choice].oneIn):
		w.note("%s: sender %d, viewer %d, shard %d", acts[choice].what, s.id, v.name, shard)
		acts[choice].do()
	}
}

func (w *randomWorld) checkLeaving() {
	for _, s := range w.senders {
		s.client.Detach(true)
	}
	for _, v := range w.viewers {
		v.client.Detach(true)
	}
	for range 3000 {
		w.now, w.wakeAt = w.now.Add(10*time.Millisecond), [2]mono.Time{}
		w.settle()
	}
	for _, s := range w.shards {
		if left := s.held(); left > 0 {
			w.fail("a shard still holds %d things", left)
		}
	}
	if census := w.node.Census(); census != (cascade.Census{}) {
		w.fail("the cascade still holds %+v", census)
	}
}

func (w *randomWorld) anyMeeting() string {
	if w.oneIn(8) {
		return "other"
	}
	return room
}
