package icetcp

import (
	"net"
	"syscall"
	"time"

	"trunkline/internal/sys/portshare"
	"trunkline/internal/sys/udp"
)

// FirstTimeout is how long a stream has to pass an ICE check.
const FirstTimeout = portshare.Timeout

// Share takes the ICE-TCP connections out of a listener, and calls serve for each. The rest is as in portshare.Split.
//
// The first byte tells: of a packet's length it is below 9, of TLS it is 22, and of HTTP a letter.
func Share(listener net.Listener, maxSilent int, serve func(*Stream)) net.Listener {
	return portshare.Split(listener, maxSilent, func(conn net.Conn) (net.Conn, func()) {
		first, accepted := make([]byte, 1), time.Now()
		if _, err := conn.Read(first); err != nil {
			return nil, nil
		}
		if first[0] > udp.MaxPacket>>8 {
			return &replaying{conn, first, accepted}, nil
		}
		stream := NewStream(conn, first)
		if stream.skipToSTUN() != nil {
			return nil, nil
		}
		return nil, func() { serve(stream) }
	})
}

// replaying is a connection whose first bytes have been read, and are read again.
type replaying struct {
	net.Conn
	read     []byte
	accepted time.Time
}

// Accepted is when the wait for the first byte began.
func (r *replaying) Accepted() time.Time { return r.accepted }

// SyscallConn is for a user that has read the first bytes.
func (r *replaying) SyscallConn() (syscall.RawConn, error) {
	return r.Conn.(syscall.Conn).SyscallConn()
}

func (r *replaying) Read(p []byte) (int, error) {
	if len(r.read) == 0 {
		return r.Conn.Read(p)
	}
	n := copy(p, r.read)
	r.read = r.read[n:]
	return n, nil
}
