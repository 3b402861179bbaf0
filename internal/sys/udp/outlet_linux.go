package udp

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// outlet is the descriptor that a Socket sends on. The kernel charges a packet to its socket until it
// has left the host, and one for a dead neighbour waits for seconds. A few such peers would fill the
// send buffer for all others. So a full socket is left to hold its packets, and a fresh one on the
// same address takes over the sending.
type outlet struct {
	fd    atomic.Int32 // at first the Socket's own
	mutex sync.Mutex   // orders renewals
}

// renewOutlet gives the Socket an empty send buffer. Any goroutine may be sending meanwhile.
func (s *Socket) renewOutlet() error {
	s.outlet.mutex.Lock()
	defer s.outlet.mutex.Unlock()
	fresh, err := s.openSibling()
	if err != nil {
		return err
	}
	current := int(s.outlet.fd.Load())
	if current == s.fd {
		s.outlet.fd.Store(int32(fresh.fd))
		return nil
	}
	return errors.Join(unix.Dup3(fresh.fd, current, unix.O_CLOEXEC), unix.Close(fresh.fd))
}

// shareAddress binds fresh to the Socket's address, and has all that arrives there still go to the Socket or its WakeUp.
// That was bound without SO_REUSEPORT, so a second relay on its address fails as ever.
func (s *Socket) shareAddress(fresh *Socket) error {
	for _, fd := range []int{s.fd, fresh.fd} {
		if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err != nil {
			return err
		}
	}
	// It has the same options, since the kernel may ask either socket whether to use GRO.
	if err := fresh.bind(s.addr, s.options); err != nil {
		return err
	}
	steer := []unix.SockFilter{{Code: unix.BPF_RET | unix.BPF_K}} // it returns a socket's place in the order of binding
	if s.options.WakeUp != 0 {
		steer = []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS},
			{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: uint32(s.options.WakeUp), Jf: 1},
			{Code: unix.BPF_RET | unix.BPF_K, K: 1},
			steer[0],
		}
	}
	return unix.SetsockoptSockFprog(s.fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &unix.SockFprog{Len: uint16(len(steer)), Filter: &steer[0]})
}

func (s *Socket) openWakeUp() (err error) {
	s.wakeUp, err = s.openSibling()
	return err
}

// openSibling returns another socket on the Socket's address.
func (s *Socket) openSibling() (*Socket, error) {
	fresh := &Socket{ipv6: s.ipv6, wildcard: s.wildcard, log: slog.New(slog.DiscardHandler)}
	if err := fresh.open(); err != nil {
		return nil, err
	}
	if err := s.shareAddress(fresh); err != nil {
		return nil, errors.Join(err, unix.Close(fresh.fd))
	}
	return fresh, nil
}

func (s *Socket) closeOutlet() error {
	if fd := int(s.outlet.fd.Load()); fd != s.fd {
		return unix.Close(fd)
	}
	return nil
}
