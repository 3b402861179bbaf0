// Package linkaudit checks the promises that show on the links between relays, and works out the
// figures of trunks. It is told what crossed the links and what the clients did; it reads no clock,
// and knows of relays only the readable headers of their packets. Its memory holds a few seconds.
package linkaudit

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// leastMemory is how long a packet is followed after its capture, besides the time that the
// scenario itself can hold it up. It is several times what a relay's cache holds.
const leastMemory = 5 * time.Second

// Auditor judges one run. One goroutine owns it.
type Auditor struct {
	scenario *scenario.Scenario
	relays   []scenario.Relay
	delays   [][]time.Duration
	memory   time.Duration
	timeline audit.Timeline
	promises audit.Promises
	guests   map[uint16]bool // by SourceKey.Meeting

	now       mono.Time // all before this is judged
	sliceEnds mono.Time
	slice     int   // how many have ended
	pending   Facts // sorted, and not yet reached

	sources map[media.SourceKey]*source
	ordered []*source // the same, oldest first
	frames  []*frame  // by capture
	spare   []path
	strays  map[media.Header]*path // of the packets that match no frame, so that they too are seen to loop

	trunks   []trunk
	ways     [][]*way // by the regions that it leads from and to; nil with no trunk
	cutAt    map[[2]int]mono.Time
	windows  []*faultWindow
	switches []*SwitchTrace
	speaking map[string]*SwitchTrace // by meeting
	figures  Figures
	evidence Evidence

	unrepaired []unrepaired
}

// New returns an Auditor for a run that begins at launch.
func New(s *scenario.Scenario, launch mono.Time) *Auditor {
	a := &Auditor{
		scenario: s, relays: s.Relays(), delays: s.LeastDelays(), memory: leastMemory + longestHold(s),
		timeline: audit.Timeline{Launch: launch}, promises: audit.NewPromises(),
		now: launch, sliceEnds: launch.Add(sliceLength),
		sources: map[media.SourceKey]*source{}, cutAt: map[[2]int]mono.Time{}, speaking: map[string]*SwitchTrace{},
		trunks: make([]trunk, len(s.Trunks)), strays: map[media.Header]*path{},
	}
	a.evidence.Higher = make([]audit.Spans, len(a.relays))
	for range s.Regions {
		a.ways = append(a.ways, make([]*way, len(s.Regions)))
	}
	for index, t := range s.Trunks {
		for end, from := range t.Between {
			to, w := t.Between[1-end], &a.trunks[index].ways[end]
			*w = way{trunk: index, from: from, to: to, WayFigures: WayFigures{From: s.Regions[from].Name, To: s.Regions[to].Name}}
			a.ways[from][to] = w
		}
	}
	return a
}

// longestHold is an upper estimate of how long stopped relays and slow paths can keep a packet.
func longestHold(s *scenario.Scenario) time.Duration {
	hold := func(shape netem.Shape) time.Duration { return shape.Delay + shape.Jitter + shape.Queue }
	var pause, access, trunks time.Duration
	for _, meeting := range s.Meetings {
		access = max(access, hold(meeting.SenderAccess))
	}
	for _, trunk := range s.Trunks {
		trunks += hold(trunk.Shape)
	}
	for _, event := range s.Events {
		trunks = max(trunks, hold(event.Set.Apply(netem.Shape{})))
		if event.Kind == scenario.Pause || event.Kind == scenario.Stutter || event.Kind == scenario.Throttle {
			pause = max(pause, event.Lasts)
		}
	}
	return pause + access + trunks
}

// AllowGuests names a meeting of real people beside the scenario's. Nothing records what they send,
// so their media counts as traffic and is not judged.
func (a *Auditor) AllowGuests(meeting string) {
	a.guests = map[uint16]bool{media.KeyOf(meeting, 0).Meeting: true}
}

// SetTimeline tells what events have happened. It must be ahead of the crossings.
func (a *Auditor) SetTimeline(timeline audit.Timeline) {
	a.timeline = timeline
	a.openFaultWindows()
}

// Learn tells what clients did. It must be ahead of the crossings.
func (a *Auditor) Learn(facts Facts) {
	a.pending.Frames = mergeByTime(a.pending.Frames, facts.Frames, func(f SentFrame) mono.Time { return f.At })
	a.pending.Asks = mergeByTime(a.pending.Asks, facts.Asks, func(f Ask) mono.Time { return f.At })
	a.pending.Switches = mergeByTime(a.pending.Switches, facts.Switches, func(f Switch) mono.Time { return f.At })
}

