package clientcore

import (
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// goneSpan outlasts a relay's memory of a source that it has lost touch with.
const goneSpan = 30 * time.Second

// goneList is the sources that relays have lately said are gone, oldest first. A Join names them,
// so that a relay that could not hear of their end does not list them again.
type goneList []goneSource

type goneSource struct {
	id protocol.SourceID
	in uint32 // its incarnation, if that was given
	at mono.Time
}

func (l *goneList) note(message *protocol.Message, now mono.Time) {
	*l = slices.DeleteFunc(*l, func(gone goneSource) bool {
		return now.Sub(gone.at) > goneSpan || slices.Contains(message.Gone, gone.id) ||
			slices.ContainsFunc(message.Sources, func(source protocol.Source) bool { return source.ID == gone.id })
	})
	for _, id := range message.Gone {
		*l = append(*l, goneSource{id, message.GoneIn[id], now})
	}
	*l = (*l)[max(0, len(*l)-protocol.MaxGone):]
}

func (l goneList) state(join *protocol.Message, now mono.Time) {
	join.GoneIn = map[protocol.SourceID]uint32{}
	for _, gone := range l {
		if now.Sub(gone.at) > goneSpan {
			continue
		}
		join.Gone = append(join.Gone, gone.id)
		if gone.in != 0 {
			join.GoneIn[gone.id] = gone.in
		}
	}
}
