package admin

import (
	"context"
	"net"
	"net/http"
	"time"

	"trunkline/internal/sys/mono"
)

// HTTP has no ping, but a caller sends its request only after the relay's part of the handshake. So on a connection that
// has had no other, a request is no older than that. The API's replies therefore close their connections.

const (
	// maxAge is how old a change may be. Its caller has not given up on it sooner.
	maxAge = time.Second
	// ageNoise covers the kernel's coarse clock.
	ageNoise = 50 * time.Millisecond
)

type connKey struct{}

type acceptedConn struct {
	net.Conn
	at mono.Time
}

// NoteConn is the ConnContext of the API's http.Server.
func NoteConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, acceptedConn{conn, mono.Now()})
}

// ageOf is the most that a request can have waited. TLS begins after the connection is accepted, but TCP's handshake may be long before.
func ageOf(r *http.Request) time.Duration {
	conn := r.Context().Value(connKey{}).(acceptedConn)
	age := mono.Now().Sub(conn.at)
	if r.TLS == nil {
		age = max(age, sinceHandshake(conn.Conn))
	}
	return age
}
