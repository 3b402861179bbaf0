package schedule

import (
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

func start(t *testing.T) *Loop {
	l, err := Start()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.Stop)
	return l
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(30 * time.Second); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// listen adds a task that counts its packets and its turns, and returns how to send it one.
func listen(t *testing.T, l *Loop) (send func(text string), packets, turns *atomic.Int64) {
	socket, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"), udp.Options{WakeUp: 'b'})
	if err != nil {
		t.Fatal(err)
	}
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(socket.Addr()))
	if err != nil {
		t.Fatal(err)
	}
	packets, turns = new(atomic.Int64), new(atomic.Int64)
	remove := l.Add(Task{
		Socket:  socket,
		Receive: func(read []udp.Packet) { packets.Add(int64(len(read))) },
		Run:     func(mono.Time) mono.Time { turns.Add(1); return mono.Never },
	})
	t.Cleanup(func() {
		remove(func() {})
		_, _ = socket.Close(), conn.Close()
	})
	return func(text string) { _, _ = conn.Write([]byte(text)) }, packets, turns
}

func TestAQuietLoopWakesForAPacketAndABusyOneForItsTick(t *testing.T) {
	l := start(t)
	l.call(func() { l.timing.Tick = time.Hour })
	send, packets, _ := listen(t, l)
	send("packet")
	await(t, "the first packet", func() bool { return packets.Load() == 1 && l.ticking.Load() })
	send("packet")
	if time.Sleep(20 * time.Millisecond); packets.Load() != 1 {
		t.Error("a packet did not wait for the tick")
	}
	l.Wake()
	await(t, "the second packet", func() bool { return packets.Load() == 2 })
	send("packet")
	send("brisk")
	await(t, "the packet before a wake-up", func() bool { return packets.Load() >= 3 || runtime.GOOS != "linux" })
}

func TestATaskLearnsOfAWakeUpInTheMiddleOfItsTurn(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has wake-ups")
	}
	l := start(t)
	send, _, _ := listen(t, l)
	called := make(chan bool)
	l.call(func() {
		called <- l.Called(mono.Now().Add(time.Second))
		for giveUp := time.Now().Add(30 * time.Second); !l.Called(mono.Now().Add(time.Second)) && time.Now().Before(giveUp); {
			time.Sleep(time.Millisecond)
		}
		called <- l.Called(mono.Now())
	})
	before := <-called
	send("brisk")
	if after := <-called; before || !after {
		t.Errorf("it is called before the wake-up: %t, and after it: %t", before, after)
	}
}

func TestAHurriedLoopDoesNotWaitForItsUsualTick(t *testing.T) {
	l := start(t)
	l.call(func() {
		l.timing.Tick = time.Hour
		l.Hurry(mono.Never)
	})
	send, packets, _ := listen(t, l)
	for sent := range int64(5) {
		send("packet")
		await(t, "a packet", func() bool { return packets.Load() == sent+1 })
	}
}

func TestNoPacketOrNudgeIsLeftWaiting(t *testing.T) {
	l := start(t)
	l.call(func() { l.timing.Tick = 200 * time.Microsecond })
	send, packets, turns := listen(t, l)
	for i := range int64(200) {
		send("packet")
		await(t, "a packet", func() bool { return packets.Load() == i+1 })
		before := turns.Load()
		l.Nudge()
		await(t, "a turn", func() bool { return turns.Load() > before })
	}
}

func TestATaskThatIsNeverDoneStarvesNoOther(t *testing.T) {
	l := start(t)
	l.Add(Task{Run: func(now mono.Time) mono.Time { return now }})
	send, packets, _ := listen(t, l)
	send("packet")
	await(t, "a packet", func() bool { return packets.Load() == 1 })
	var turns atomic.Int64
	l.Add(Task{Patient: true, Run: func(mono.Time) mono.Time { turns.Add(1); return mono.Never }})
	await(t, "a patient task's turns", func() bool { return turns.Load() > 100 })
}
