package quorum

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

const (
	// commitInterval gathers a burst of writes into few fsyncs. The first goes at once.
	commitInterval = 8 * time.Millisecond
	// A slow commit shows a busy disk or machine. The next waits for slowFactor times as long, up to slowInterval.
	slowFactor   = 3
	slowInterval = 40 * time.Millisecond
	// brokenInterval is how often a disk that has failed is tried again.
	brokenInterval = 500 * time.Millisecond
	// maxHeld bounds the answers to one peer that wait for a hung disk. Their requests will be repeated.
	maxHeld = 4096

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
	dirty                []*replica
	blocks               []*block // likewise
	lastCopies           []*lastCopy
	data                 pack.Writer // of the last commit but a snapshot, for its room
	started, saved       uint64
	saving, failed       bool
	startedAt, notBefore mono.Time

	appendable, compact, tick bool // the log can be added to; a snapshot is due; a commit is due
	size, sizeAtSweep         int
}

// mark has a record saved by the next commit, unless it is in doubt.
func (d *disk) mark(rep *replica) {
	if !rep.dirty && rep.doubt == nil {
		rep.dirty = true
		d.dirty = append(d.dirty, rep)
	}
}

// covering returns the commit after which all that is now in memory is on disk.
func (d *disk) covering() uint64 {
	if len(d.dirty)+len(d.blocks)+len(d.lastCopies) > 0 || !d.appendable {
		return d.started + 1
	}
	return d.started
}

func (d *disk) clean() bool { return d.saved >= d.covering() }

func (d *disk) failing(now mono.Time) bool {
	return d.failed || d.saving && now.Sub(d.startedAt) > Timeout
}

// whenSaved sends an answer once all that it may reflect is on disk.
func (d *disk) whenSaved(to *peer, answer *message) {
	if d.clean() {
		to.outbox.add(answer)
	} else if held := &to.held[d.covering()%2]; len(held.ends) < maxHeld {
		held.add(answer)
	}
}

// tidy decides on compaction, at a sweep so that relays do not all compact in the same burst.
// Once records are past keeping the age is saved, so that they are after a restart too.
func (d *disk) tidy(liveSize, notesSize int, aged bool) {
	growth := busyGrowth
	if d.size == d.sizeAtSweep {
		growth = 2
	}
	d.compact = d.compact || d.size > growth*liveSize+2*notesSize+compactSlack || aged && liveSize == 0
	d.tick, d.sizeAtSweep = aged, d.size
}

// commit starts a commit if one is due, and returns when to call it again.
func (a *acceptor) commit(now mono.Time) mono.Time {
	d := &a.disk
	if d.saving || d.clean() && !d.compact && !d.tick {
		return mono.Never
	}
	if now < d.notBefore {
		return d.notBefore
	}
	commit := Commit{Snapshot: d.compact || !d.appendable}
	replicas := d.dirty
	if commit.Snapshot {
		replicas, d.size = slices.DeleteFunc(slices.Collect(a.replica.all()), func(rep *replica) bool { return rep.doubt != nil }), 0
		if a.partial {
			replicas = append(replicas, &replica{record: record{key: partialKey, cell: a.noteCell()}})
		}
	}
	data := d.data[:0]
	if commit.Snapshot {
		data = nil
	}
	commit.Data = slices.Grow(data, sizeOf(replicas)).Uint(uint64(a.age(now)))
	for _, rep := range replicas {
		commit.Data, rep.dirty = rep.append(commit.Data), false
	}
	for _, note := range a.notes(now, commit.Snapshot) {
		commit.Data = note.append(commit.Data)
	}
	if !commit.Snapshot {
		d.data = commit.Data
	}
	d.size += len(commit.Data)
	d.started++
	clear(d.dirty)
	d.dirty, d.saving, d.appendable, d.compact, d.tick = d.dirty[:0], true, true, false, false
	d.blocks, d.lastCopies, d.startedAt, d.notBefore = nil, nil, now, now.Add(commitInterval)
	a.config.Save(commit)
	return mono.Never
}

func sizeOf(replicas []*replica) int {
	size := binary.MaxVarintLen64
	for _, rep := range replicas {
		size += rep.size()
	}
	return size
}

// Saved reports how the commit that was started last has gone. After a failure nothing is
// acknowledged here until a whole snapshot has been saved.
func (a *acceptor) Saved(now mono.Time, err error) {
	d := &a.disk
	d.saving, d.failed = false, err != nil
	if err != nil {
		d.appendable, d.notBefore = false, now.Add(brokenInterval)
	} else {
		d.saved = d.started
		d.notBefore = max(d.notBefore, d.startedAt.Add(min(slowFactor*now.Sub(d.startedAt), slowInterval)))
	}
	for _, p := range a.peers.all {
		if held := &p.held[d.started%2]; err != nil {
			held.reset()
		} else {
			p.outbox.take(held)
		}
	}
}

func (a *acceptor) load(now mono.Time, saved [][]byte) error {
	for i, data := range saved {
		if err := a.loadCommit(now, data); err != nil {
			return fmt.Errorf("commit %d: %w", i+1, err)
		}
	}
	a.partial = len(saved) == 0 || a.replica.get(partialKey) != nil
	a.replica.remove(partialKey)
	a.forget(now)
	for rep := range a.replica.all() {
		a.loaded[rep.cell], rep.doubt = true, nil // only what was sure was saved
	}
	return nil
}

func (a *acceptor) loadCommit(now mono.Time, data []byte) (err error) {
	r := pack.NewReader(data)
	saved := age(r.UintUpTo(maxAge))
	horizon := saved
	a.ageZero = min(a.ageZero, now.Add(-saved.duration()))
	for err == nil && r.More() {
		switch rec := readRecord(&r); {
		case r.Err() != nil || !rec.cell.has(a.config.Self):
		case rec.entry.isNote():
			horizon, err = a.loadNote(&rec, horizon)
		default:
			a.store(now, &rec)
		}
	}
	a.horizon = max(a.horizon, horizon)
	return cmp.Or(r.Err(), err)
}
