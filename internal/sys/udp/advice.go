package udp

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// leastBuffer holds what a busy trunk brings while its reader waits some tens of milliseconds for a core.
const leastBuffer = 4 << 20

// BufferAdvice says what to change if this host gives an unprivileged relay too small a receive
// buffer, and is otherwise empty.
func BufferAdvice() (string, error) {
	s := &Socket{}
	if err := s.open(); err != nil {
		return "", fmt.Errorf("open a UDP socket: %w", err)
	}
	setBuffer(s.fd, unix.SO_RCVBUF, defaultBuffer)
	return s.bufferAdvice(), unix.Close(s.fd)
}

func (s *Socket) bufferAdvice() string {
	size, _ := unix.GetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF) // every socket has one
	size /= bufferFactor
	if size >= leastBuffer {
		return ""
	}
	return fmt.Sprintf("this host limits a socket's receive buffer to %d KiB, so a busy relay will drop packets: "+
		"run `sysctl -w %s=%d`, and make that permanent", size>>10, bufferSetting, bufferSettingValue)
}
