package guard

import (
	"context"
	"errors"
	"sync"
	"testing"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// The relays of a scene, at the two ends of a trunk.
const east, west = "east-1", "west-1"

var regions = []relaytest.Region{{Name: "east", Relays: 1}, {Name: "west", Relays: 1}}

// scene is a meeting in progress: a speaker in the east, and a viewer on each relay.
type scene struct {
	*relaytest.Cluster
	t       *testing.T
	speaker *relaytest.Speaker
	viewers []*relaytest.Viewer
}

func newScene(t *testing.T, limits config.Limits) *scene {
	t.Helper()
	return sceneOn(t, relaytest.Start(t, limits, regions...))
}

func sceneOn(t *testing.T, c *relaytest.Cluster) *scene {
	t.Helper()
	s := &scene{Cluster: c, t: t}
	var err error
	s.speaker, err = relaytest.Speak(t.Context(), client.Config{Relays: []string{c.HTTP(east)}, Token: c.Token("speaker", token.Speaker), SendOnly: true})
	must(t, err)
	t.Cleanup(s.speaker.Close)
	for _, relay := range c.Config.Relays {
		v, err := relaytest.Watch(t.Context(), client.Config{Relays: []string{c.HTTP(relay.Name)}, Token: c.Token("viewer-"+relay.Name, token.Audience), View: s.view()})
		must(t, err)
		t.Cleanup(v.Close)
		s.viewers = append(s.viewers, v)
	}
	s.plays()
	return s
}

func (s *scene) view() *protocol.View {
	return &protocol.View{Version: 1, Stage: &protocol.Tile{Source: s.speaker.ID, Layer: protocol.Medium}}
}

// plays checks that every viewer gets new and sound frames, on the connection that it began with.
func (s *scene) plays() {
	s.t.Helper()
	for _, v := range s.viewers {
		v.Sees(s.t, s.speaker, protocol.Medium)
		if must(s.t, v.Wrong()); v.Losses.Load() > 0 {
			s.t.Fatalf("the viewer on %s lost its relay", v.Relay().Name)
		}
	}
}

// playsDuring repeats an abuse until every viewer has had so many more frames, and can still change its view.
func (s *scene) playsDuring(frames int64, abuse func()) {
	s.t.Helper()
	ctx, stop := context.WithCancel(s.t.Context())
	var abuser sync.WaitGroup
	defer abuser.Wait()
	defer stop()
	abuser.Go(func() {
		for ctx.Err() == nil {
			abuse()
		}
	})
	var had []int64
	for _, v := range s.viewers {
		had = append(had, v.Frames.Load())
	}
	for i, v := range s.viewers {
		relaytest.Await(s.t, "frames", func() bool { return v.Frames.Load() >= had[i]+frames })
		must(s.t, v.SetView(ctx, *s.view()))
	}
	s.plays()
}

// join enters a meeting with the Go client.
func (s *scene) join(relay, signed string, config client.Config) (*client.Client, error) {
	config.Relays, config.Token = []string{s.HTTP(relay)}, signed
	c, err := relaytest.Join(s.t.Context(), config)
	if err == nil {
		s.t.Cleanup(c.Close)
	}
	return c, err
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantReason(t *testing.T, m protocol.Message, reason protocol.Reason) {
	t.Helper()
	if m.Reason != reason || m.Detail == "" {
		t.Fatalf("got %+v, want %s with a detail", m, reason)
	}
}

func refusedFor(err error, reason protocol.Reason) bool {
	refusal, ok := errors.AsType[*client.RefusedError](err)
	return ok && refusal.Reason == reason
}
