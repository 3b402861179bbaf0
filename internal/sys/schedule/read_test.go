package schedule_test

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/sys/memnet"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/schedule"
	"trunkline/internal/sys/udp"
)

// readInOneTurn returns how many of a burst's packets a turn takes, if each batch takes so long.
func readInOneTurn(t *testing.T, burst int, perBatch time.Duration) (read int) {
	now := time.Now()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now)) // a bubble begins before package mono's zero
		network := memnet.New(netip.MustParseAddr("127.0.0.1"))
		defer network.Close()
		socket, _ := network.ListenUDP(network.FreePort(), udp.Options{})
		sender, _ := network.ListenPacket()
		for range burst {
			_, _ = sender.WriteToUDPAddrPort([]byte("packet"), socket.Addr())
		}
		time.Sleep(time.Second)
		loop, err := schedule.StartOn(network)
		if err != nil {
			t.Fatal(err)
		}
		defer loop.Stop()
		packets := 0
		loop.Add(schedule.Task{
			Socket: socket,
			Receive: func(batch []udp.Packet) {
				packets += len(batch)
				time.Sleep(perBatch)
			},
			Run: func(mono.Time) mono.Time {
				if read == 0 {
					read = packets
				}
				return mono.Never
			},
		})
		time.Sleep(time.Second)
	})
	return read
}

func TestATurnReadsASocketForASlice(t *testing.T) {
	const burst = 1000
	if read := readInOneTurn(t, burst, time.Microsecond); read != burst {
		t.Errorf("a turn read %d of %d cheap packets", read, burst)
	}
	if read := readInOneTurn(t, burst, schedule.Usual.Slice); read > burst/3 {
		t.Errorf("a flood held the loop for %d packets", read)
	}
}
