// Package turnserver serves TURN over TLS (RFC 8656) on a relay's HTTPS port, for networks that pass nothing else.
//
// An allocation has no socket. What a client sends to one of this relay's media addresses goes straight to the media
// port's code, as an ICE-TCP stream does, and everything else is refused. So the server cannot reach any other host,
// and the edge sees the client's own address and the backlog of its connection.
package turnserver

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/pion/logging"
	"github.com/pion/turn/v5"

	"trunkline/internal/sys/portshare"
	"trunkline/internal/webrtc/icetcp"
	"trunkline/protocol"
)

// credentialLife outlasts a connection, since each refresh is checked. Credentials also end with the process.
const credentialLife = 30 * 24 * time.Hour

var noLogs = &logging.DefaultLoggerFactory{Writer: io.Discard}

// Server is one relay's.
type Server struct{ secret string }

// New returns a server with a secret of its own.
func New() *Server { return &Server{secret: rand.Text()} }

// Grant gives a client the credentials for the server, which it reaches at url.
func (s *Server) Grant(url string) *protocol.ICEServer {
	username, password, _ := turn.GenerateLongTermCredentials(s.secret, credentialLife) // a hash takes everything
	return &protocol.ICEServer{URLs: []string{url}, Username: username, Credential: password}
}

// Media is the relay's media port.
type Media struct {
	Addresses func() []netip.AddrPort
	Serve     func(*icetcp.Stream)
}

// Share takes the TURN connections out of a listener of *tls.Conn. The rest is as in portshare.Split.
//
// Browsers name no protocol in the handshake, so the first byte tells: of a STUN request it is 0, and of HTTP a letter.
func (s *Server) Share(listener net.Listener, maxSilent int, media Media) net.Listener {
	return portshare.Split(listener, maxSilent, func(conn net.Conn) (net.Conn, func()) {
		secure := conn.(*tls.Conn)
		if secure.Handshake() != nil || secure.ConnectionState().NegotiatedProtocol != "" {
			return secure, nil // the HTTP server reports a failure
		}
		first := make([]byte, 1)
		if _, err := io.ReadFull(secure, first); err != nil {
			return nil, nil
		}
		peeked := &replaying{secure, io.MultiReader(bytes.NewReader(first), secure)}
		if first[0] != 0 {
			return peeked, nil
		}
		return nil, func() { s.serve(peeked, media) }
	})
}

// serve has a server for each connection, since pion does not tell an allocator whose allocation it makes.
// The connection keeps its first deadline until it has passed an ICE check.
func (s *Server) serve(conn net.Conn, media Media) {
	c := &client{Conn: conn, media: media}
	_, err := turn.NewServer(turn.ServerConfig{
		Realm: "trunkline", LoggerFactory: noLogs, AuthHandler: turn.NewLongTermAuthHandler(s.secret, noLogs.NewLogger("")),
		PacketConnConfigs: []turn.PacketConnConfig{{PacketConn: closing{turn.NewSTUNConn(c)}, RelayAddressGenerator: c, PermissionHandler: c.permits}},
	})
	if err != nil {
		_ = conn.Close()
	}
}

// closing closes a connection at the error that ends pion's reading of it.
type closing struct{ net.PacketConn }

func (c closing) ReadFrom(into []byte) (int, net.Addr, error) {
	n, from, err := c.PacketConn.ReadFrom(into)
	if err != nil {
		_ = c.Close()
	}
	return n, from, err
}

// replaying is a TLS connection whose first byte has been read, and is read again.
type replaying struct {
	*tls.Conn
	whole io.Reader
}

func (r *replaying) Read(into []byte) (int, error) { return r.whole.Read(into) }
