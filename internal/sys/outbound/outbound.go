// Package outbound is how Trunkline calls an outside service over HTTP: an identity provider, a webhook's receiver or a bucket.
// No request waits for ever, and a connection that dies in silence is given up within seconds.
package outbound

import (
	"net/http"
	"time"
)

const (
	// An HTTP/2 connection that has been silent for pingAfter is pinged, and closed if that has no answer in
	// pingTimeout. A request's timeout ends only its stream, so the next would use the dead connection again.
	pingAfter   = 5 * time.Second
	pingTimeout = 5 * time.Second
	// idleTimeout does the same for HTTP/1.1, where each dead connection in the pool costs a request.
	idleTimeout = pingAfter + pingTimeout
	// idleConnections are kept to a host, so that a rush of requests is not one of TLS handshakes too.
	idleConnections = 32
)

// Transport is for a library that makes its own client. A reply must begin within patience of the request's end.
// Only the request's context bounds the bodies.
func Transport(patience time.Duration) *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.ResponseHeaderTimeout = patience
	transport.IdleConnTimeout, transport.MaxIdleConnsPerHost = idleTimeout, idleConnections
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingTimeout}
	return transport
}

// Client ends each request after timeout, with its reply's body. It follows no redirect: requests go only where the operator said.
func Client(timeout time.Duration) *http.Client {
	return &http.Client{
		Transport: Transport(timeout), Timeout: timeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}
