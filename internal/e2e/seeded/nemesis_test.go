package seeded

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"testing/synctest"
	"time"

	"trunkline/internal/lab/simdisk"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/sys/memnet"
)

// nemesis makes the faults, on one goroutine.
type nemesis struct {
	*world
	machines map[string]*relaytest.Machine
	agenda   []event
	// obstacles give the loss that each fault adds between the relays that it parts.
	obstacles map[*step]float64
	// struck has the fault that keeps a relay down or paused.
	struck map[string]*step
}

type event struct {
	at time.Duration
	do func()
}

func (n *nemesis) at(at time.Duration, do func()) { n.agenda = append(n.agenda, event{at, do}) }

// add reports false for a step that is no fault.
func (n *nemesis) add(s *step) bool {
	switch s.Do {
	case "partition", "unheard", "deaf", "one link", "one trunk":
		n.obstruct(s, 1)
	case "lossy":
		n.obstruct(s, 0.3)
	case "bucket":
		n.at(s.At, func() { n.bucket.outages.Add(1) })
		n.at(s.At+s.For, func() { n.bucket.outages.Add(-1) })
	case "pause", "drain", "kill", "power", "wipe", "roll back":
		for _, name := range s.Side {
			n.strike(s, name)
		}
	default:
		return false
	}
	return true
}

func (n *nemesis) obstruct(s *step, loss float64) {
	n.at(s.At, func() {
		n.obstacles[s] = loss
		n.setPaths()
	})
	n.at(s.At+s.For, func() {
		delete(n.obstacles, s)
		n.setPaths()
	})
}

func (n *nemesis) setPaths() {
	for _, region := range n.plan.relays() {
		for _, from := range region {
			for to, machine := range n.machines {
				path := memnet.Path{Delay: 250 * time.Microsecond}
				if !slices.Contains(region, to) {
					path = memnet.Path{Delay: n.plan.Delay, Jitter: n.plan.Delay / 20, Loss: n.plan.Loss}
				}
				for s, loss := range n.obstacles {
					if s.parts(from, to) {
						path.Loss = max(path.Loss, loss)
					}
				}
				if s := n.struck[to]; s != nil && s.Do == "power" { // so its ports refuse nothing
					path.Loss = 1
				}
				machine.SetPath(n.machines[from].Link(), machine.Link(), path)
			}
		}
	}
}

// strike spares a relay that is down or paused already.
func (n *nemesis) strike(s *step, name string) {
	var earlier simdisk.Image
	var kept map[string]bool // the texts in that, if there is one
	if s.Do == "roll back" {
		n.at(s.snapshot(), func() {
			synctest.Wait()
			if n.struck[name] == nil {
				earlier = must(n.machines[name].Disk.Snapshot())
				kept, _ = n.textsAt(name)
			}
		})
	}
	revive := func() {}
	n.at(s.At, func() {
		if n.struck[name] == nil {
			n.struck[name] = s
			n.setPaths()
			if kept != nil {
				n.noteOnlyCopies(name, kept)
			}
			revive = n.stop(s.Do, name, earlier)
		}
	})
	n.at(s.At+s.For, func() {
		if n.struck[name] == s {
			delete(n.struck, name)
			n.setPaths()
			revive()
		}
	})
}

// textsAt gives those that are on a relay's disk, and those that are on another or in the bucket.
func (n *nemesis) textsAt(name string) (here, elsewhere map[string]bool) {
	here, elsewhere = map[string]bool{}, map[string]bool{}
	for _, remnant := range n.remnants() {
		for _, text := range remnant.Texts {
			if strings.HasPrefix(remnant.Path, name+"/") {
				here[text] = true
			} else {
				elsewhere[text] = true
			}
		}
	}
	return here, elsewhere
}

func (n *nemesis) noteOnlyCopies(name string, kept map[string]bool) {
	synctest.Wait()
	here, elsewhere := n.textsAt(name)
	for text := range here {
		if !kept[text] && !elsewhere[text] {
			note(n.world, &n.history.OnlyCopies, text)
		}
	}
}

func (n *nemesis) stop(how, name string, earlier simdisk.Image) (revive func()) {
	machine := n.machines[name]
	switch how {
	case "pause":
		machine.Pause()
		return machine.Resume
	case "drain":
		relay, closed := n.Relays[name], make(chan error, 1)
		signalled, signal := context.WithCancel(n.t.Context())
		signal()
		go func() { closed <- relay.Run(signalled) }()
		return func() {
			must(0, <-closed)
			n.Restart(name)
		}
	}
	remains := machine.Halt()
	return func() {
		switch how {
		case "kill":
			remains.Leave(remains.Written, remains.Synced)
		case "power":
			remains.Leave(remains.Synced, remains.Synced)
		default:
			remains.Leave(earlier, earlier)
		}
		n.Restart(name)
	}
}

// run returns when every fault is over.
func (n *nemesis) run() {
	slices.SortStableFunc(n.agenda, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	for _, e := range n.agenda {
		time.Sleep(e.at - n.now())
		e.do()
	}
}
