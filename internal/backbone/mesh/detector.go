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
type faults uint16

// The faults, from the mildest.
const (
	// justWoken: one stop has outlasted its links, and more may follow.
	justWoken faults = 1 << iota
	// badLAN: none of its links in the region is good, and no relay stands out as the cause. Only the operator can act on that.
	badLAN
	// readsLate: packets lie long in its link socket.
	readsLate
	// lacksCores: its machine has too few, and a neighbour's has enough. See machine.go.
	lacksCores
	// greyTrunks: it is grey across trunks only, or its region cannot spare it.
	greyTrunks
	// stutters: it is stopping.
	stutters
	// deaf: it runs, and hears nobody. See silence.
	deaf
	// greyLinks: its links are much worse than its neighbours' others. See judgeLinks.
	greyLinks
	// straggles: it lags or is stopping, and its neighbours are much better. See rank.
	straggles
)

// What follows from the faults. Nothing else in the mesh looks at their evidence.
const (
	yieldsTrunks = lacksCores | greyTrunks | greyLinks | stutters | straggles
	repelsTrees  = readsLate | stutters
	losesClients = deaf | greyLinks | straggles
	lastResort   = justWoken | greyLinks | straggles
)

func (f faults) any(of faults) bool { return f&of != 0 }

// faultWords are for the operator, the gravest first.
var faultWords = []struct {
	fault        faults
	kind         inspect.FaultKind
	begins, ends string
}{
	{stutters, inspect.Stutters, "this relay's process keeps being stopped, so others should take its clients and trunks: check its CPU and memory", "this relay's process runs steadily again"},
	{straggles, inspect.Lags, "this relay lags and its neighbours do not, so they take its clients and trunks: check its CPU", "this relay keeps up again"},
	{greyLinks, inspect.Grey, "this relay's links are much worse than its neighbours', so others take its clients and trunks: check its network", "this relay takes clients again"},
	{greyTrunks, inspect.GreyTrunks, "this relay's links are much worse than its neighbours', so others take its trunks: check its network", "this relay takes trunks again"},
	{lacksCores, inspect.Crowded, "this relay's machine has too few cores and a neighbour's has enough, so others take its trunks: check what else runs there", "this relay's machine no longer keeps it off the trunks"},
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
	lag     lag
	machine shortage
	rank    rank
	silence silence
	survey  survey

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
	d.lag.follow(now, gap)
	d.silence.follow(now, gap, h.peers)
	h.surveyLinks(now)
	h.judgeMachine(now)
	h.judge(now)
	if found := d.findFaults(now); found != d.faults {
		changed := found ^ d.faults
		d.faults, h.changed = found, h.changed || changed.any(yieldsTrunks|repelsTrees)
		h.logFaults(changed)
	}
}

func (d *detector) findFaults(now mono.Time) (found faults) {
	add := func(fault faults, holds bool) {
		if holds {
			found |= fault
		}
	}
	add(justWoken, d.lag.wokeAt != 0 && now.Sub(d.lag.wokeAt) < meetCluster)
	add(badLAN, d.survey.lan.bad)
	add(readsLate, now < d.lag.starvedUntil)
	add(lacksCores, d.machine.yields)
	add(greyTrunks, d.survey.probation.fault != 0 && !d.survey.replaced)
	add(stutters, d.rank.health == stopping)
	add(deaf, d.silence.deaf)
	add(greyLinks, d.survey.replaced)
	add(straggles, d.rank.out && d.rank.health >= lagging)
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
	case straggles:
		return "packets wait for it most of the time, and not for its neighbours"
	case lacksCores:
		return "it waits for cores, as does a relay that has fallen behind, and a neighbour does not"
	case readsLate:
		return "packets wait for over " + longestQueue.String() + " in its link socket"
	case badLAN:
		return "all its links inside the region are bad: " + d.survey.lan.links.String()
	default:
		return "its links are much worse than its neighbours': " + d.survey.probation.links.String()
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
