// Package portshare lets two protocols share a listener, by what each connection sends first.
package portshare

import (
	"container/list"
	"errors"
	"net"
	"sync"
	"time"
)

const (
	// Timeout is how long a connection has to say what it is.
	Timeout = 10 * time.Second
	// acceptPause is the wait after a failed accept, such as for want of file descriptors.
	acceptPause = 50 * time.Millisecond
)

// Sorter reads enough of a connection to tell its protocol. It returns the connection to pass on, or else a function
// that serves it. With neither, the connection is closed.
type Sorter func(net.Conn) (other net.Conn, serve func())

// Split sorts each connection on a goroutine of its own. The returned listener has those that are passed on, and closes
// the first. Of more than maxSilent connections that have not said what they are, the oldest is closed.
func Split(listener net.Listener, maxSilent int, sort Sorter) net.Listener {
	s := &shared{Listener: listener, sort: sort, others: make(chan net.Conn), done: make(chan struct{}), maxSilent: maxSilent}
	go s.accept()
	return s
}

type shared struct {
	net.Listener
	sort   Sorter
	others chan net.Conn
	done   chan struct{} // closed when the listener is

	mu        sync.Mutex
	silent    list.List // of net.Conn, oldest first
	maxSilent int
}

func (s *shared) accept() {
	for {
		conn, err := s.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		} else if err != nil {
			time.Sleep(acceptPause)
			continue
		}
		s.mu.Lock()
		if s.silent.Len() >= s.maxSilent {
			go s.silent.Remove(s.silent.Front()).(net.Conn).Close() // which may wait, under TLS
		}
		place := s.silent.PushBack(conn)
		s.mu.Unlock()
		go s.route(conn, place)
	}
	close(s.done)
	s.mu.Lock()
	defer s.mu.Unlock()
	for place := s.silent.Front(); place != nil; place = place.Next() {
		go place.Value.(net.Conn).Close()
	}
}

func (s *shared) route(conn net.Conn, place *list.Element) {
	_ = conn.SetReadDeadline(time.Now().Add(Timeout))
	other, serve := s.sort(conn)
	s.mu.Lock()
	s.silent.Remove(place)
	s.mu.Unlock()
	switch {
	case serve != nil:
		serve()
	case other == nil:
		_ = conn.Close()
	default:
		_ = conn.SetReadDeadline(time.Time{})
		select {
		case s.others <- other:
		case <-s.done:
			_ = conn.Close()
		}
	}
}

func (s *shared) Accept() (net.Conn, error) {
	select {
	case conn := <-s.others:
		return conn, nil
	case <-s.done:
		return nil, net.ErrClosed
	}
}
