package service

import (
	"os"
	"path/filepath"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/recording"
	"trunkline/internal/recording/replica"
	"trunkline/internal/sys/durable"
)

const (
	// noticedWithin is how long a relay can be beyond a partition before a turn finds it so.
	noticedWithin = 2*time.Second + steadily
	// diskFile, in the data directory, has the date since which that has been neither empty nor from a backup.
	diskFile = "disk-since"
)

// diskSince is zero for a disk that an earlier release began.
func diskSince(dir string, renewed bool) (since time.Time) {
	path := filepath.Join(dir, diskFile)
	if renewed {
		since = time.Now()
		_ = durable.Replace(path, []byte(since.Format(time.RFC3339Nano))) // the status tells of a disk that fails
		return since
	}
	text, _ := os.ReadFile(path)  // or there is none
	_ = since.UnmarshalText(text) // likewise
	return since
}

// onDiskOf has the windows that a relay's disk has been there for, as it last said.
func (s *Service) onDiskOf(relay cluster.RelayID, info recording.Info) recording.Windows {
	s.mu.Lock()
	since := s.outlets[relay].diskSince
	s.mu.Unlock()
	all := recording.Before(recording.Forever)
	if since.IsZero() {
		return all
	}
	return all.Without(recording.Before(s.Moderation.Date().Sub(info.Started) - time.Since(since)))
}

// missRelays notes those that the recorder cannot hear, and holders that have gone with something that was not yet compared.
func (j *job) missRelays(reach *reach) {
	held, r := j.held.Load(), j.recorder
	if held == nil {
		return
	}
	missed := recording.ByRelay{}
	for _, relay := range reach.layout.Relays() {
		if r.runs() && relay.Stage < cluster.Left && !reach.has(relay.ID) {
			missed[relay.Name] = recording.Between(r.clock()-noticedWithin, r.clock()+steadily+lateness)
		}
		if p := j.peers[relay.ID]; p != nil && !p.answers() {
			missed[relay.Name] = missed[relay.Name].With(j.uncomparedOf(source{relay, p.status}))
		}
	}
	j.miss(missed)
	if self, _ := reach.layout.Find(j.Self); r.runs() { // another recorder may have missed those that this one heard
		watched := recording.Before(r.clock() - dueAfter).Without(recording.Before(recording.StartOf(r.first + 1))).Within(r.watched(time.Now()))
		held.Update(func(m *replica.Meta) {
			for relay := range m.Away {
				if relay != self.Name {
					m.Hear(relay, watched.Without(r.missed[relay]))
				}
			}
		})
	}
}

// watched adds the time since the last turn, unless the relay has stood still.
func (r *recorder) watched(now time.Time) recording.Windows {
	if since := now.Sub(r.turnedAt); since < noticedWithin {
		r.turns = r.turns.With(recording.Between(r.clock()-since, r.clock()))
	}
	r.turnedAt = now
	return r.turns
}

func (j *job) miss(missed recording.ByRelay) {
	if r := j.recorder; r.runs() {
		r.missed = r.missed.With(missed)
	}
	j.held.Load().Update(func(m *replica.Meta) { m.Miss(missed) })
}

// uncomparedOf has the last windows of another copy, by its last status, unless this one has taken all of that.
func (j *job) uncomparedOf(other source) recording.Windows {
	own := j.held.Load().Meta()
	if stop := other.Meta.End.Time(); other.Meta.State == recording.Live && stop < recording.Forever { // it was still saving
		return lastOf(stop)
	}
	if !other.holds() || other.Running == 0 && (own.Covers == nil || own.Taken[other.ID] == other.Meta.Digest) {
		return nil
	}
	end := max(other.Clock, other.Meta.Pieces.End())
	if end == 0 {
		return nil
	}
	return lastOf(end)
}

// lastOf has the windows around a copy's end, which the others may not have compared.
func lastOf(end time.Duration) recording.Windows {
	return recording.Between(end-settle-steadily, end+steadily)
}

func (j *job) unmet(reach *reach) (names []string) {
	for id, p := range j.peers {
		if relay, listed := reach.layout.Find(id); listed && p.uncompared && !p.missedAt.IsZero() {
			names = append(names, relay.Name)
		}
	}
	return names
}

// missUnmet notes that those may have more of the last windows before the restart. It belongs to the round of repairs.
func (j *job) missUnmet(p plan) error {
	if p.unmet == nil {
		return nil
	}
	err := p.held.Save() // which finds its pieces
	restart := j.Moderation.Date().Sub(j.info.Started) - time.Since(j.started)
	p.held.Update(func(m *replica.Meta) {
		end := m.Pieces.Within(recording.Before(restart)).End()
		for _, name := range p.unmet {
			if end > 0 {
				m.Miss(recording.ByRelay{name: lastOf(end)})
			}
		}
	})
	return err
}

// doubts reports whether a relay's answer could end some of that.
func (s *Service) doubts(away recording.ByRelay, relay cluster.Relay, info recording.Info) bool {
	return away[relay.Name] != nil && away[relay.Name].Within(s.onDiskOf(relay.ID, info)) != nil
}
