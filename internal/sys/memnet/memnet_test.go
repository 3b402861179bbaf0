package memnet_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"trunkline/internal/sys/memnet"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/sys/udp"
)

const patience = 30 * time.Second

var anyPort = netip.MustParseAddrPort("127.0.0.1:0")

type dialer func(ctx context.Context, kind, address string) (net.Conn, error)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// onBoth holds a Network to what the kernel does.
func onBoth(t *testing.T, test func(*testing.T, schedule.Host, dialer)) {
	t.Run("kernel", func(t *testing.T) { test(t, schedule.System, new(net.Dialer).DialContext) })
	t.Run("memory", func(t *testing.T) {
		network := memnet.New(anyPort.Addr())
		defer network.Close()
		test(t, network, network.DialContext)
	})
}

func listen(t *testing.T, host schedule.Host, options udp.Options) *udp.Socket {
	socket := must(host.ListenUDP(anyPort, options))
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func send(from *udp.Socket, to netip.AddrPort, text string) {
	writer := udp.NewWriter()
	writer.Send(from, udp.Path{Remote: to}, []byte(text))
	writer.Flush()
}

func awaitReadable(t *testing.T, host schedule.Host, fd int) {
	t.Helper()
	waiter := must(host.NewWaiter())
	defer waiter.Close()
	if err := waiter.AddDescriptor(fd, 7); err != nil {
		t.Fatal(err)
	}
	for end := mono.Now().Add(patience); !slices.Equal(waiter.Wait(end), []int{7}); {
		if mono.Now() >= end {
			t.Fatal("it never became readable")
		}
	}
}

func TestAWaiterOfWaitersIsReadyUntilThePacketIsRead(t *testing.T) {
	onBoth(t, func(t *testing.T, host schedule.Host, _ dialer) {
		from, to, inner := listen(t, host, udp.Options{}), listen(t, host, udp.Options{}), must(host.NewWaiter())
		defer inner.Close()
		if err := inner.Add(to, 3); err != nil || inner.Add(to, 3) == nil {
			t.Fatalf("it must be added exactly once: %v", err)
		}
		send(from, to.Addr(), "one")
		awaitReadable(t, host, inner.Descriptor())
		for range 2 {
			if !slices.Equal(inner.Ready(), []int{3}) {
				t.Error("it is not ready while its packet waits")
			}
		}
		packets := udp.NewReader(4).Read(to)
		if len(packets) != 1 || string(packets[0].Data) != "one" || packets[0].Remote != from.Addr() || len(inner.Ready()) > 0 {
			t.Errorf("it read %+v, and %v are still ready", packets, inner.Ready())
		}
	})
}

func TestWakeUpsRefusalsAndTakenPorts(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("a Network does as Linux does")
	}
	onBoth(t, func(t *testing.T, host schedule.Host, _ dialer) {
		from, to := listen(t, host, udp.Options{Refusals: true}), listen(t, host, udp.Options{WakeUp: '!'})
		send(from, to.Addr(), "plain")
		send(from, to.Addr(), "!")
		for socket, want := range map[*udp.Socket]string{to: "plain", to.WakeUp(): "!"} {
			awaitReadable(t, host, socket.Descriptor())
			if got := udp.NewReader(4).Read(socket); len(got) != 1 || string(got[0].Data) != want {
				t.Errorf("got %+v, want %q", got, want)
			}
		}
		if _, err := host.ListenUDP(to.Addr(), udp.Options{}); !errors.Is(err, syscall.EADDRINUSE) {
			t.Errorf("a port was bound twice: %v", err)
		}
		_ = to.Close()
		send(from, to.Addr(), "anybody?")
		awaitReadable(t, host, from.Descriptor())
		if got, ok := from.Refusal(make([]byte, 3)); !ok || string(got.Data) != "any" || got.Remote != to.Addr() {
			t.Errorf("the refusal is %+v", got)
		}
	})
}

func TestAConnectionFillsTimesOutAndEnds(t *testing.T) {
	onBoth(t, func(t *testing.T, host schedule.Host, dial dialer) {
		listener := must(host.Listen(anyPort))
		near, far := must(dial(t.Context(), "tcp", listener.Addr().String())), must(listener.Accept())
		defer far.Close()
		_ = listener.Close()
		if _, err := dial(t.Context(), "tcp", listener.Addr().String()); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a closed port says %v", err)
		}
		_ = near.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
		written, err := near.Write(make([]byte, 64<<20))
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("with no reader, %d bytes were written: %v", written, err)
		}
		_ = near.Close()
		_ = far.SetDeadline(time.Now().Add(patience))
		if read, err := io.Copy(io.Discard, far); err != nil || read != int64(written) {
			t.Errorf("%d of %d bytes were read: %v", read, written, err)
		}
		for err = nil; err == nil; {
			_, err = far.Write([]byte("anybody?"))
		}
		if !errors.Is(err, syscall.EPIPE) && !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("a write to a closed connection says %v", err)
		}
	})
}
