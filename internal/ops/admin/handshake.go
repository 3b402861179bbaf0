package admin

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"trunkline/internal/sys/mono"
)

// A caller sends a connection's first request only after the relay's part of the handshake. So that request can be
// no older than the handshake, however long the network holds it up. A kept connection says nothing of its later ones.

type connKey struct{}

type acceptedConn struct {
	net.Conn
	at       mono.Time
	requests atomic.Int64
}

// WatchConnections has a server note what the API must know of each request's connection.
func WatchConnections(server *http.Server) *http.Server {
	next := server.Handler
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, &acceptedConn{Conn: conn, at: mono.Now()})
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Context().Value(connKey{}).(*acceptedConn).requests.Add(1)
		next.ServeHTTP(w, r)
	})
	return server
}

// heldSince returns the time of the handshake if a connection's first request has been slow to follow it, or else zero.
func heldSince(r *http.Request, arrived mono.Time) mono.Time {
	conn := r.Context().Value(connKey{}).(*acceptedConn)
	if conn.requests.Load() > 1 {
		return 0
	}
	age, under := arrived.Sub(conn.at), conn.Conn.(interface{ NetConn() net.Conn }).NetConn()
	if shared, ok := under.(interface{ Accepted() time.Time }); ok { // beside ICE-TCP or TURN it came here only with its first bytes
		age = time.Since(shared.Accepted())
	}
	if r.TLS == nil { // TLS begins after the accept, but TCP's last step may be held up with the request
		age = max(age, sinceHandshake(under))
	}
	if age < hangUpWait {
		return 0
	}
	return arrived.Add(-age)
}
