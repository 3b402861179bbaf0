package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"trunkline/internal/lab/fleet"
	"trunkline/internal/sys/mono"
)

const (
	joinInterval = 15 * time.Millisecond
	// patience is how long the clients may take to get all that they asked for.
	patience = time.Minute
	// warmUp lets replays and probes end before the window, and the cameras make up for the keyframes of the joins.
	warmUp = 20 * time.Second
	// settle lets late packets arrive after it.
	settle         = 2 * time.Second
	switchInterval = 2 * time.Second
)

// server is one running SFU, and its signalling. Failures that come later go to run.fail.
type server interface {
	publish(*run, *camera) error
	// watch connects a viewer to all cameras. stage then puts one at high, and the others at low.
	watch(*run, *viewer) (stage func(camera int) error, err error)
	usage() (fleet.Usage, error)
	stop()
}

type contender struct {
	name  string
	start func(context.Context, options) (server, error)
}

// run is one server's turn.
type run struct {
	options
	ctx     context.Context
	fail    context.CancelCauseFunc
	cameras []*camera
	viewers []*viewer
	stages  []func(int) error
	closers []func() error

	// A packet belongs to the window in which it was sent.
	windowFrom atomic.Int64
	speaker    atomic.Pointer[speakerChange]
}

type speakerChange struct {
	camera int
	at     mono.Time
}

func (r *run) inWindow(sent mono.Time) bool {
	from := mono.Time(r.windowFrom.Load())
	return from != 0 && sent >= from && sent.Sub(from) < r.window
}

func measure(ctx context.Context, o options, c contender) (result, error) {
	defer debug.FreeOSMemory()
	s, err := c.start(ctx, o)
	if err != nil {
		return result{}, err
	}
	r := &run{options: o}
	r.ctx, r.fail = context.WithCancelCause(ctx)
	defer func() {
		r.fail(nil)
		s.stop()
		for _, closer := range r.closers {
			_ = closer()
		}
	}()
	if err := r.join(s); err != nil {
		return result{}, err
	}
	r.windowFrom.Store(int64(mono.Now().Add(warmUp)))
	r.sleep(warmUp)
	before, errBefore := s.usage()
	began := time.Now()
	r.sleep(o.window)
	after, errAfter := s.usage()
	cores := (after.CPU - before.CPU).Seconds() / time.Since(began).Seconds()
	r.sleep(settle)
	for i := range o.switches {
		r.giveFloor((i + 1) % o.senders)
		r.sleep(switchInterval)
	}
	return r.tally(cores, after.PeakRSS), errors.Join(errBefore, errAfter, context.Cause(r.ctx))
}

// join returns when every viewer gets every camera at the layer that it asked for.
func (r *run) join(s server) error {
	for i := range r.senders {
		c, err := newCamera(r, i)
		if err != nil {
			return err
		}
		r.cameras = append(r.cameras, c)
		if err := s.publish(r, c); err != nil {
			return fmt.Errorf("sender %d: %w", i, err)
		}
	}
	for i := range r.attendees {
		v, err := newViewer(r, i)
		if err != nil {
			return err
		}
		stage, err := s.watch(r, v)
		if err == nil {
			err = stage(0)
		}
		if err != nil {
			return fmt.Errorf("attendee %d: %w", i, err)
		}
		r.viewers, r.stages = append(r.viewers, v), append(r.stages, stage)
		r.sleep(joinInterval)
	}
	for deadline := time.Now().Add(patience); r.ctx.Err() == nil; r.sleep(100 * time.Millisecond) {
		waiting := slices.IndexFunc(r.viewers, func(v *viewer) bool { return !v.served() })
		if waiting < 0 {
			break
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("attendee %d did not get the layers that it asked for within %v", waiting, patience)
		}
	}
	return context.Cause(r.ctx)
}

func (r *run) giveFloor(camera int) {
	r.speaker.Store(&speakerChange{camera, mono.Now()})
	for _, stage := range r.stages {
		if err := stage(camera); err != nil {
			r.fail(err)
		}
	}
}

func (r *run) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-r.ctx.Done():
	}
}

// dial opens a WebSocket for the rest of the run.
func (r *run) dial(url string, header http.Header) (*websocket.Conn, error) {
	socket, _, err := websocket.Dial(r.ctx, url, &websocket.DialOptions{HTTPHeader: header}) //nolint:bodyclose // the library closes it
	if err == nil {
		socket.SetReadLimit(-1)
		r.closers = append(r.closers, socket.CloseNow)
	}
	return socket, err
}
