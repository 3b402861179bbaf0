package memnet_test

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/sys/memnet"
	"trunkline/internal/sys/udp"
)

func inBubble(t *testing.T, test func(*testing.T, *memnet.Network)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		network := memnet.New(anyPort.Addr())
		defer network.Close()
		test(t, network)
	})
}

// arrivals counts what a socket has after some time.
func arrivals(socket *udp.Socket, after time.Duration) int {
	time.Sleep(after)
	synctest.Wait()
	return len(udp.NewReader(1000).Read(socket))
}

func TestAPathDelaysAndLosesInOneDirection(t *testing.T) {
	inBubble(t, func(t *testing.T, network *memnet.Network) {
		a, b := listen(t, network, udp.Options{}), listen(t, network, udp.Options{})
		network.SetPath(a.Addr(), b.Addr(), memnet.Path{Delay: time.Second, Jitter: time.Second, Loss: 0.5})
		for range 1000 {
			send(a, b.Addr(), "slow")
			send(b, a.Addr(), "quick")
		}
		back, early, first, second := arrivals(a, memnet.Latency), arrivals(b, 990*time.Millisecond), arrivals(b, 510*time.Millisecond), arrivals(b, time.Second)
		if back != 1000 || early != 0 || min(first, second) < 200 || max(first, second) > 300 {
			t.Errorf("%d came back at once; %d came too early, and then %d and %d", back, early, first, second)
		}
	})
}

func TestAPausedMachineLosesNothingAndDoesNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, network *memnet.Network) {
		machine, began := network.NewMachine(), time.Now()
		inside, outside, listener := listen(t, machine, udp.Options{}), listen(t, network, udp.Options{}), must(machine.Listen(anyPort))
		near, far := must(network.DialContext(t.Context(), "tcp", listener.Addr().String())), must(listener.Accept())
		go func() { _, _ = io.Copy(far, far) }()
		machine.Pause()
		time.AfterFunc(time.Minute, machine.Resume)
		woke := make(chan time.Duration)
		go func() {
			must(machine.NewWaiter()).Wait(0)
			woke <- time.Since(began)
		}()
		send(inside, outside.Addr(), "held")
		early := arrivals(outside, time.Second)
		must(near.Write([]byte{1}))
		must(near.Read([]byte{0}))
		if echoed, woke, late := time.Since(began), <-woke, arrivals(outside, time.Second); min(echoed, woke) < time.Minute || early != 0 || late != 1 {
			t.Errorf("it echoed after %v and woke after %v; %d datagrams came in the pause, and %d after it", echoed, woke, early, late)
		}
	})
}
