package linkaudit

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A second is judged every fifth of a second, so that a bad one cannot hide across a boundary.
const (
	slicesPerSecond = 5
	sliceLength     = time.Second / slicesPerSecond
)

// Figures are a report's fields about trunks.
type Figures struct {
	Overhead       *float64 `json:"trunk_overhead"`       // nil when no media crossed a trunk
	UnneededShare  *float64 `json:"trunk_unneeded_share"` // likewise
	PeakMbps       float64  `json:"trunk_peak_mbps"`      // offered to one way
	CopiesInFaults int64    `json:"trunk_copies_in_faults"`
	// SecondArrivals counts packets that reach a relay by another way after it has sent them on.
	SecondArrivals       int64   `json:"second_arrivals"`
	CopyShareInFaultsMax float64 `json:"trunk_copy_share_in_faults_max"`
	ControlKbpsMax       float64 `json:"trunk_control_kbps_max"` // both ways together
	// ParityBudgetUsedMax is the most that any way spent of the parity that one_copy allows.
	ParityBudgetUsedMax float64 `json:"trunk_parity_budget_used_max"`
	// SilentPackets are those of microphones, far from any sound, that entered a trunk.
	SilentPackets int64 `json:"trunk_silent_packets"`
	// UnmatchedPackets are media on any link, also inside regions, that no sender sent.
	UnmatchedPackets int64          `json:"link_unmatched_packets"`
	AfterFaults      []FaultLoad    `json:"trunk_bytes_after_faults"`
	Ways             []WayFigures   `json:"trunks"`
	Switches         []*SwitchTrace `json:"switch_keyframes"`
}

// WayFigures describe one way of a trunk. Bytes are those offered to it.
type WayFigures struct {
	From string `json:"from"`
	To   string `json:"to"`

	Packets    int64 `json:"packets"`
	Lost       int64 `json:"lost"`
	Overflowed int64 `json:"overflowed"`
	Cut        int64 `json:"cut"`
	Copies     int64 `json:"copies"`

	Bytes         int64                      `json:"bytes"`
	MediaBytes    [protocol.LayerCount]int64 `json:"media_bytes"`
	UnneededBytes [protocol.LayerCount]int64 `json:"unneeded_bytes"`
	DistinctBytes int64                      `json:"distinct_media_bytes"`
	ParityBytes   int64                      `json:"parity_bytes"`
	ProbeBytes    int64                      `json:"probe_bytes"`
	ControlBytes  int64                      `json:"control_bytes"`

	Mbps           float64 `json:"last_second_mbps"`
	PeakMbps       float64 `json:"peak_mbps"`
	ControlKbpsMax float64 `json:"control_kbps_max"`
	ControlMaxAt   float64 `json:"control_max_at_s"` // from the first join
	// Sender is the relay that last sent media into it, and Handovers how often that changed.
	Sender    string `json:"sender"`
	Handovers int64  `json:"handovers"`
}

type trunk struct {
	ways           [2]way
	controlKbpsMax float64
	slicesEnded    int
}

// way is one direction of a trunk.
type way struct {
	repairs repairs
	WayFigures
	trunk     int
	from, to  int // regions
	near, far int // the relays between which media last went, or else any packet since those two were cut apart
	severed   bool
	carrier   int // the relay that last sent media
	hadMedia  bool
	slices    [slicesPerSecond]traffic // the last is still being filled

	judged     bool // for base_last, in the second that ends now
	violatedAt mono.Time

	budget      parityBudget
	overspentAt mono.Time
}

// traffic is what was offered to a way in some time.
type traffic struct {
	bytes, controlBytes                     int64
	delivered, base, baseOverflowed, higher int64 // packets
	higherFrom                              int   // the relay that offered the last of those
	parityBytes
}

func (w *way) count(c *Crossing) {
	now, bytes := &w.slices[slicesPerSecond-1], int64(c.Bytes)
	w.Packets++
	w.Bytes += bytes
	now.bytes += bytes
	if c.Outcome != Delivered {
		now.dropped += bytes
	}
	*[...]*int64{Delivered: &now.delivered, Lost: &w.Lost, Overflowed: &w.Overflowed, Cut: &w.Cut}[c.Outcome]++
	if from, to := int(c.From), int(c.To); c.Outcome == Cut {
		w.severed = w.severed || from == w.near && to == w.far
	} else if w.severed {
		w.near, w.far, w.severed = from, to, false
	}
	switch c.Class {
	case Control:
		w.ControlBytes += bytes
		now.controlBytes += bytes
	case Probe:
		w.ProbeBytes += bytes
	case Media:
		w.MediaBytes[c.Header.Layer] += bytes
		now.media += bytes
		w.countMedia(c, now)
	default:
		w.ParityBytes += bytes
		now.parity += bytes
	}
}

