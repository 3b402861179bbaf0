package stream

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/lab/agenda"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
)

// world runs nodes on virtual time. Every two regions have a trunk, unless apart says otherwise.
type world struct {
	layout *cluster.Layout
	shape  netem.Shape
	now    mono.Time
	agenda agenda.Agenda[func()]
	hosts  []*host
	byID   map[cluster.RelayID]*host
	trunks map[[2]int]*trunk
	apart  func(a, b *host) bool
	boots  uint64
	pass   func(region int, at mono.Time) mono.Time // when a trunk's datagram has passed a region's relays
}

type trunk struct {
	*netem.Link
	replyBytes, bytes int
	longestTrip       time.Duration
}

type host struct {
	cluster.Relay
	w      *world
	node   *Node // nil while it is down
	disk   [][]byte
	wakeAt mono.Time
}

func newWorld(shape netem.Shape, regions ...int) *world {
	w := &world{
		layout: new(cluster.Layout), shape: shape, now: mono.Time(time.Hour), byID: map[cluster.RelayID]*host{},
		trunks: map[[2]int]*trunk{}, apart: func(_, _ *host) bool { return false }, pass: func(_ int, at mono.Time) mono.Time { return at },
	}
	for region, count := range regions {
		w.layout.Regions = append(w.layout.Regions, cluster.Region{Name: fmt.Sprint(region)})
		for range count {
			h := &host{w: w, Relay: cluster.Relay{ID: cluster.RelayID(1 + len(w.hosts)), Region: region}}
			w.hosts, w.byID[h.ID], w.layout.Regions[region].Relays = append(w.hosts, h), h, append(w.layout.Regions[region].Relays, h.Relay)
		}
	}
	for _, h := range w.hosts {
		h.start()
	}
	w.relink(w.apart)
	return w
}

func (h *host) start() {
	h.w.boots++
	var node *Node
	node = New(Config{Self: h.ID, Boot: h.w.boots << 32, Send: h.send, Save: func(frame []byte, snapshot bool) {
		h.w.agenda.Add(h.w.now.Add(5*time.Millisecond), func() {
			if h.node != node {
				return
			}
			if snapshot {
				h.disk = nil
			}
			h.disk = append(slices.Clip(h.disk), frame)
			node.Saved(h.w.now, nil)
			h.advance()
		})
	}}, h.disk)
	h.node, h.wakeAt = node, mono.Never
}

func (w *world) relink(apart func(a, b *host) bool) {
	w.apart = apart
	for _, h := range w.hosts {
		var neighbours []cluster.Relay
		for _, other := range w.hosts {
			if other.node != nil && !apart(h, other) && !apart(other, h) {
				neighbours = append(neighbours, other.Relay)
			}
		}
		if h.node != nil {
			h.node.SetNeighbours(w.now, w.layout, neighbours)
			h.advance()
		}
	}
}

func (h *host) send(id cluster.RelayID, datagram []byte) {
	w, to, at := h.w, h.w.byID[id], h.w.now.Add(200*time.Microsecond)
	if len(datagram) >= 1200 {
		panic(fmt.Sprint("a datagram of ", len(datagram)))
	}
	if w.apart(h, to) || w.apart(to, h) {
		return
	}
	copies := 1
	if way := [2]int{h.Region, to.Region}; h.Region != to.Region {
		if w.trunks[way] == nil {
			w.trunks[way] = &trunk{Link: netem.NewLink(w.shape, 1, uint64(len(w.trunks)))}
		}
		t := w.trunks[way]
		if t.bytes += len(datagram); datagram[0] == kindReply {
			t.replyBytes += len(datagram)
		}
		fate := t.Send(w.pass(h.Region, w.now), len(datagram))
		if fate.Outcome != netem.Delivered {
			return
		}
		if at, t.longestTrip = w.pass(to.Region, fate.At), max(t.longestTrip, fate.At.Sub(w.now)); fate.Twice {
			copies++
		}
	}
	datagram = bytes.Clone(datagram)
	for range copies {
		w.agenda.Add(at, func() {
			if to.node != nil {
				to.node.Receive(w.now, h.ID, datagram)
				to.advance()
			}
		})
	}
}

func (h *host) advance() {
	if next := h.node.Advance(h.w.now); next < h.wakeAt {
		h.wakeAt = next
		h.w.agenda.Add(next, func() {
			if h.node != nil && h.wakeAt == next {
				h.wakeAt = mono.Never
				h.advance()
			}
		})
	}
}

func (w *world) run(d time.Duration) {
	until := w.now.Add(d)
	for w.agenda.Next() <= until {
		w.now = max(w.now, w.agenda.Next())
		w.agenda.Take()()
	}
	w.now = until
}

// await returns how long it took, or a minute.
func (w *world) await(done func() bool) time.Duration {
	began := w.now
	for !done() && w.now.Sub(began) < time.Minute {
		w.run(10 * time.Millisecond)
	}
	return w.now.Sub(began)
}

// write appends records of 100 bytes, and returns them.
func (h *host) write(topic string, count int) (records []string) {
	for range count {
		record := fmt.Sprintf("%100s", fmt.Sprint(h.ID, " ", h.node.config.Boot, " ", h.node.written))
		if err := h.node.Append(topic, []byte(record)); err != nil {
			panic(err)
		}
		records = append(records, record)
	}
	h.advance()
	return records
}

// read returns each stream's records.
func (h *host) read(topic string) map[ID][]string {
	streams := map[ID][]string{}
	for _, head := range h.node.Heads(topic) {
		for _, record := range h.node.Read(head.ID, 0) {
			streams[head.ID] = append(streams[head.ID], string(record))
		}
	}
	return streams
}

func (h *host) has(topic string, want map[ID][]string) bool {
	return maps.EqualFunc(h.read(topic), want, slices.Equal)
}

func (h *host) stream(topic string) ID { return ID{topic, h.ID, h.node.config.Boot} }

func betweenRegions(a, b *host) bool { return a.Region != b.Region }

func never(_, _ *host) bool { return false }
