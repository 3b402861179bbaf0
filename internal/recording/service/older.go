package service

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/sys/durable"
)

// A holder of an older release reports no thin recording. But it asks after each copy that it knew of, so a relay that has
// lost its disk learns of them, and watches over them in that holder's place.

// olderAskWithin is how long such a holder takes to ask.
const olderAskWithin = rarely + 2*patience

// newDiskFile stays in the data directory until that is over, so that a restart does not end it.
const newDiskFile = "new-disk"

func isStillNew(dir string, empty bool) bool {
	path := filepath.Join(dir, newDiskFile)
	if empty {
		_ = durable.Replace(path, nil) // the status tells of a disk that fails
	}
	_, unmarked := os.Stat(path)
	return empty || unmarked == nil
}

func (s *Service) unmarkNewDisk() {
	watches := func(j *job) bool {
		j.mu.Lock()
		defer j.mu.Unlock()
		return j.watches
	}
	for s.NewDisk && sleep(s.stopping, olderAskWithin) {
		if !s.awaitsOlderHolders() && !slices.ContainsFunc(s.allJobs(), watches) {
			_ = os.Remove(filepath.Join(s.Dir, newDiskFile)) // or the next start waits again
			return
		}
	}
}

func (o outlets) older() bool { return o.Bucket == "" }

func (s *Service) awaitsOlderHolders() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.NewDisk && slices.ContainsFunc(s.reach.Load().relays, func(relay cluster.Relay) bool {
		return s.outlets[relay.ID].older() && time.Since(s.metAt[relay.ID]) < olderAskWithin
	})
}

// mayHaveHeld reports whether a question may be about a copy that this relay has lost.
func (s *Service) mayHaveHeld(from cluster.RelayID, q question) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.NewDisk && q.Holds && q.older() && time.Since(s.metAt[from]) < olderAskWithin
}

func (j *job) watch(holder cluster.RelayID) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.watches, j.peer(holder).suspected = true, true
}

// endWatch waits for enough copies, or for none: the holders drop theirs once the bucket has it.
func (j *job) endWatch(reach *reach) {
	if j.watches && j.heardAll(reach) && (!j.thin(reach) || len(j.holders(reach)) == 0) {
		j.watches = false
	}
}
