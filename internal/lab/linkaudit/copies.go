package linkaudit

import (
	"fmt"
	"slices"

	"trunkline/internal/lab/audit"
	"trunkline/internal/sys/mono"
)

// maxCopyShare is the part of a trunk's media bytes that may be copies in the 3 s after an event.
const maxCopyShare = 0.2

// faultWindow is the time after one start or end of an event.
type faultWindow struct {
	from   mono.Time
	cause  string
	trunks []faultBytes // nil once it is judged
}

type faultBytes struct {
	media, copies int64
	firstCopy     string
	all, before   int64
}

// FaultLoad is what one trunk was offered, both ways together, in the 3 s after an event's start or end.
type FaultLoad struct {
	After     string    `json:"after"`
	Between   [2]string `json:"between"`
	Bytes     int64     `json:"bytes"`
	CopyBytes int64     `json:"copy_bytes"`
	// BytesBefore is what the rate just before would have made.
	BytesBefore int64 `json:"bytes_before"`
}

func (w *faultWindow) covers(at mono.Time) bool {
	return w.trunks != nil && at >= w.from && at < w.from.Add(audit.Settling)
}

// countLoad takes any packet that enters a trunk.
func (a *Auditor) countLoad(c *Crossing, w *way) {
	for _, window := range a.windows {
		if !window.covers(c.At) {
			continue
		}
		bytes, ways := &window.trunks[w.trunk], &a.trunks[w.trunk].ways
		if bytes.all == 0 {
			const whole = slicesPerSecond - 1
			for i := range whole {
				bytes.before += (ways[0].slices[i].bytes + ways[1].slices[i].bytes) * int64(audit.Settling/sliceLength) / whole
			}
		}
		bytes.all += int64(c.Bytes)
	}
}

func (a *Auditor) openFaultWindows() {
	for _, event := range a.timeline.Events {
		for edge, at := range [...]mono.Time{event.Start, event.End} {
			if at != 0 && !slices.ContainsFunc(a.windows, func(w *faultWindow) bool { return w.from == at }) {
				cause := fmt.Sprintf("the %s of events[%d]", [...]string{"start", "end"}[edge], event.Index)
				a.windows = append(a.windows, &faultWindow{from: at, cause: cause, trunks: make([]faultBytes, len(a.trunks))})
			}
		}
	}
}

// checkCopy judges a media packet that enters a trunk, given its earlier hops.
func (a *Auditor) checkCopy(c *Crossing, w *way, p path) {
	distinct, passed := true, -1
	for i := range p {
		if other := a.wayOf(&p[i]); other != nil && other.trunk == w.trunk {
			distinct = false
			if p[i].outcome == Delivered {
				passed = i
			}
		}
	}
	if distinct {
		w.DistinctBytes += int64(c.Bytes)
	}
	example := func() string {
		return fmt.Sprintf("%s: %s entered the trunk again, by %s; an earlier copy got through: %v",
			a.stamp(c.At), describe(&c.Header), a.pair(c.From, c.To), trace{a, p.lineage(passed)})
	}
	steady := true
	for _, window := range a.windows {
		if !window.covers(c.At) {
			continue
		}
		steady = false
		bytes := &window.trunks[w.trunk]
		bytes.media += int64(c.Bytes)
		if passed >= 0 {
			bytes.copies += int64(c.Bytes)
			if bytes.firstCopy == "" {
				bytes.firstCopy = example()
			}
		}
	}
	switch {
	case passed < 0:
	case steady:
		w.Copies++
		a.promises[audit.OneCopy].Violate("%v", lazy(example))
	default:
		w.Copies++
		a.figures.CopiesInFaults++
	}
}

// lazy is text that costs nothing unless it is printed.
type lazy func() string

func (l lazy) String() string { return l() }

// closeFaultWindows judges the windows that are over.
func (a *Auditor) closeFaultWindows(now mono.Time) {
	for _, window := range a.windows {
		if window.from.Add(audit.Settling) > now {
			continue
		}
		for index, bytes := range window.trunks {
			w := &a.trunks[index].ways[0]
			a.figures.AfterFaults = append(a.figures.AfterFaults, FaultLoad{window.cause, [2]string{w.From, w.To}, bytes.all, bytes.copies, bytes.before})
			if bytes.copies == 0 {
				continue
			}
			share := float64(bytes.copies) / float64(bytes.media)
			a.figures.CopyShareInFaultsMax = max(a.figures.CopyShareInFaultsMax, share)
			if share > maxCopyShare {
				a.promises[audit.OneCopy].Violate("%s: in the 3 s after %s, %.0f%% of the media bytes between %s and %s were copies; the first, %s",
					a.stamp(window.from), window.cause, 100*share, w.From, w.To, bytes.firstCopy)
			}
		}
		window.trunks = nil
	}
}
