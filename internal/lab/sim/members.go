package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/config"
	"trunkline/internal/membership"
	"trunkline/internal/sys/mono"
)

// applyEvery is how often a relay that is no member applies to one. That stands in for HTTP, which no cut touches.
const applyEvery = 100 * time.Millisecond

// openMembers gives the process its node, if the scenario adds relays, and its layouts.
func (p *process) openMembers() {
	h := p.host
	p.cluster, p.linked = h.cluster, h.layout
	if len(h.scenario.Added) == 0 {
		return
	}
	p.members = must(membership.New(membership.Config{
		Self: h.member(), File: func() *cluster.Layout { return h.layout }, Send: p.sender(memberChannel),
		ListedAt: func(string) string { return "" },
		Random:   rand.New(rand.NewPCG(h.random.Uint64(), 0)), Log: h.logger(),
		Reach: func() (*cluster.Layout, []cluster.Relay, []cluster.Relay) {
			all, neighbours := p.cascade.Mesh.InReach()
			return p.linked, all, neighbours
		},
		Save: func(frame []byte) {
			h.after(leastSync+h.within(syncSpread), func() {
				if h.process == p {
					h.membersDisk = frame
					p.post(func(now mono.Time) { p.members.Saved(now, nil) })
				}
			})
		},
	}, h.membersDisk))
	p.members.Adopt(p.now(), h.admission)
	p.layOut()
}

func (h *host) member() membership.Member {
	_, listed := h.layout.Find(h.ID)
	return membership.Member{Name: h.Name, Region: h.layout.Regions[h.Region].Name, Zone: h.Zone, Link: h.Name, Listed: listed}
}

func (p *process) layOut() {
	h := p.host
	var entries []config.Relay
	for _, other := range h.hosts {
		entries = append(entries, other.entry())
	}
	p.roster = p.members.Roster()
	serving, linked := p.roster.Over(h.layout, h.member())
	p.cluster, p.linked = h.cluster.With(serving, entries), linked
}

func (h *host) entry() config.Relay {
	return config.Relay{Name: h.Name, HTTP: config.HTTP{URL: "http://" + h.Name}}
}

// join starts a relay that no file lists, once it has been admitted.
func (h *host) join() {
	if !h.joining {
		return
	}
	if sponsor := h.hosts[h.random.IntN(len(h.hosts))].nextRunning(); sponsor != nil {
		_ = sponsor.members.Sponsor(sponsor.now(), h.member(), false) // it is asked again
		sponsor.wakeSoon()
		if m, found := sponsor.members.Roster().Find(h.Name); found && m.Stage < cluster.Left {
			h.joining, h.admission = false, sponsor.members.Snapshot()
			h.launch()
		}
	}
	h.after(applyEvery, h.join)
}

// lasting leaves out the added relays that are down or stopping. The rest must do without those.
func (w *world) lasting() []*host {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return !h.member().Listed && (h.process == nil || h.process.stopping) })
}

func (h *host) nextRunning() *process {
	for _, other := range slices.Concat(h.hosts[h.index:], h.hosts[:h.index]) {
		if other.running() {
			return other.process
		}
	}
	return nil
}

func (p *process) advanceMembers(now mono.Time) mono.Time {
	if p.members == nil {
		return mono.Never
	}
	next := p.members.Advance(now)
	if p.members.Roster() == p.roster || p.stopping && p.members.Stage() >= cluster.Left {
		return next
	}
	p.layOut()
	if err := p.cascade.Mesh.Reload(now, p.linked, p.cluster.Keys()); err != nil {
		p.host.violate(KeepsRunning, "%s: %v", p.host.Name, err)
	}
	p.sessions.Reload(p.cluster.Layout, p.cluster.Keys())
	if p.moderated != nil {
		p.moderated.Reload(p.cluster.Layout)
	}
	p.signalling.Reload()
	return now
}

// terminate is SIGTERM.
func (p *process) terminate(now mono.Time) {
	p.stopping = true
	if p.moderated != nil {
		p.moderated.Drain()
	}
	if p.members == nil {
		p.drain(now)
		return
	}
	p.members.Stop(now, membership.Departure{
		Holding: p.holding,
		Drain: func() bool {
			p.drain(p.now())
			return p.drained()
		},
		HandOnSessions: func() uint32 {
			if !p.handingOn {
				p.handingOn = true
				p.sessions.Drain()
			}
			return p.sessions.HandOff()
		},
	})
}

func (p *process) holding() (names []string) {
	if p.moderated != nil && !p.moderated.HandedOver() {
		names = append(names, "rulings")
	}
	if p.activity != nil && !p.activity.HandedOver(p.now()) {
		names = append(names, "posts")
	}
	if p.webhooks != nil && !p.webhooks.HandedOver(p.now()) {
		names = append(names, "webhook events")
	}
	return names
}
