package linkaudit

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
)

// askGrace is how long after a packet reaches a relay an attendee may ask for it and still be
// counted as reached: the news of a switch and the media travel together, and the ask comes after.
const askGrace = 100 * time.Millisecond

// path is every hop of one packet, in the order that they began.
type path []hop

// hop is one crossing of a packet.
type hop struct {
	at, arrives mono.Time
	from, to    process
	parent      int32 // the hop that brought the copy which this one sends on; -1 at the sender's home
	bytes       uint16
	outcome     Outcome
	needed      bool
}

// process is one life of a relay.
type process struct{ relay, restarts uint16 }

func (a *Auditor) processAt(relay uint16, t mono.Time) process {
	p := process{relay: relay}
	for i := range a.timeline.Events {
		event := &a.timeline.Events[i]
		if event.End != 0 && event.End <= t && event.Relay == a.relays[relay].Name && (event.Kind == scenario.Crash || event.Kind == scenario.Drain) {
			p.restarts++
		}
	}
	return p
}

// parentOf finds the hop whose copy a process sends on at an instant: the first that reached it.
// If none did, it rebuilt from parity one that was dropped on the way, or had it from the sender.
func (p path) parentOf(sender process, at mono.Time) int32 {
	arrived, dropped := -1, -1
	for i := len(p) - 1; i >= 0; i-- {
		switch h := &p[i]; {
		case h.from == sender:
			return h.parent
		case h.to != sender:
		case h.outcome != Delivered:
			dropped = i
		case h.arrives <= at && (arrived < 0 || h.arrives <= p[arrived].arrives):
			arrived = i
		}
	}
	if arrived < 0 {
		return int32(dropped)
	}
	return int32(arrived)
}

// follow adds a crossing to its packet's path, and checks that it does not lead back. A copy that
// is sent back counts even if the path then drops it.
func (a *Auditor) follow(c *Crossing, w *way, p *path) {
	if *p == nil && len(a.spare) > 0 {
		*p, a.spare = a.spare[len(a.spare)-1], a.spare[:len(a.spare)-1]
	}
	h := hop{at: c.At, arrives: c.Arrives, from: a.processAt(c.From, c.At), to: a.processAt(c.To, c.Arrives), bytes: c.Bytes, outcome: c.Outcome}
	h.parent = p.parentOf(h.from, c.At)
	if h.outcome == Delivered && slices.ContainsFunc(*p, func(earlier hop) bool { return earlier.from == h.to }) {
		a.figures.SecondArrivals++
	}
	*p = append(*p, h)

	tally := a.promises[audit.NoLoops]
	tally.Checked++
	for i := int32(len(*p) - 1); i >= 0; i = (*p)[i].parent {
		switch earlier := (*p)[i].from; {
		case earlier == h.to:
			tally.Violate("%s: %s came back to relay %s: %v", a.stamp(c.At), describe(&c.Header), a.relays[c.To].Name, lineage{a, *p, len(*p) - 1})
			return
		case w != nil && a.relays[earlier.relay].Region == w.to:
			tally.Violate("%s: %s came back to region %s: %v", a.stamp(c.At), describe(&c.Header), w.To, lineage{a, *p, len(*p) - 1})
			return
		}
	}
}

// lineage writes out how a copy got to the end of a hop. It costs nothing unless it is printed.
type lineage struct {
	auditor *Auditor
	path    path
	last    int
}

func (l lineage) String() string {
	var steps []string
	for i := int32(l.last); i >= 0; i = l.path[i].parent {
		h := &l.path[i]
		step := fmt.Sprintf("%s at %s", l.auditor.pair(h.from.relay, h.to.relay), l.auditor.stamp(h.at))
		if h.outcome != Delivered {
			step += " (dropped)"
		}
		steps = append(steps, step)
	}
	slices.Reverse(steps)
	return strings.Join(steps, ", ")
}

func (a *Auditor) wayOf(h *hop) *way {
	return a.ways[a.relays[h.from.relay].Region][a.relays[h.to.relay].Region]
}

// countUnneeded finds the trunk hops whose onward path reached nobody who needed the packet.
// A hop that was lost at random shares the fate of the copy that made up for it.
func (a *Auditor) countUnneeded(f *frame, p path) {
	if !slices.ContainsFunc(p, func(h hop) bool { return a.wayOf(&h) != nil }) {
		return
	}
	for i := len(p) - 1; i >= 0; i-- {
		h := &p[i]
		if !h.needed && h.outcome.reaches() {
			h.needed = f.Sound != Silent && f.source.needs(int(h.to.relay), f.Layer, h.arrives, h.arrives.Add(askGrace))
		}
		if h.needed && h.parent >= 0 {
			p[h.parent].needed = true
		}
	}
	for i := range p {
		h := &p[i]
		w := a.wayOf(h)
		if w == nil || h.needed {
			continue
		}
		if madeUp := func(other hop) bool { return other.needed && other.to == h.to }; h.outcome != Lost || !slices.ContainsFunc(p[i:], madeUp) {
			w.UnneededBytes[f.Layer] += int64(h.bytes)
		}
	}
}
