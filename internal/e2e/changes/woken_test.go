package changes_test

import (
	"testing"
	"time"

	"github.com/coder/websocket/wsjson"

	"trunkline/client"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/signal/token"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// This host's hang-up never arrives.
func TestAWokenRelayDoesNotUndoARemovalWithAnOldRequest(t *testing.T) {
	cluster := relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
	cluster.Restart("east-2")
	cluster.Restart("east-3")
	pause, wake := faults["pause"](t, cluster)
	identity, err := rtc.NewIdentity()
	must(t, err)
	offer, err := rtc.NewOffer(identity, rtc.Shape{VideoSlots: 1})
	must(t, err)
	old, entry := cluster.Dial(victim), cluster.Token("host", token.Host)
	old.Must(protocol.Message{Type: protocol.Join, Token: entry, Offer: offer.SDP})

	pause()
	time.Sleep(time.Second)
	must(t, wsjson.Write(t.Context(), old.Socket, protocol.Message{Type: protocol.Readmit, ID: 2, Participant: "heckler"}))
	host, err := client.Join(t.Context(), client.Config{Relays: []string{cluster.HTTP("east-2")}, Token: entry, Resume: old.Expect(protocol.Answer).Resume})
	must(t, err)
	defer host.Close()
	must(t, host.Remove(t.Context(), "heckler"))
	wake()

	old.Expect(protocol.Closed)
	time.Sleep(time.Second) // for a ruling to spread
	for _, name := range []string{victim, "east-3"} {
		reply := cluster.Dial(name).Ask(protocol.Message{Type: protocol.GetICEServers, Token: cluster.Token("heckler", token.Audience)})
		if reply.Reason != protocol.Removed {
			t.Errorf("%s answers the heckler with %s %q", name, reply.Type, reply.Reason)
		}
	}
}
