package udp

import (
	"encoding/binary"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"trunkline/internal/sys/mono"
)

// Linux used to refuse a segmented send through a device with no checksum offload, such as a TUN device. Newer kernels take it,
// and if this host's NAT then rewrites it, every packet leaves with a wrong checksum and no error.
// So runs leave singly towards whatever such a device has a route to. See journal/addresses-and-tunnels.md.

// routesLife is how long it takes to notice a new tunnel.
const routesLife = 5 * time.Second

// destinations are the addresses of some routes, but for the host's own, which leave by no device.
type destinations struct{ routed, own []netip.Prefix }

func (d destinations) contains(addr netip.Addr) bool {
	has := func(p netip.Prefix) bool { return p.Contains(addr) }
	return slices.ContainsFunc(d.routed, has) && !slices.ContainsFunc(d.own, has)
}

var bareRoutes struct {
	latest  atomic.Pointer[destinations]
	staleAt atomic.Int64
}

// bareDestinations is what devices with no checksum offload lead to. It is renewed aside, since asking can block.
func bareDestinations() destinations {
	now, staleAt := mono.Now(), bareRoutes.staleAt.Load()
	if int64(now) >= staleAt && bareRoutes.staleAt.CompareAndSwap(staleAt, int64(now.Add(routesLife))) {
		go func() {
			if found, err := readBareRoutes(); err == nil {
				bareRoutes.latest.Store(&found)
			}
		}()
	}
	if found := bareRoutes.latest.Load(); found != nil {
		return *found
	}
	return destinations{}
}

func readBareRoutes() (found destinations, err error) {
	devices, err := bareDevices()
	if len(devices) == 0 {
		return found, err
	}
	table, err := syscall.NetlinkRIB(unix.RTM_GETROUTE, unix.AF_UNSPEC)
	if err != nil {
		return found, err
	}
	routes, err := syscall.ParseNetlinkMessage(table)
	for _, route := range routes {
		attributes, _ := syscall.ParseNetlinkRouteAttr(&route)
		if len(attributes) == 0 { // as in the last message
			continue
		}
		destination, bare := netip.IPv4Unspecified(), false
		if route.Data[0] == unix.AF_INET6 {
			destination = netip.IPv6Unspecified()
		}
		for _, attribute := range attributes {
			switch attribute.Attr.Type {
			case unix.RTA_DST:
				destination, _ = netip.AddrFromSlice(attribute.Value)
			case unix.RTA_OIF:
				bare = slices.Contains(devices, int(binary.NativeEndian.Uint32(attribute.Value)))
			}
		}
		header := (*unix.RtMsg)(unsafe.Pointer(unsafe.SliceData(route.Data)))
		switch prefix := netip.PrefixFrom(destination, int(header.Dst_len)); {
		case header.Type == unix.RTN_LOCAL && header.Table == unix.RT_TABLE_LOCAL:
			found.own = append(found.own, prefix)
		case header.Type == unix.RTN_UNICAST && bare:
			found.routed = append(found.routed, prefix)
		}
	}
	return found, err
}

// bareDevices are the indexes of those that are up and have no checksum offload.
func bareDevices() (bare []int, err error) {
	devices, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Close(fd) }()
	for _, device := range devices {
		value := &struct{ command, on uint32 }{command: unix.ETHTOOL_GTXCSUM}
		request := struct { // the kernel's ifreq
			name  [unix.IFNAMSIZ]byte
			value unsafe.Pointer
			_     [16]byte
		}{value: unsafe.Pointer(value)}
		copy(request.name[:], device.Name)
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCETHTOOL, uintptr(unsafe.Pointer(&request)))
		runtime.KeepAlive(value)
		if errno == 0 && value.on == 0 && device.Flags&net.FlagUp != 0 {
			bare = append(bare, device.Index)
		}
	}
	return bare, nil
}

// mustLeaveSingly reports whether a run has several packets for one of the destinations.
func (r *gsoBatch) mustLeaveSingly(bare destinations) bool {
	return r.end-r.start > r.segment && bare.contains(r.path.Remote.Addr().Unmap())
}
