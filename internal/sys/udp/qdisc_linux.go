package udp

import (
	"encoding/binary"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// The layouts of linux/rtnetlink.h and linux/pkt_sched.h.
const (
	tcmsgSize, tcmsgParent = 20, 12
	rootQueue              = 0xffffffff // TC_H_ROOT, whose count includes its children's
	statsAttribute         = 3          // TCA_STATS
	statsDrops             = 12
)

// QueueDrops counts the packets that the queue disciplines of this host's interfaces have dropped,
// whoever sent them. No socket can count its own: the usual discipline drops long after the send.
func QueueDrops() (drops uint64, err error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return 0, err
	}
	link := os.NewFile(uintptr(fd), "netlink")
	defer func() { _ = link.Close() }()
	header := unix.NlMsghdr{Len: unix.SizeofNlMsghdr + tcmsgSize, Type: unix.RTM_GETQDISC, Flags: unix.NLM_F_REQUEST | unix.NLM_F_DUMP}
	request, _ := binary.Append(nil, binary.NativeEndian, header) // it has a fixed size
	if _, err := link.Write(append(request, make([]byte, tcmsgSize)...)); err != nil {
		return 0, err
	}
	for reply := make([]byte, 1<<16); ; {
		size, err := link.Read(reply)
		if err != nil {
			return 0, err
		}
		messages, err := syscall.ParseNetlinkMessage(reply[:size])
		if err != nil {
			return 0, err
		}
		for _, message := range messages {
			switch message.Header.Type {
			case unix.NLMSG_DONE:
				return drops, nil
			case unix.NLMSG_ERROR:
				return 0, unix.Errno(-int32(binary.NativeEndian.Uint32(message.Data)))
			}
			drops += rootDrops(message.Data)
		}
	}
}

// rootDrops reads the kernel's description of one discipline.
func rootDrops(message []byte) uint64 {
	if binary.NativeEndian.Uint32(message[tcmsgParent:]) != rootQueue {
		return 0
	}
	for rest := message[tcmsgSize:]; len(rest) > 0; {
		if binary.NativeEndian.Uint16(rest[2:]) == statsAttribute {
			return uint64(binary.NativeEndian.Uint32(rest[unix.SizeofRtAttr+statsDrops:]))
		}
		size := int(binary.NativeEndian.Uint16(rest))
		rest = rest[(size+unix.RTA_ALIGNTO-1)&^(unix.RTA_ALIGNTO-1):]
	}
	return 0
}
