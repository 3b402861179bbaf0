package congestion

import (
	"time"

	"trunkline/internal/sys/mono"
)

// state says whose traffic fills a link. The detectors only report signs, and every change of state is in this file.
//
//	alone ── suspect ──> onProbation ── yield ──> competing ── ruleOut ──> ruledOut
//
// Yield leads to competing from the other two as well. Each of the last three lapses to alone unless a sign renews it,
// and carries only base layers meanwhile. Package sharedlink puts an access link into shared, and takes it out.
type state uint8

const (
	alone       state = iota // ours, as far as is known
	onProbation              // perhaps a download's, or else the line has become thinner
	competing                // a download's, which takes whatever we leave
	ruledOut                 // the signs of a download were false, so the weaker ones count for nothing
	shared                   // that of many viewers. The Estimator only measures.
)

// verdict is a link's state, and the states that it has had.
type verdict struct {
	state state
	until mono.Time
	had   [shared + 1]bool
}

func (v *verdict) enter(s state, until mono.Time) { v.state, v.until, v.had[s] = s, until, true }

// basesOnly reports whether higher layers are held back for others' traffic.
func (v *verdict) basesOnly() bool { return v.state != alone && v.state != shared }

// HasCrossTraffic reports whether others keep a queue standing in the link.
func (e *Estimator) HasCrossTraffic() bool { return e.state == competing }

// suspect takes a weak sign of a download, which counts for a span.
func (e *Estimator) suspect(now mono.Time, span time.Duration) {
	switch e.state {
	case alone:
		e.enter(onProbation, now.Add(span))
	case onProbation, competing:
		e.until = max(e.until, now.Add(span))
	case ruledOut, shared:
	}
}

// yield takes a sure sign of one. Sending less would not empty the queue, and a search would find only our share.
func (e *Estimator) yield(now mono.Time) {
	e.enter(competing, now.Add(crossTrafficMemory))
	e.queue.drain, e.search.cause = 0, noDoubt
}

// ruleOut takes losses that no download explains.
func (e *Estimator) ruleOut(now mono.Time) { e.enter(ruledOut, now.Add(crossTrafficMemory)) }

// lapse ends a state whose time is up. After cross traffic, or a probation that has measured no limit, the line must prove its room:
// base layers have shown nothing of it, and the signs may have been a policer's under jitter.
func (e *Estimator) lapse(now mono.Time) {
	if !e.basesOnly() || now < e.until {
		return
	}
	unproved := e.state == competing || e.state == onProbation && (e.capacity == 0 || e.bursts.guessed)
	e.state = alone
	if e.trunk.probedAtStartup {
		e.crossTraffic = crossTraffic{}
	} else if unproved && e.demand.Used != 0 {
		e.setCapacity(now, min(e.usable(), e.demand.Used.Times(1/(apart*raiseShare))))
		e.bucket, e.prober = bucket{known: true, depth: e.capacity.Bytes(trainTime), fullAt: now.Add(-crossTrafficMemory)}, prober{dueAt: now}
	}
}

// begin enters alone or shared, and keeps only what was measured. The neighbours' traffic has shaped the rest.
func (e *Estimator) begin(s state) {
	e.waits, e.skew, e.losses.latest, e.losses.from = waits{}, 0, 0, 0
	*e = Estimator{
		meter: e.meter, demand: e.demand, allowedAt: e.allowedAt, sharing: e.sharing, loss: loss{share: e.loss.share, next: e.history.next},
		verdict: verdict{state: s},
	}
}
