package main

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

func (c Call) String() string {
	what := "read"
	if c.Rank > 0 {
		what = fmt.Sprint("change ", c.Rank)
	}
	return fmt.Sprintf("%s %q [%s] on %s, %s-%s: %d %s %v", what, c.Value, c.How, relayName(c.Relay), stamp(c.From), stamp(c.To), c.Status, c.ETag, c.Unreached)
}

// mayApply reports whether a change was not refused outright. One with no reply, with 504, or that is applied may take effect at any later time.
func (c Call) mayApply() bool {
	return c.confirmed() || c.Status == 0 || c.Status == http.StatusGatewayTimeout || c.Applied
}

// calm is the end of the first span after an instant in which no fault is in force. A busy machine has none.
func (c *checker) calm(at, span T) T {
	if c.Untimed {
		return never
	}
	for _, f := range c.Faults {
		if f.overlaps(at, at+span) {
			at = max(at, f.To)
		}
	}
	return at + span
}

// newRelays stands in a list of the unreached for those that its relay has yet to hear of.
const newRelays = "(new relays)"

func (c *checker) unreached(list []string, relay int, request Span) bool {
	return slices.Contains(list, relayName(relay)) || slices.Contains(list, newRelays) && slices.ContainsFunc(c.Faults, func(f Fault) bool {
		return f.Kind == "join" && f.hits(relay) && f.From < request.To && c.calm(f.To, rulingSpreads) > request.From
	})
}

// standing is the highest rank that a relay must know of at an instant. A change that is only applied counts once it can have been saved.
// Only a relay's own knowledge is excused for being unreached.
func (c *checker) standing(changes []Call, relay int, at T, local bool) (rank int) {
	for _, w := range changes {
		holds := w.To
		if w.Held {
			holds = c.calm(w.To, decisionsReturn)
		} else if w.Applied || local && c.unreached(w.Unreached, relay, w.Span) {
			holds = c.calm(w.To, rulingSpreads)
		}
		if holds <= at && (w.confirmed() || w.Applied && !c.during(w.From, holds, Fault.kills) && (!w.Held || c.unopposed(w, changes))) {
			rank = max(rank, w.Rank)
		}
	}
	return rank
}

// checkCalls wants every read to find the highest change that is confirmed for its relay, or a higher one that was not refused.
// A lower change gets 412 there unless it was done before, and no change gets 412 unless a higher one has been sent.
func (c *checker) checkCalls() {
	changes := map[string][]Call{}
	for _, call := range c.Calls {
		if call.Rank > 0 {
			changes[call.Register] = append(changes[call.Register], call)
			c.counts[fmt.Sprint("changes with status ", call.Status)]++
		}
	}
	for _, call := range append(slices.Clip(c.Calls), c.floors(len(changes[pin.path()]) > 0)...) {
		all := changes[call.Register]
		served := call.plays() && call.Value != "gone" // which no relay may, once a deletion or a hiding is answered
		least := c.standing(all, call.Relay, call.From, c.Earlier || !c.linearizable(call) && !served)
		sent := func(match func(Call) bool) bool {
			return slices.ContainsFunc(all, func(w Call) bool { return w.From <= call.To && w.mayApply() && match(w) })
		}
		var wrong bool
		switch {
		case call.Rank == 0 && call.Status == http.StatusOK:
			wrong = (least > 0 || call.Value != "") && !sent(func(w Call) bool { return w.Rank >= least && c.same(w.Value, call.Value) }) &&
				!slices.ContainsFunc(all, func(w Call) bool { return c.mayShowHold(call, w) })
		case call.Status == http.StatusPreconditionFailed:
			wrong = !sent(func(w Call) bool { return w.Rank > call.Rank })
		case call.confirmed() && !call.Host:
			wrong = call.Rank < least && !repeats(call, all)
		default:
			continue
		}
		promise := cmp.Or(call.Promise, "versions")
		c.Checked[promise]++
		if wrong {
			c.judge(strings.HasPrefix(call.How, "floor") || call.How == "its session", promise, call.From, "%s: %s, where %d stands%s", call.Register, call, least, history(all, call.To))
		}
	}
}

// same takes two sources of one sender as the same value, since a pin follows its sender's camera.
func (c *checker) same(a, b string) bool {
	sender := func(value string) int {
		source, _ := strconv.ParseUint(value, 10, 32)
		if number, known := c.senderOf[uint32(source)]; known {
			return number
		}
		return -1
	}
	return a == b || sender(a) >= 0 && sender(a) == sender(b)
}

// history is the last changes before an instant.
func history(changes []Call, until T) string {
	changes = slices.DeleteFunc(slices.Clone(changes), func(w Call) bool { return w.From > until })
	var b strings.Builder
	for _, w := range changes[max(0, len(changes)-6):] {
		fmt.Fprintf(&b, "\n        %s", w)
	}
	return b.String()
}

// floors are reads of the pin: each pinned floor that a steady viewer was told of, which may be a second old, and its last floor of all.
func (c *checker) floors(pinned bool) (reads []Call) {
	for _, p := range c.People {
		if p.Guest || p.Sender || !pinned {
			continue
		}
		told := map[int]Call{} // by connection
		for _, l := range p.Log {
			if l.M.Type != "floor" {
				continue
			}
			read := Call{Span: Span{l.At - second, l.At}, Relay: p.Conns[l.Conn].Relay, Register: pin.path(), How: "floor of " + p.Name, Status: http.StatusOK}
			if l.M.Pinned {
				read.Value = fmt.Sprint(l.M.Source)
				reads = append(reads, read)
			}
			told[l.Conn] = read
		}
		if len(told) > 0 {
			last := told[slices.Max(slices.Collect(maps.Keys(told)))]
			last.From, last.To = c.End, c.End
			reads = append(reads, last)
		}
	}
	return reads
}
