package witness

import (
	"time"

	"trunkline/internal/lab/audit"
	"trunkline/internal/lab/cast"
	"trunkline/internal/lab/linkaudit"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// Camera checks the feedback that reaches one sender, and records what it sends.
type Camera struct {
	collector *Collector
	sender    *cast.Sender
	relay     int

	requests [protocol.LayerCount]lastSecond
	nacks    lastSecond
	spoke    lastSecond // while it was not known to the collector that the run had started
	turn     int        // index of its last in Records.Turns, or -1
}

// lastSecond holds the instants of the last second.
type lastSecond []mono.Time

func (l *lastSecond) add(at mono.Time) int {
	for len(*l) > 0 && at.Sub((*l)[0]) >= time.Second {
		*l = (*l)[1:]
	}
	*l = append(*l, at)
	return len(*l)
}

// NewCamera starts on a sender.
func NewCamera(collector *Collector, sender *cast.Sender) *Camera {
	return &Camera{collector: collector, sender: sender, relay: Nowhere, turn: -1}
}

// Home says which relay the sender now sends to.
func (c *Camera) Home(at mono.Time, relay int) {
	c.relay = relay
	c.collector.records.Homes = append(c.collector.records.Homes, Home{Sender: c.sender.Number, Relay: relay, From: at})
}

// Refused says that the sender gives up, because its first join was refused.
func (c *Camera) Refused(at mono.Time) { c.Home(at, Nowhere) }

// TookFloor records the sender's part in a switch of its meeting.
func (c *Camera) TookFloor(at mono.Time, index int, id protocol.SourceID) {
	if c.relay != Nowhere {
		c.collector.facts.Switches = append(c.collector.facts.Switches, linkaudit.Switch{
			At: at, Meeting: c.collector.cast.Meetings[c.sender.Meeting].Name, Source: c.collector.sourceKey(c.sender.Number, id), Relay: c.relay,
		})
	}
	c.turn = len(c.collector.records.Turns)
	c.collector.records.Turns = append(c.collector.records.Turns, Turn{
		Meeting: c.sender.Meeting, Switch: index, At: at,
	})
}

// KeyframeRequest records a PLI or FIR that reached the sender from a relay.
func (c *Camera) KeyframeRequest(at mono.Time, relay int, layer protocol.Layer) {
	c.collector.check(audit.KeyframeRate)
	var figures GateFigures
	if earlier := c.requests[layer]; len(earlier) > 0 {
		figures.MinGap = max(1, at.Sub(earlier[len(earlier)-1]))
		if figures.MinGap < keyframeGap {
			c.collector.violate(audit.KeyframeRate, at, c.sender.Name, relay, "a keyframe request for %s came %v after the last", layer, figures.MinGap)
		}
	}
	figures.RequestsPerSecond = c.requests[layer].add(at)
	c.collector.records.Gate.merge(figures)
	if c.turn >= 0 {
		turn := &c.collector.records.Turns[c.turn]
		turn.mark(&turn.Requested[layer], at)
	}
}

// NACK records that the sender was asked for one packet again.
func (c *Camera) NACK(at mono.Time) {
	c.collector.records.Gate.merge(GateFigures{NACKsPerSecond: c.nacks.add(at)})
}

// Sent records a frame, and fills in its Source and Relay.
func (c *Camera) Sent(id protocol.SourceID, frame linkaudit.SentFrame) {
	frame.Source, frame.Relay = c.collector.sourceKey(c.sender.Number, id), c.relay
	c.collector.facts.Frames = append(c.collector.facts.Frames, frame)
	if frame.Key && c.turn >= 0 {
		turn := &c.collector.records.Turns[c.turn]
		turn.mark(&turn.Keyframe[frame.Layer], frame.At)
	}
}

func (t *Turn) mark(instant *mono.Time, at mono.Time) {
	if *instant == 0 && at >= t.At && at.Sub(t.At) <= deadline {
		*instant = at
	}
}
