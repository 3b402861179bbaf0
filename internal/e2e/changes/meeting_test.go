package changes_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// meeting has everybody on the victim, but for one host and one speaker.
type meeting struct {
	t       *testing.T
	cluster *relaytest.Cluster

	host, farHost, asker                       *relaytest.Viewer
	ada, farBo, muted, staged, renewed, leaver *relaytest.Speaker
}

func newMeeting(t *testing.T, cluster *relaytest.Cluster) *meeting {
	m := &meeting{t: t, cluster: cluster}
	m.host, m.farHost, m.asker = m.watch(victim, "host", token.Host), m.watch("east-2", "far host", token.Host), m.watch(victim, "asker", token.Audience)
	m.ada, m.farBo = m.speak(victim, "ada", token.Speaker), m.speak("east-3", "bo", token.Speaker)
	m.muted, m.staged = m.speak(victim, "muted", token.Speaker), m.speak(victim, "staged", token.Audience)
	m.renewed, m.leaver = m.speak(victim, "renewed", token.Speaker), m.speak(victim, "leaver", token.Speaker)
	relaytest.Await(t, "the sources", func() bool { return len(m.host.Sources()) == 5 && len(m.farHost.Sources()) == 5 })
	must(t, m.farBo.TakeFloor(t.Context()))
	return m
}

func (m *meeting) config(relay, subject string, role token.Role) client.Config {
	return client.Config{Relays: []string{m.cluster.HTTP(relay)}, Token: m.cluster.Token(subject, role)}
}

func (m *meeting) watch(relay, subject string, role token.Role) *relaytest.Viewer {
	v, err := relaytest.Watch(m.t.Context(), m.config(relay, subject, role))
	must(m.t, err)
	m.t.Cleanup(func() {
		v.Close()
		must(m.t, v.Wrong())
	})
	return v
}

func (m *meeting) speak(relay, subject string, role token.Role) *relaytest.Speaker {
	config := m.config(relay, subject, role)
	config.Standby = role == token.Audience
	s, err := relaytest.Speak(m.t.Context(), config)
	must(m.t, err)
	m.t.Cleanup(s.Close)
	return s
}

func pick[T any](on bool, yes, no T) T {
	if on {
		return yes
	}
	return no
}

func differs[T comparable](what string, got, want T) error {
	if got != want {
		return fmt.Errorf("%s is %v", what, got)
	}
	return nil
}

// everybody returns the first error of a check, on the clients that stay.
func (m *meeting) everybody(check func(*client.Client) error) error {
	for _, c := range []*client.Client{m.host.Client, m.farHost.Client, m.asker.Client, m.ada.Client, m.farBo.Client, m.muted.Client, m.staged.Client, m.renewed.Client} {
		if err := c.Err(); err != nil {
			return err
		}
		if err := check(c); err != nil {
			return fmt.Errorf("on %s, %w", c.Relay().Name, err)
		}
	}
	return nil
}

func (m *meeting) listed(s *relaytest.Speaker, want bool) error {
	return m.everybody(func(c *client.Client) error {
		return differs("being listed", slices.ContainsFunc(c.Sources(), func(source protocol.Source) bool { return source.ID == s.ID }), want)
	})
}

func (m *meeting) floorIs(s *relaytest.Speaker) error {
	return m.everybody(func(c *client.Client) error { return differs("the floor", c.Floor(), s.ID) })
}

// matters has the floor moved by a host's pins, or else by the speakers.
func (m *meeting) matters(pins bool) []*matter {
	floor := &matter{
		name:  "the floor with ada",
		set:   func(ctx context.Context, on bool) error { return pick(on, m.ada, m.farBo).TakeFloor(ctx) },
		wrong: func(on bool) error { return m.floorIs(pick(on, m.ada, m.farBo)) },
	}
	if pins {
		floor.set = func(ctx context.Context, on bool) error { return m.host.PinFloor(ctx, pick(on, m.ada, m.farBo).ID) }
	}
	return append(m.ownMatters(), append(m.rulings(), floor)...)
}

func (m *meeting) ownMatters() []*matter {
	return []*matter{{
		name: "a hand",
		set:  m.asker.SetHand,
		wrong: func(on bool) error {
			_, near := m.host.Hands()
			_, far := m.farHost.Hands()
			return differs("what the hosts count", [2]int{near, far}, pick(on, [2]int{1, 1}, [2]int{}))
		},
	}, {
		name: "a view of ada",
		set: func(ctx context.Context, on bool) error {
			return m.asker.SetView(ctx, protocol.View{Tiles: []protocol.Tile{{Source: pick(on, m.ada, m.farBo).ID}}})
		},
		wrong: func(on bool) error {
			const second = 30
			plays := func(s *relaytest.Speaker) bool { return m.asker.Behind(s, protocol.Low) < second }
			return differs("whether ada and bo play", [2]bool{plays(m.ada), plays(m.farBo)}, [2]bool{on, !on})
		},
	}, {
		name: "a renewal into the audience",
		set: func(ctx context.Context, on bool) error {
			return m.renewed.Renew(ctx, m.cluster.Token("renewed", pick(on, token.Audience, token.Speaker)))
		},
		wrong: func(on bool) error {
			return cmp.Or(differs("the role", m.renewed.Role(), pick(on, protocol.Audience, protocol.Speaker)), m.listed(m.renewed, !on))
		},
	}, {
		name: "a leave", once: true,
		set:   func(ctx context.Context, _ bool) error { return m.leaver.Leave(ctx) },
		wrong: func(bool) error { return m.listed(m.leaver, false) },
	}}
}

func (m *meeting) rulings() []*matter {
	return []*matter{{
		name: "a mute",
		set: func(ctx context.Context, on bool) error {
			return pick(on, m.host.Mute, m.host.Unmute)(ctx, "muted", protocol.Camera)
		},
		wrong: func(on bool) error {
			return cmp.Or(differs("being told so", m.muted.Muted(protocol.Camera), on), m.listed(m.muted, !on))
		},
	}, {
		name: "a place on stage",
		set: func(ctx context.Context, on bool) error {
			return m.farHost.SetRole(ctx, "staged", pick(on, protocol.Speaker, protocol.Audience))
		},
		wrong: func(on bool) error {
			return cmp.Or(differs("the role", m.staged.Role(), pick(on, protocol.Speaker, protocol.Audience)), m.listed(m.staged, on))
		},
	}, {
		name: "a removal",
		set: func(ctx context.Context, on bool) error {
			return pick(on, m.host.Remove, m.host.Readmit)(ctx, "heckler")
		},
		wrong: func(on bool) error {
			lobby := m.cluster.Dial("east-3")
			defer func() { _ = lobby.Socket.CloseNow() }()
			reply := lobby.Ask(protocol.Message{Type: protocol.GetICEServers, Token: m.cluster.Token("heckler", token.Audience)})
			return differs("the lobby's reason", reply.Reason, pick(on, protocol.Removed, ""))
		},
	}}
}
