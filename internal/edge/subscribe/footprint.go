package subscribe

import (
	"trunkline/internal/base/media"
	"trunkline/internal/sys/prefetch"
)

// usualFlush is about how many packets a flush with tiles sends.
const usualFlush = 20

// noteFootprint lists the memory that a flush to the client reads. It has left the caches since the last
// flush, and to wait for it line by line would cost as much as to encrypt the packets.
func (sub *Subscriber) noteFootprint() {
	list := &sub.scheduler.footprints[sub.place]
	*list = (*list)[:0]
	prefetch.Add(list, &sub.timer)
	prefetch.Add(list, &sub.handover)
	prefetch.Add(list, &sub.downlink)
	prefetch.Add(list, &sub.showing)
	prefetch.Add(list, &sub.arrivedAt)
	prefetch.Add(list, &sub.preroll.source)
	prefetch.AddSlice(list, sub.showing)
	sub.out.Footprint(list)
	for _, s := range sub.showing {
		prefetch.Add(list, s)
		if s.target != media.NoLayer {
			prefetch.Add(list, &s.cursor[s.target])
			prefetch.Add(list, &s.source.streams[s.target].prepared)
			prefetch.Add(list, &s.source.streams[s.target].Newest)
		}
	}
}

// fetchAhead starts to load what the flushes after the first of places will read.
func (s *Scheduler) fetchAhead(places []int32) {
	if len(places) > 2 {
		prefetch.Slice(s.footprints[places[2]])
	}
	if len(places) > 1 {
		s.footprints[places[1]].Fetch()
	}
}

// fetchFrames starts to load the newest frames of each slot, and the records that their packets will take.
func (sub *Subscriber) fetchFrames() {
	for _, s := range sub.showing {
		if s.Playing != media.NoLayer && s.stream().Newest > s.Last {
			s.source.streams[s.Playing].prepared.Prefetch()
		}
	}
	sub.out.Prefetch()
	if !sub.out.PausesTWCC {
		sub.mile.estimator.Prefetch(usualFlush)
	}
}
