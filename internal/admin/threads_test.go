package admin_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"

	"trunkline/internal/admin"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// This is for the race detector, which misses races in relaytest.Virtual: one thread and the network's locks put
// most accesses in order there. So it uses real sockets, and times nothing. A busy relay may refuse any of its requests.
func TestClientsAndCallersAtOnceOnRealThreads(t *testing.T) {
	const rounds = 8
	w := newWorld(t)
	ctx, cancel := context.WithTimeout(t.Context(), relaytest.Patience)
	defer cancel()
	stage := func(layer protocol.Layer) protocol.View {
		return protocol.View{Stage: &protocol.Tile{Source: w.speaker.ID, Layer: layer}}
	}
	var viewers []*relaytest.Viewer
	var all sync.WaitGroup
	for i, relay := range []string{"east-1", "east-1", "hub-1", "west-1", "west-2"} {
		name := fmt.Sprint("viewer-", i)
		viewer := w.watch(relay, name)
		viewers = append(viewers, viewer)
		all.Go(func() {
			for round := range 4 * rounds {
				_ = viewer.SetView(ctx, stage(protocol.Layer(round%3)))
			}
		})
		all.Go(func() {
			for round := range rounds {
				_ = viewer.SetHand(ctx, round%2 == 0)
				for _, path := range []string{meetingPath, meetingPath + "/people", "/status"} {
					w.request(relay, http.MethodGet, admin.Prefix+path, w.admin)
				}
				w.request(relay, []string{http.MethodPut, http.MethodDelete}[round%2], admin.Prefix+meetingPath+"/attendees/"+name+"/muted/screen", w.admin)
			}
		})
	}
	all.Wait()
	for _, viewer := range viewers {
		relaytest.Await(t, "the last view", func() bool { return viewer.SetView(t.Context(), stage(protocol.High)) == nil })
		viewer.Sees(t, w.speaker, protocol.High)
	}
}
