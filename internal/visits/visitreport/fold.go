package visitreport

import (
	"cmp"
	"slices"
	"time"

	"trunkline/internal/visits/trouble"
	"trunkline/internal/visits/visitlog"
)

// Period is from one time to another.
type Period struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

func (p Period) seconds() float64 { return p.To.Sub(p.From).Seconds() }

func (p Period) meets(other Period) bool { return !p.From.After(other.To) && !other.From.After(p.To) }

// union joins the periods that are at most a gap apart, in place and in order.
func union(periods []Period, gap time.Duration) []Period {
	slices.SortFunc(periods, func(a, b Period) int { return a.From.Compare(b.From) })
	joined := periods[:0]
	for _, p := range periods {
		if last := len(joined) - 1; last < 0 || p.From.Sub(joined[last].To) > gap {
			joined = append(joined, p)
		} else if p.To.After(joined[last].To) {
			joined[last].To = p.To
		}
	}
	return joined
}

type connection struct {
	*visitlog.Arrival
	relay, region string
	to            time.Time
	trouble       trouble.Sum
	// cut says that its relay stopped writing while it was open, and present that it still is open.
	cut, present bool
}

// visit is one session.
type visit struct {
	Period
	connections []*connection
	// headless says that its first connection left no record.
	headless bool
}

// history is all the records of a meeting, folded.
type history struct {
	visits  []*visit
	batches []visitlog.Batch // without their entries
	outages []Outage
	notes   []visitlog.Note
	// trimmed has the ends of connections whose beginning is gone, and refused the times in which a relay had no room.
	trimmed, refused []Period
	unreadable       int
}

func fold(contents visitlog.Contents) *history {
	h, sessions := new(history), map[uint64]*visit{}
	for _, s := range contents.Streams {
		for _, c := range h.foldStream(s) {
			if sessions[c.Session] == nil {
				sessions[c.Session] = new(visit)
				h.visits = append(h.visits, sessions[c.Session])
			}
			sessions[c.Session].connections = append(sessions[c.Session].connections, c)
		}
	}
	for _, v := range h.visits {
		v.settle()
		v.headless = v.headless && v.connections[0].From.After(contents.Cutoff) // or that record was meant to go
	}
	slices.SortFunc(h.visits, func(a, b *visit) int {
		return cmp.Or(a.From.Compare(b.From), cmp.Compare(a.connections[0].Session, b.connections[0].Session))
	})
	slices.SortFunc(h.outages, func(a, b Outage) int { return a.At.Compare(b.At) })
	return h
}

func (h *history) foldStream(s visitlog.Stream) map[uint64]*connection {
	connections := map[uint64]*connection{}
	var last visitlog.Batch
	for _, record := range s.Records {
		batch, err := visitlog.Decode(record)
		if err != nil {
			h.unreadable++
			continue
		}
		for _, e := range batch.Entries {
			if note, is := e.Note(); is {
				h.notes = append(h.notes, note)
				continue
			} else if e.Arrival != nil {
				connections[e.Serial] = &connection{Arrival: e.Arrival, relay: batch.Relay, region: batch.Region}
			}
			switch c := connections[e.Serial]; {
			case e.Void:
				delete(connections, e.Serial)
			case c != nil:
				c.to, c.trouble = e.To, e.Trouble
			case !e.To.IsZero():
				h.trimmed = append(h.trimmed, Period{e.To, e.To})
			}
		}
		if batch.Refused > last.Refused {
			h.refused = append(h.refused, Period{last.At, batch.At})
		}
		batch.Entries = nil
		h.batches, last = append(h.batches, batch), batch
	}
	outage := Outage{Relay: last.Relay, At: last.At}
	for _, c := range connections {
		if c.to.IsZero() {
			c.to, c.present, c.cut = last.At, s.Running, !s.Running && !last.Last
		}
		if c.cut {
			outage.Connections++
		}
	}
	if outage.Connections > 0 {
		h.outages = append(h.outages, outage)
	}
	return connections
}

// settle ends a visit with its last connection, since a relay that was paused or cut off notices late that its client has gone.
func (v *visit) settle() {
	slices.SortFunc(v.connections, func(a, b *connection) int {
		return cmp.Or(cmp.Compare(a.Incarnation, b.Incarnation), a.to.Compare(b.to))
	})
	first, last := v.connections[0], v.connections[len(v.connections)-1]
	v.Period, v.headless = Period{first.From, last.to}, first.Incarnation > 1 && first.From.Sub(first.Joined) > time.Second
	if v.headless {
		v.From = first.Joined
	}
	if v.To.Before(v.From) { // by the clocks of two relays
		v.To = v.From
	}
	for _, c := range v.connections[:len(v.connections)-1] {
		c.present = false
		if c.cut {
			c.trouble.RelaysLost = 1
		}
	}
}

// periodOf gives a connection the time until the next, so that those of a visit add up to it.
func (v *visit) periodOf(index int) Period {
	p := v.Period
	if index > 0 {
		p.From = v.connections[index].From
	}
	if index+1 < len(v.connections) {
		p.To = v.connections[index+1].From
	}
	if p.To.Before(p.From) {
		p.To = p.From
	}
	return p
}
