package admin

import (
	"cmp"
	"context"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// A file can take an hour to make, and browsers and proxies wait minutes at most for a reply. So a caller may ask in turns.

// turnsApart is how long an export goes on with nobody asking for it.
const turnsApart = 15 * time.Second

// exporting is the file that a relay is making, or has made and not yet handed over.
type exporting struct {
	request  string // the URL that asks for it
	progress atomic.Pointer[Progress]
	cancel   context.CancelFunc
	done     chan struct{} // closed once file or problem is set
	file     *os.File
	problem  *Problem
	// stands is asked as the file is handed over, and fails if the recording has changed.
	stands func(context.Context) error

	turn sync.Mutex // held by the caller who waits, and for good once it is over
	idle *time.Timer
}

// takeTurn gives the request's own export, which is new unless it was under way. It is nil if the relay is busy.
func (s *Service) takeTurn(r *http.Request, run func(context.Context, *exporting)) *exporting {
	if e := s.exporting.Load(); e != nil {
		if e.request != r.URL.RequestURI() || !e.turn.TryLock() {
			return nil
		}
		e.idle.Stop()
		return e
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	e := &exporting{request: r.URL.RequestURI(), cancel: cancel, done: make(chan struct{})}
	e.turn.Lock()
	if !s.exporting.CompareAndSwap(nil, e) {
		cancel()
		return nil
	}
	go func() {
		defer close(e.done)
		run(ctx, e)
	}()
	return e
}

// yieldTurn lets an export go on until the next request.
func (s *Service) yieldTurn(e *exporting) {
	e.idle = time.AfterFunc(turnsApart, func() {
		if e.turn.TryLock() {
			s.endExport(e)
			_ = e.file.Close() // of which there may be none
		}
	})
	e.turn.Unlock()
}

// endExport leaves any file to the caller, who has the turn.
func (s *Service) endExport(e *exporting) {
	e.cancel()
	<-e.done
	s.exporting.Store(nil)
}

// serveExport answers 202 with the progress, if the file is not made within a wait above zero.
func (s *Service) serveExport(w http.ResponseWriter, r *http.Request, e *exporting, wait time.Duration, send func(*os.File)) {
	var over <-chan time.Time
	if wait > 0 {
		over = time.After(wait)
	}
	select {
	case <-over:
		progress := cmp.Or(e.progress.Load(), new(Progress))
		s.yieldTurn(e)
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusAccepted)
		reply(w, progress)
		return
	case <-e.done:
	case <-r.Context().Done():
	}
	s.endExport(e)
	defer func() { _ = e.file.Close() }() // of which there may be none
	if e.problem != nil {
		reply(w, e.problem)
	} else if err := e.stands(r.Context()); err != nil {
		reply(w, problemOf(err))
	} else {
		send(e.file)
	}
}
