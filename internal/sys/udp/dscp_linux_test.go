package udp

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestEveryPacketHasItsPathsMark(t *testing.T) {
	for _, ends := range [][2]string{{"127.0.0.1:0", "127.0.0.1:0"}, {"[::]:0", "127.0.0.1:0"}, {"[::]:0", "[::1]:0"}} {
		t.Run(ends[0]+" to "+ends[1], func(t *testing.T) {
			to, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(ends[1])))
			if err != nil {
				t.Skip(err)
			}
			defer to.Close()
			remote := to.LocalAddr().(*net.UDPAddr).AddrPort()
			level, option := unix.IPPROTO_IPV6, unix.IPV6_RECVTCLASS
			if remote.Addr().Unmap().Is4() {
				level, option = unix.IPPROTO_IP, unix.IP_RECVTOS
			}
			raw, _ := to.SyscallConn()
			_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), level, option, 1) })
			from, writer, marks := listen(t, ends[0], Options{}), NewWriter(), []uint8{34, 34, 34, 0, 46}
			for _, mark := range marks {
				writer.Send(from, Path{Remote: remote, DSCP: mark}, []byte("x"))
			}
			writer.Flush()
			_ = to.SetReadDeadline(time.Now().Add(patience))
			for _, mark := range marks {
				control := make([]byte, controlSize)
				_, length, _, _, err := to.ReadMsgUDP(make([]byte, 1), control)
				messages, _ := unix.ParseSocketControlMessage(control[:length])
				if err != nil || len(messages) != 1 || messages[0].Data[0] != mark<<2 {
					t.Fatalf("sent with %d, it came with %v, %v", mark, messages, err)
				}
			}
		})
	}
}
