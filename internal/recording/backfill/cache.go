// Package backfill lets a recorder fetch from a voice's home the sound that did not reach it live.
//
// The cascade never sends a packet twice, so one that went into a dead link is lost to all beyond. Nor does a gap always show:
// the last words before a silence leave none. So each home keeps its own senders' sound for a while, and recorders compare with it.
// What they fetch travels as a recording's pieces do, so it reaches no listener.
package backfill

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

// Keep is how long a home keeps sound. It covers the slowest change of way, and the comparison after it.
const Keep = 10 * time.Second

// longestStep is between two packets of a Run. A sender may pause and leave out no number, which would mislead Run.TimeOf.
const longestStep = 200 * time.Millisecond

// Cache is a home's.
type Cache struct {
	began    mono.Time
	meetings map[string][]Packet // in the order of their coming
}

// NewCache must be given every packet from now on.
func NewCache(now mono.Time) *Cache { return &Cache{now, map[string][]Packet{}} }

// Add copies a microphone's packet, unless it is only for the crew.
func (c *Cache) Add(now mono.Time, room string, packet *media.Packet) {
	if _, backstage := media.MeetingOf(room); !backstage && !packet.OffAir {
		c.meetings[room] = append(c.meetings[room], Packet{Voice{packet.Source.ID, packet.Incarnation}, packet.Seq, packet.Timestamp, now, slices.Clone(packet.Payload)})
	}
}

// Expire lets go of what is older than Keep, and reports whether any is left.
func (c *Cache) Expire(now mono.Time) bool {
	for meeting, packets := range c.meetings {
		if i := slices.IndexFunc(packets, func(p Packet) bool { return now.Sub(p.At) <= Keep }); i >= 0 {
			c.meetings[meeting] = packets[i:]
		} else {
			delete(c.meetings, meeting)
		}
	}
	return len(c.meetings) > 0
}

// Answer takes an encoded Question.
func (c *Cache) Answer(now mono.Time, question []byte) ([]byte, error) {
	q, err := parseQuestion(question)
	if err != nil {
		return nil, err
	} else if q.Spans == nil {
		return c.list(now, q).encode(), nil
	}
	var wanted []Packet
	for _, p := range c.meetings[q.Meeting] {
		if slices.ContainsFunc(q.Spans, func(s Span) bool { return s.Voice == p.Voice && s.First <= p.Seq && p.Seq <= s.Last }) {
			wanted = append(wanted, p)
		}
	}
	return encodePackets(wanted), nil
}

func (c *Cache) list(now mono.Time, q Question) Listing {
	l := Listing{Now: now, From: max(c.began, now.Add(-min(q.Oldest, Keep))), To: now.Add(-max(q.Newest, 0))}
	last := map[Voice]int{}
	for _, p := range c.meetings[q.Meeting] {
		switch i, known := last[p.Voice]; {
		case p.At < l.From || p.At > l.To:
		case known && l.Runs[i].Last+1 == p.Seq && p.At.Sub(l.Runs[i].To) <= longestStep:
			l.Runs[i].Last, l.Runs[i].To = p.Seq, p.At
		default:
			last[p.Voice], l.Runs = len(l.Runs), append(l.Runs, Run{Span{p.Voice, p.Seq, p.Seq}, p.At, p.At})
		}
	}
	return l
}
