package changes_test

import (
	"bufio"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket/wsjson"

	"trunkline/client"
	api "trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// This host's hang-up never arrives.
func TestAWokenRelayDoesNotUndoARemovalWithAnOldRequest(t *testing.T) {
	cluster, pause, wake := wakeable(t)
	entry := cluster.Token("host", token.Host)
	old := joinVictim(t, cluster, entry, false)

	pause()
	time.Sleep(time.Second)
	must(t, wsjson.Write(t.Context(), old.Socket, protocol.Message{Type: protocol.Readmit, ID: 2, Participant: "heckler"}))
	host, err := client.Join(t.Context(), client.Config{Relays: []string{cluster.HTTP("east-2")}, Token: entry, Resume: old.Expect(protocol.Answer).Resume})
	must(t, err)
	defer host.Close()
	must(t, host.Remove(t.Context(), "heckler"))
	wake()

	old.Expect(protocol.Closed)
	ask := func(name string) protocol.Message {
		return cluster.Dial(name).Ask(protocol.Message{Type: protocol.GetICEServers, Token: cluster.Token("heckler", token.Audience)})
	}
	relaytest.Await(t, "the victim to hear of the removal", func() bool { return ask(victim).Reason == protocol.Removed })
	time.Sleep(time.Second) // for a ruling of its own to spread
	for _, name := range []string{victim, "east-3"} {
		if reply := ask(name); reply.Reason != protocol.Removed {
			t.Errorf("%s answers the heckler with %s %q", name, reply.Type, reply.Reason)
		}
	}
}

func joinVictim(t *testing.T, cluster *relaytest.Cluster, entry string, follows bool) *relaytest.Signal {
	identity, err := rtc.NewIdentity()
	must(t, err)
	offer, err := rtc.NewOffer(identity, rtc.Shape{VideoSlots: 1})
	must(t, err)
	old := cluster.Dial(victim)
	old.Must(protocol.Message{Type: protocol.Join, Token: entry, Offer: offer.SDP, Interaction: protocol.Interaction{Follows: follows}})
	return old
}

// wakeable starts three relays, of which the victim can be paused.
func wakeable(t *testing.T) (cluster *relaytest.Cluster, pause, wake func()) {
	cluster = relaytest.Describe(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
	cluster.Restart("east-2")
	cluster.Restart("east-3")
	pause, wake = faults["pause"](t, cluster)
	return cluster, pause, wake
}

// No hang-up follows this request either. A relay that took it would answer it.
func TestAWokenRelayTakesNoOldClaimToTheFloor(t *testing.T) {
	cluster, pause, wake := wakeable(t)
	identity, err := rtc.NewIdentity()
	must(t, err)
	offer, err := rtc.NewOffer(identity, rtc.Shape{VideoSlots: 1})
	must(t, err)
	old := cluster.Dial(victim)
	old.Must(protocol.Message{Type: protocol.Join, Token: cluster.Token("ada", token.Speaker), Offer: offer.SDP})

	pause()
	time.Sleep(time.Second)
	must(t, wsjson.Write(t.Context(), old.Socket, protocol.Message{Type: protocol.TakeFloor, ID: 2}))
	wake()
	got := old.Next("a reply or a hang-up", func(m protocol.Message) bool { return m.ID == 2 || m.Type == protocol.Closed })
	if got.Type != protocol.Closed || got.Reason != protocol.TimedOut {
		t.Errorf("the relay acted on it, and said %s %q", got.Type, got.Reason)
	}
}

func TestAWokenRelayDoesNotUndoARemovalWithAnOldRequestToTheAPI(t *testing.T) {
	cluster, pause, wake := wakeable(t)
	admin, err := token.IssueAdmin(cluster.Config.Key, token.Admin, time.Now().Add(time.Hour))
	must(t, err)
	request := func(method, relay, action string) *http.Request {
		r, err := http.NewRequestWithContext(t.Context(), method, cluster.HTTP(relay)+api.Prefix+"/meetings/"+relaytest.Meeting+"/attendees/heckler"+action, http.NoBody)
		must(t, err)
		r.Header.Set("Authorization", "Bearer "+admin)
		return r
	}
	readmit := request(http.MethodPost, victim, "/readmit")
	old, err := new(net.Dialer).DialContext(t.Context(), "tcp", readmit.URL.Host)
	must(t, err)
	defer func() { _ = old.Close() }()

	pause()
	time.Sleep(time.Second)
	must(t, readmit.Write(old))
	removed, _, err := relaytest.Call(request(http.MethodDelete, "east-2", ""))
	must(t, err)
	wake()
	late, err := http.ReadResponse(bufio.NewReader(old), readmit)
	must(t, err)
	must(t, late.Body.Close())

	reply := cluster.Dial("east-3").Ask(protocol.Message{Type: protocol.GetICEServers, Token: cluster.Token("heckler", token.Audience)})
	if reply.Reason != protocol.Removed || late.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the removal got %d and the older request %s, and the heckler gets %s %q", removed, late.Status, reply.Type, reply.Reason)
	}
}
