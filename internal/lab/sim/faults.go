package sim

import (
	"slices"

	"trunkline/internal/lab/faults"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

// fault is one of the scenario's events, from its planning to its end.
type fault struct {
	*faults.Fault
	world   *world
	unpause func()  // nil unless it has stopped a process
	conns   []*conn // that a silent crash has left open
}

// planFaults plans those that count from the first join, or else the others, from now.
func (w *world) planFaults(joining bool) {
	for index, event := range w.scenario.Events {
		if event.Joining == joining {
			f := &fault{Fault: faults.Plan(w.scenario, index), world: w}
			w.after(f.Due, f.begin)
		}
	}
}

// runEnds is Never until the run has started.
func (w *world) runEnds() mono.Time {
	if w.timeline.Start == 0 {
		return mono.Never
	}
	return w.timeline.Start.Add(w.scenario.Duration)
}

func (w *world) silent(h *host) bool {
	return slices.ContainsFunc(w.inForce, func(f *faults.Fault) bool { return f.Silent && f.Relay == h.index })
}

func (w *world) rank(victim string) (ranks []int64) {
	if victim != scenario.BusiestTransit {
		return w.crowd.Status().Rank(victim)
	}
	for _, h := range w.hosts {
		ranks = append(ranks, h.trunkBytes)
	}
	return ranks
}

func (f *fault) begin() {
	w := f.world
	f.Resolve(faults.Census{Rank: w.rank, Running: func(relay int) bool { return w.hosts[relay].running() }})
	f.Record.Start = w.now
	w.inForce = append(w.inForce, f.Fault)
	switch h := w.hosts[f.Relay]; {
	case f.Box >= 0:
		w.boxes[f.Box].hit(f)
	case f.Kind == scenario.Stutter:
		f.stutter()
	case f.Kind == scenario.Throttle:
		f.throttle()
	case f.Kind == scenario.Add:
		h.start()
	case h.process == nil:
		h.joining = h.joining && f.Kind != scenario.Crash && f.Kind != scenario.Drain
	case f.Kind == scenario.Crash:
		if f.Silent {
			f.conns, h.process.conns = h.process.conns, nil
		}
		h.kill()
	case f.Kind == scenario.Drain:
		h.process.post(h.process.terminate)
	case f.Kind == scenario.Pause:
		f.pause()
	}
	f.announce()
	if f.Lasts > 0 {
		w.after(f.Lasts, f.end)
	}
}

// throttle, like a real one, is over when the run is.
func (f *fault) throttle() {
	w := f.world
	until := w.runEnds()
	if f.Lasts > 0 {
		until = min(until, w.now.Add(f.Lasts))
	}
	for _, h := range w.hosts {
		if slices.Contains(f.Record.Sides[0], h.Name) {
			h.throttle(f.Share, until)
		}
	}
}

func (f *fault) pause() {
	if f.Box >= 0 {
		f.unpause = f.world.boxes[f.Box].pause()
	} else if p := f.world.hosts[f.Relay].process; p != nil {
		p.pauses++
		f.unpause = func() {
			p.pauses--
			p.wakeSoon()
		}
	}
}

func (f *fault) resume() {
	if f.unpause != nil {
		f.unpause()
		f.unpause = nil
	}
}

// stutter plays one stop and one run, and plans the next. Like a real one, it is over when the run is.
func (f *fault) stutter() {
	w := f.world
	if f.Record.End != 0 || w.now >= w.runEnds() {
		return
	}
	stop, run := f.NextStutter()
	f.pause()
	w.after(stop, f.resume)
	w.after(stop+run, f.stutter)
}

func (f *fault) end() {
	w := f.world
	f.resume()
	switch h := w.hosts[f.Relay]; {
	case f.Box >= 0:
		if f.Kind == scenario.Crash || f.Kind == scenario.Drain {
			w.boxes[f.Box].restart()
		}
	case f.Kind == scenario.Drain && h.process != nil && h.process.stopping:
		w.after(auditEvery, f.end)
		return
	case (f.Kind == scenario.Crash || f.Kind == scenario.Drain) && h.process == nil:
		if f.Disk != scenario.KeptDisk { // an old disk is a copy, which the store discards
			h.disk, h.membersDisk = nil, nil
			w.board.loseDisk(h)
			h.activityDisk.lose(f.Disk)
			if w.application != nil {
				w.application.loseDisk(h)
			}
		}
		h.start()
	}
	for _, c := range f.conns {
		c.client.Close(w.now, errReset)
	}
	f.Record.End = w.now
	w.inForce = slices.DeleteFunc(w.inForce, func(other *faults.Fault) bool { return other == f.Fault })
	f.announce()
}

func (f *fault) announce() {
	w := f.world
	w.logf("%v", f.Fault)
	w.network.set(faults.Conditions(w.scenario, w.inForce))
	if w.watch.auditor != nil {
		w.timeline = w.timeline.With(f.Record)
		w.crowd.SetTimeline(w.timeline)
		w.watch.networkChanged()
	}
}
