package consensus

import (
	"fmt"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/sys/mono"
)

const (
	// format is a frame's first byte. A replica follows, and whether it is whole. Earlier releases ignore that.
	format = 1
	// saveAgain is how often a disk that has failed is tried again.
	saveAgain = time.Second
	// maxWaiting bounds what waits for a disk that hangs.
	maxWaiting = 512
)

type disk struct {
	dirty, saving bool
	whole         bool // this relay has recovered on it, and kept it since
	notBefore     mono.Time
	waiting       []func(mono.Time)
	covered       int // how many of those the save that is under way lets go
}

func (n *Node) load(frame []byte) error {
	if len(frame) == 0 {
		return nil
	}
	if frame[0] != format {
		return fmt.Errorf("it is of format %d, and this release reads %d", frame[0], format)
	}
	r := pack.NewReader(frame[1:])
	n.log = readReplica(&r)
	n.disk.whole = r.More() && r.Bool() && n.config.Kept
	if !r.OK() {
		return errMalformed
	}
	return nil
}

// whenSaved runs a task once all that is now in memory is on disk. It reports false if too many wait.
func (n *Node) whenSaved(now mono.Time, task func(mono.Time)) bool {
	switch d := &n.disk; {
	case !d.dirty && !d.saving:
		task(now)
	case len(d.waiting) >= maxWaiting:
		return false
	default:
		d.waiting = append(d.waiting, task)
		if !d.dirty { // no other save may follow
			d.covered = len(d.waiting)
		}
	}
	return true
}

func (n *Node) save(now mono.Time) mono.Time {
	d := &n.disk
	if !d.dirty || d.saving {
		return mono.Never
	}
	if now < d.notBefore {
		return d.notBefore
	}
	d.dirty, d.saving, d.covered = false, true, len(d.waiting)
	n.config.Save(n.log.append(pack.Writer{format}).Bool(d.whole))
	return mono.Never
}

// Saved takes the outcome of the last Config.Save.
func (n *Node) Saved(now mono.Time, err error) {
	d := &n.disk
	d.saving = false
	if err != nil {
		d.dirty, d.notBefore = true, now.Add(saveAgain)
		return
	}
	due := d.waiting[:d.covered]
	d.waiting = d.waiting[d.covered:]
	for _, task := range due {
		task(now)
	}
}
