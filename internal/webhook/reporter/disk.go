package reporter

import (
	"encoding/json"
	"fmt"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/mono"
)

const (
	// saveWait is how long an answer waits for the disk.
	saveWait = patience / 4
	// rewriteSlack is how far the log may grow beyond twice its first frame.
	rewriteSlack = 1 << 20
)

// savedFrame is one frame of the outbox's log, in JSON. The first has the whole outbox.
type savedFrame struct {
	receipt
	votes
	Strays []*stray `json:"strays,omitempty"` // with the whole outbox
}

// disk is what a relay knows of its saved copy of the outbox.
type disk struct {
	has    edition // once the write that is under way has ended
	votes  votes
	room   int // bytes that may be appended; with none, the next frame replaces all
	busy   bool
	busyAt mono.Time
	failed bool
	saved  uint64 // the version in the last write that has succeeded
	saving uint64 // and in the one that is under way
	// asked counts the calls of save. The write that is under way covers those up to writing, and the disk those up to done.
	asked, writing, done uint64
}

func (d *disk) failing(now mono.Time) bool { return d.failed || d.busy && now.Sub(d.busyAt) > patience }

// rewrite has the next write replace all.
func (d *disk) rewrite() { d.has, d.votes, d.room = edition{}, votes{}, 0 }

func (d *disk) lacks(b *outbox, v votes) bool { return d.has != b.edition || d.votes != v }

// holding is the outbox that a relay has: on its disk, or only in memory if that fails or hangs.
type holding struct {
	version uint64
	unsaved bool
}

func holdingOf(inMemory, saved uint64, failing bool) holding {
	if failing {
		return holding{inMemory, true}
	}
	return holding{min(inMemory, saved), false}
}

// holders are the relays that have a version or a later one, and those of them that have saved it.
func (n *Node) holders(holdings map[cluster.RelayID]holding, version uint64) (have, saved []cluster.Relay) {
	return n.those(func(id cluster.RelayID) bool { return holdings[id].version >= version }),
		n.those(func(id cluster.RelayID) bool { return holdings[id].version >= version && !holdings[id].unsaved })
}

func (n *Node) restore(frames [][]byte) {
	n.outbox = &outbox{edition: edition{Last: fmt.Sprintf("%016x", n.config.Random.Uint64())}, Meetings: map[string]*meeting{}}
	n.votes.Blank = true
	for _, frame := range frames {
		var saved savedFrame
		if json.Unmarshal(frame, &saved) == nil {
			n.outbox.take(saved.Version, saved.Update)
			n.votes, n.strays = saved.votes, append(n.strays, saved.Strays...)
		}
	}
	n.disk.has, n.disk.votes, n.disk.saved = n.outbox.edition, n.votes, n.outbox.Version
	n.votes.Blank = n.votes.Blank || n.config.OutboxMayBeOld
}

// save goes on when the outbox and the votes are on disk as they are now, or the disk has had its time.
func (n *Node) save(now mono.Time, then func(mono.Time)) {
	n.disk.asked++
	asked := n.disk.asked
	n.write(now)
	n.waits = append(n.waits, wait{func() bool { return n.disk.done >= asked }, now.Add(saveWait), then})
}

// write saves what the disk lacks. An outbox with nothing in it replaces all, so that no names stay behind.
func (n *Node) write(now mono.Time) {
	d, b := &n.disk, n.outbox
	if d.busy || d.done == d.asked {
		return
	}
	news := b.updateFor(d.has)
	if news == nil && n.votes == d.votes {
		d.done = d.asked
		return
	}
	if d.room <= 0 || b.empty() {
		news = &update{Whole: b}
	}
	saved, whole := savedFrame{receipt: receipt{b.Version, news}, votes: n.votes}, news != nil && news.Whole != nil
	if whole {
		saved.Strays = n.strays
	}
	frame, _ := json.Marshal(saved) // it is plain data
	d.has, d.votes, d.room, d.busy, d.writing = b.edition, n.votes, d.room-len(frame), true, d.asked
	d.busyAt, d.saving = now, b.Version
	if whole {
		d.room = len(frame) + rewriteSlack
	}
	n.config.SaveOutbox(frame, whole)
}

// OutboxSaved gives the outcome of Config.SaveOutbox.
func (n *Node) OutboxSaved(err error) {
	d := &n.disk
	d.busy, d.done, d.failed = false, d.writing, err != nil
	if d.failed {
		d.rewrite()
	} else {
		d.saved = d.saving
	}
}
