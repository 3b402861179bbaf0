package server_test

import (
	"testing"
	"time"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

func hostAt(c *relaytest.Cluster, relay, subject string) *relaytest.Signal {
	return c.Attend(relay, protocol.Message{Type: protocol.Join, Token: c.Token(subject, token.Host)})
}

func TestAHostIsToldEachVersionAndRulesAboveTheOneThatItNames(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		first, second := hostAt(c, "east-1", "ada"), hostAt(c, "east-2", "bo")
		seen := uint64(time.Now().Add(30 * time.Second).UnixMilli()) // from a fast relay that these have not heard
		made := first.Must(protocol.Message{Type: protocol.Mute, Participant: "cy", Version: seen}).Version
		if told := second.Expect(protocol.NewVersion).Version; made <= seen || told != made {
			t.Errorf("above %d the ruling has version %d, and another host is told %d", seen, made, told)
		}
	})
}

func TestAHostsRequestThatIsRepeatedAfterItsNextUndoesNothing(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		barred := func() bool {
			return c.Dial("east-3").Ask(protocol.Message{Type: protocol.GetICEServers, Token: c.Token("cy", token.Audience)}).Reason == protocol.Removed
		}
		older := protocol.Message{Type: protocol.Readmit, Participant: "cy", Sequence: "tab:1"}
		hostAt(c, "east-1", "ada").Must(protocol.Message{Type: protocol.Remove, Participant: "cy", Sequence: "tab:2"})
		if hostAt(c, "east-2", "ada").Must(older); !barred() {
			t.Error("the older request has won")
		}
		if hostAt(c, "east-2", "bo").Must(older); barred() {
			t.Error("another host's numbers have overruled this one")
		}
	})
}

func TestAMuteThatIsInForceButNotSavedSaysSo(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		host := hostAt(c, "east-1", "ada")
		_, _ = c.Relays["east-2"].Close(), c.Relays["east-3"].Close()
		if reply := host.Ask(protocol.Message{Type: protocol.Mute, Participant: "cy"}); reply.Reason != protocol.NoQuorum || !reply.Applied || len(reply.Unreached) != 2 {
			t.Fatalf("the reply is %+v", reply)
		}
		c.Restart("east-2")
		c.Restart("east-3")
		host.Next("the mute, confirmed with no further request", func(m protocol.Message) bool {
			return len(m.People) == 2 && len(m.People[1].Muted) == 1 && !m.People[1].Unconfirmed
		})
	})
}
