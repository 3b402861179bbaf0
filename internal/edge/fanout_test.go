package edge

import (
	"runtime"
	"testing"
	"time"

	"trunkline/internal/feed"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

// countingLink counts packets, and the segmented sends that they would make.
type countingLink struct {
	buffer         [2048]byte
	packets, sends int
	segment        int // of the open run, or zero
	at             *mono.Time
	runAt          mono.Time
	arrivals       feedback.Arrivals
}

func (l *countingLink) Buffer() []byte  { return l.buffer[:0] }
func (l *countingLink) SendRTCP([]byte) {}
func (l *countingLink) Overhead() int   { return tagLen }
func (l *countingLink) Preload()        {}

func (l *countingLink) SendRTP(header, payload []byte) {
	l.arrivals.Record(uint16(l.packets), *l.at)
	l.packets++
	if size := len(header) + len(payload); size > l.segment || *l.at != l.runAt {
		l.sends, l.segment, l.runAt = l.sends+1, size, *l.at
	} else if size < l.segment {
		l.segment = 0
	}
}

// audience is a shard with no senders of its own, fed with the frames of another.
type audience struct {
	stage   *world
	shard   *Shard
	now     mono.Time
	links   []*countingLink
	clients []*Client
	report  []byte
}

type timedEvent struct {
	at    mono.Time
	event feed.Event
}

// newAudience has each viewer watch a stage and eight tiles.
func newAudience(tb testing.TB, viewers int) *audience {
	a := &audience{stage: newWorld(tb), report: make([]byte, 0, 1500)}
	a.stage.addCameras(9)
	a.now = a.stage.now
	opening := a.record(1500 * ms)
	a.shard = NewShard(Config{Random: a.stage.random, Request: func(feed.Request) {}})
	for range viewers {
		session, link := viewerSession(9), &countingLink{at: &a.now}
		session.Notify = func(*Notice) {}
		c := a.shard.Attach(a.now, session)
		c.Connect(a.now, link)
		c.SetView(a.now, viewOf(1, 1, 2, 3, 4, 5, 6, 7, 8, 9))
		a.links, a.clients = append(a.links, link), append(a.clients, c)
	}
	for _, c := range a.stage.cameras {
		a.shard.Handle(a.now, a.stage.directory[c.id])
	}
	a.play(opening)
	return a
}

func (a *audience) record(d time.Duration) (events []timedEvent) {
	a.stage.overhear = func(event *feed.Frames) { events = append(events, timedEvent{a.stage.now, event}) }
	a.stage.run(d)
	return events
}

func (a *audience) play(events []timedEvent) {
	for ; len(events) > 0; a.now = a.now.Add(ms) {
		for ; len(events) > 0 && events[0].at <= a.now; events = events[1:] {
			a.shard.Handle(a.now, events[0].event)
		}
		for i := int(time.Duration(a.now).Milliseconds() % 100); i < len(a.links); i += 100 {
			a.clients[i].ReceiveRTCP(a.now, a.links[i].arrivals.Append(a.report, 1, firstSlotSSRC))
		}
		for next := a.now; next <= a.now; {
			next = a.shard.Poll(a.now)
		}
	}
}

func (a *audience) totals() (packets, sends int) {
	for _, link := range a.links {
		packets, sends = packets+link.packets, sends+link.sends
	}
	return packets, sends
}

func TestFanOutAllocatesNothingAndSharesSends(t *testing.T) {
	a := newAudience(t, 20)
	events := a.record(3 * time.Second)
	packetsBefore, sendsBefore := a.totals()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	a.play(events)
	runtime.ReadMemStats(&after)
	packets, sends := a.totals()
	packets, sends = packets-packetsBefore, sends-sendsBefore
	// The runtime allocates a little by itself.
	if allocations := int(after.Mallocs - before.Mallocs); packets < 20*3*300 || allocations > packets/500 || sends > packets/3 {
		t.Errorf("%d packets took %d allocations and %d sends", packets, allocations, sends)
	}
}

func TestOverheadAndDelayOfAUsualView(t *testing.T) {
	w := newWorld(t)
	w.addCameras(9)
	v := w.addViewer(viewerSession(9), netem.Shape{})
	v.watch(1, 2, 3, 4, 5, 6, 7, 8, 9)
	w.run(5 * time.Second)
	v.wireBytes -= 512 << 10 // the survey of a new line
	for _, p := range v.played[30:] {
		if delay := p.at.Sub(p.captured); p.layer == protocol.High && delay > 0 || delay > frameHold {
			t.Fatalf("a frame of %v waited %v", p.streamID, delay)
		}
	}
	if overhead := float64(v.wireBytes) / float64(v.mediaBytes); overhead > 1.125 || overhead < 1.1 {
		t.Errorf("%.3f bytes were sent for each of payload", overhead)
	}
}

// BenchmarkFanOut is the edge's own cost, with congestion feedback but no SRTP or socket.
func BenchmarkFanOut(b *testing.B) {
	const viewers = 250
	a := newAudience(b, viewers)
	packetsBefore, sendsBefore := a.totals()
	for b.Loop() {
		b.StopTimer()
		events := a.record(time.Second)
		b.StartTimer()
		a.play(events)
	}
	packets, sends := a.totals()
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(packets-packetsBefore), "ns/packet")
	b.ReportMetric(float64(sends-sendsBefore)/viewers/float64(b.N), "sends/viewer/s")
}
