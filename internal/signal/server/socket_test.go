package server

import (
	"testing"

	"github.com/gobwas/ws"
)

func TestWhatHasNotBeenOfferedToAClientIsNotUnread(t *testing.T) {
	k := &socket{wire: unreadWire(t), worker: new(worker), urgent: true, waiting: true} // its worker's turn is yet to come
	listing := make([]byte, 300)
	for sources := range 3000 {
		if k.queue(ws.OpText, listing, true); k.closeAt != 0 {
			t.Fatalf("the client is cut off after %d sources", sources)
		}
	}
}
