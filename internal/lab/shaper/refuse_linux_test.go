package shaper

import (
	"errors"
	"testing"

	"trunkline/internal/sys/udp"
)

func TestOnlyItsOwnRegionHearsThatARelaysPortIsClosed(t *testing.T) {
	n := startNetwork(t, together, "delay: 1ms")
	var senders []*udp.Socket
	for _, from := range []int{1, 2} {
		address := n.shapers[0].listen[from]
		err := n.sockets[from].Close()
		socket, listenErr := udp.Listen(address, udp.Options{Refusals: true})
		if err := errors.Join(err, listenErr); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
		senders = append(senders, socket)
	}
	for _, closed := range []bool{true, false, true} {
		if err := n.shapers[0].SetClosed(0, closed); err != nil {
			t.Fatal(err)
		}
		for i, socket := range senders {
			writer := udp.NewWriter()
			writer.Send(socket, udp.Path{Remote: n.shapers[0].Advertised(0)}, []byte("ping"))
			writer.Flush()
			if want := closed && i == 0; !want {
				n.expect(1+i, 0, "ping")
			}
			if _, refused := socket.Refusal(make([]byte, 4)); refused != (closed && i == 0) {
				t.Errorf("closed %t: relay %d is refused: %t", closed, 1+i, refused)
			}
		}
	}
}
