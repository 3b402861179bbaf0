package office

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/ordered"
	"trunkline/internal/base/units"
	"trunkline/internal/congestion"
	"trunkline/internal/congestion/sharedlink"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/rtc"
)

// mostCandidates is how many addresses an office relay may have viewers try.
const mostCandidates = 8

// A link finds its line's limit by overflowing it with padding, which would drop the packets of viewers who have yet to move to the office relay.
// So it goes by their ration, and sends no probe until they have left the line, or for moveSpan.
const moveSpan = 10 * time.Second

// remote is an office relay, as a relay knows it. It implements signalling.Office.
type remote struct {
	feeder
	hub    *Hub
	site   *site
	id     cluster.RelayID
	report *Report // nil until its first
	gone   bool

	fed     bool      // this relay is its parent
	movedBy mono.Time // see moveSpan
	warden  warden
	nonce   []byte // its parent's

	viewers    ordered.Map[uint32, *viewer]
	lastViewer uint32
}

func (r *remote) takesViewers() bool {
	return r.report != nil && len(r.report.Media) > 0 && !r.Leaving() && r.report.Load <= mostLoad
}

func (r *remote) Name() string { return r.site.Name }

func (r *remote) Leaving() bool { return r.gone || r.report.Draining }

func (r *remote) Answerer() rtc.Answerer {
	return rtc.Answerer{Identity: rtc.RemoteIdentity(r.report.Fingerprint), UDP: r.report.Media}
}

func (r *remote) receive(now mono.Time, m *message) {
	switch {
	case m.Report != nil:
		r.takeReport(now, m.Report)
	case m.Show != nil:
		r.nonce = m.Show
		r.site.line = m.Line
		for g := range r.site.admitted.All() {
			r.sendPass(g)
		}
	case m.Pass != nil:
		r.warden.admit(m.Pass, r.hub.keys, r.site.Office)
		if meeting := r.meetings.Get(m.Pass.Meeting); meeting != nil {
			r.review(now, meeting)
		} else if r.overflowed {
			r.send(message{Reset: m.Pass.Meeting})
		}
	case m.Notice != nil:
		r.notify(m.Notice, m.Viewers)
	case m.Viewer != 0:
		if v := r.viewers.Get(m.Viewer); v != nil {
			v.receive(m)
		}
	case m.Feed != nil && *m.Feed:
		r.fed, r.warden.drawnAt = true, 0
		r.changed = true // so the line is surveyed before anybody watches
		r.takeLine(now, m.Line)
		r.send(message{Nonce: r.warden.draw(now, r.port)})
	default:
		r.fed = r.fed && m.Feed == nil
		r.feeder.receive(now, m)
	}
}

// takeLine starts the link from what is known of the office's line.
func (r *remote) takeLine(now mono.Time, known congestion.InheritedEstimate) {
	if ration := r.ration(now); ration != 0 {
		r.movedBy = now.Add(moveSpan)
		known = cmp.Or(known, congestion.InheritedEstimate{Measured: true, Capacity: ration})
	}
	if known.Measured {
		r.link.Succeed(now, known)
	}
}

func (r *remote) ration(now mono.Time) units.Rate {
	return r.hub.config.Lines.Budget(now, sharedlink.KeyOf(r.route.Remote()))
}

func (r *remote) takeReport(now mono.Time, fresh *Report) {
	before := r.report
	if before == nil && !slices.ContainsFunc(r.site.boxes, (*remote).takesViewers) {
		r.hub.config.Lines.Yield(now, sharedlink.KeyOf(r.route.Remote()))
	}
	r.report, fresh.Media = fresh, fresh.Media[:min(len(fresh.Media), mostCandidates)]
	if before == nil {
		r.hub.config.Log.Info("an office relay has connected", "office", r.site.Name, "host", fresh.Host, "address", r.route.Remote())
	}
	if fresh.Draining {
		r.hub.expectViewers(now, r)
	}
	if before == nil || !slices.Equal(before.Media, fresh.Media) {
		r.hub.tellStanding(r.site)
	}
}

func (r *remote) sendPass(g grant) {
	if len(r.nonce) > 0 {
		p := &pass{Meeting: g.meeting, Access: g.access, Nonce: r.nonce}
		p.MAC = p.mac(r.hub.keys[0], r.site.Office)
		r.send(message{Pass: p})
	}
}

// tend gives a link that nobody depends on the long lease, and so the slow heartbeat.
func (r *remote) tend(now mono.Time) {
	r.link.SetHalting(now, r.hub.halting || r.route.Stream() || r.viewers.Len()+r.meetings.Len() == 0)
	r.link.SetIdle(r.meetings.Len() == 0 || now < r.movedBy && r.ration(now) != 0)
	r.feeder.tend(now)
	if !r.fed {
		return
	}
	if nonce := r.warden.draw(now, r.port); nonce != nil {
		r.send(message{Nonce: nonce, Line: r.link.Limit(r.site.line), lazy: true})
	}
}

func (r *remote) end(now mono.Time) {
	r.feeder.end(now)
	r.gone, r.site.boxes = true, slices.DeleteFunc(r.site.boxes, func(other *remote) bool { return other == r })
	if r.report != nil {
		r.hub.config.Log.Info("an office relay is lost", "office", r.site.Name, "host", r.report.Host, "viewers", r.viewers.Len())
		r.hub.expectViewers(now, r)
	}
	for _, v := range r.viewers.All() {
		v.lose("the office's relay is out of reach: resume")
	}
	r.hub.tellStanding(r.site)
}
