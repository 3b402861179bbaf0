package admin

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync/atomic"
	"time"

	"trunkline/internal/sys/mono"
)

// A caller sends a connection's first request only after the relay's part of the handshake. So that request can be
// no older than the handshake, however long the network holds it up. Likewise, a later one is no older than the last reply.
// A proxy's connection says nothing of either.

// longestDelay is about how long TCP goes on repeating a request.
const longestDelay = 15 * time.Minute

type connKey struct{}

type acceptedConn struct {
	net.Conn
	at        mono.Time
	repliedAt atomic.Int64 // a mono.Time
}

// WatchConnections has a server note what the API must know of each request's connection.
func WatchConnections(server *http.Server) *http.Server {
	next := server.Handler
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, &acceptedConn{Conn: conn, at: mono.Now()})
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		next.ServeHTTP(w, r)
		r.Context().Value(connKey{}).(*acceptedConn).repliedAt.Store(int64(mono.Now()))
	})
	return server
}

// heldSince returns the earliest that a request can have been sent, or zero if it is surely new. With idle, nothing suggests a delay.
func (s *Service) heldSince(r *http.Request, arrived mono.Time) (since mono.Time, idle bool) {
	conn := r.Context().Value(connKey{}).(*acceptedConn)
	switch replied := mono.Time(conn.repliedAt.Load()); {
	case s.isProxied(r):
		since, idle = arrived.Add(-longestDelay), true
	case replied != 0:
		since, idle = replied, true
	default:
		since = arrived.Add(-conn.age(r, arrived))
	}
	if arrived.Sub(since) < hangUpWait {
		return 0, false
	}
	return since, idle
}

// isProxied also goes by the version, and by a URL that only a proxy can serve, since many add no header unless they are told to.
func (s *Service) isProxied(r *http.Request) bool {
	if self, err := s.Cluster().Relay(s.Name); err == nil {
		if own, _ := url.Parse(self.HTTP.URL); own.Scheme == "https" && r.TLS == nil || own.Path != "" { // the file's check has parsed it
			return true
		}
	}
	has := func(name string) bool { return r.Header.Get(name) != "" }
	return !r.ProtoAtLeast(1, 1) || slices.ContainsFunc([]string{"Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Proto", "X-Real-IP"}, has)
}

// askAgain has the caller show that it still wants a request. One that has given up follows no redirect.
// Through a proxy the repeat would be in the same doubt, so it must name a version.
func (s *Service) askAgain(r *http.Request, problem *Problem) any {
	if s.isProxied(r) {
		return &Problem{code: http.StatusPreconditionRequired, Message: "this would undo a recent change, and may have been held up in front of a proxy, so nothing was done: " +
			"send it with an ETag in If-Match, or with " + SequenceHeader + ": NAME:NUMBER under one name"}
	}
	return func(w http.ResponseWriter) {
		w.Header().Set("Location", r.URL.RequestURI())
		problem.code = http.StatusTemporaryRedirect
		reply(w, problem)
	}
}

// age is the time since the handshake.
func (conn *acceptedConn) age(r *http.Request, arrived mono.Time) time.Duration {
	age, under := arrived.Sub(conn.at), conn.Conn.(interface{ NetConn() net.Conn }).NetConn()
	if shared, ok := under.(interface{ Accepted() time.Time }); ok { // beside ICE-TCP or TURN it came here only with its first bytes
		age = time.Since(shared.Accepted())
	}
	if r.TLS == nil { // TLS begins after the accept, but TCP's last step may be held up with the request
		age = max(age, sinceHandshake(under))
	}
	return age
}