func mergeByTime[T any](sorted, more []T, at func(T) mono.Time) []T {
	sorted = append(sorted, more...)
	slices.SortStableFunc(sorted, func(x, y T) int { return cmp.Compare(at(x), at(y)) })
	return sorted
}

// Observe judges a crossing. Crossings come in the order of At.
func (a *Auditor) Observe(c *Crossing) {
	a.Advance(c.At)
	w := a.ways[a.relays[c.From].Region][a.relays[c.To].Region]
	if w != nil {
		w.count(c)
		w.repairs.see(c)
		a.countLoad(c, w)
	}
	if c.Outcome == Cut {
		a.cutAt[[2]int{int(c.From), int(c.To)}] = c.At
	}
	switch {
	case c.Class == Media:
		a.observeMedia(c, w)
	case c.Class == SingleParity && w != nil:
		a.promises[audit.OneCopy].Violate("%s: %s sent parity over fewer than two packets, which hides a copy", a.stamp(c.At), a.pair(c.From, c.To))
	}
}

func (a *Auditor) observeMedia(c *Crossing, w *way) {
	if a.guests[c.Header.Source.Meeting] {
		if w != nil {
			w.DistinctBytes += int64(c.Bytes)
		}
		return
	}
	if c.Header.Layer != protocol.Low {
		a.evidence.Higher[c.From].Add(audit.Span{From: c.At, To: c.At.Add(sliceLength)})
	}
	var f *frame
	var place int
	if s := a.sources[c.Header.Source]; s != nil {
		f, place = s.find(&c.Header)
	}
	if w != nil {
		a.promises[audit.OneCopy].Checked++
	}
	if f == nil {
		a.figures.UnmatchedPackets++
		if w != nil {
			a.promises[audit.OneCopy].Violate("%s: %s carried %s (timestamp %d, first %t, last %t, key %t), which no sender sent in the last %v",
				a.stamp(c.At), a.pair(c.From, c.To), describe(&c.Header), c.Header.Timestamp, c.Header.First, c.Header.Last, c.Header.Key, a.memory)
		}
		if a.strays[c.Header] == nil {
			a.strays[c.Header] = new(path)
		}
		a.follow(c, w, a.strays[c.Header], true)
		return
	}
	p := &f.paths[place]
	if w != nil {
		a.checkCopy(c, w, *p)
		f.source.regions[w.to] = inflow{way: w, last: c.At}
		if f.Sound == Silent {
			a.figures.SilentPackets++
		}
	}
	f.source.sentBy[c.From] = true
	a.follow(c, w, p, f.source.sentBy[c.To])
	floor := a.delays[a.relays[f.Relay].Region][a.relays[c.To].Region]
	if f.Layer != protocol.Low || !c.Outcome.reaches() || c.Arrives.Sub(f.At)-floor >= audit.PlayAge {
		return
	}
	relay, number, starts := int(c.To), f.first+int64(place), f.Key && place == 0 || f.Sound != 0
	held := &f.source.chains[relay]
	held.owed.add(c.Arrives, number, starts, true)
	if c.Outcome == Lost && w != nil && w.losesMuch() {
		return
	}
	a.endStretch(f.source, relay, held.whole.add(c.Arrives, number, starts, c.Header.Last))
	if f.Key && place == 0 {
		a.evidence.Keyframes = append(a.evidence.Keyframes, Keyframe{f.Source, relay, c.Arrives, c.At})
	}
}

// Advance says that every crossing before now has been observed.
func (a *Auditor) Advance(now mono.Time) {
	for a.sliceEnds <= now {
		a.applyFacts(a.sliceEnds)
		a.endSlice()
	}
	a.applyFacts(now)
}

func (a *Auditor) endSlice() {
	a.judgeBaseLast()
	a.closeFaultWindows(a.now)
	a.retire(a.now.Add(-a.memory))
	for i := range a.trunks {
		t := &a.trunks[i]
		for end := range t.ways {
			a.judgeParity(&t.ways[end])
			a.settleRepairs(&t.ways[end].repairs)
		}
		t.endSlice()
	}
	a.slice++
	a.sliceEnds = a.sliceEnds.Add(sliceLength)
}

