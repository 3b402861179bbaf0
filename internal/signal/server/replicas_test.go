package server_test

import (
	"testing"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// Two of the seven keep nothing of the meeting, and a restart empties their memory.
func TestARemovalHoldsOnRelaysThatDoNotKeepIt(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		c := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 7})
		if _, err := c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.Remove, Participant: "mal"}); err != nil {
			t.Fatal(err)
		}
		for _, member := range c.Config.Relays {
			c.Restart(member.Name)
			relaytest.Await(t, member.Name, c.Relays[member.Name].Ready)
			if reply := c.Dial(member.Name).Ask(protocol.Message{Type: protocol.GetICEServers, Token: c.Token("mal", token.Host)}); reply.Reason != protocol.Removed {
				t.Errorf("%s says %+v", member.Name, reply)
			}
			viewer, err := relaytest.Watch(t.Context(), client.Config{Relays: []string{c.URL(member.Name)}, Token: c.Token("ada", token.Audience)})
			if err != nil {
				t.Fatal(err)
			}
			viewer.Close()
		}
	})
}
