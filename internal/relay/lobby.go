package relay

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// leastLobby leaves room for health checks and pages, however few handshakes a relay allows.
const leastLobby = 64

// lobby bounds the connections that have not become WebSockets. The one that has been quiet for
// longest makes room, so idle ones can neither use up descriptors nor keep anybody out.
type lobby struct {
	limit int

	mu     sync.Mutex
	order  list.List
	places map[net.Conn]*list.Element
}

func newLobby(limit int) *lobby {
	return &lobby{limit: max(limit, leastLobby), places: map[net.Conn]*list.Element{}}
}

// track is an http.Server's ConnState.
func (l *lobby) track(conn net.Conn, state http.ConnState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch place := l.places[conn]; {
	case state == http.StateNew:
		l.places[conn] = l.order.PushBack(conn)
		if l.order.Len() > l.limit {
			oldest := l.order.Remove(l.order.Front()).(net.Conn)
			delete(l.places, oldest)
			go oldest.Close() // which may wait, under TLS
		}
	case place == nil:
	case state == http.StateHijacked || state == http.StateClosed:
		l.order.Remove(place)
		delete(l.places, conn)
	default:
		l.order.MoveToBack(place)
	}
}
