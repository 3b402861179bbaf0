package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

var follow = client.Config{View: &protocol.View{Stage: &protocol.Tile{Layer: protocol.High}}}

func twoRegions(t *testing.T) *relaytest.Cluster {
	t.Helper()
	return relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3}, relaytest.Region{Name: "west", Relays: 3})
}

func oneRelay(t *testing.T, limits config.Limits) *relaytest.Cluster {
	t.Helper()
	return relaytest.Start(t, limits, relaytest.Region{Name: "east", Relays: 1})
}

func wantRefusal(t *testing.T, err error, reason protocol.Reason) {
	t.Helper()
	if refusal, ok := errors.AsType[*client.RefusedError](err); !ok || refusal.Reason != reason {
		t.Fatalf("got %v, want a refusal for %s", err, reason)
	}
}

func TestViewsAcrossRegions(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := twoRegions(t)
		ana, bo := newSpeaker(t, cluster, "east-1"), newSpeaker(t, cluster, "west-2")
		v := newViewer(t, cluster, "west-1", follow)
		for _, s := range []*relaytest.Speaker{ana, bo, ana} {
			must(t, s.TakeFloor(t.Context()))
			v.Sees(t, s, protocol.High)
		}
		for _, layer := range []protocol.Layer{protocol.Medium, protocol.Low, protocol.High} {
			must(t, v.SetView(t.Context(), protocol.View{Stage: &protocol.Tile{Source: ana.ID, Layer: layer}, Tiles: []protocol.Tile{{Source: bo.ID}}}))
			v.Sees(t, ana, layer)
			v.Sees(t, bo, protocol.Low)
		}
		if sources := v.Sources(); len(sources) != 2 || v.Floor() != ana.ID {
			t.Errorf("the floor is %d among %v", v.Floor(), sources)
		}
		must(t, bo.Leave(t.Context()))
		relaytest.Await(t, "a source to go", func() bool { return len(v.Sources()) == 1 })
	})
}

func TestFailover(t *testing.T) {
	for _, victim := range []string{"west-1", "east-1"} { // the viewer's home, and the speaker's
		for _, fault := range []string{"stop", "drain"} {
			relaytest.Run(t, fault+" "+victim, func(t *testing.T) { failOver(t, victim, fault) })
		}
	}
}

func failOver(t *testing.T, victim, fault string) {
	cluster := twoRegions(t)
	s, v := newSpeaker(t, cluster, "east-1"), newViewer(t, cluster, "west-1", follow)
	must(t, s.TakeFloor(t.Context()))
	v.Sees(t, s, protocol.High)
	if fault == "drain" {
		cluster.Relays[victim].Drain()
	}
	must(t, cluster.Relays[victim].Close())
	v.Sees(t, s, protocol.High)
	relaytest.Await(t, "a move", func() bool { return s.Relay().Name != victim && v.Relay().Name != victim })
	from, to := s.Relay(), v.Relay()
	if s.Source(protocol.Camera) != s.ID {
		t.Error("the camera has another id")
	}
	must(t, v.SetView(t.Context(), protocol.View{Tiles: []protocol.Tile{{Source: s.ID}}}))
	v.Sees(t, s, protocol.Low)
	if from.Region != "east" || to.Region != "west" {
		t.Errorf("the speaker is on %s and the viewer on %s", from.Name, to.Name)
	}
}

func TestResumeInAnotherClient(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := twoRegions(t)
		s, first := newSpeaker(t, cluster, "east-1"), newViewer(t, cluster, "west-1", client.Config{})
		for range 3 {
			must(t, first.SetView(t.Context(), protocol.View{Tiles: []protocol.Tile{{Source: s.ID, Layer: protocol.Medium}}}))
		}
		second := newViewer(t, cluster, "west-2", client.Config{Resume: first.ResumeToken()})
		second.Sees(t, s, protocol.Medium)
		relaytest.Await(t, "the first client to end", func() bool { return first.Err() != nil })
		wantRefusal(t, first.Err(), protocol.Superseded)

		must(t, second.SetView(t.Context(), protocol.View{Tiles: []protocol.Tile{{Source: s.ID}}}))
		second.Sees(t, s, protocol.Low)
		must(t, second.Leave(t.Context()))
		_, err := relaytest.JoinOnce(t.Context(), client.Config{
			Relays: []string{cluster.URL("west-3")}, Token: cluster.Token("viewer", token.Audience), Resume: second.ResumeToken(),
		})
		wantRefusal(t, err, protocol.Ended)
		if err := second.TakeFloor(t.Context()); !errors.Is(err, client.ErrClosed) {
			t.Errorf("a client that has left says %v", err)
		}
	})
}

