package server

import (
	"io"
	"testing"

	"trunkline/internal/signal/signalling"
	"trunkline/protocol"
)

func TestOnlyPingsAndOthersRequestsPassAJoin(t *testing.T) {
	s, newcomer, viewer := new(Server), new(socket), new(socket)
	of := func(k *socket, kind protocol.Type) reading {
		return reading{socket: k, frames: []frame{{Input: signalling.Input{Message: &protocol.Message{Type: kind}}}}}
	}
	for i, c := range []struct {
		reading
		waits bool
	}{
		{of(newcomer, protocol.Join), true},
		{of(viewer, protocol.SetView), false},
		{of(newcomer, protocol.Ping), false},
		{of(newcomer, protocol.SetView), true},
		{reading{socket: newcomer, err: io.EOF}, true},
		{reading{socket: viewer, err: io.EOF}, false},
	} {
		if waits := s.queueJoin(c.reading); waits != c.waits {
			t.Errorf("reading %d waits: %v", i, waits)
		}
	}
}

func TestASendersJoinPassesViewersButNotItsOwnSocketsReadings(t *testing.T) {
	var q joinQueue
	viewer, sender := new(socket), new(socket)
	for id, k := range []*socket{viewer, viewer, sender} {
		join := &protocol.Message{Type: protocol.Join, ID: uint64(id), Publish: make([]protocol.Publication, id)}
		q.push(reading{socket: k, frames: []frame{{Input: signalling.Input{Message: join}}}})
	}
	for _, want := range []uint64{2, 0, 1} {
		if id := q.pop().frames[0].Message.ID; id != want {
			t.Errorf("join %d came in the place of %d", id, want)
		}
	}
}

func TestAPingThatIsReadWithAJoinDoesNotQueue(t *testing.T) {
	s, r := new(Server), reading{socket: new(socket)}
	for _, kind := range []protocol.Type{protocol.Join, protocol.Ping} {
		r.frames = append(r.frames, frame{Input: signalling.Input{Message: &protocol.Message{Type: kind}}})
	}
	if !s.queueJoin(r) || len(s.joins.pop().frames) != 1 || !isPing(r.frames[1]) {
		t.Error("the ping waits, or is lost")
	}
}
