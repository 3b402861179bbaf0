package server_test

import (
	"context"
	"encoding/json"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// claimTwice is a line to a relay that turns a claim for the camera into one for the screen and then one for the camera.
// Its pongs take these times, and the last of them from then on.
func claimTwice(t *testing.T, relay string, screen <-chan protocol.SourceID, pongs ...time.Duration) (url string) {
	return relaytest.Serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, waits := t.Context(), pongs
		down, err := websocket.Accept(w, r, nil)
		if err != nil {
			return
		}
		defer func() { _ = down.CloseNow() }()
		slow := &websocket.DialOptions{OnPingReceived: func(context.Context, []byte) bool {
			time.Sleep(waits[0])
			waits = waits[min(1, len(waits)-1):]
			return true
		}}
		up, _, err := websocket.Dial(ctx, relay, slow) //nolint:bodyclose // the library does
		if err != nil {
			return
		}
		defer func() { _ = up.CloseNow() }()
		go func() {
			for _, text, err := up.Read(ctx); err == nil; _, text, err = up.Read(ctx) {
				_ = down.Write(ctx, websocket.MessageText, text)
			}
		}()
		for _, text, err := down.Read(ctx); err == nil; _, text, err = down.Read(ctx) {
			var m protocol.Message
			if json.Unmarshal(text, &m) == nil && m.Type == protocol.TakeFloor {
				_ = wsjson.Write(ctx, up, protocol.Message{Type: protocol.TakeFloor, ID: 1 << 20, Source: <-screen})
				time.Sleep(50 * time.Millisecond) // so that it has a ping to itself
			}
			_ = up.Write(ctx, websocket.MessageText, text)
		}
	}))
}

func TestTheSecondOfAClientsClaimsGetsTheFloorHoweverSlowItsPong(t *testing.T) {
	for _, second := range []time.Duration{300 * time.Millisecond, 550 * time.Millisecond} {
		relaytest.Run(t, second.String(), func(t *testing.T) {
			c, screen := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1}), make(chan protocol.SourceID, 1)
			far := as(c, "east-1", "ada", token.Speaker)
			far.Relays = []string{claimTwice(t, c.URL("east-1"), screen, 300*time.Millisecond, second)}
			far.Tracks = []client.Track{{Layers: 1}, {Kind: protocol.Screen, Layers: 1}}
			ada := must(relaytest.Join(t.Context(), far))
			t.Cleanup(ada.Close)
			go func() {
				for at := time.Duration(0); ada.Err() == nil; at += 30 * time.Millisecond {
					for _, kind := range []protocol.Kind{protocol.Camera, protocol.Screen} {
						_ = ada.WriteFrame(kind, protocol.Low, at, make([]byte, 100))
					}
					time.Sleep(30 * time.Millisecond)
				}
			}()
			viewer := watch(t, as(c, "east-1", "cy", token.Audience))
			relaytest.Await(t, "both sources", func() bool { return len(viewer.Sources()) == 2 })
			screen <- ada.Source(protocol.Screen)
			check(t, ada.TakeFloor(t.Context()))
			relaytest.Await(t, "the camera to have the floor", func() bool { return viewer.Floor() == ada.Source(protocol.Camera) })
		})
	}
}
