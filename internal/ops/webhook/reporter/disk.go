package reporter

import (
	"encoding/json"
	"fmt"

	"trunkline/internal/sys/mono"
)

const (
	// saveWait is how long events wait for a disk. One that fails or hangs only leaves its relay's copy in memory.
	saveWait = patience / 4
	// rewriteSlack is how far the log may grow beyond twice its first frame.
	rewriteSlack = 1 << 20
)

// savedFrame is one frame of the outbox's log, in JSON. The first has the whole outbox.
type savedFrame struct {
	receipt
	votes
}

// disk is what a relay knows of its saved copy of the outbox.
type disk struct {
	has   edition // once the write that is under way has ended
	votes votes
	room  int // bytes that may be appended; with none, the next frame replaces all
	busy  bool
	saved uint64 // the version in the last write that has ended
	// asked counts the calls of save. The write that is under way covers those up to writing, and the disk those up to done.
	asked, writing, done uint64
}

func (n *Node) restore(frames [][]byte) {
	n.outbox = &outbox{edition: edition{Last: fmt.Sprintf("%016x", n.config.Random.Uint64())}, Meetings: map[string]*meeting{}}
	n.votes.Blank = true
	for _, frame := range frames {
		var saved savedFrame
		if json.Unmarshal(frame, &saved) == nil {
			n.outbox.take(saved.Version, saved.Update)
			n.votes = saved.votes
		}
	}
	n.disk.has, n.disk.votes = n.outbox.edition, n.votes
}

// save goes on when the outbox and the votes are on disk as they are now, or the disk has had its time.
func (n *Node) save(now mono.Time, then func(mono.Time)) {
	n.disk.asked++
	asked := n.disk.asked
	n.write()
	n.waits = append(n.waits, wait{func() bool { return n.disk.done >= asked }, now.Add(saveWait), then})
}

// write saves what the disk lacks. An outbox with nothing in it replaces all, so that no names stay behind.
func (n *Node) write() {
	d, b := &n.disk, n.outbox
	if d.busy {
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
	frame, _ := json.Marshal(savedFrame{receipt{b.Version, news}, n.votes}) // it is plain data
	whole := news != nil && news.Whole != nil
	d.has, d.votes, d.room, d.busy, d.writing = b.edition, n.votes, d.room-len(frame), true, d.asked
	if whole {
		d.room = len(frame) + rewriteSlack
	}
	n.config.SaveOutbox(frame, whole)
}

// OutboxSaved gives the outcome of Config.SaveOutbox.
func (n *Node) OutboxSaved(err error) {
	d := &n.disk
	d.busy, d.done, d.saved = false, d.writing, d.has.Version
	if err != nil {
		d.has, d.votes, d.room = edition{}, votes{}, 0
	}
	if d.asked > d.done {
		n.write()
	}
}
