package quorum

import (
	"fmt"
	"slices"
	"time"

	"trunkline/internal/mono"
	"trunkline/internal/pack"
)

const (
	// commitInterval gathers a burst of writes into few fsyncs. The first goes at once.
	commitInterval = 5 * time.Millisecond
	// brokenInterval is how often a disk that has failed is tried again.
	brokenInterval = 500 * time.Millisecond
	// maxHeld bounds the answers that wait for a hung disk. Their requests will be repeated.
	maxHeld = 1 << 14

	// recordOverhead is about what a record takes beside its value.
	recordOverhead = 64
	// A log in use is compacted at busyGrowth times the size of its records, and an idle one at twice.
	busyGrowth = 16
	// compactSlack keeps a small log from being compacted at every sweep.
	compactSlack = 16 << 10
)

// Commit is one write to the disk, which is done when it is synced.
type Commit struct {
	Data     []byte // the relay's age, then records
	Snapshot bool   // it replaces all earlier commits; so does the first, and any after a failure
}

// disk tracks what is saved. Commits are numbered from 1.
type disk struct {
	dirty          []*replica
	started, saved uint64
	saving         bool
	notBefore      mono.Time
	held           []heldAnswer

	appendable, compact, tick bool // the log can be added to; a snapshot is due; a commit is due
	size, sizeAtSweep         int
}

type heldAnswer struct {
	to     *peer
	commit uint64
	data   []byte
}

// covering returns the commit after which all that is now in memory is on disk.
func (d *disk) covering() uint64 {
	if len(d.dirty) > 0 || !d.appendable {
		return d.started + 1
	}
	return d.started
}

func (d *disk) clean() bool { return d.saved >= d.covering() }

// whenSaved sends an answer once all that it may reflect is on disk.
func (d *disk) whenSaved(to *peer, answer *message) {
	switch {
	case d.clean():
		to.outbox.add(answer)
	case len(d.held) < maxHeld:
		d.held = append(d.held, heldAnswer{to, d.covering(), answer.append(make([]byte, 0, 32))})
	}
}

// tidy decides on compaction, at a sweep so that relays do not all compact in the same burst.
// After records are forgotten the age is saved, so that a restart forgets them again.
func (d *disk) tidy(liveSize int, forgot bool) {
	growth := busyGrowth
	if d.size == d.sizeAtSweep {
		growth = 2
	}
	d.compact = d.size > growth*liveSize+compactSlack || forgot && liveSize == 0
	d.tick, d.sizeAtSweep = forgot, d.size
}

// commit starts a commit if one is due, and returns when to call it again.
func (n *Node) commit(now mono.Time) mono.Time {
	d := &n.disk
	if d.saving || d.clean() && !d.compact && !d.tick {
		return mono.Never
	}
	if now < d.notBefore {
		return d.notBefore
	}
	commit := Commit{Snapshot: d.compact || !d.appendable}
	replicas := d.dirty
	if commit.Snapshot {
		replicas, d.size = slices.Collect(n.replica.all()), 0
	}
	commit.Data = make(pack.Writer, 0, 2*recordOverhead*(len(replicas)+1)).Uint(uint64(n.age(now)))
	for _, rep := range replicas {
		commit.Data, rep.dirty = rep.append(commit.Data), false
	}
	d.size += len(commit.Data)
	d.started++
	d.dirty, d.saving, d.appendable, d.compact, d.tick = nil, true, true, false, false
	d.notBefore = now.Add(commitInterval)
	n.config.Save(commit)
	return mono.Never
}

// Saved reports how the commit that was started last has gone. After a failure nothing is
// acknowledged here until a whole snapshot has been saved.
func (n *Node) Saved(now mono.Time, err error) {
	d := &n.disk
	d.saving = false
	if err != nil {
		d.appendable, d.held, d.notBefore = false, nil, now.Add(brokenInterval)
		return
	}
	d.saved = d.started
	for len(d.held) > 0 && d.held[0].commit <= d.saved {
		d.held[0].to.outbox.addEncoded(d.held[0].data)
		d.held = d.held[1:]
	}
	if len(d.held) == 0 {
		d.held = nil
	}
}

func (n *Node) load(now mono.Time, saved [][]byte) error {
	for i, data := range saved {
		r := pack.NewReader(data)
		n.ageZero = min(n.ageZero, now.Add(-age(r.UintUpTo(maxAge)).duration()))
		for r.More() {
			if rec := readRecord(&r); r.Err() == nil && rec.cell.has(n.config.Self) {
				n.store(now, &rec)
			}
		}
		if r.Err() != nil {
			return fmt.Errorf("commit %d: %w", i+1, r.Err())
		}
	}
	n.forget(now)
	return nil
}
