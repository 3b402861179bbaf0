package replica

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/recording"
)

// A tail keeps a window's samples until its piece is saved, so that a power cut takes little. It is a series of pieces, each after
// its window and its length. A crash may tear the last.

// The windows take turns at tailCount files, so that none vanishes under a backup.
const tailCount = 4

// tailSpan is how often a recorder appends.
const tailSpan = 100 * time.Millisecond

func (r *Replica) tailOf(window int) string {
	return filepath.Join(r.dir, fmt.Sprint("tail-", window%tailCount))
}

// Append syncs samples that are to be added later. They join the copy only if the relay fails before DropTails.
func (r *Replica) Append(window int, samples []recording.Sample) error {
	r.writing.Lock()
	defer r.writing.Unlock()
	entry, end := pack.Writer{}.Uint(uint64(window)).Bytes(recording.Encode(samples)), &r.tailEnds[window%tailCount]
	if *end > 0 && !r.removed {
		flag := os.O_APPEND
		if window >= *end {
			flag, *end = os.O_TRUNC, window+1
		}
		err := r.disk.amend(r.tailOf(window), flag, entry)
		if err != nil {
			*end = 0 // so it is made anew
		}
		return err
	}
	if err := cmp.Or(r.save(), r.salvage()); err != nil {
		return err
	}
	err := r.disk.writeSamples(r.tailOf(window), entry)
	if err == nil {
		*end = window + 1
	}
	return err
}

// DropTails is for when all that was appended has been added.
func (r *Replica) DropTails() {
	r.writing.Lock()
	defer r.writing.Unlock()
	if !r.crashed {
		r.dropTails()
	}
}

func (r *Replica) dropTails() {
	for i := range r.tailEnds {
		r.tailEnds[i] = 0
		r.disk.watch(func() { _ = os.Remove(r.tailOf(i)) }) // or the next start finds nothing new in it
	}
}

// salvage adds the tails that a crash has left. It covers none of their windows. The caller holds writing.
func (r *Replica) salvage() error {
	if !r.crashed {
		return nil
	}
	found := map[int][]recording.Sample{}
	for i := range tailCount {
		var data []byte
		var err error
		r.disk.watch(func() { data, err = os.ReadFile(r.tailOf(i)) })
		if exhausted(err) {
			return err
		}
		for tail := pack.NewReader(data); tail.OK() && tail.More(); {
			window := int(tail.Uint())
			if samples, torn := recording.Parse(tail.Bytes()); torn == nil && len(samples) > 0 && window%tailCount == i {
				found[window] = append(found[window], samples...)
			}
		}
	}
	for window, samples := range found {
		if err := r.add(window, samples); err != nil {
			return err
		}
		first, last := recording.StartOf(window)+samples[0].At, recording.StartOf(window)+samples[len(samples)-1].At // add has sorted them
		r.Update(func(m *Meta) {
			if m.Attended().Has(window-1) && first-recording.StartOf(window) < tailSpan {
				first = recording.StartOf(window)
			}
			if !m.Attended().Has(window) {
				m.Run(first, last)
			}
		})
		r.saved = Meta{} // load takes a piece for whole unless the saved Meta lists it
	}
	r.crashed = false
	r.dropTails()
	return nil
}
