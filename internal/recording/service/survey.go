package service

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
)

// survey asks some relays for their copies, of one recording or all of a meeting. It gives those of each, the best first,
// and names whatever else may have some.
func (s *Service) survey(ctx context.Context, reach *reach, relays []cluster.Relay, info recording.Info) (copies map[string][]source, unheard []string) {
	copies = map[string][]source{}
	heard := map[cluster.RelayID]bool{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for _, relay := range relays {
		all.Go(func() {
			asking, cancel := s.whileInReach(ctx, relay.ID)
			defer cancel()
			statuses, err := s.ask(asking, relay.ID, question{Info: info})
			mu.Lock()
			defer mu.Unlock()
			heard[relay.ID] = err == nil
			for _, status := range statuses {
				if status.holds() {
					copies[status.Meta.ID] = append(copies[status.Meta.ID], source{relay, status})
				}
			}
		})
	}
	all.Wait()
	for _, relay := range reach.layout.Relays() {
		if !heard[relay.ID] && relay.Stage < cluster.Left {
			unheard = append(unheard, relay.Name)
		}
	}
	if slices.ContainsFunc(s.otherBuckets(reach), func(name string) bool { return name != noBucket }) {
		unheard = append(unheard, recording.TheBucket)
	}
	abroad := func(s source) bool { return reach.layout.Regions[s.Region].Name != s.Meta.Region }
	for _, holders := range copies {
		extent := s.extentOf(holders)
		lack := func(s source) int { return extent.Without(s.Meta.Covers).Count() }
		short := map[cluster.RelayID]bool{}
		for _, holder := range holders {
			short[holder.ID] = holder.outweighedBy(holders)
		}
		slices.SortFunc(holders, func(a, b source) int {
			return cmp.Or(cmp.Compare(lack(a), lack(b)), last(short[a.ID], short[b.ID]), last(!a.Meta.State.Over(), !b.Meta.State.Over()),
				last(!a.Saves, !b.Saves), last(a.Unfit, b.Unfit), last(a.Behind, b.Behind), last(abroad(a), abroad(b)),
				cmp.Compare(a.Meta.Since, b.Meta.Since), cmp.Compare(a.ID, b.ID))
		})
	}
	return copies, unheard
}

// outweighedBy reports whether a stopped copy has yet to take from a larger one. An account does not show that a recorder
// has missed samples in a window which it attended, as it does on starved cores, behind a thin trunk or beyond a cut.
func (s source) outweighedBy(holders []source) bool {
	return slices.ContainsFunc(holders, func(h source) bool {
		return h.Meta.State != recording.Live && h.Meta.Bytes > s.Meta.MostBytes() && s.Meta.Taken[h.ID] != h.Meta.Digest
	})
}

// endOf is how far a recording is played. What is newer may yet be repaired.
func endOf(holders []source) time.Duration {
	end, clock := jointAccount(holders).End, time.Duration(-1)
	for _, holder := range holders {
		if holder.Running > 0 {
			clock = max(clock, holder.Clock)
		}
	}
	if clock < 0 || end.Time() < recording.Forever {
		return end.Time()
	}
	return recording.StartOf(recording.WindowOf(max(0, clock-settle)))
}

// extentOf has the windows that a recording consists of so far.
func (s *Service) extentOf(holders []source) recording.Windows {
	joint, end := jointAccount(holders), endOf(holders)
	if !s.isLive(holders[0].Meta.Info) {
		return joint.Extent()
	} else if end == recording.Forever {
		end = joint.Covers.End()
	}
	return joint.Extent().Within(recording.Before(end))
}

func (s *Service) isLive(info recording.Info) bool {
	return s.Moderation.Recording(info.Meeting).ID == info.ID
}

// describe says what a reader gets from one of the holders.
func (s *Service) describe(from source, holders []source) recording.Info {
	info := from.Meta.Info
	info.Missing = s.extentOf(holders).Without(from.Meta.Covers)
	joint := jointAccount(holders)
	info.Interrupted = from.Meta.Interruptions().Without(joint.Attended()).Within(s.extentOf(holders))
	info.Unheard = joint.Doubts().With(from.Meta.Away).Within(s.extentOf(holders))
	switch {
	case s.isLive(info):
		info.State = recording.Live
	case !info.State.Over() || from.outweighedBy(holders) || from.Meta.End.Time() != endOf(holders) ||
		info.Missing.Within(joint.Covers) != nil:
		info.State = recording.Finishing
		if slices.ContainsFunc(holders, func(h source) bool { return h.Meta.State == recording.Live }) { // it has yet to say what it attended
			info.Interrupted = nil
		}
	case info.Missing != nil:
		info.State = recording.Incomplete
	}
	whole := level(holders)
	for _, holder := range holders {
		if holder.Saves || includes(whole, holder.ID) {
			info.Holders = append(info.Holders, holder.Name)
		}
	}
	return info
}
