package cascade

import (
	"time"

	"trunkline/internal/base/ordered"
	"trunkline/internal/base/tagged"
	"trunkline/internal/sys/mono"
)

// A cluster of one relay has no other to keep its pins, so it lodges them with its disk.

// saveRetry is the wait after the disk has failed.
const saveRetry = 500 * time.Millisecond

// savedPin is the tag of each pin on disk. Its fields are those of a lodging.
const savedPin = 1

type pinDisk struct {
	pins ordered.Map[string, choice] // that it is to have, by meeting
	// These count the changes to pins.
	wanted, saving, saved int
	retryAt               mono.Time
}

// alone reports whether the cluster has no other relay.
func (n *Node) alone() bool { return n.Mesh.Sole() && n.Mesh.Listed() == 1<<n.Mesh.Self().Region }

// RestorePins takes what SavePins was last given before this start. Each pin waits for its source as long as that would stay listed.
func (n *Node) RestorePins(now mono.Time, saved []byte) {
	if len(saved) > 0 {
		n.disk.wanted++
	}
	if all, whole := tagged.Parse(saved); whole && n.alone() {
		for pin := range all.Messages(savedPin) {
			n.keepPin(now, &pin)
		}
	}
}

// endPinIfUnclaimed is called when the entry that a restored pin came with expires.
func (n *Node) endPinIfUnclaimed(now mono.Time, m *meeting, restored choice) {
	if n.alone() && m.pin == restored && restored.source != 0 && m.entries.Get(entryKey{id: uint32(restored.source)}) == nil {
		n.endPin(now, m, restored.source)
	}
}

// filePin notes what the disk is to have of a meeting.
func (n *Node) filePin(meeting string, pin choice) {
	if pin.source == 0 || !n.alone() {
		pin = choice{}
	}
	if n.disk.pins.Get(meeting) == pin {
		return
	}
	n.disk.wanted++
	if pin.source == 0 {
		n.disk.pins.Delete(meeting)
	} else {
		n.disk.pins.Set(meeting, pin)
	}
}

func (n *Node) savePins(now mono.Time) {
	d := &n.disk
	if d.saved == d.wanted || d.saving != d.saved || now < d.retryAt {
		return
	}
	var all tagged.Writer
	for meeting, pin := range d.pins.All() {
		all = all.Item(savedPin, appendLodging(nil, meeting, pin))
	}
	d.saving = d.wanted
	n.SavePins(all)
}

// PinsSaved gives the outcome of SavePins.
func (n *Node) PinsSaved(now mono.Time, err error) {
	if d := &n.disk; err != nil {
		d.saving, d.retryAt = d.saved, now.Add(saveRetry)
	} else {
		d.saved = d.saving
	}
}
