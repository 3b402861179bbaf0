package main

import (
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// These hold only while every relay runs a release that commits decisions.

const (
	// seesPartition is how long a relay may take to know that it is out of touch.
	seesPartition = 2 * second
	// holdAfter is how long a stop may take before it is held.
	holdAfter = second
	// decisionsReturn is how long after a fault decisions may still be refused.
	decisionsReturn = 10 * second
)

// linearizable reports that a call went through the log, so that it may miss nothing. A join or a floor shows only what its relay has.
func (c *checker) linearizable(call Call) bool {
	return !c.Earlier && (call.Rank > 0 || call.How == "" && strings.HasPrefix(call.Register, "/meetings/"))
}

// plays reports a read of a recording, which a relay answers by itself for 3 s after it has lost most voters.
func (c Call) plays() bool { return c.Rank == 0 && strings.Contains(c.Register, "/recordings/") }

// outOfTouch reports that all through a span a relay reached nothing beyond its region, of three or more, and so not most voters.
func (c *checker) outOfTouch(relay int, span Span, grace T) bool {
	return !c.Earlier && c.Regions >= 3 && !c.during(0, span.To, func(f Fault) bool { return f.ForGood }) && slices.ContainsFunc(c.Faults, func(f Fault) bool {
		if f.From+grace >= span.From || f.To <= span.To || len(f.Cut) == 0 {
			return false
		}
		side := []int{relay}
		for i := 0; i < len(side); i++ {
			for other := range c.Regions * perRegion {
				if !slices.Contains(side, other) && !slices.Contains(f.Cut, [2]int{side[i], other}) && !slices.Contains(f.Cut, [2]int{other, side[i]}) {
					side = append(side, other)
				}
			}
		}
		return !slices.ContainsFunc(side, func(other int) bool { return regionOf(other) != regionOf(relay) })
	})
}

func (c Call) version() uint64 {
	version, _ := strconv.ParseUint(strings.Trim(c.ETag, `"`), 10, 64)
	return version
}

// checkDecisions wants no answer from a relay that is out of touch, no refusal in a calm, and no read of a version below one that was given before.
func (c *checker) checkDecisions() {
	answered := map[string][]Call{}
	for _, call := range c.Calls {
		if c.linearizable(call) && (call.confirmed() || call.Status == http.StatusOK || call.Status == http.StatusPreconditionFailed) {
			answered[call.Register] = append(answered[call.Register], call)
		}
	}
	for _, call := range c.Calls {
		if !c.linearizable(call) {
			continue
		}
		c.Checked["versions"]++
		guarded := call.How != "" || call.Rank == 0 // or it may be refused as overtaken
		troubled := c.during(call.From-decisionsReturn, call.To, func(Fault) bool { return true }) || c.during(0, call.To, func(f Fault) bool { return f.ForGood })
		if call.Status/100 == 5 && guarded && !troubled {
			c.violate("versions", call.From, "%s: %s, with no fault", call.Register, call)
		}
	}
	for register, calls := range answered {
		for _, call := range calls {
			if !call.plays() && !repeats(call, calls) && c.outOfTouch(call.Relay, call.Span, inFlight) {
				c.violate("versions", call.From, "%s: %s, though its relay reached no other region", register, call)
			}
			later := func(before Call) bool { return before.To < call.From && before.version() > call.version() }
			if i := slices.IndexFunc(calls, later); i >= 0 && call.Status == http.StatusOK && call.ETag != "" {
				c.wrong("versions", call.From, "%s: %s, after %s", register, call, calls[i])
			}
		}
	}
}

// repeats reports that a confirmed change may have been done by an earlier try, whose version it must then give.
func repeats(call Call, all []Call) bool {
	return strings.Contains(call.How, ":") && slices.ContainsFunc(all, func(w Call) bool {
		return w.From < call.From && w.How == call.How && w.Rank == call.Rank && w.mayApply() && (!w.confirmed() || w.ETag == call.ETag)
	})
}

// mayShowHold reports that a join may have met a removal as a hold, whatever became of that.
func (c *checker) mayShowHold(join, w Call) bool {
	slow := w.Held || w.To-w.From > holdAfter
	return !c.Earlier && join.How == "a join" && strings.HasSuffix(w.Register, "/removed") && w.Value == "yes" && join.Value == "yes" &&
		slow && w.From <= join.To && join.From < c.calm(w.To, decisionsReturn)
}

// unopposed reports that a hold's relay knew of every other change, so that its retry must succeed.
func (c *checker) unopposed(held Call, all []Call) bool {
	return !slices.ContainsFunc(all, func(w Call) bool {
		known := w.confirmed() && w.To < held.From && !c.unreached(w.Unreached, held.Relay, w.Span)
		return !known && (w.From != held.From || w.Relay != held.Relay)
	})
}

// inForce gives the times in which a relay must obey a host's request.
func (c *checker) inForce(r Ruling, relay int) (spans []Span) {
	switch reached := !c.unreached(r.Unreached, relay, r.Span); {
	case r.Reply == "ack" && reached:
		return []Span{{r.To, never}}
	case !r.Held:
		return []Span{{c.healed(r.To) + rulingSpreads, never}}
	case reached: // until a further fault may part it from the hold's relay
		spans = []Span{{r.To, never}}
		for _, f := range c.Faults {
			if f.From > r.From {
				spans[0].To = min(spans[0].To, f.From)
			}
		}
	}
	decided := c.calm(r.To, decisionsReturn)
	if !c.during(r.From, decided, func(f Fault) bool { return f.kills() && f.hits(r.Relay) }) {
		spans = append(spans, Span{decided, never})
	}
	return spans
}
