package mesh

import (
	"time"

	"trunkline/internal/backbone/link"
	"trunkline/internal/base/inspect"
	"trunkline/internal/sys/mono"
)

// health judges this relay's fitness, and that of its gateways.
type health struct {
	*view
	detector     detector
	shuttingDown bool
}

// faults is a set of things that a relay finds wrong with itself.
type faults uint8

// The faults, from the mildest.
const (
	// justWoken: one stop has outlasted its links, and more may follow.
	justWoken faults = 1 << iota
	// badLAN: none of its links in the region is good, and no relay stands out as the cause. Only the operator can act on that.
	badLAN
	// readsLate: packets lie long in its link socket. See arrears.
	readsLate
	// greyTrunks: it is grey across trunks only, or its region cannot spare it.
	greyTrunks
	// stutters: its process is stopped again and again. See stutter.
	stutters
	// deaf: it runs, and hears nobody. See silence.
	deaf
	// greyLinks: its links are much worse than its neighbours' others. See judgeLinks.
	greyLinks
	// stuttersAlone: it stutters, and its neighbours do not.
	stuttersAlone
)

// What follows from the faults. Nothing else in the mesh looks at their evidence.
const (
	yieldsTrunks = greyTrunks | greyLinks | stutters
	repelsTrees  = readsLate | stutters
	losesClients = deaf | greyLinks | stuttersAlone
	lastResort   = justWoken | greyLinks | stuttersAlone
)

func (f faults) any(of faults) bool { return f&of != 0 }

// faultWords are for the operator, the gravest first.
var faultWords = []struct {
	fault        faults
	kind         inspect.FaultKind
	begins, ends string
}{
	{stutters, inspect.Stutters, "this relay's process keeps being stopped, so others should take its clients and trunks: check its CPU and memory", "this relay's process runs steadily again"},
	{greyLinks, inspect.Grey, "this relay's links are much worse than its neighbours', so others take its clients and trunks: check its network", "this relay takes clients again"},
	{greyTrunks, inspect.GreyTrunks, "this relay's links are much worse than its neighbours', so others take its trunks: check its network", "this relay takes trunks again"},
	{readsLate, inspect.ReadsLate, "this relay reads its links late, so trees go round its trunks if they can: check its CPU", "this relay reads its links in time again"},
	{badLAN, inspect.BadLAN, "all links inside the region are bad, and no one relay is the cause: check the network between them", "the links inside the region are no longer all bad"},
}

// verdict is the failure detector's output.
type verdict struct {
	faults   faults // of this relay
	refusing places // the relays of its region whose ports are closed
	suspects places // the gateways that any relay of the part has found stopped, and that this one does not hear
}

// detector is the mesh's failure detector. Each of its parts follows one kind of evidence, and acts on nothing.
// The election, the adverts and the relay's standing go by its verdict alone.
type detector struct {
	verdict
	stutter      stutter
	silence      silence
	socketDelay  socketDelay
	startupProbe startupProbe

	accused      places // the gateways that this relay has found stopped
	accusedUntil mono.Time
	stoppedAt    mono.Time // the end of this relay's last gap between turns for which a gateway is suspected
}

// detect begins a turn that comes so long after the last.
func (h *health) detect(now mono.Time, gap time.Duration) {
	d := &h.detector
	if gap > link.LeastStop {
		d.stoppedAt = now
	}
	h.watchWaits(now)
	h.stretchLinks(now, now) // new links too
	d.stutter.follow(now, gap, h.peers)
	d.silence.follow(now, gap, h.peers)
	d.socketDelay.lasting(now, d.stutter.halts)
	h.startupProbeLinks(now)
	if found := d.findFaults(now, len(h.roster.byID) > 1); found != d.faults {
		changed := found ^ d.faults
		d.faults, h.changed = found, h.changed || changed.any(yieldsTrunks|repelsTrees)
		h.logFaults(changed)
	}
}

// findFaults is told whether the cluster has any other relay.
func (d *detector) findFaults(now mono.Time, others bool) (found faults) {
	add := func(fault faults, holds bool) {
		if holds {
			found |= fault
		}
	}
	add(justWoken, d.stutter.wokeAt != 0 && now.Sub(d.stutter.wokeAt) < meetCluster)
	add(badLAN, d.startupProbe.lan.bad)
	add(readsLate, now < d.socketDelay.until)
	add(greyTrunks, d.startupProbe.probation.fault != 0 && !d.startupProbe.replaced)
	add(stutters, d.stutter.since != 0)
	add(deaf, d.silence.deaf)
	add(greyLinks, d.startupProbe.replaced)
	add(stuttersAlone, others && d.stutter.alone(now))
	return found
}

func (h *health) logFaults(changed faults) {
	for _, words := range faultWords {
		switch {
		case !changed.any(words.fault):
		case h.detector.faults.any(words.fault):
			h.config.Log.Warn(words.begins, "fault", words.kind, "evidence", h.detector.evidence(words.fault))
		case words.fault != greyTrunks || !h.detector.faults.any(greyLinks):
			h.config.Log.Info(words.ends, "fault", words.kind)
		}
	}
}

func (d *detector) evidence(fault faults) string {
	switch fault {
	case stutters:
		return "its process keeps being stopped"
	case readsLate:
		return "packets wait for over " + longestQueue.String() + " in its link socket"
	case badLAN:
		return "all its links inside the region are bad: " + d.startupProbe.lan.links.String()
	default:
		return "its links are much worse than its neighbours': " + d.startupProbe.probation.links.String()
	}
}

// Fault is the gravest thing that this relay finds wrong with itself, or zero.
func (h *health) Fault() inspect.Fault {
	for _, words := range faultWords {
		if h.detector.faults.any(words.fault) {
			return inspect.Fault{Kind: words.kind, Evidence: h.detector.evidence(words.fault)}
		}
	}
	return inspect.Fault{}
}
