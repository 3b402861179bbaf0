package netns

import (
	"net/netip"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

// refuseIPv6 has this process's IPv6 sockets fail, as under ipv6.disable=1.
func (n *network) refuseIPv6() {
	const load, ifEqual, result, callAt, firstArgumentAt = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_RET, 0, 16
	steps := []unix.SockFilter{
		{Code: load, K: callAt}, {Code: ifEqual, K: unix.SYS_SOCKET, Jf: 3}, {Code: load, K: firstArgumentAt}, {Code: ifEqual, K: unix.AF_INET6, Jf: 1},
		{Code: result, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EAFNOSUPPORT)}, {Code: result, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(steps)), Filter: &steps[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&program))); errno != 0 {
		n.t.Fatal(errno)
	}
}

func TestEveryAddressMeansIPv4WhereTheKernelHasNoIPv6(t *testing.T) {
	onNarrowNetworks(t, 0, func(t *testing.T, n *network) {
		n.refuseIPv6()
		c := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		c.Amend(func(f *config.File) { listenOn(&f.Regions[0].Relays[0], netip.IPv6Unspecified(), "127.0.0.1") })
		c.StartAll()
		viewer, err := relaytest.Watch(t.Context(), client.Config{Relays: []string{c.HTTP("east-1")}, Token: c.Token("viewer", token.Audience)})
		n.must(err)
		viewer.Close()
	})
}
