package service

import (
	"slices"
	"time"

	"trunkline/internal/base/cluster"
)

// retire stops the recorder of a relay that is not chosen, and then drops its copy.
// One that is leaving keeps that, since its disk may be backed up while it is stopped.
func (j *job) retire(reach *reach) {
	if j.held.Load() == nil {
		return
	}
	own, chosen := j.status(), j.rank(j.Self) >= 0
	if !chosen && j.relieved(reach, own) {
		j.stopRecorder()
	}
	switch {
	case j.mayCloseGap(reach):
		j.droppingAt = time.Time{}
	case !j.live.Load() && j.recorder.saved() && j.bucketRelieves(reach, own):
		j.drop(false)
	case chosen || j.leaving.Load() || j.recorder.runs() || !j.recorder.saved() && (j.live.Load() || j.disk.Fit()) || j.vouchers(reach, own, time.Time{}) < 2:
		j.droppingAt = time.Time{}
	case j.droppingAt.IsZero():
		j.droppingAt = time.Now()
	case j.vouchers(reach, own, j.droppingAt) >= 2:
		j.drop(false)
	}
}

// relieved reports whether the chosen recorders can do without this one.
func (j *job) relieved(reach *reach, own status) bool {
	enough := len(j.chosen) >= 2 || len(j.chosen) == 1 && j.leaving.Load()
	fresh := func(r cluster.Relay) bool { // a path may be back before its media is
		return j.statusOf(r.ID).Running < overlap || !j.leaving.Load() && min(own.Running, time.Since(j.peers[r.ID].metAt)) < overlap
	}
	if all := j.sources(reach); slices.ContainsFunc(all, func(s source) bool { return j.rank(s.ID) >= 0 && s.Saves && s.catchesUp(all) }) {
		j.neededAt = time.Now()
	}
	counted := j.leaving.Load() || time.Since(j.neededAt) > steadily // by then the hosts' relays count its successor
	return enough && counted && !slices.ContainsFunc(j.chosen, fresh)
}

// bucketRelieves reports whether a listing has just shown all of the copy, in a bucket that every relay reads.
// Only a copy says that the webhook is yet to be told.
func (j *job) bucketRelieves(reach *reach, own status) bool {
	r := j.chores.receipt
	if !r.isFor(own.Meta) || r.unedited.Load() || j.behind() || len(j.otherBuckets(reach)) > 0 || !told(own.Meta, r.record.State) {
		return false
	}
	if time.Since(r.at) > overlap {
		j.chores.receipt = nil
	}
	return j.chores.receipt != nil
}

// vouchers counts the chosen relays that have said that they have all of this copy, when they were asked after a time.
func (j *job) vouchers(reach *reach, own status, after time.Time) (count int) {
	for _, relay := range j.holders(reach) {
		p := j.peers[relay.ID]
		if j.rank(relay.ID) >= 0 && p.askedAt.After(after) && p.has(j.Self, own) && p.Meta.End.Or(own.Meta.End).Time() == p.Meta.End.Time() {
			count++
		}
	}
	return count
}

func (j *job) handedOn() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.held.Load() == nil || j.hidden && !j.Moderation.Deleted(j.info.Meeting, j.info.ID) ||
		(j.recorder.saved() || !j.recorder.runs() && !j.disk.Fit()) && len(j.chosen) > 0 && j.vouchers(j.reach.Load(), j.status(), time.Time{}) >= min(2, len(j.chosen))
}

// drop removes the copy. If the recording is gone, it also removes what this relay may have put into the bucket.
func (j *job) drop(gone bool) {
	held := j.held.Load()
	if held == nil {
		return
	}
	for _, l := range j.chores.lanes() {
		l.stop()
	}
	if j.chores.busy() {
		return
	}
	j.held.Store(nil)
	j.dropped, j.droppedAt, j.droppingAt, j.changedAt = held.Meta(), time.Now(), time.Time{}, time.Now()
	j.chores = chores{repairs: lane{busy: true}}
	if gone {
		j.Moderation.NoteExpiry(j.info.Meeting, j.info.ID)
	} else if j.live.Load() {
		j.Moderation.NoteDropped(j.info, j.dropped.Since)
	}
	j.running.Go(func() {
		if err := held.Remove(); err != nil {
			j.Log.Error("a recording cannot be removed from the disk, which is tried again at the next start", "recording", j.info.ID, "error", err)
		}
		j.mu.Lock()
		j.chores.repairs.busy = false
		j.mu.Unlock()
		if gone && j.Bucket != nil {
			j.purgeUploads(j.info)
		}
	})
}
