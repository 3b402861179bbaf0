package browsers

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"trunkline/internal/base/units"
	"trunkline/internal/lab/netem"
	"trunkline/internal/sys/mono"
)

// All programs are at one address. Each of the others is a mirror: what is sent there comes back from there, over a shaped path.
// So the address that a relay advertises sets the way to it, for signalling as for media.
const (
	here     = "10.99.0.1"
	lastMile = "10.99.0.2"
	trunk    = "10.99.0.3"
)

// paths are by the mirror's last byte.
var paths = map[byte]netem.Shape{
	2: {Delay: 10 * time.Millisecond, Capacity: 20 * units.Mbps, Queue: time.Second},
	3: {Delay: 35 * time.Millisecond},
}

func startNetwork() error {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	request, err := unix.NewIfreq("mirror")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return err
	}
	go reflect(os.NewFile(uintptr(fd), "mirror"))
	return run("sh", "-ec", "ip link set lo up; ip addr add "+here+"/24 dev mirror; ip link set mirror txqueuelen 5000 up; ip route add default dev mirror")
}

// flow is one direction between two ports.
type flow struct {
	link    *netem.Link
	parcels chan parcel
}

type parcel struct {
	at     mono.Time
	packet []byte
}

// reflect swaps each IPv4 packet's addresses, which changes no checksum.
func reflect(device *os.File) {
	const source, destination, ports, payload = 12, 16, 20, 24
	flows := map[string]flow{}
	for {
		packet := make([]byte, 1500)
		size, err := device.Read(packet)
		if err != nil {
			return
		}
		shape, known := paths[packet[ports-1]]
		if !known || packet[0] != 0x45 {
			continue
		}
		key := string(packet[destination:payload])
		f, known := flows[key]
		if !known {
			f = flow{netem.NewLink(shape, 1, 0), make(chan parcel, 4096)}
			flows[key] = f
			go f.deliver(device)
		}
		from, to := (*[4]byte)(packet[source:]), (*[4]byte)(packet[destination:])
		*from, *to = *to, *from
		if fate := f.link.Send(mono.Now(), size-netem.HeaderBytes); fate.Outcome == netem.Delivered {
			f.parcels <- parcel{fate.At, packet[:size]}
		}
	}
}

func (f flow) deliver(device *os.File) {
	for p := range f.parcels {
		time.Sleep(p.at.Sub(mono.Now()))
		_, _ = device.Write(p.packet) // a loss like any other
	}
}
