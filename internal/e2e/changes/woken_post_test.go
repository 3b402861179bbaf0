package changes_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket/wsjson"

	"trunkline/internal/admin"
	"trunkline/internal/auth/token"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// A client that does not read answers no ping, like one that has given up.
func TestAWokenRelayTakesNoPostOfAClientThatHasGivenUp(t *testing.T) {
	cluster, pause, wake := wakeable(t)
	old := joinVictim(t, cluster, cluster.Token("ada", token.Audience), true)

	pause()
	time.Sleep(time.Second)
	line := protocol.Interaction{Key: "0123456789abcdef", Item: &protocol.Item{Kind: protocol.Chat, Text: "erased since"}}
	must(t, wsjson.Write(t.Context(), old.Socket, protocol.Message{Type: protocol.Post, ID: 2, Interaction: line}))
	wake()
	time.Sleep(5 * time.Second)
	if reply := old.Next("an outcome", func(m protocol.Message) bool { return m.ID == 2 || m.Type == protocol.Closed }); reply.Type != protocol.Closed {
		t.Errorf("the post gets %s %q", reply.Type, reply.Reason)
	}
}

func TestAWokenRelayRefusesAPostThatHasWaitedAtItsAPI(t *testing.T) {
	cluster, pause, wake := wakeable(t)
	cluster.Dial(victim).Must(protocol.Message{Type: protocol.GetICEServers, Token: cluster.Token("ada", token.Audience)})
	body := strings.NewReader(`{"type": "post", "item": {"kind": "chat", "text": "erased since"}}`)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.HTTP(victim)+admin.Prefix+"/meetings/m/activity", body)
	must(t, err)
	bearer, err := token.IssueAdmin(cluster.Config.Key, token.Admin, time.Now().Add(time.Hour))
	must(t, err)
	request.Header.Set("Authorization", "Bearer "+bearer)
	pause()
	codes := make(chan int, 1)
	go func() {
		code, _, _ := relaytest.Call(request)
		codes <- code
	}()
	time.Sleep(2 * time.Second)
	wake()
	if code := <-codes; code != http.StatusServiceUnavailable {
		t.Errorf("the post gets %d", code)
	}
}
