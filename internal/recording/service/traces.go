package service

import (
	"cmp"
	"slices"

	"trunkline/internal/recording"
)

// Each side of a cut vouches for its own windows, and knows nothing of the other's speakers. So recorders leave a trace of those in
// the ledger, which every relay on their side keeps. A copy then seeks them, even if those recorders' disks are lost.

// tracer spaces a recorder's traces: each stands for twice as many windows as the last, up to recording.LongestTrace.
type tracer struct{ next, windows int }

func (r *recorder) trace(p *piece) {
	if missing := r.reach.Load().missing(); missing == 0 || missing == 1 && recording.Vantage(r.vantage.Load()) != recording.CutOff {
		r.tracer = tracer{}
		return
	}
	if p.window < r.tracer.next {
		return
	}
	if run, found := recording.Telling(p.samples); found {
		windows := min(cmp.Or(2*r.tracer.windows, 1), recording.LongestTrace)
		r.tracer = tracer{p.window + windows, windows}
		r.Moderation.NoteTrace(r.info, recording.Trace{Window: p.window, Windows: windows, Run: run})
	}
}

// seekTraces belongs to the round of repairs.
func (j *job) seekTraces(p plan) error {
	traces := slices.DeleteFunc(j.Moderation.Traces(j.info), func(t recording.Trace) bool {
		return recording.StartOf(t.Window) >= p.until || slices.Contains(j.chores.traces, t)
	})
	for _, t := range traces {
		if err := p.held.SeekTrace(t); err != nil {
			return err
		}
		j.chores.traces = append(j.chores.traces, t)
	}
	return nil
}