func (w *way) countMedia(c *Crossing, now *traffic) {
	if w.hadMedia && w.carrier != int(c.From) {
		w.Handovers++
	}
	w.near, w.far, w.carrier, w.hadMedia = int(c.From), int(c.To), int(c.From), true
	if c.Header.Layer != protocol.Low {
		now.higher, now.higherFrom = now.higher+1, int(c.From)
		return
	}
	now.base++
	if c.Outcome == Overflowed {
		now.baseOverflowed++
	}
}

func (w *way) lastSecond() traffic {
	var sum traffic
	for _, slice := range w.slices {
		sum.bytes += slice.bytes
		sum.controlBytes += slice.controlBytes
		sum.dropped += slice.dropped
		sum.base += slice.base
		sum.baseOverflowed += slice.baseOverflowed
		sum.higher += slice.higher
	}
	return sum
}

// higherMidSecond reports whether higher layers were offered in the middle of the last second. Every
// packet is in the middle of one judged second. At an edge, it may only be that all media has just
// stopped or started.
func (w *way) higherMidSecond() bool { return w.slices[slicesPerSecond/2].higher > 0 }

// midSecondCarrier is the relay that offered them. In a split it may have been cut off from the present near end, and from all that that has.
func (w *way) midSecondCarrier() int { return w.slices[slicesPerSecond/2].higherFrom }

// losesMuch reports whether a tenth of the last second's bytes were dropped, which parity may not make up for in time.
func (w *way) losesMuch() bool {
	second := w.lastSecond()
	return second.dropped > second.bytes/10
}

// openAllSecond reports whether packets have been getting through all the last second.
func (w *way) openAllSecond() bool {
	return !slices.ContainsFunc(w.slices[:], func(slice traffic) bool { return slice.delivered == 0 })
}

func (t *trunk) endSlice() {
	var controlKbps float64
	t.slicesEnded++
	for i := range t.ways {
		w := &t.ways[i]
		second := w.lastSecond()
		w.Mbps = float64(second.bytes) * 8 / 1e6
		w.PeakMbps = max(w.PeakMbps, w.Mbps)
		kbps := float64(second.controlBytes) * 8 / 1e3
		if kbps > w.ControlKbpsMax {
			w.ControlKbpsMax, w.ControlMaxAt = kbps, float64(t.slicesEnded)/slicesPerSecond
		}
		controlKbps += kbps
		copy(w.slices[:], w.slices[1:])
		w.slices[slicesPerSecond-1] = traffic{}
	}
	t.controlKbpsMax = max(t.controlKbpsMax, controlKbps)
}

// Ways returns the figures of each way of each trunk so far.
func (a *Auditor) Ways() []WayFigures {
	ways := []WayFigures{}
	for i := range a.trunks {
		for end := range a.trunks[i].ways {
			w := &a.trunks[i].ways[end]
			figures := w.WayFigures
			if w.hadMedia {
				figures.Sender = a.relays[w.carrier].Name
			}
			ways = append(ways, figures)
		}
	}
	return ways
}

func (a *Auditor) sumUp() *Figures {
	figures := a.figures
	for i := range a.trunks {
		a.trunks[i].endSlice()
		figures.ControlKbpsMax = max(figures.ControlKbpsMax, a.trunks[i].controlKbpsMax)
	}
	figures.Ways, figures.Switches = a.Ways(), a.switches
	var bytes, distinct, media, unneeded int64
	for _, w := range figures.Ways {
		figures.PeakMbps = max(figures.PeakMbps, w.PeakMbps)
		bytes += w.Bytes
		distinct += w.DistinctBytes
		for layer := range w.MediaBytes {
			media += w.MediaBytes[layer]
			unneeded += w.UnneededBytes[layer]
		}
	}
	if distinct > 0 {
		figures.Overhead, figures.UnneededShare = new(float64(bytes)/float64(distinct)), new(float64(unneeded)/float64(media))
	}
	return &figures
}
