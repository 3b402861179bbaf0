package server

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A join costs as much as twenty views, and a dead relay's clients all send one at once. So joins have a queue of their own,
// which others' requests pass. So do the pings of those who wait there, or they would take the relay for dead and dial again.
// Senders' joins go before viewers', since the whole meeting waits for them.

// resumeHurry is how long a resume hurries the first loop, whose usual slice holds only one.
const resumeHurry = 50 * time.Millisecond

func (f frame) is(kind protocol.Type) bool { return f.Message != nil && f.Message.Type == kind }

func isJoin(f frame) bool { return f.is(protocol.Join) }

func isPing(f frame) bool { return f.is(protocol.Ping) }

func isReserve(f frame) bool { return f.is(protocol.Reserve) }

func isSendersJoin(f frame) bool { return isJoin(f) && len(f.Message.Publish) > 0 }

// joinQueue holds each socket's readings in order.
type joinQueue struct{ senders, viewers fifo[reading] }

func (q *joinQueue) empty() bool { return q.senders.empty() && q.viewers.empty() }

func (q *joinQueue) push(r reading) {
	if r.socket.amongJoins == 0 && slices.ContainsFunc(r.frames, isSendersJoin) {
		q.senders.push(r)
	} else {
		q.viewers.push(r)
	}
	r.socket.amongJoins++
}

func (q *joinQueue) pop() reading {
	next := &q.senders
	if next.empty() {
		next = &q.viewers
	}
	r := next.pop()
	r.socket.amongJoins--
	return r
}

// queueJoin takes a reading that has a join, or that must follow one. It leaves the pings, which may have come in the same read.
func (s *Server) queueJoin(r reading) bool {
	onlyPings := r.err == nil && !slices.ContainsFunc(r.frames, func(f frame) bool { return !isPing(f) })
	if onlyPings || r.socket.amongJoins == 0 && !slices.ContainsFunc(r.frames, isJoin) {
		return false
	}
	r.frames = slices.DeleteFunc(slices.Clone(r.frames), isPing)
	s.joins.push(r)
	return true
}

func (s *Server) joinOne(now mono.Time) bool {
	r := s.joins.pop()
	if r.socket.Gone() {
		r.frames = slices.DeleteFunc(r.frames, isJoin)
	}
	if slices.ContainsFunc(r.frames, func(f frame) bool { return isJoin(f) && f.Message.Resume != "" }) {
		s.first.loop.Hurry(now.Add(resumeHurry))
	}
	s.first.loop.Postpone(now) // a join waits for its save
	s.handle(now, r)
	return !s.joins.empty()
}

// spreadSpare gives a reserved socket to any worker but the first, so that a rush of joins is read and decoded on every core.
func (s *Server) spreadSpare(k *socket) {
	others := slices.DeleteFunc(slices.Collect(maps.Values(s.workers)), func(w *worker) bool { return w == s.first })
	if len(others) > 0 {
		s.first.serve(k, mono.Now(), func(k *socket, _ mono.Time) { k.moveTo(others[rand.IntN(len(others))]) })
	}
}
