package linkaudit

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/scenario"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A trunk's random loss is taken to be repaired. But if the gateway that sent it crashes, no more parity comes. What the
// rows that did come cannot rebuild has then never reached the far relay, which can decode only from the next keyframe.

// repairSpan is how long a gateway has had for a repair before its crash excuses nothing.
const repairSpan = time.Second

// repairs is what one way of a trunk has lately lost, and the parity that has arrived since.
type repairs struct{ lost, rows []Crossing }

// unrepaired is a base packet that never reached a relay.
type unrepaired struct {
	source media.SourceKey
	relay  int
	at     mono.Time // when it would have
	sent   mono.Time
}

func (r *repairs) see(c *Crossing) {
	if c.Class == Media && c.Outcome != Delivered && c.Outcome != Cut {
		r.lost = append(r.lost, *c)
	} else if c.Class == Parity && c.Outcome == Delivered && len(r.lost) > 0 {
		r.rows = append(r.rows, *c)
	}
}

func (c *Crossing) combines(lost *Crossing) bool {
	return c.From == lost.From && c.To == lost.To && lost.LinkSeq-c.LinkSeq < uint16(c.Combined)
}

// mayRebuild reports whether every largest matching of rows to lost packets has a row for one of them. No decoder can rebuild any other.
func (r *repairs) mayRebuild(wanted int) bool {
	usedFor := map[int]int{}
	var match func(lost int, tried map[int]bool) bool
	match = func(lost int, tried map[int]bool) bool {
		for row := range r.rows {
			if tried[row] || !r.rows[row].combines(&r.lost[lost]) {
				continue
			}
			tried[row] = true
			if other, used := usedFor[row]; !used || match(other, tried) {
				usedFor[row] = lost
				return true
			}
		}
		return false
	}
	for lost := range r.lost {
		if lost != wanted {
			match(lost, map[int]bool{})
		}
	}
	return match(wanted, map[int]bool{})
}

// settleRepairs finds what the gateways that crashed a slice ago have left unrepaired.
func (a *Auditor) settleRepairs(r *repairs) {
	for _, e := range a.timeline.Events {
		if since := a.now.Sub(e.Start); e.Kind != scenario.Crash || since < sliceLength || since >= 2*sliceLength {
			continue
		}
		for i, c := range r.lost {
			base := c.Outcome == Lost && c.Header.Layer == protocol.Low && c.Header.Kind != media.Microphone
			if base && a.relays[c.From].Name == e.Relay && !r.mayRebuild(i) {
				a.unrepaired = append(a.unrepaired, unrepaired{c.Header.Source, int(c.To), c.Arrives, c.At})
			}
		}
	}
	old := func(c Crossing) bool { return a.now.Sub(c.At) > repairSpan-sliceLength }
	r.lost, r.rows = slices.DeleteFunc(r.lost, old), slices.DeleteFunc(r.rows, old)
}

// leaveOut takes the time from an unrepaired packet to the next keyframe out of what a relay could decode.
func (e *Evidence) leaveOut(lost unrepaired) {
	mended := mono.Never
	for _, key := range e.Keyframes {
		if key.Source == lost.source && key.Relay == lost.relay && key.Sent > lost.sent {
			mended = min(mended, key.At)
		}
	}
	for i, d := range e.Decodable {
		if d.Source != lost.source || d.Relay != lost.relay || d.From > lost.at || d.To <= lost.at {
			continue
		}
		e.Decodable[i].To, d.From = lost.at, mended
		if d.From < d.To {
			e.Decodable = append(e.Decodable, d)
		}
	}
}
