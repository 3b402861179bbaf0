package ledger

import (
	"slices"
	"time"

	"trunkline/internal/base/pack"
	"trunkline/internal/config/cluster"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

const (
	// saveRetry is the wait after a commit has failed.
	saveRetry = 500 * time.Millisecond
	// rewriteSlack is how far the log may grow beyond twice its last snapshot.
	rewriteSlack = 1 << 20
	// maxOwed bounds the receipts that wait for a failing disk. Their issuers ask again.
	maxOwed = 4096
)

// receipt is a promise to tell an issuer that its ruling is on disk.
type receipt struct {
	to   cluster.RelayID
	hash uint64
}

type disk struct {
	unsaved      pack.Writer
	owed, saving []receipt
	busy         bool
	room         int // bytes that may be appended; with none, the next commit is a snapshot
	retryAt      mono.Time
}

func (d *disk) owe(r receipt) {
	if len(d.owed) < maxOwed && !slices.Contains(d.owed, r) && !slices.Contains(d.saving, r) {
		d.owed = append(d.owed, r)
	}
}

func (n *Node) commit(now mono.Time) mono.Time {
	d := &n.disk
	switch {
	case d.busy || len(d.unsaved)+len(d.owed) == 0:
		return mono.Never
	case now < d.retryAt:
		return d.retryAt
	}
	commit := quorum.Commit{Data: d.unsaved, Snapshot: d.room <= 0}
	d.saving, d.owed, d.unsaved, d.room = d.owed, nil, nil, d.room-len(d.unsaved)
	if commit.Snapshot {
		commit.Data = nil
		for _, l := range n.book.lines {
			commit.Data = l.append(commit.Data)
		}
		d.room = len(commit.Data) + rewriteSlack
	} else if len(commit.Data) == 0 {
		n.Saved(now, nil)
		return mono.Never
	}
	d.busy = true
	n.config.Save(commit)
	return mono.Never
}

// Saved reports on the commit that Config.Save was given.
func (n *Node) Saved(now mono.Time, err error) {
	d := &n.disk
	receipts := d.saving
	d.busy, d.saving = false, nil
	if err != nil {
		d.room, d.retryAt = 0, now.Add(saveRetry)
		for _, r := range append(receipts, receipt{to: n.config.Self}) { // the last has the snapshot tried again
			d.owe(r)
		}
		return
	}
	for _, r := range receipts {
		if r.to == n.config.Self {
			n.onHave(r.to, r.hash)
		} else {
			n.config.Send(r.to, pack.Writer{kindHave}.Uint64(r.hash))
		}
	}
}
