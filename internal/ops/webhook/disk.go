package webhook

import (
	"encoding/json"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"trunkline/internal/store/disklog"
)

const (
	// logPath is where the book is kept, within a relay's data directory. Each frame is a savedFrame in JSON, and the first has the whole book.
	logPath = "webhooks/book.log"
	// saveWait is how long events wait for a disk. One that fails or hangs only leaves its relay's copy in memory.
	saveWait = patience / 4
	// rewriteSlack is how far the log may grow beyond twice its first frame.
	rewriteSlack = 1 << 20
)

type savedFrame struct {
	receipt
	votes
}

// disk is a relay's saved copy of the book.
type disk struct {
	mu      sync.Mutex
	log     *disklog.Log // nil if there is none
	has     edition
	votes   votes
	room    int // bytes that may be appended; with none, the next frame replaces all
	failing bool
}

// open gives an empty book what was saved. A log that is damaged or is a copy may be old, and counts as none.
func (d *disk) open(dir string, b *book, logger *slog.Logger) {
	d.votes.Blank = true
	log, contents, err := disklog.Open(filepath.Join(dir, logPath))
	if err != nil {
		logger.Error("webhook events cannot be saved on this relay", "error", err)
		return
	}
	d.log = log
	if contents.Corrupt || contents.Copied {
		return
	}
	for _, frame := range contents.Frames {
		var saved savedFrame
		if json.Unmarshal(frame, &saved) == nil {
			b.take(saved.Version, saved.Update)
			d.votes = saved.votes
		}
	}
	d.has = b.edition
}

func (d *disk) close() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.log != nil {
		_ = d.log.Close() // all in it has been synced
		d.log = nil
	}
}

// save returns when the book and the votes are on disk as they are now, or has had its time.
func (r *Reporter) save() {
	late := time.After(saveWait)
	for range 2 { // the first may have begun before the last change
		select {
		case <-r.fetches.DoChan("disk", func() (any, error) { r.write(); return nil, nil }):
		case <-late:
			return
		}
	}
}

func (r *Reporter) write() {
	d := &r.disk
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.log == nil {
		return
	}
	frame, whole, now, voted := r.unsaved()
	if frame == nil {
		return
	}
	err := d.log.Save(frame, whole)
	if err != nil && !d.failing {
		r.config.Log.Error("webhook events cannot be saved on this relay", "error", err)
	}
	switch d.failing = err != nil; {
	case d.failing:
		d.room = 0
	case whole:
		d.has, d.votes, d.room = now, voted, len(frame)+rewriteSlack
	default:
		d.has, d.votes, d.room = now, voted, d.room-len(frame)
	}
}

// unsaved returns the frame that the disk lacks, or nil. A book with nothing in it replaces all, so that no names stay behind.
func (r *Reporter) unsaved() (frame []byte, whole bool, now edition, voted votes) {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := r.book
	news := b.updateFor(r.disk.has)
	if news == nil && r.votes == r.disk.votes {
		return nil, false, b.edition, r.votes
	}
	if r.disk.room <= 0 || len(b.Meetings)+len(b.Queue) == 0 {
		news = &update{Whole: b}
	}
	frame, _ = json.Marshal(savedFrame{receipt{b.Version, news}, r.votes}) // it is plain data
	return frame, news != nil && news.Whole != nil, b.edition, r.votes
}
