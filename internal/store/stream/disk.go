package stream

import (
	"time"

	"trunkline/internal/base/ordered"
	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

const (
	// format is the first byte of a frame. For each stream there follow its id, its first cursor, another cursor, and the bytes from there.
	format = 1
	// rewriteSlack is how far the log may grow beyond twice what the node holds.
	rewriteSlack = 1 << 20
	// saveAgain is the wait after a failure.
	saveAgain = time.Second
	// hungAfter is how long a write may take before others do without this disk.
	hungAfter = 2 * time.Second
)

type disk struct {
	unsaved ordered.Map[ID, *localCopy]
	size    int   // of the log, or zero if the next frame must replace it
	busy    bool  // until Saved
	failure error // of the last frame
	retryAt mono.Time
	writing []*localCopy // in the frame that is on its way
	awaited bool         // a writer waits for something unsaved
	due     bool         // a frame, though no stream has changed
	savedAt mono.Time
	// trims counts those that the log must forget. It has forgotten so many, and will have once the frame on its way is saved.
	trims, forgotten, forgetting uint64
}

func (d *disk) stale() bool { return d.trims > d.forgotten }

// Remembers reports whether the disk may still have records of a topic that have been trimmed.
func (n *Node) Remembers(name string) bool {
	t := n.topics[name]
	return t != nil && t.trim > n.disk.forgotten
}

func (d *disk) failing(now mono.Time) bool {
	return d.failure != nil || d.busy && now.Sub(d.savedAt) >= hungAfter
}

// Saved gives the outcome of Config.Save. After a failure the records are still served from memory.
func (n *Node) Saved(now mono.Time, err error) {
	d := &n.disk
	if d.failure != nil && err == nil {
		n.handOver = nil
	}
	d.busy, d.failure = false, err
	if d.failure != nil {
		d.size, d.retryAt, d.writing = 0, now.Add(saveAgain), nil
	} else {
		d.forgotten = d.forgetting
	}
	for _, r := range d.writing {
		waits := r.awaited > r.synced
		r.synced = r.saved
		if waits {
			n.confirm(r)
		}
	}
	d.writing = d.writing[:0]
}

// Saving reports whether something is on its way to a disk that works.
func (n *Node) Saving() bool {
	return n.disk.failure == nil && (n.disk.busy || n.disk.unsaved.Len() > 0)
}

// save replaces the log when the node is empty too, so that no trimmed record stays behind.
func (n *Node) save(now mono.Time) mono.Time {
	d := &n.disk
	if d.busy || d.unsaved.Len() == 0 && d.failure == nil && !d.due {
		return mono.Never
	}
	if now < d.retryAt {
		return d.retryAt
	}
	if due := d.savedAt.Add(n.config.SaveEvery); now < due && !d.awaited {
		return due
	}
	n.makeRoom(now)
	snapshot := d.stale() || d.size == 0 || d.size > 2*n.bytes+rewriteSlack || n.bytes == 0
	if snapshot {
		d.size, d.unsaved = 0, ordered.Map[ID, *localCopy]{}
		for e := n.changes.Back(); e != nil; e = e.Prev() {
			if r := copyIn(e); r.end > r.first || n.config.Scrub && r.first > 0 { // so that no old disk undoes the trim
				r.saved = 0
				d.unsaved.Set(r.id, r)
			}
		}
	}
	frame := pack.Writer{format}
	for _, r := range d.unsaved.Drain() {
		from := max(r.saved, r.first)
		frame = appendID(frame, r.id).Uint(uint64(r.first)).Uint(uint64(from)).Bytes(r.between(from, r.end))
		r.saved, d.writing = r.end, append(d.writing, r)
	}
	frame = withPartial(frame, !n.hasHistory)
	d.savedAt, d.awaited, d.forgetting, d.due = now, false, d.trims, false
	d.size, d.busy = d.size+len(frame), true
	n.config.Save(frame, snapshot)
	return mono.Never
}

// makeRoom discards a log that has trimmed records, since its replacement needs room beside it.
func (n *Node) makeRoom(now mono.Time) {
	d := &n.disk
	if d.failure == nil || !d.stale() || n.config.Discard == nil || len(n.heirs()) <= replicas/2 || !n.HandedOver(now) || !n.config.Discard(d.failure) {
		return
	}
	n.handOver, d.forgotten = nil, d.trims
	for _, r := range n.streams {
		r.synced = 0
	}
}

func (n *Node) restore(frame []byte) {
	fields := pack.NewReader(frame)
	if fields.Byte() != format {
		return
	}
	for len(fields.Rest()) > 1 {
		id, first, at, data := readID(&fields), Cursor(fields.Uint()), Cursor(fields.Uint()), fields.Bytes()
		if !fields.OK() {
			return
		}
		if r := n.localCopy(id, first); r != nil {
			n.Trim(id, first)
			n.insert(r, at, data)
		}
	}
	n.hasHistory = len(fields.Rest()) == 0
}
