package linkaudit

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// maxSwitchTraces bounds a long run's report. The first switches are kept.
	maxSwitchTraces = 2000
	// keyframesPerLayer has room for one from a cache and a fresh one.
	keyframesPerLayer = 2
)

// SwitchTrace says how the new speaker's first keyframes travelled. Its keyframes' times are in ms
// after the switch.
type SwitchTrace struct {
	AtMs      float64           `json:"at_ms"` // into the run
	Meeting   string            `json:"meeting"`
	Source    protocol.SourceID `json:"source"`
	Home      string            `json:"home"`
	Keyframes []KeyframeTrace   `json:"keyframes"`

	span // in which the speaker had the floor
}

// KeyframeTrace is one keyframe's way through the cluster.
type KeyframeTrace struct {
	Layer      protocol.Layer `json:"layer"`
	CapturedMs float64        `json:"captured_ms"` // negative when it came from a cache
	Packets    int            `json:"packets"`
	Hops       []HopTrace     `json:"hops"`
}

// HopTrace is a keyframe's passage from one relay to another.
type HopTrace struct {
	From      string  `json:"from"`
	To        string  `json:"to"`
	Trunk     bool    `json:"trunk,omitempty"`
	EnteredMs float64 `json:"entered_ms"` // its first packet
	// ArrivedMs is when the last of the packets that got through first did so.
	ArrivedMs float64 `json:"arrived_ms"`
	Dropped   int     `json:"dropped,omitempty"`
	// Missing are the packets that never got through. Parity may have rebuilt them.
	Missing int `json:"missing,omitempty"`
}

func (a *Auditor) addSwitch(s Switch) {
	if last := a.speaking[s.Meeting]; last != nil {
		last.until = s.At
	}
	delete(a.speaking, s.Meeting)
	if len(a.switches) == maxSwitchTraces || a.timeline.Start == 0 || s.At < a.timeline.Start {
		return
	}
	trace := &SwitchTrace{
		AtMs: roundedMillis(s.At.Sub(a.timeline.Start)), Meeting: s.Meeting, Source: s.Source.ID, Home: a.relays[s.Relay].Name,
		span: span{s.At, mono.Never},
	}
	a.switches, a.speaking[s.Meeting] = append(a.switches, trace), trace
	speaker := a.source(s.Source)
	over := func(t *SwitchTrace) bool { return t.until < a.now.Add(-a.memory) }
	speaker.switches = append(slices.DeleteFunc(speaker.switches, over), trace)
}

// traceKeyframe adds a keyframe to each switch during which it was captured or travelled.
func (a *Auditor) traceKeyframe(f *frame) {
	for _, trace := range f.source.switches {
		traced := 0
		for _, keyframe := range trace.Keyframes {
			if keyframe.Layer == f.Layer {
				traced++
			}
		}
		if traced == keyframesPerLayer {
			continue
		}
		if hops := a.hopTraces(f, trace.span); len(hops) > 0 || trace.from <= f.At && f.At < trace.until {
			trace.Keyframes = append(trace.Keyframes,
				KeyframeTrace{Layer: f.Layer, CapturedMs: roundedMillis(f.At.Sub(trace.from)), Packets: f.Packets, Hops: hops})
		}
	}
}

func (a *Auditor) hopTraces(f *frame, during span) []HopTrace {
	var traces []HopTrace
	places := map[[2]process]int{}
	for _, p := range f.paths {
		through := map[int]bool{}
		for i := range p {
			h := &p[i]
			if h.at < during.from || h.at >= during.until {
				continue
			}
			entered := roundedMillis(h.at.Sub(during.from))
			place, known := places[[2]process{h.from, h.to}]
			if !known {
				place, places[[2]process{h.from, h.to}] = len(traces), len(traces)
				traces = append(traces, HopTrace{
					From: a.relays[h.from.relay].Name, To: a.relays[h.to.relay].Name, Trunk: a.wayOf(h) != nil, EnteredMs: entered, Missing: f.Packets,
				})
			}
			trace := &traces[place]
			trace.EnteredMs = min(trace.EnteredMs, entered)
			if h.outcome != Delivered {
				trace.Dropped++
			} else if !through[place] {
				through[place] = true
				trace.Missing--
				trace.ArrivedMs = max(trace.ArrivedMs, roundedMillis(h.arrives.Sub(during.from)))
			}
		}
	}
	slices.SortStableFunc(traces, func(x, y HopTrace) int { return cmp.Compare(x.EnteredMs, y.EnteredMs) })
	return traces
}

func roundedMillis(d time.Duration) float64 { return audit.Millis(d.Round(10 * time.Microsecond)) }