func (a *Auditor) applyFacts(now mono.Time) {
	a.now = max(a.now, now)
	p := &a.pending
	for ; len(p.Frames) > 0 && p.Frames[0].At <= now; p.Frames = p.Frames[1:] {
		a.addFrame(p.Frames[0])
	}
	for ; len(p.Asks) > 0 && p.Asks[0].At <= now; p.Asks = p.Asks[1:] {
		ask := p.Asks[0]
		asked := a.source(ask.Source).asked
		if asked[ask.Relay] == nil {
			asked[ask.Relay] = new([protocol.LayerCount]asking)
		}
		asked[ask.Relay][ask.Layer].change(ask.At, ask.Change, now.Add(-2*a.memory))
	}
	for ; len(p.Switches) > 0 && p.Switches[0].At <= now; p.Switches = p.Switches[1:] {
		a.addSwitch(p.Switches[0])
	}
}

func (a *Auditor) source(key media.SourceKey) *source {
	s := a.sources[key]
	if s == nil {
		s = &source{
			key: key, asked: map[int]*[protocol.LayerCount]asking{}, chains: make([]holding, len(a.relays)),
			regions: make([]inflow, len(a.scenario.Regions)), sentBy: make([]bool, len(a.relays)),
		}
		for layer := range s.streams {
			s.streams[layer].frames = map[uint32]*frame{}
		}
		a.sources[key], a.ordered = s, append(a.ordered, s)
	}
	s.lastUsed = a.now
	return s
}

func (a *Auditor) addFrame(sent SentFrame) {
	s := a.source(sent.Source)
	stream := &s.streams[sent.Layer]
	f := &frame{SentFrame: sent, source: s, first: stream.sent, paths: make([]path, sent.Packets)}
	stream.sent += int64(sent.Packets)
	stream.frames[sent.Timestamp] = f
	a.frames = append(a.frames, f)
	if sent.Relay != s.home {
		a.endStretch(s, s.home, s.sending)
		s.home, s.sending = sent.Relay, stretch{}
	}
	s.regions[a.relays[sent.Relay].Region].last = sent.At
	if sent.Layer == protocol.Low && sent.Key {
		a.evidence.Keyframes = append(a.evidence.Keyframes, Keyframe{sent.Source, sent.Relay, sent.At, sent.At})
	}
	if sent.Layer == protocol.Low && sent.owed() {
		a.endStretch(s, s.home, s.sending.extend(sent.At))
	}
}

// retire accounts for the frames captured before an instant, and forgets them.
func (a *Auditor) retire(before mono.Time) {
	for ; len(a.frames) > 0 && a.frames[0].At < before; a.frames = a.frames[1:] {
		f := a.frames[0]
		a.frames[0] = nil
		if frames := f.source.streams[f.Layer].frames; frames[f.Timestamp] == f {
			delete(frames, f.Timestamp)
		}
		if f.Key {
			a.traceKeyframe(f)
		}
		for _, p := range f.paths {
			a.countUnneeded(f, p)
			if p != nil {
				a.spare = append(a.spare, p[:0])
			}
		}
	}
	a.forget(func(s *source) bool { return s.lastUsed < before && !s.anyoneAsks() })
}

func (s *source) anyoneAsks() bool {
	for _, layers := range s.asked {
		if slices.ContainsFunc(layers[:], func(a asking) bool { return a.count != 0 }) {
			return true
		}
	}
	return false
}

// Promises returns the tallies so far. They stay the Auditor's own.
func (a *Auditor) Promises() audit.Promises { return a.promises }

// Finish judges what is still open at the end of the run, and returns the figures.
func (a *Auditor) Finish(end mono.Time) *Figures {
	a.Advance(end)
	a.closeFaultWindows(mono.Never)
	a.retire(mono.Never)
	a.forget(func(*source) bool { return true })
	return a.sumUp()
}

func (a *Auditor) stamp(t mono.Time) string { return a.timeline.Stamp(t) }

func (a *Auditor) pair(from, to uint16) string { return a.relays[from].Name + ">" + a.relays[to].Name }

func describe(h *media.Header) string {
	return fmt.Sprintf("source %d.%d %v #%d", h.Source.ID, h.Incarnation, h.Layer, h.Seq)
}
