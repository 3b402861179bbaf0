package linkaudit

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	ms     = time.Millisecond
	launch = mono.Time(time.Hour)
)

// The relays of the triangle.
const (
	a1 = iota
	a2
	a3
	b1
	b2
	c1
)

const triangle = `
regions: {a: 3, b: 2, c: 1}
trunks: [{between: [a, b], delay: 10ms}, {between: [b, c], delay: 10ms}, {between: [a, c], delay: 50ms}]
meetings: [{name: m, senders: {a: 2}}]
events:
  - {at: 1s, crash: a-2}
  - {at: 1s, trunk: [a, b], set: {capacity: 1Mbps}}
`

// story gathers what happens in a test, in any order.
type story struct {
	facts     Facts
	crossings []Crossing
	events    []audit.Event
	evidence  Evidence
	sent      map[[2]int]media.Seq
}

func at(d time.Duration) mono.Time { return launch.Add(d) }

// send makes a sender on a-1 send a frame of one packet. A stream's first is a keyframe.
func (s *story) send(when time.Duration, id protocol.SourceID, layer protocol.Layer) media.Header {
	if s.sent == nil {
		s.sent = map[[2]int]media.Seq{}
	}
	stream := [2]int{int(id), int(layer)}
	s.sent[stream]++
	h := media.Header{
		Source: media.SourceKey{ID: id}, Layer: layer, Seq: media.FirstCycle + s.sent[stream], Timestamp: uint32(when / ms),
		First: true, Last: true, Key: s.sent[stream] == 1,
	}
	s.facts.Frames = append(s.facts.Frames, SentFrame{
		At: at(when), Source: h.Source, Relay: a1, Layer: layer, Timestamp: h.Timestamp, FirstSeq: uint16(h.Seq), Packets: 1, Key: h.Key,
	})
	return h
}

// cross makes a packet take 10 ms from one relay to another.
func (s *story) cross(when time.Duration, h media.Header, from, to uint16, outcome Outcome) {
	s.crossings = append(s.crossings, Crossing{At: at(when), Arrives: at(when + 10*ms), Header: h, From: from, To: to, Bytes: 1000, Class: Media, Outcome: outcome})
}

// route delivers a packet along some relays, 20 ms a hop.
func (s *story) route(when time.Duration, h media.Header, relays ...uint16) {
	for i := range relays[1:] {
		s.cross(when+time.Duration(i)*20*ms, h, relays[i], relays[i+1], Delivered)
	}
}

func (s *story) other(when time.Duration, class Class, from, to uint16, outcome Outcome) {
	s.crossings = append(s.crossings, Crossing{At: at(when), From: from, To: to, Bytes: 100, Class: class, Outcome: outcome})
}

func (s *story) ask(when time.Duration, id protocol.SourceID, relay int, layer protocol.Layer, change int) {
	s.facts.Asks = append(s.facts.Asks, Ask{At: at(when), Source: media.SourceKey{ID: id}, Relay: relay, Layer: layer, Change: change})
}

func (s *story) audit(t *testing.T) (audit.Promises, *Figures) {
	t.Helper()
	plan, err := scenario.Parse("triangle.yaml", []byte(triangle))
	if err != nil {
		t.Fatal(err)
	}
	auditor := New(plan, launch)
	auditor.SetTimeline(audit.Timeline{Launch: launch, Start: launch, Events: s.events})
	auditor.Learn(s.facts)
	slices.SortStableFunc(s.crossings, func(x, y Crossing) int { return cmp.Compare(x.At, y.At) })
	for i := range s.crossings {
		auditor.Observe(&s.crossings[i])
	}
	figures := auditor.Finish(s.crossings[len(s.crossings)-1].At)
	s.evidence = auditor.Evidence()
	if len(auditor.frames) > 0 {
		t.Errorf("%d frames were never retired", len(auditor.frames))
	}
	return auditor.Promises(), figures
}

// expect checks that a promise was exercised, and was broken with this example, or kept if there is none.
func (s *story) expect(t *testing.T, promise, example string) {
	t.Helper()
	promises, _ := s.audit(t)
	tally := promises[promise]
	if tally.Checked == 0 || (example == "") != (tally.Violations == 0) || example != "" && !strings.Contains(tally.Examples[0], example) {
		t.Errorf("%s: got %+v, want %q", promise, *tally, example)
	}
}