func TestANewClientsViewPlaysWhileItsCellIsAwayAndIsSavedLater(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := twoRegions(t)
		s, first := newSpeaker(t, cluster, "east-1"), newViewer(t, cluster, "west-1", client.Config{})
		tile := func(layer protocol.Layer) *protocol.View {
			return &protocol.View{Tiles: []protocol.Tile{{Source: s.ID, Layer: layer}}}
		}
		for range 3 {
			must(t, first.SetView(t.Context(), *tile(protocol.Low)))
		}
		first.Close()
		west := []string{"west-1", "west-2", "west-3"}
		for _, name := range west {
			must(t, cluster.Relays[name].Close())
		}
		second := newViewer(t, cluster, "east-2", client.Config{Resume: first.ResumeToken(), View: tile(protocol.Medium)})
		second.Sees(t, s, protocol.Medium)
		second.Close()
		third := newViewer(t, cluster, "east-3", client.Config{Resume: second.ResumeToken()})
		wantRefusal(t, third.SetView(t.Context(), *tile(protocol.High)), protocol.NoQuorum)
		third.Sees(t, s, protocol.High)

		for _, name := range west {
			cluster.Restart(name)
		}
		relaytest.Await(t, "the view to be saved", func() bool { return third.SetView(t.Context(), *tile(protocol.High)) == nil })
		third.Close()
		newViewer(t, cluster, "west-2", client.Config{Resume: third.ResumeToken()}).Sees(t, s, protocol.High)
	})
}

func TestAnInterruptedResumeKeepsItsSession(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := twoRegions(t)
		first := newViewer(t, cluster, "west-1", follow)
		first.Close()
		again := client.Config{Relays: []string{cluster.URL("west-1")}, Token: cluster.Token("viewer", token.Audience), Resume: first.ResumeToken()}
		for _, name := range []string{"west-2", "west-3"} { // with no majority, no resume can finish
			must(t, cluster.Relays[name].Close())
		}
		for range 3 {
			ctx, cancel := context.WithCancel(t.Context())
			again.OnNotice = func(protocol.Message) { cancel() }
			_, err := relaytest.JoinOnce(ctx, again)
			cancel()
			interrupted, ok := errors.AsType[*client.InterruptedError](err)
			if !ok || !errors.Is(err, context.Canceled) || interrupted.Resume == again.Resume {
				t.Fatalf("got %v, want an interruption with a new resume token", err)
			}
			again.Resume = interrupted.Resume
		}
		cluster.Restart("west-2")
		cluster.Restart("west-3")
		join(t, again)
	})
}

func TestOnlyRelayRestarts(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := oneRelay(t, config.Limits{})
		s, v := newSpeaker(t, cluster, "east-1"), newViewer(t, cluster, "east-1", follow)
		must(t, s.TakeFloor(t.Context()))
		v.Sees(t, s, protocol.High)
		cluster.Restart("east-1")
		v.Sees(t, s, protocol.High)
	})
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := oneRelay(t, config.Limits{MaxAttendees: 1})
		relays, audience := []string{cluster.HTTP("east-1")}, cluster.Token("viewer", token.Audience)
		_, err := relaytest.JoinOnce(t.Context(), client.Config{Relays: relays, Token: "forged"})
		wantRefusal(t, err, protocol.BadToken)
		_, err = relaytest.JoinOnce(t.Context(), client.Config{Relays: relays, Token: audience, Tracks: []client.Track{{}}})
		wantRefusal(t, err, protocol.Forbidden)

		c := join(t, client.Config{Relays: relays, Token: audience})
		wantRefusal(t, c.TakeFloor(t.Context()), protocol.Forbidden)
		wantRefusal(t, c.SetView(t.Context(), protocol.View{Tiles: []protocol.Tile{{}}}), protocol.BadRequest)
		_, err = relaytest.JoinOnce(t.Context(), client.Config{Relays: relays, Token: audience})
		wantRefusal(t, err, protocol.Full)
		join(t, client.Config{Relays: relays, Token: cluster.Token("speaker", token.Speaker), Tracks: []client.Track{{}}, SendOnly: true})
		if err := c.WriteFrame(protocol.Camera, protocol.Low, 0, []byte{0}); err == nil {
			t.Error("a frame was taken for a track that does not exist")
		}
	})
}

func TestBadConfig(t *testing.T) {
	relays := []string{"http://relay.invalid"} // never dialled
	for want, config := range map[string]client.Config{
		"no relay":      {Token: "t"},
		"no token":      {Relays: relays},
		"not an http":   {Relays: []string{"relay.invalid:80"}, Token: "t"},
		"-1 slots":      {Relays: relays, Token: "t", Slots: -1},
		"4 layers":      {Relays: relays, Token: "t", Tracks: []client.Track{{Layers: 4}}},
		"unknown codec": {Relays: relays, Token: "t", Tracks: []client.Track{{Codec: "AV1"}}},
		"two tracks":    {Relays: relays, Token: "t", Tracks: []client.Track{{}, {}}},
	} {
		if _, err := client.Join(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
