package service

import (
	"maps"
	"slices"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
)

// unattended gives the gaps in which the recorders were down together, as in a power cut of the cluster. It takes the word of
// every relay that is known to have held a copy, and needs as many copies that are older than the gap as there were recorders.
// The ledger must know of no piece in it.
func (j *job) unattended(reach *reach, all []source, due recording.Windows) (gaps recording.Windows) {
	if j.awaitsHolder(reach) {
		return nil
	}
	joint, live := jointAccount(all), j.info
	live.State = recording.Live
	usual := len(recording.Choose(reach.layout, live, strangersOf(reach.layout.Relays())))
	for _, gap := range joint.Lacking() {
		before := max(j.info.Started.Add(recording.StartOf(max(1, gap[0]-1))).UnixMilli(), j.firstCopiesBy(reach))
		witnesses, recorders := 0, 1
		for _, s := range all {
			if s.Unfit || max(s.Meta.Since, s.Meta.Restored) > before {
				continue
			}
			others := slices.DeleteFunc(slices.Collect(maps.Values(s.Meta.Others)), func(since int64) bool { return since > before })
			witnesses, recorders = witnesses+1, max(recorders, 1+len(others))
		}
		if witnesses >= usual || witnesses >= recorders && j.allPresent(reach) {
			gaps = append(gaps, gap)
		}
	}
	gaps = gaps.Within(due)
	if gaps == nil {
		return nil
	}
	var found recording.Windows
	for _, s := range all {
		if j.firstCopiesBy(reach) != 0 { // no disk is lost, so a piece that has been handed on may be the one that was noted
			found = found.With(s.Meta.Pieces)
		}
	}
	takenUp := j.Moderation.TakenUp(j.info, found)
	for _, gap := range joint.Lacking() {
		if whole := (recording.Windows{gap}); whole.Within(takenUp) != nil {
			gaps = gaps.Without(whole)
		}
	}
	for _, s := range all {
		gaps = gaps.Without(s.Meta.Doubted)
	}
	return gaps.Without(joint.Lost)
}

// firstCopiesBy is when the first copies had been begun, or zero unless every relay's disk shows that there were none before.
// A start can be committed late, so these are as good witnesses as there are.
func (j *job) firstCopiesBy(reach *reach) int64 {
	renewed := func(relay cluster.Relay) bool { return !j.onDiskOf(relay.ID, j.info).Has(0) }
	if !j.allPresent(reach) || slices.ContainsFunc(reach.relays, renewed) {
		return 0
	}
	return j.Moderation.NotedAt(j.info).Add(startWithin).UnixMilli()
}

// closesGap reports whether this recorder has yet to close a gap from before it began. That needs every copy that there is now.
func (j *job) closesGap(reach *reach) bool {
	return j.recorder.runs() && j.reopened && j.rank(j.Self) >= 0 && j.unattended(reach, j.sources(reach), recording.Before(recording.StartOf(j.recorder.first))) != nil
}

// awaitsHolder reports whether a member that is known to have a copy has not answered.
func (j *job) awaitsHolder(reach *reach) bool {
	for id, p := range j.peers {
		if relay, listed := reach.layout.Find(id); listed && relay.Stage < cluster.Left && (p.holds() || p.suspected) && !p.answers() {
			return true
		}
	}
	return false
}

// allPresent reports whether no relay that may have more is away or unheard.
func (j *job) allPresent(reach *reach) bool {
	return reach.missing() == 0 && j.heardAll(reach) && !j.awaitsHolder(reach)
}

// mayCloseGap reports whether this copy may yet be needed to show that a gap was unattended.
// A live recording keeps none for a relay that is away.
func (j *job) mayCloseGap(reach *reach) bool {
	all, r := j.sources(reach), j.chores.receipt
	for i := range all {
		all[i].Unfit = false // it is a witness again when its relay is well
	}
	joint := jointAccount(all)
	open := joint.Lacking().Without(joint.Lost) != nil && (r == nil || r.record.State != recording.Ready)
	return open && (!j.live.Load() && !j.allPresent(reach) || j.unattended(reach, all, joint.Extent()) != nil)
}

// awaitsLarger reports whether a member is away that has much more than any of the copies in reach.
func awaitsLarger(reach *reach, all []source) bool {
	var most, awaited int64
	for _, s := range all {
		most = max(most, s.Meta.MostBytes())
		for id, bytes := range s.Meta.Ahead {
			if relay, listed := reach.layout.Find(id); listed && relay.Stage < cluster.Left && !includes(all, id) {
				awaited = max(awaited, bytes)
			}
		}
	}
	return awaited > most
}
