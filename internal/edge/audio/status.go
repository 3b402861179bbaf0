package audio

import (
	"maps"
	"slices"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/notice"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// TellGivenUp tells a listener that has been given up, and tells it again once it is served. One microphone stands for all.
func (l *Listener) TellGivenUp(givenUp bool) {
	if l.stopped != nil && (!givenUp || !l.stopped.Listed) {
		if l.stopped.Listed {
			l.Outbox.Tell(l.stopped.Key.ID, notice.Status{Layer: protocol.Low})
		}
		l.stopped = nil
	}
	if !givenUp || l.stopped != nil {
		return
	}
	if i := slices.IndexFunc(l.meeting.listed, func(src *Source) bool { return src.voice.wanted && l.isOwed(src) }); i >= 0 {
		l.stopped = l.meeting.listed[i]
		l.Outbox.Tell(l.stopped.Key.ID, notice.Status{Layer: media.NoLayer, Reason: protocol.Overloaded})
	}
}

// TellUnreachable tells a listener which microphones are out of reach, and when that is over. Silence alone does not show it.
func (l *Listener) TellUnreachable(now mono.Time) {
	m := l.meeting
	if now < l.reviewAt || m.unreachable == 0 && len(l.unreached) == 0 {
		return
	}
	l.reviewAt = now.Add(notice.ReviewInterval)
	for _, src := range m.listed {
		id := src.Key.ID
		switch lost := src.voice.wanted && l.isOwed(src) && src.outOfReach(now); {
		case src == l.stopped: // that status has replaced this one
			delete(l.unreached, id)
		case lost && !l.unreached[id]:
			if l.unreached == nil {
				l.unreached = map[protocol.SourceID]bool{}
			}
			l.unreached[id] = true
			l.Outbox.Tell(id, notice.Status{Layer: media.NoLayer, Reason: protocol.SourceUnreachable})
		case !lost && l.unreached[id]:
			delete(l.unreached, id)
			l.Outbox.Tell(id, notice.Status{Layer: protocol.Low})
		}
	}
	for _, id := range slices.Sorted(maps.Keys(l.unreached)) {
		if src := m.sources[id]; src == nil || !src.Listed { // it may be listed again
			delete(l.unreached, id)
			l.Outbox.Tell(id, notice.Status{Layer: media.NoLayer})
		}
	}
}

// outOfReach reports whether a microphone has been seen to be unreachable for longer than its sender takes to change relay.
func (src *Source) outOfReach(now mono.Time) bool {
	return src.voice.lostAt != 0 && now.Sub(src.voice.lostAt) >= notice.FrozenAfter
}

// NoteReach follows each change of a listed entry.
func (src *Source) NoteReach(now mono.Time) {
	if !src.Unreachable {
		src.forgetLoss()
	} else if src.voice.lostAt == 0 {
		src.voice.lostAt = now
		src.meeting.unreachable++
	}
}

func (src *Source) forgetLoss() {
	if src.voice.lostAt != 0 {
		src.voice.lostAt = 0
		src.meeting.unreachable--
	}
}
