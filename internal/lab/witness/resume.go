package witness

import (
	"slices"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

// drainWatch is how long a slot is watched after a drain even if it plays: the relay serves on for
// a while, so the freeze may come later.
const drainWatch = 2 * time.Second

// strikeTime is how long after its stated instant a fault has surely struck. A frame captured
// sooner may have slipped through ahead of it, and proves nothing.
const strikeTime = 20 * time.Millisecond

// probe waits for one slot to play after one event.
type probe struct {
	LateSlot
	slot      int
	start     mono.Time
	settles   mono.Time // frames before this do not end the probe
	lastFrame mono.Time
	froze     bool
	longest   time.Duration // between two frames
}

func newProbe(event audit.Event) probe {
	p := probe{start: event.Start, lastFrame: event.Start}
	if event.Kind == scenario.Drain {
		p.settles = event.Start.Add(drainWatch)
	}
	return p
}

// frame is told of one of the slot's, and reports whether the wait is over.
func (p *probe) frame(at, captured mono.Time) bool {
	if at.Sub(p.lastFrame) > freeze {
		p.froze, p.Resumed = true, 0
	}
	p.longest, p.lastFrame = max(p.longest, at.Sub(p.lastFrame)), at
	if p.Resumed == 0 && captured > p.start.Add(strikeTime) {
		p.Resumed = at
	}
	return p.Resumed != 0 && at >= p.settles
}

// interrupts reports whether an event is a crash, pause, cut or drain.
func interrupts(event *scenario.Event) bool {
	return event.Kind != scenario.SetTrunk || event.Set.Loss != nil && *event.Set.Loss >= 1
}

// EventStarted makes every slot due to play again, if the event is one that may interrupt it.
func (v *Viewer) EventStarted(event audit.Event) {
	if !interrupts(event.Stated(v.book.cast.Scenario)) {
		return
	}
	for slot, want := range v.wants {
		if want.Sender == cast.Nobody {
			continue
		}
		p := newProbe(event)
		p.slot, p.LateSlot = slot, LateSlot{
			Attendee: v.attendee.Number, Relay: v.relay, Event: event.Index,
			Displaced: v.relay == Nowhere || v.book.cast.Relays[v.relay].Name == event.Relay,
		}
		if s := v.source(want.Sender); s.playing(event.Start) {
			p.lastFrame = s.lastFrame
		}
		v.probes = append(v.probes, p)
	}
	v.reviseProbes(event.Start)
}

// reviseProbes notes what each waiting slot shows, and what the attendee has been told of it.
func (v *Viewer) reviseProbes(now mono.Time) {
	for i := range v.probes {
		p := &v.probes[i]
		var last Shown
		state := Shown{Sender: v.wants[p.slot].Sender, Relay: v.relay}
		if len(p.History) > 0 {
			last = p.History[len(p.History)-1]
			if state.From = last.From; state.Relay == Nowhere {
				state.Relay = last.Relay
			}
		}
		if state.Sender != cast.Nobody {
			state.Notice = v.source(state.Sender).notice
		}
		if len(p.History) == 0 || state != last {
			state.From = now
			p.History = append(p.History, state)
		}
	}
}

// resolveProbes is told of a decodable frame.
func (v *Viewer) resolveProbes(s *source, at, captured mono.Time) {
	for i := len(v.probes) - 1; i >= 0; i-- {
		p := &v.probes[i]
		if v.wants[p.slot].Sender == s.sender && p.frame(at, captured) {
			v.recordProbe(p)
			v.probes = slices.Delete(v.probes, i, i+1)
		}
	}
}

func (v *Viewer) recordProbe(p *probe) {
	v.book.check(audit.Resume3s)
	if p.settles != 0 {
		v.group.noteDrain(p)
	}
	took := p.Resumed.Sub(p.start)
	switch {
	case p.Resumed == 0 || took > deadline:
		v.book.records.LateSlots = append(v.book.records.LateSlots, p.LateSlot)
	case p.froze:
		v.group.resumes(p.Displaced).AddDuration(took)
	}
}

// closeProbes gives up on the slots that have had their time, and on a squeeze recovery.
func (v *Viewer) closeProbes(at mono.Time) {
	for i := range v.probes {
		if p := &v.probes[i]; at.Sub(p.start) > deadline {
			p.Resumed, p.Left = 0, at
			v.recordProbe(p)
		}
	}
	v.probes = nil
	if v.squeezed != 0 && at.Sub(v.squeezed) > audit.TrunkSettling {
		v.group.Recovery.Miss()
	}
}

func (g *Group) resumes(displaced bool) *audit.Distribution {
	if displaced {
		return &g.Displaced
	}
	return &g.Surviving
}

func (g *Group) noteDrain(p *probe) {
	gaps := &g.DrainStayed
	if p.Displaced {
		gaps = &g.DrainMoved
	}
	if p.Resumed == 0 {
		gaps.Miss()
	} else {
		gaps.AddDuration(p.longest)
	}
}
