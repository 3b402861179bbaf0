package client_test

import (
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// A join's publish replaces all that the session sends, and its acknowledgement says that this is saved. A camera that was
// turned off between two connections must therefore end.
func TestACameraThatAResumeLeavesOutEndsAndLosesTheFloor(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		s := newSpeaker(t, cluster, "east-1")
		v := newViewer(t, cluster, "east-3", client.Config{View: &protocol.View{Stage: &protocol.Tile{}}})
		must(t, s.TakeFloor(t.Context()))
		v.Sees(t, s, protocol.Low)

		s.Close()
		next := join(t, client.Config{
			Relays: []string{cluster.HTTP("east-2")}, Token: cluster.Token("speaker", token.Speaker), Resume: s.ResumeToken(),
			Tracks: []client.Track{{Kind: protocol.Microphone}},
		})
		must(t, next.Leave(t.Context()))
		acknowledged := time.Now()
		relaytest.Await(t, "the camera to go", func() bool { return len(v.Sources()) == 0 && v.Floor() == 0 })
		if took := time.Since(acknowledged); took > 3*time.Second {
			t.Fatalf("the camera was listed for %v after a join without it, and then a leave, had been acknowledged", took.Round(time.Second))
		}
	})
}

// A sender that is away cannot tell its next relay to end its camera, and no relay has its connection.
func TestARulingEndsTheCameraOfSomebodyWhoIsBetweenRelays(t *testing.T) {
	t.Parallel()
	for name, ruling := range map[string]protocol.Message{
		"removed":   {Type: protocol.Remove},
		"sent back": {Type: protocol.SetRole, Role: protocol.Audience},
		"muted":     {Type: protocol.Mute, Kind: protocol.Camera},
	} {
		relaytest.Run(t, name, func(t *testing.T) {
			cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
			s := newSpeaker(t, cluster, "east-1")
			v := newViewer(t, cluster, "east-3", client.Config{View: &protocol.View{Stage: &protocol.Tile{}}})
			must(t, s.TakeFloor(t.Context()))
			v.Sees(t, s, protocol.Low)

			s.Close()
			must(t, cluster.Relays["east-1"].Close())
			ruling.Participant = "speaker"
			_, err := cluster.Relays["east-2"].Moderation().Rule(t.Context(), relaytest.Meeting, &ruling)
			must(t, err)
			acknowledged := time.Now()
			relaytest.Await(t, "the camera to go", func() bool { return len(v.Sources()) == 0 && v.Floor() == 0 })
			if took := time.Since(acknowledged); took > 10*time.Second { // its entry has 14 s or more left
				t.Fatalf("the camera was listed for %v after the ruling", took.Round(time.Second))
			}
		})
	}
}
