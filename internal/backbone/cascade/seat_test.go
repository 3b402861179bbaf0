package cascade_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"trunkline/internal/backbone/cascade"
	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/protocol"
)

func TestASeatFollowsItsSessionsLastIncarnation(t *testing.T) {
	w := newWorld(t, []int{3, 3}, "ab")
	first, second, viewer := w.inland(0)[0], w.inland(0)[1], w.inland(1)[0]
	ada, bo := protocol.Seat{ID: 1, Participant: "ada", Name: "Ada"}, protocol.Seat{ID: 2, Participant: "bo"}
	sit := func(r *relay, seat protocol.Seat, incarnation uint32, taken bool) {
		r.Sit(w.now, feed.Source{Meeting: meeting, ID: protocol.SourceID(seat.ID), Incarnation: incarnation, Participant: seat.Participant, Name: seat.Name}, taken)
		r.advance()
	}
	sit(first, ada, 1, true)
	sit(first, bo, 1, true)
	viewer.send(feed.Watch{Meeting: meeting, Clients: 1})
	w.run(time.Second)
	seen := map[uint32]protocol.Seat{}
	viewer.WatchSeats(func(_ string, seat protocol.Seat, taken bool) {
		delete(seen, seat.ID)
		if taken {
			seen[seat.ID] = seat
		}
	})
	after := func(span time.Duration, what string, want ...protocol.Seat) {
		t.Helper()
		w.run(span)
		got := slices.SortedFunc(maps.Values(seen), func(a, b protocol.Seat) int { return int(a.ID) - int(b.ID) })
		if !slices.Equal(got, want) {
			t.Fatalf("%s: the seats are %v, want %v", what, got, want)
		}
	}
	after(0, "for a late watcher", ada, bo)
	after(time.Minute, "with renewals", ada, bo)
	sit(second, ada, 2, true)
	sit(first, ada, 1, false)
	after(time.Second, "after a move", ada, bo)
	first.down = true
	sit(second, bo, 2, false)
	after(time.Second, "after a leave beside a dead home", ada)
	sit(second, bo, 3, true)
	after(time.Second, "after a return", ada, bo)
	second.down = true
	after(2*time.Second, "while their home may be back", ada, bo)
	viewer.Forbid(w.now, meeting, "ada", func(kind media.Kind, _ bool) bool { return kind == media.Microphone })
	viewer.Forbid(w.now, meeting, "bo", func(media.Kind, bool) bool { return true })
	after(0, "after a mute and a removal", ada)
	after(cascade.ResumeWithin+5*time.Second, "with no home")
}
