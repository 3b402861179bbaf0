package udp

import (
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"trunkline/internal/sys/mono"
)

func TestFailedOffloadLosesNothingAndIsReportedOnce(t *testing.T) {
	var log strings.Builder
	from := listen(t, "127.0.0.1:0", Options{Log: slog.New(slog.NewTextHandler(&log, nil))})
	to := listen(t, "127.0.0.1:0", Options{})
	// The kernel refuses to segment for a socket that sends no checksums.
	if err := unix.SetsockoptInt(from.fd, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		exchange(t, from, to, slices.Repeat([]int{100, 900, 900, 900, 40}, 4))
	}
	if warnings := strings.Count(log.String(), "offload fails"); warnings != 1 || from.Unsent() != 0 {
		t.Errorf("%d warnings, %d unsent", warnings, from.Unsent())
	}
	// That was the error that older kernels give for a narrow path. Where there is none, runs still leave as one.
	if err := unix.SetsockoptInt(from.fd, unix.SOL_SOCKET, unix.SO_NO_CHECK, 0); err != nil {
		t.Fatal(err)
	}
	writer, whole := NewWriter(), listen(t, "127.0.0.1:0", Options{GRO: true})
	for range 3 {
		writer.Send(from, Path{Remote: whole.Addr()}, make([]byte, 900))
	}
	writer.Flush()
	watch(t, whole).Wait(mono.Now().Add(patience))
	if together := len(NewReader(1).Read(whole)); together != 3 {
		t.Errorf("%d packets of 3 came as one", together)
	}
}

func TestWildcardRepliesFromTheAddressContacted(t *testing.T) {
	for _, wildcard := range []string{"0.0.0.0:0", "[::]:0"} {
		t.Run(wildcard, func(t *testing.T) {
			server, client := listen(t, wildcard, Options{}), listen(t, "127.0.0.1:0", Options{})
			contacted := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.9"), server.Addr().Port())
			writer := NewWriter()
			writer.Send(client, Path{Remote: contacted}, []byte("ping"))
			writer.Flush()
			path := receive(t, server, 1)[0].Path
			writer.Send(server, path, []byte("pong"))
			writer.Send(server, path, []byte("pong"))
			writer.Flush()
			if from := receive(t, client, 2)[1].Remote; from != contacted || path.Remote != client.Addr() {
				t.Errorf("the request came on %v and the reply from %v", path, from)
			}
		})
	}
}

func TestDropsAreCounted(t *testing.T) {
	from, to := listen(t, "127.0.0.1:0", Options{NoOffload: true}), listen(t, "127.0.0.1:0", Options{Buffer: 4096})
	writer := NewWriter()
	for range 100 {
		writer.Send(from, Path{Remote: to.Addr()}, make([]byte, 1000))
	}
	writer.Flush()
	if drops := to.Drops(); drops < 50 || drops >= 100 {
		t.Errorf("%d drops of 100 packets into room for a few", drops)
	}
}

func TestNoAllocationPerPacket(t *testing.T) {
	from, to := listen(t, "127.0.0.1:0", Options{}), listen(t, "127.0.0.1:0", Options{GRO: true, Timestamps: true})
	writer, reader, waiter, packet := NewWriter(), NewReader(8), watch(t, to), make([]byte, 1000)
	allocations := testing.AllocsPerRun(50, func() {
		for range 6 {
			writer.Send(from, Path{Remote: to.Addr()}, packet)
		}
		writer.Flush()
		for got := 0; got < 6; got += len(reader.Read(to)) {
			waiter.Wait(mono.Never)
		}
	})
	if allocations != 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func TestWaiterOnOldKernels(t *testing.T) {
	s := listen(t, "127.0.0.1:0", Options{})
	waiter, writer := watch(t, s), NewWriter()
	waiter.poller.(*poller).noPwait2 = true
	writer.Send(s, Path{Remote: s.Addr()}, []byte("x"))
	writer.Flush()
	if ready := waiter.Wait(mono.Now().Add(patience)); !slices.Equal(ready, []int{0}) {
		t.Errorf("ready: %v", ready)
	}
}

func TestMissingOffloadLosesNothingAndIsReportedOnce(t *testing.T) {
	var log strings.Builder
	from := listen(t, "127.0.0.1:0", Options{Log: slog.New(slog.NewTextHandler(&log, nil))})
	// A local socket does not know the option, like UDP on a kernel before 4.18.
	local, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(local)
	from.fd, local = local, from.fd
	err = from.configure(Options{Buffer: defaultBuffer})
	from.fd = local
	from.outlet.fd.Store(int32(local))
	exchange(t, from, listen(t, "127.0.0.1:0", Options{}), slices.Repeat([]int{100, 900, 900, 900, 40}, 4))
	if warnings := strings.Count(log.String(), "offload is off"); err != nil || warnings != 1 || from.offload || from.Unsent() != 0 {
		t.Errorf("error %v, %d warnings, offload %v, %d unsent", err, warnings, from.offload, from.Unsent())
	}
}

func TestAPacketComesBackFromAClosedPortAndCostsNoOther(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::]:0"} {
		from, open, closed := listen(t, address, Options{Refusals: true}), listen(t, "127.0.0.1:0", Options{}), listen(t, "127.0.0.1:0", Options{})
		if err := closed.Close(); err != nil {
			t.Fatal(err)
		}
		writer := NewWriter()
		for range 2 {
			writer.Send(from, Path{Remote: closed.Addr()}, []byte("anybody?"))
			writer.Flush()
			writer.Send(from, Path{Remote: open.Addr()}, []byte("hello"))
			writer.Flush()
		}
		receive(t, open, 2)
		for want := range 3 {
			packet, ok := from.Refusal(make([]byte, 7))
			if ok != (want < 2) || ok && (packet.Remote != closed.Addr() || string(packet.Data) != "anybody") {
				t.Errorf("from %s, refusal %d is %+v, %t", address, want, packet, ok)
			}
		}
	}
}

func TestOnlyItsOwnPacketsGoToTheWakeUpAndNoRefusalIsLost(t *testing.T) {
	s, writer := listen(t, "127.0.0.1:0", Options{WakeUp: 'b', Refusals: true}), NewWriter()
	if _, err := Listen(s.Addr(), Options{WakeUp: 'b'}); err == nil {
		t.Error("a second relay got the address")
	}
	for round := range 20 {
		other := listen(t, "127.0.0.1:0", Options{NoOffload: true})
		for _, text := range []string{"brisk", "news"} {
			writer.Send(other, Path{Remote: s.Addr()}, []byte(text))
		}
		writer.Flush()
		if woken, read := receive(t, s.WakeUp(), 1), receive(t, s, 1); string(woken[0].Data) != "brisk" || string(read[0].Data) != "news" {
			t.Fatalf("the wake-up socket got %q, and the socket %q", woken[0].Data, read[0].Data)
		}
		_ = other.Close()
		writer.Send(s, Path{Remote: other.Addr()}, []byte("anybody?"))
		writer.Flush()
		if _, ok := s.Refusal(make([]byte, 8)); !ok {
			t.Fatalf("refusal %d was lost", round)
		}
	}
}
