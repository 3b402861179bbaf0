package admin

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// sinceHandshake bounds the time since the first SYN-ACK, on a connection that has sent nothing else.
func sinceHandshake(conn net.Conn) time.Duration {
	var info *unix.TCPInfo
	if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { info, _ = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }) // it has closed, if these fail
	}
	if info == nil {
		return 0
	}
	handshake := time.Duration(info.Rtt) * time.Microsecond
	if info.Total_retrans > 0 { // the first repeat is after a second, and each waits twice as long
		handshake = time.Second<<(info.Total_retrans+1) - time.Second
	}
	return handshake + time.Duration(info.Last_data_sent)*time.Millisecond
}
