package service

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/store/custody"
	"trunkline/internal/sys/mono"
)

// noBucket is the name of a relay's bucket if it has none.
const noBucket = "none"

// outlets says where a relay delivers recordings. Relays differ in that while they are restarted in turn with a changed file.
type outlets struct {
	Bucket  string `json:"bucket,omitempty"`
	Webhook bool   `json:"webhook,omitempty"`
	// Erases is true. Release 0e3df26c waits for that.
	Erases bool          `json:"erases,omitempty"`
	Keep   time.Duration `json:"keep_ns,omitempty"`
	// DiskAge is zero if that is not known. diskSince has it on this relay's clock.
	DiskAge   time.Duration `json:"disk_age_ns,omitempty"`
	diskSince time.Time
}

func (s *Service) ownOutlets() outlets {
	own := outlets{Bucket: noBucket, Webhook: s.Announce != nil, Erases: true, Keep: s.Keep()}
	if !s.diskSince.IsZero() {
		own.DiskAge = max(1, time.Since(s.diskSince))
	}
	if s.Bucket != nil {
		own.Bucket = s.Bucket.Name()
	}
	return own
}

func (s *Service) noteOutlets(of cluster.RelayID, theirs outlets) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if theirs.DiskAge != 0 {
		theirs.diskSince = time.Now().Add(-theirs.DiskAge)
	}
	s.outlets[of] = theirs
}

// missesWebhook reports whether this relay has none, and another has one or is yet to be greeted.
func (s *Service) missesWebhook() bool {
	starting := s.behind()
	s.mu.Lock()
	defer s.mu.Unlock()
	has := func(relay cluster.Relay) bool { return relay.Stage < cluster.Left && s.outlets[relay.ID].Webhook }
	return s.Announce == nil && (starting || slices.ContainsFunc(s.reach.Load().layout.Relays(), has))
}

// otherBuckets names those of the relays in reach that differ from this one's.
func (s *Service) otherBuckets(reach *reach) (names []string) {
	own := s.ownOutlets().Bucket
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, relay := range reach.relays {
		if name := s.outlets[relay.ID].Bucket; name != "" && name != own {
			names = append(names, name)
		}
	}
	return names
}

// greet tells another relay that this one has started, perhaps without the copies that it had, until that owes it none.
func (s *Service) greet(id cluster.RelayID) {
	for pace := briskly; ; pace = min(steadily, max(briskly, time.Since(s.started)/10)) {
		reach, awaited := s.reach.Load(), true
		relay, listed := reach.layout.Find(id)
		over := !listed || relay.Stage >= cluster.Left
		if !over && reach.has(id) {
			statuses, err := s.ask(s.stopping, id, question{Up: time.Since(s.started) + 1})
			awaited = statuses[0].Owes
			over = err == nil && !awaited
		}
		s.mu.Lock()
		s.awaited[id] = awaited
		if over {
			delete(s.awaited, id)
		}
		s.mu.Unlock()
		if over || !mono.Sleep(s.stopping, pace) {
			return
		}
	}
}

// greeted forgets what a relay said before it started. It reports whether a copy that was or is to be there is yet to be made.
func (j *job) greeted(from cluster.RelayID, started time.Time) (owes bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	p := j.peers[from]
	if p == nil {
		return false
	}
	if p.answeredAt.Before(started) {
		p.answeredAt, p.suspected, p.owed = time.Time{}, true, p.owed || p.holds()
		wake(j.woken)
	}
	reach := j.reach.Load()
	thin := j.thin(reach) && !includes(level(j.sources(reach)), from)
	p.owed = p.owed && thin
	return thin && (p.owed || j.rank(from) >= 0) && (len(j.chosen) >= 2 || !p.answers())
}

// wanted is how many copies a recording is to have.
func (r *reach) wanted() int { return min(2, len(cluster.ActiveOf(r.layout.Relays()))) }

// dueAfter is when each copy should have a live piece.
const dueAfter = 2 * settle

