package edge

import (
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/audio"
	"trunkline/internal/edge/directory"
	"trunkline/internal/edge/subscribe"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// meeting ties together the parts' states of a meeting in which the shard has clients.
type meeting struct {
	shard     *Shard
	directory *directory.Meeting
	video     *subscribe.Meeting
	sound     *audio.Meeting
	curtain   curtain
	airing    []*directory.Entry // see noteAiring
}

// source is the parts' states of a listed source.
type source struct {
	video *subscribe.Source
	sound *audio.Source
}

func (s *Shard) meeting(name string) *meeting {
	m := s.meetings[name]
	if m == nil {
		m = &meeting{shard: s}
		m.directory = directory.NewMeeting(name, s.demand, m.forget)
		m.video, m.sound = s.scheduler.NewMeeting(m.directory), audio.NewMeeting(m.directory, s.scheduler.FlushForSound)
		s.meetings[name] = m
	}
	return m
}

func (m *meeting) forget(id protocol.SourceID) {
	m.video.Forget(id)
	m.sound.Forget(id)
}

func (m *meeting) closeIfEmpty() {
	if m.directory.Size() > 0 {
		return
	}
	for _, entry := range m.directory.Listed { // the key of one that is only asked for may be another meeting's
		delete(m.shard.sources, entry.Key)
	}
	delete(m.shard.meetings, m.directory.Name)
}

func (m *meeting) changeSource(now mono.Time, event feed.SourceChanged) {
	entry, change := m.directory.ChangeSource(now, event)
	video := m.video.Source(event.ID)
	if change.Listed {
		m.shard.sources[entry.Key] = source{video, m.sound.List(entry)}
	}
	m.shard.sources[entry.Key].sound.NoteReach(now)
	if change.Airing && change.Listed {
		m.video.Recast(now)
	} else if change.Airing {
		m.noteAiring(entry)
	}
	if change.Codec {
		video.Refit(now)
	}
	if change.Restarted {
		entry.Restart()
		video.Restart(now)
	} else if change.Layers {
		video.ReallocateViewers(now)
	}
}

// noteAiring keeps a source until the end of a run of changes. A new scene changes nearly all, and every client must hear of them.
func (m *meeting) noteAiring(entry *directory.Entry) {
	if len(m.airing) == 0 {
		m.shard.recasting = append(m.shard.recasting, m)
	}
	if !slices.Contains(m.airing, entry) {
		m.airing = append(m.airing, entry)
	}
}

// recast ends such a run.
func (s *Shard) recast(now mono.Time) {
	for _, m := range s.recasting {
		m.directory.TellAiring(m.airing)
		m.video.Recast(now)
		m.airing = nil
	}
	s.recasting = nil
}

func (m *meeting) removeSource(now mono.Time, event feed.SourceGone) {
	if entry := m.directory.RemoveSource(event); entry != nil {
		delete(m.shard.sources, entry.Key)
		entry.Restart()
		m.video.Source(event.ID).Restart(now)
		m.sound.Unlist(event.ID)
	}
}

func (src source) takeFrames(now mono.Time, event *feed.Frames) {
	switch entry := src.video.Entry; {
	case event.Incarnation != entry.Incarnation || event.Layer >= protocol.LayerCount || len(event.Recent) == 0:
	case entry.Kind != media.Microphone:
		src.video.TakeFrames(now, event)
	case now.Sub(event.Recent[0].Ready) <= feed.CacheSpan: // or this shard has stalled
		src.sound.Take(now, event.Recent[0].Packets[0])
	}
}
