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
// is sent back counts even if the path then drops it. Most hops lead to a relay that has sent none of the source, and need no search.
func (a *Auditor) follow(c *Crossing, w *way, p *path, toSender bool) {
	if *p == nil && len(a.spare) > 0 {
		*p, a.spare = a.spare[len(a.spare)-1], a.spare[:len(a.spare)-1]
	}
	h := hop{at: c.At, arrives: c.Arrives, from: a.processAt(c.From, c.At), to: a.processAt(c.To, c.Arrives), bytes: c.Bytes, outcome: c.Outcome}
	h.parent = p.parentOf(h.from, c.At)
	sentItOn := func(earlier hop) bool { return earlier.from == h.to }
	leftRegion := func(earlier hop) bool { return w != nil && a.relays[earlier.from.relay].Region == w.to }
	*p = append(*p, h)
	tally := a.promises[audit.NoLoops]
	tally.Checked++
	if !toSender && w == nil {
		return
	}
	if h.outcome == Delivered && slices.ContainsFunc(*p, sentItOn) {
		a.figures.SecondArrivals++
	}
	if way := p.wayBack(sentItOn); way != nil {
		tally.Violate("%s: %s came back to relay %s: %v", a.stamp(c.At), describe(&c.Header), a.relays[c.To].Name, trace{a, way})
	} else if way := p.wayBack(leftRegion); way != nil {
		tally.Violate("%s: %s came back to region %s: %v", a.stamp(c.At), describe(&c.Header), w.To, trace{a, way})
	}
}

// wayBack returns hops that lead from one which matches to the last, or nil. A relay may have sent on
// any copy that it had by then, not only its first.
func (p path) wayBack(matches func(hop) bool) path {
	if !slices.ContainsFunc(p, matches) {
		return nil
	}
	seen := make([]bool, len(p))
	var search func(last int) path
	search = func(last int) path {
		h := p[last]
		if matches(h) {
			return path{h}
		}
		for i, earlier := range p[:last] {
			had := earlier.to == h.from && earlier.outcome == Delivered && earlier.arrives <= h.at
			if seen[i] || !had && int32(i) != h.parent {
				continue
			}
			seen[i] = true
			if way := search(i); way != nil {
				return append(way, h)
			}
		}
		return nil
	}
	return search(len(p) - 1)
}

// lineage returns the hops by which a copy got to the end of one.
func (p path) lineage(last int) (way path) {
	for i := int32(last); i >= 0; i = p[i].parent {
		way = append(way, p[i])
	}
	slices.Reverse(way)
	return way
}

// trace writes out some hops. It costs nothing unless it is printed.
type trace struct {
	auditor *Auditor
	hops    path
}

func (t trace) String() string {
	var steps []string
	for _, h := range t.hops {
		step := fmt.Sprintf("%s at %s", t.auditor.pair(h.from.relay, h.to.relay), t.auditor.stamp(h.at))
		if h.outcome != Delivered {
			step += " (dropped)"
		}
		steps = append(steps, step)
	}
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
