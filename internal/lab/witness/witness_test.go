package witness

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/netem"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/lab/synth"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	ms = time.Millisecond
	// The rig's relays.
	east1, east2, west1, west2 = 0, 1, 2, 3
	trunkDelay                 = 30 * ms
	frameTime                  = 50 * ms
)

// rig is a run in which the test plays the relays: senders in the east, attendees in the west.
type rig struct {
	*testing.T
	cast      *cast.Cast
	collector *Collector
	timeline  audit.Timeline
	viewers   []*Viewer
	encoders  map[Want]*synth.Encoder
	seqs      map[Want]uint32
}

func newRig(t *testing.T, edit func(*scenario.Scenario)) *rig {
	s := &scenario.Scenario{
		Duration: 20 * time.Second,
		Regions:  []scenario.Region{{Name: "east", Relays: 2}, {Name: "west", Relays: 2}},
		Trunks:   []scenario.Trunk{{Between: [2]int{0, 1}, Shape: netem.Shape{Capacity: 400 * units.Mbps, Delay: trunkDelay}}},
		Meetings: []scenario.Meeting{{
			Name: "talk", Attendees: []int{0, 2}, Senders: []int{3, 0},
			Media: scenario.Media{Layers: []units.Rate{150 * units.Kbps, 500 * units.Kbps, 1500 * units.Kbps}, FPS: []int{20, 20, 20}, KeyframeRatio: 2},
			Views: []scenario.View{{Name: "all", Share: 1, Stage: protocol.High, Tiles: 1}},
		}},
	}
	if edit != nil {
		edit(s)
	}
	r := &rig{T: t, cast: cast.New(s), encoders: map[Want]*synth.Encoder{}, seqs: map[Want]uint32{}}
	r.collector = NewCollector(r.cast)
	r.timeline = audit.Timeline{Launch: at(-time.Second), Start: at(0)}
	r.collector.SetTimeline(r.timeline)
	for sender := range r.cast.Senders {
		NewCamera(r.collector, &r.cast.Senders[sender]).Home(at(-time.Second), east1)
	}
	return r
}

func at(offset time.Duration) mono.Time { return mono.Time(time.Hour + offset) }

func idOf(sender int) protocol.SourceID { return protocol.SourceID(100 + sender) }

// watch seats the next attendee on west-1 at the start of the run.
func (r *rig) watch(wants ...Want) *Viewer {
	v := NewViewer(r.collector, &r.cast.Attendees[len(r.viewers)], at(-100*ms))
	v.Home(at(0), west1)
	v.Admitted(at(0), 0)
	for sender := range r.cast.Senders {
		v.Listed(at(0), sender, idOf(sender), true)
	}
	v.Want(at(0), wants)
	r.viewers = append(r.viewers, v)
	return v
}

type packet struct {
	id      protocol.SourceID
	origin  protocol.Origin
	payload []byte
}

func (r *rig) frame(stream Want, captured time.Duration, key bool) []packet {
	if r.encoders[stream] == nil {
		r.encoders[stream] = synth.NewEncoder(r.cast.Meetings[0].Media, stream.Sender, stream.Layer, rand.New(rand.NewPCG(1, 2)))
	}
	if key {
		r.encoders[stream].RequestKeyframe()
	}
	var packets []packet
	for _, payload := range r.encoders[stream].Encode(idOf(stream.Sender), at(captured)).Payloads {
		r.seqs[stream]++
		packets = append(packets, packet{idOf(stream.Sender), protocol.NewOrigin(stream.Layer, 1, r.seqs[stream]), slices.Clone(payload)})
	}
	return packets
}

func handUp(v *Viewer, offset time.Duration, packets ...packet) {
	for _, p := range packets {
		v.HandUp(at(offset), p.id, p.origin, p.payload)
	}
	v.Tick(at(offset))
}

// play hands up streams from one offset until another, each frame a trunk's delay after its capture.
func (r *rig) play(v *Viewer, from, until time.Duration, streams ...Want) {
	for now := from; now < until; now += frameTime {
		for _, stream := range streams {
			handUp(v, now, r.frame(stream, now-trunkDelay, now == from)...)
		}
		v.Tick(at(now))
	}
}

// strike starts one of the scenario's events at its stated time.
func (r *rig) strike(index int) audit.Event {
	stated := r.cast.Scenario.Events[index]
	event := audit.Event{Index: index, Kind: stated.Kind, Relay: stated.Victim, Sides: stated.Sides, Start: at(stated.At)}
	if stated.Lasts > 0 {
		event.End = event.Start.Add(stated.Lasts)
	}
	r.timeline = r.timeline.With(event)
	r.collector.SetTimeline(r.timeline)
	for _, v := range r.viewers {
		v.EventStarted(event)
	}
	return event
}

func (r *rig) finish(end time.Duration) Figures {
	for _, v := range r.viewers {
		v.Close(at(end))
	}
	return Judge(r.cast, r.timeline, at(end), r.collector.Close())
}

// expect wants a promise to have been checked, and to have one violation that says all these
// things, or none if there are none.
func (r *rig) expect(promise string, words ...string) {
	r.Helper()
	tally := r.collector.records.Promises[promise]
	if tally.Checked == 0 || tally.Violations != int64(min(1, len(words))) {
		r.Fatalf("%s: got %+v, want %d violations", promise, *tally, min(1, len(words)))
	}
	for _, word := range words {
		if !strings.Contains(tally.Examples[0], word) {
			r.Errorf("the example %q lacks %q", tally.Examples[0], word)
		}
	}
}

func (r *rig) near(what string, got *float64, want float64) {
	r.Helper()
	if got == nil {
		r.Fatalf("%s is null, want %v", what, want)
	}
	if *got < want*0.995-1e-9 || *got > want*1.005+1e-9 {
		r.Errorf("%s = %v, want %v", what, *got, want)
	}
}

func events(events ...scenario.Event) func(*scenario.Scenario) {
	return func(s *scenario.Scenario) { s.Events = events }
}

var (
	stage = Want{0, protocol.High}
	tile  = Want{1, protocol.Low}
)
