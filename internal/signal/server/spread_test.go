package server

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

	"trunkline/internal/sys/polledws"
	"trunkline/internal/sys/schedule"
)

// unreadWire is the relay's end of a WebSocket whose client reads nothing.
func unreadWire(t *testing.T) *polledws.ServerConn {
	wires := make(chan *polledws.ServerConn, 1)
	door := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		wire, _ := polledws.Accept(w, r, polledws.ReadSize) // the dial fails too
		wires <- wire
	}))
	door.Listener = polledws.Listen(door.Listener)
	door.Start()
	t.Cleanup(door.Close)
	client, err := polledws.Dial(t.Context(), netip.Addr{}, "ws://"+door.Listener.Addr().String(), nil)
	if err != nil {
		t.Fatal(err)
	}
	wire := <-wires
	t.Cleanup(func() {
		_ = wire.Close()
		_ = client.Close()
	})
	return wire
}

func TestASpareIsReadByAnotherWorkerThanTheFirst(t *testing.T) {
	s := &Server{workers: map[*schedule.Loop]*worker{}}
	k := &socket{server: s, wire: unreadWire(t)}
	for workers := 1; workers <= 2; workers++ {
		loop, err := schedule.Start()
		if err == nil {
			t.Cleanup(loop.Stop)
			s.workers[loop], err = s.newWorker(loop)
		}
		if err != nil {
			t.Fatal(err)
		}
		if s.first == nil {
			s.first, k.worker = s.workers[loop], s.workers[loop]
		}
		s.spreadSpare(k)
		if k.worker != s.workers[loop] || workers == 2 && k.worker.sockets[k.wire.Descriptor()] != k {
			t.Errorf("with %d workers, the last does not read the spare", workers)
		}
	}
}