// level gives the copies that lack nothing which another has. The newest windows of a live recording are still on their way.
func level(all []source) []source {
	joint := jointAccount(all)
	due := joint.Covers.Within(joint.Extent())
	for _, s := range all {
		if s.Running > 0 {
			due = due.Within(recording.Before(s.Clock - dueAfter))
		}
	}
	return slices.DeleteFunc(slices.Clone(all), func(s source) bool {
		return s.catchesUp(all) || due.Without(s.Meta.Covers) != nil || s.starves() || s.outweighedBy(all) || s.trails(all)
	})
}

// catchesUp reports whether a recorder lacks what an earlier one has from before it began, however recent that is.
func (s source) catchesUp(holders []source) bool {
	first := recording.WindowOf(s.Clock - s.Running)
	past := recording.Before(recording.StartOf(first)).Without(s.Meta.Covers)
	return first > 0 && s.Running < dueAfter && slices.ContainsFunc(holders, func(h source) bool {
		return past.Within(h.Meta.Covers) != nil || !s.Meta.Covers.Has(first) && h.Running > s.Running+overlap/2
	})
}

// starves reports whether a copy is slow to get what it has missed. In a window of which each has missed some, none covers more.
func (s source) starves() bool { return s.Behind && s.Meta.Short != nil }

// seeksFrom reports whether another copy has what this one has missed. Unlike Behind, that holds as a round of repairs begins.
func (s source) seeksFrom(holders []source) bool {
	return s.Meta.Short.Within(jointAccount(holders).Covers) != nil
}

// trails is outweighedBy for a live copy.
func (s source) trails(holders []source) bool {
	return slices.ContainsFunc(holders, func(h source) bool { return h.DueBytes > s.Meta.MostBytes() })
}

func includes(sources []source, id cluster.RelayID) bool {
	return slices.ContainsFunc(sources, func(s source) bool { return s.ID == id })
}

// thin reports whether this relay holds a recording that the loss of one more disk could shorten.
func (j *job) thin(reach *reach) bool {
	held := j.held.Load()
	return !j.hidden && held != nil && !j.chores.receipt.isFor(held.Meta()) && !j.begins() && len(level(j.sources(reach))) < reach.wanted()
}

// Custody is Behind until the relays in reach have made again the copies that this one has come back without.
func (s *Service) Custody() custody.State {
	s.look()
	reach, state := s.reach.Load(), custody.State{Behind: s.behind(), Failure: s.disk.Failure()}
	var thin []recording.Info
	starved, unsent := "", ""
	for _, j := range s.allJobs() {
		j.mu.Lock()
		if j.thin(reach) || !j.hidden && j.uncompared(reach, dueAfter) || j.closesGap(reach) {
			thin = append(thin, j.info)
			all := j.sources(reach)
			for _, s := range all {
				if s.starves() || j.rank(s.ID) >= 0 && s.seeksFrom(all) {
					starved = s.Name
				}
			}
		}
		if err := j.chores.deliveries.stuck(); err != nil && !j.hidden && j.rank(j.Self) == 0 {
			unsent = fmt.Sprintf("the recording %s of %q does not reach the bucket: %v", j.info.ID, j.info.Meeting, err)
		}
		j.mu.Unlock()
	}
	if len(thin) > 0 {
		newest := slices.MaxFunc(thin, func(a, b recording.Info) int { return cmp.Compare(a.ID, b.ID) })
		state.Thin = fmt.Sprintf("the recording %s of %q has fewer than two whole copies", newest.ID, newest.Meeting)
	}
	if len(thin) > 1 {
		state.Thin += fmt.Sprintf(", as have %d more", len(thin)-1)
	}
	if starved != "" {
		state.Thin += fmt.Sprintf(". %s is fetching what it missed, behind live media: wait for that, or widen its trunk", starved)
	}
	state.Thin = cmp.Or(state.Thin, unsent)
	return state
}

func (s *Service) behind() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	linking := len(s.awaited) > 0 && time.Since(s.started) < patience
	return linking || slices.ContainsFunc(s.reach.Load().relays, func(relay cluster.Relay) bool { return s.awaited[relay.ID] })
}
