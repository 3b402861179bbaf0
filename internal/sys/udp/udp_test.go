package udp

import (
	"bytes"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/internal/sys/mono"
)

const patience = 10 * time.Second

func listen(t testing.TB, addr string, options Options) *Socket {
	t.Helper()
	s, err := Listen(netip.MustParseAddrPort(addr), options)
	if err != nil && addr[0] == '[' {
		t.Skipf("no IPv6 here: %v", err)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func watch(t testing.TB, sockets ...*Socket) *Waiter {
	t.Helper()
	return watchWith(t, NewWaiter, sockets...)
}

func watchWith(t testing.TB, open func() (*Waiter, error), sockets ...*Socket) *Waiter {
	t.Helper()
	w, err := open()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = w.Close() })
	for id, s := range sockets {
		if err := w.Add(s, id); err != nil {
			t.Fatal(err)
		}
	}
	return w
}

// receive returns copies of the next count packets.
func receive(t *testing.T, s *Socket, count int) []Packet {
	t.Helper()
	reader, waiter, deadline := NewReader(8), watch(t, s), mono.Now().Add(patience)
	var packets []Packet
	for len(packets) < count {
		if mono.Now() > deadline {
			t.Fatalf("got %d packets of %d", len(packets), count)
		}
		waiter.Wait(deadline)
		for _, packet := range reader.Read(s) {
			packet.Data = slices.Clone(packet.Data)
			packets = append(packets, packet)
		}
	}
	return packets
}

// exchange sends packets of these sizes, and checks that they arrive whole and in order.
func exchange(t *testing.T, from, to *Socket, sizes []int) {
	t.Helper()
	content := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, sizes[i]) }
	writer, before := NewWriter(), mono.Now()
	for i := range sizes {
		packet := content(i)
		if i%2 == 0 {
			packet = append(writer.Buffer(), packet...)
		}
		writer.Send(from, Path{Remote: to.Addr()}, packet)
	}
	writer.Flush()
	for i, packet := range receive(t, to, len(sizes)) {
		if !bytes.Equal(packet.Data, content(i)) || packet.Remote != from.Addr() {
			t.Fatalf("packet %d: %d bytes of %d from %v", i, len(packet.Data), packet.Data[0], packet.Remote)
		}
		if packet.At < before.Add(-time.Second) || packet.At > mono.Now() {
			t.Fatalf("packet %d arrived %v after the first was sent", i, packet.At.Sub(before))
		}
	}
}

func TestPacketsArriveAsSent(t *testing.T) {
	sizes := slices.Concat(slices.Repeat([]int{1200}, 60), []int{300, 300, 1200, 1, MaxPacket}, slices.Repeat([]int{20}, 70))
	for name, options := range map[string]Options{"default": {}, "gro": {GRO: true, Timestamps: true}, "plain": {NoOffload: true}} {
		for _, addr := range []string{"127.0.0.1:0", "[::1]:0"} {
			t.Run(name+" "+addr, func(t *testing.T) {
				exchange(t, listen(t, addr, options), listen(t, addr, options), sizes)
			})
		}
	}
}

func TestOneWriterServesManySocketsAndSkipsBadPaths(t *testing.T) {
	a, b, to := listen(t, "127.0.0.1:0", Options{}), listen(t, "127.0.0.1:0", Options{}), listen(t, "127.0.0.1:0", Options{})
	writer := NewWriter()
	writer.Send(a, Path{Remote: to.Addr()}, append(writer.Buffer(), 'a'))
	writer.Send(a, Path{Remote: netip.MustParseAddrPort("[::1]:0")}, []byte("wrong family"))
	writer.Send(a, Path{Remote: netip.MustParseAddrPort("127.0.0.1:0")}, []byte("no port"))
	writer.Send(a, Path{Remote: to.Addr()}, []byte("b"))
	writer.Send(b, Path{Remote: to.Addr()}, append(writer.Buffer(), 'c'))
	writer.Flush()
	got := make(map[string]netip.AddrPort)
	for _, packet := range receive(t, to, 3) {
		got[string(packet.Data)] = packet.Remote
	}
	if got["a"] != a.Addr() || got["b"] != a.Addr() || got["c"] != b.Addr() || a.Unsent() != 2 {
		t.Errorf("got %v with %d unsent", got, a.Unsent())
	}
}

func TestWaiter(t *testing.T)       { testWaiter(t, NewWaiter) }
func TestParkedWaiter(t *testing.T) { testWaiter(t, NewParkedWaiter) }

func testWaiter(t *testing.T, open func() (*Waiter, error)) {
	idle, busy := listen(t, "127.0.0.1:0", Options{}), listen(t, "127.0.0.1:0", Options{})
	waiter := watchWith(t, open, idle, busy)
	if ready := waiter.Wait(mono.Now().Add(200 * time.Microsecond)); len(ready) != 0 {
		t.Errorf("ready with no packets: %v", ready)
	}

	work := make(chan struct{}, 1)
	go func() {
		for range 2000 {
			work <- struct{}{}
			waiter.Wake()
		}
	}()
	for done := 0; done < 2000; { // a lost Wake hangs here
		waiter.Wait(mono.Never)
		select {
		case <-work:
			done++
		default:
		}
	}

	writer := NewWriter()
	writer.Send(idle, Path{Remote: busy.Addr()}, []byte("x"))
	writer.Flush()
	var ready []int
	for len(ready) == 0 {
		ready = waiter.Wait(mono.Never)
	}
	if !slices.Equal(ready, []int{1}) {
		t.Errorf("ready: %v", ready)
	}
	waiter.Remove(busy)
	if ready := waiter.Wait(0); len(ready) != 0 {
		t.Errorf("ready after Remove: %v", ready)
	}
}

func TestAnAddressIsNotShared(t *testing.T) {
	if _, err := Listen(listen(t, "127.0.0.1:0", Options{}).Addr(), Options{}); err == nil {
		t.Error("two sockets share an address")
	}
}

func TestASmallBufferComesWithAdvice(t *testing.T) {
	var log strings.Builder
	listen(t, "127.0.0.1:0", Options{Buffer: 208 << 10, Log: slog.New(slog.NewTextHandler(&log, nil))})
	if text := log.String(); !strings.Contains(text, "208 KiB") || !strings.Contains(text, "sysctl -w "+bufferSetting+"=") {
		t.Errorf("logged %q", text)
	}
}
