package floor

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	receivers = 250
	// A stage of 1.5 Mbps at 30 frames a second, and eight tiles of 150 kbps at 15. Half of the
	// tiles leave with each frame of the stage.
	framesPerSecond = 30
	stageBytes      = 1_500_000 / 8 / framesPerSecond
	tileBytes       = 150_000 / 8 / 15
	tilesPerFrame   = 4
	frameVariation  = 0.3

	maxPayload = 1168
	headerSize = 24 // RTP with a CSRC and a transport-wide number
	tagSize    = 16
	maxPadding = 255

	// clientsPerCall keeps packets in the core's cache until the kernel has copied them.
	clientsPerCall = 4
	drainInterval  = 50 * time.Millisecond
)

// BenchmarkBareSender paces one second of media in real time for each iteration, and counts the
// sending thread's CPU, which on loopback includes the kernel's delivery.
func BenchmarkBareSender(b *testing.B) {
	b.Run("GRO=off", func(b *testing.B) { fanOut(b, 0) })
	b.Run("GRO=on", func(b *testing.B) { fanOut(b, 1) })
}

func fanOut(b *testing.B, gro int) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	s := &sender{socket: listen(b, 0), buffer: make([]byte, 0, 1<<17)}
	var sockets []int
	for range receivers {
		socket := listen(b, gro)
		sockets = append(sockets, socket)
		s.clients = append(s.clients, newClient(b, socket))
	}
	stop, received := make(chan struct{}), make(chan int)
	go func() { received <- drain(sockets, stop) }()

	random, due, before := rand.New(rand.NewPCG(1, 1)), time.Now(), threadCPU(b)
	for b.Loop() {
		for range framesPerSecond {
			due = due.Add(time.Second / framesPerSecond)
			time.Sleep(time.Until(due))
			s.send(b, planRuns(random))
		}
	}
	cpu := threadCPU(b) - before
	close(stop)
	if got := <-received; got != s.bytes {
		b.Fatalf("sent %d bytes, and %d came", s.bytes, got)
	}
	viewerSeconds := float64(receivers * b.N)
	b.ReportMetric(viewerSeconds/cpu.Seconds(), "attendees/core")
	b.ReportMetric(float64(s.packets)/viewerSeconds, "packets/attendee/s")
	b.ReportMetric(float64(s.sends)/viewerSeconds, "sends/attendee/s")
	b.ReportMetric(0, "ns/op")
}

// run is packets that are padded to one size, and so leave in one segmented send.
type run struct{ size, count int }

// planRuns draws the frames that leave together, and cuts them into as few runs as RTP padding allows.
func planRuns(random *rand.Rand) (runs []run) {
	var sizes []int
	for _, mean := range append(slices.Repeat([]int{tileBytes}, tilesPerFrame), stageBytes) {
		bytes := int(float64(mean) * (1 + frameVariation*(2*random.Float64()-1)))
		count := (bytes + maxPayload - 1) / maxPayload
		sizes = append(sizes, slices.Repeat([]int{bytes / count}, count)...)
	}
	slices.Sort(sizes)
	for _, size := range slices.Backward(sizes) {
		if len(runs) == 0 || runs[len(runs)-1].size-size > maxPadding {
			runs = append(runs, run{size: size})
		}
		runs[len(runs)-1].count++
	}
	return runs
}

type client struct {
	address unix.RawSockaddrInet4
	aead    cipher.AEAD
}

func newClient(b *testing.B, socket int) client {
	bound, err := unix.Getsockname(socket)
	check(b, err)
	port := binary.BigEndian.AppendUint16(nil, uint16(bound.(*unix.SockaddrInet4).Port))
	block, err := aes.NewCipher(slices.Repeat(port, 8))
	check(b, err)
	aead, err := cipher.NewGCM(block)
	check(b, err)
	return client{unix.RawSockaddrInet4{Family: unix.AF_INET, Port: binary.NativeEndian.Uint16(port), Addr: loopback}, aead}
}

// message is the kernel's mmsghdr.
type message struct {
	unix.Msghdr
	_ uint32
}

// attachment is what a message points to.
type attachment struct {
	iovec   unix.Iovec
	control unix.Cmsghdr
	segment uint16
	_       [6]byte
}

type sender struct {
	socket  int
	clients []client

	buffer      []byte
	messages    [64]message
	attachments [64]attachment
	queued      int
	header      [headerSize]byte
	payload     [maxPayload]byte

	packets, sends, bytes int
}

func (s *sender) send(b *testing.B, runs []run) {
	for i := range s.clients {
		for _, r := range runs {
			s.queue(&s.clients[i], r)
		}
		if (i+1)%clientsPerCall == 0 || i == len(s.clients)-1 {
			sent, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(s.socket), uintptr(unsafe.Pointer(&s.messages)), uintptr(s.queued), 0, 0, 0)
			if int(sent) != s.queued {
				b.Fatalf("sent %d of %d: %v", int(sent), s.queued, errno)
			}
			s.sends, s.bytes = s.sends+s.queued, s.bytes+len(s.buffer)
			s.queued, s.buffer = 0, s.buffer[:0]
		}
	}
}

func (s *sender) queue(c *client, r run) {
	start := len(s.buffer)
	for range r.count {
		s.packets++
		binary.BigEndian.PutUint64(s.header[4:], uint64(s.packets))
		s.buffer = c.aead.Seal(append(s.buffer, s.header[:]...), s.header[:c.aead.NonceSize()], s.payload[:r.size], s.header[:])
	}
	m, a := &s.messages[s.queued], &s.attachments[s.queued]
	s.queued++
	a.iovec.Base = &s.buffer[start]
	a.iovec.SetLen(len(s.buffer) - start)
	a.control.Level, a.control.Type, a.segment = unix.SOL_UDP, unix.UDP_SEGMENT, uint16(headerSize+r.size+tagSize)
	a.control.SetLen(unix.CmsgLen(2))
	m.Name, m.Namelen = (*byte)(unsafe.Pointer(&c.address)), unix.SizeofSockaddrInet4
	m.Iov, m.Control = &a.iovec, (*byte)(unsafe.Pointer(&a.control))
	m.SetIovlen(1)
	m.SetControllen(unix.CmsgSpace(2))
}

var loopback = [4]byte{127, 0, 0, 1}

func listen(b *testing.B, gro int) int {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	check(b, err)
	b.Cleanup(func() { _ = unix.Close(socket) })
	check(b, unix.SetsockoptInt(socket, unix.SOL_UDP, unix.UDP_GRO, gro))
	check(b, unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF, 1<<20))
	check(b, unix.Bind(socket, &unix.SockaddrInet4{Addr: loopback}))
	return socket
}

// drain sweeps the sockets until stop closes, and returns how many bytes came.
func drain(sockets []int, stop <-chan struct{}) (bytes int) {
	buffer := make([]byte, 1<<16)
	for last := false; !last; {
		select {
		case <-stop:
			last = true
		case <-time.After(drainInterval):
		}
		for _, socket := range sockets {
			for {
				size, _, err := unix.Recvfrom(socket, buffer, unix.MSG_DONTWAIT)
				if err != nil {
					break
				}
				bytes += size
			}
		}
	}
	return bytes
}

func threadCPU(b *testing.B) time.Duration {
	var spent unix.Timespec
	check(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &spent))
	return time.Duration(spent.Nano())
}

func check(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}
