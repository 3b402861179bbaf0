package sim

import (
	"errors"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/store/consensus"
	"trunkline/internal/store/quorum"
	"trunkline/internal/sys/mono"
)

// A commit reaches the disk in leastSync and up to syncSpread more.
const (
	leastSync  = time.Millisecond
	syncSpread = 15 * time.Millisecond
)

var (
	errRefused = errors.New("connection refused")
	errReset   = errors.New("connection reset")
	errClosed  = errors.New("the relay closed the connection")
)

// host is a relay's machine: its disk, and the process if one runs.
type host struct {
	*world
	cluster.Relay
	index        int
	disk         [][]byte // commits, oldest first
	webhookDisk  webhookDisk
	activityDisk activityDisk
	membersDisk  []byte
	admission    consensus.Snapshot // that its sponsor gave it
	joining      bool
	process      *process
	trunkBytes   int64
	cpu          cpu
	drainedAt    mono.Time
}

func (h *host) running() bool { return h.process != nil && h.process.pauses == 0 }

func (h *host) start() {
	switch {
	case h.process != nil || h.joining:
	case h.member().Listed:
		h.launch()
	default:
		h.joining = true
		h.join()
	}
}

func (h *host) launch() {
	h.process = newProcess(h)
	h.watch.networkChanged()
}

// kill ends the process. A commit that was under way may or may not be on the disk.
func (h *host) kill() {
	p := h.process
	if p == nil {
		return
	}
	if p.saving != nil && h.random.IntN(2) == 0 {
		h.write(p.saving)
	}
	for _, c := range p.conns {
		c.client.Close(h.now, errReset)
	}
	if p.drainingSince != 0 {
		h.drainedAt = h.now
	}
	h.process, h.cpu.freeAt = nil, 0
	if h.application != nil {
		h.application.died(p)
	}
	h.watch.died(h)
	h.watch.networkChanged()
}

func (h *host) write(commit *quorum.Commit) {
	if commit.Snapshot {
		h.disk = nil
	}
	h.disk = append(slices.Clip(h.disk), commit.Data)
}

// save starts a commit. The disk finishes it even while the process is paused.
func (p *process) save(commit quorum.Commit) {
	h := p.host
	p.saving = &commit
	h.after(leastSync+h.within(syncSpread), func() {
		if h.process == p {
			h.write(&commit)
			p.saving = nil
			p.sessions.Saved(nil)
		}
	})
}
