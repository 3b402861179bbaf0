package event

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/recording"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// Ada has a camera and is silent. Bea talks and has none. No recorder's relay has a client, or keeps its last.
func TestASpotlightKeepsTheStageOfARecording(t *testing.T) {
	t.Parallel()
	for name, early := range map[string]bool{"from before the start": true, "from after the start": false} {
		relaytest.Run(t, name, func(t *testing.T) {
			regions := []relaytest.Region{{Name: "east", Relays: 2}, {Name: "west", Relays: 1}, {Name: "far", Relays: 4}}
			w := &taping{world: &world{relaytest.Start(t, config.Limits{}, regions...), t}}
			send := func(name string, track client.Track) *person {
				p := new(person)
				p.Client = must(relaytest.Join(relaytest.Context(t), client.Config{
					Relays: []string{w.URL("far-1")}, Token: w.Token(name, token.Speaker), Tracks: []client.Track{track},
					OnKeyframeRequest: func(protocol.Kind, protocol.Layer) { p.wantKey.Store(true) },
				}))
				t.Cleanup(p.Close)
				go p.send()
				return p
			}
			ada := send("ada", client.Track{Layers: 1})
			send("bea", client.Track{Kind: protocol.Microphone})
			time.Sleep(2 * time.Second)
			pin := func() { w.api("far-2", fmt.Sprint("PUT /pin/", ada.Source(protocol.Camera)), "", http.StatusNoContent) }
			if early {
				pin()
			}
			w.api("east-1", "PUT /recording", "", http.StatusNoContent)
			w.id = w.list("east-1").Recordings[0].ID
			if !early {
				pin()
			}
			visitor := w.join("east-1", "cy", token.Audience)
			time.Sleep(5 * time.Second)
			visitor.Close()
			time.Sleep(70 * time.Second)
			w.api("far-2", "DELETE /pin", "", http.StatusNoContent)
			time.Sleep(5 * time.Second)
			w.api("east-1", "DELETE /recording", "", http.StatusNoContent)
			time.Sleep(10 * time.Second)
			var camera time.Duration
			var last recording.Sample
			for _, s := range w.samples("east-1") {
				if s.Track == recording.Camera {
					camera += 40 * time.Millisecond
				}
				if s.Track.OnStage() {
					last = s
				}
			}
			if camera < 73*time.Second || camera > 77*time.Second || last.Name() != "bea" {
				t.Errorf("it has %v of a spotlight of 75 s, and ends with %+v", camera, last.Stream)
			}
		})
	}
}
