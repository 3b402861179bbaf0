package subscribe

import (
	"trunkline/internal/base/inspect"
	"trunkline/internal/base/media"
	"trunkline/internal/sys/mono"
)

// lineAddress is that of the viewer's line while that is rationed, or else empty.
func (sub *Subscriber) lineAddress() string {
	if !sub.mile.estimator.Shared() {
		return ""
	}
	return sub.mile.line.grant.Key.String()
}

// tally adds the viewers of the rationed lines.
func (ls *lines) tally(now mono.Time, to *inspect.Lines) {
	for _, l := range ls.watched {
		for _, sub := range l.members {
			if address := sub.lineAddress(); address != "" {
				to.Add(sub.partOfLine(now, address))
			}
		}
	}
}

func (sub *Subscriber) partOfLine(now mono.Time, address string) inspect.Line {
	seat := &sub.mile.line
	part := inspect.Line{
		Address: address, Viewers: 1, Meetings: []string{sub.meeting.Name},
		Rate: int64(sub.mile.estimator.SendRate(now)), Capacity: int64(seat.grant.Pace(1, seat.load)),
	}
	for rank, s := range sub.showing {
		served := s.served()
		part.Wanted += int64(s.cost(media.Highest(served)))
		if layers := seat.within(rank, served); layers != served {
			part.Lowered = 1
			if layers == 0 {
				part.Stopped = 1
			}
		}
	}
	return part
}
