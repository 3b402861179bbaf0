package admin

import (
	"math"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// sinceHandshake is for a connection on which nothing has been sent. If TCP has had to repeat its own part, that can be any time.
func sinceHandshake(conn net.Conn) time.Duration {
	var info *unix.TCPInfo
	if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { info, _ = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }) // it has closed, if these fail
	}
	if info == nil || info.Total_retrans > 0 {
		return math.MaxInt64
	}
	return time.Duration(info.Last_data_sent) * time.Millisecond
}
