package polledws

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/gobwas/ws"
	"golang.org/x/sys/unix"
)

const serverLimit = 100_000

// overBoth runs a test on a ServerConn and a client of another library, with and without TLS.
func overBoth(t *testing.T, test func(*testing.T, *ServerConn, *websocket.Conn)) {
	for name, start := range map[string]func(*httptest.Server){"ws": (*httptest.Server).Start, "wss": (*httptest.Server).StartTLS} {
		t.Run(name, func(t *testing.T) {
			accepted := make(chan *ServerConn, 1)
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				c, err := Accept(w, r, serverLimit)
				if err != nil {
					t.Error(err)
				}
				accepted <- c
			}))
			server.Listener = Listen(server.Listener)
			start(server)
			defer server.Close()
			client, _, err := websocket.Dial(t.Context(), server.URL, &websocket.DialOptions{HTTPClient: server.Client()}) //nolint:bodyclose // the library's
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = client.CloseNow() }()
			client.SetReadLimit(-1)
			c := <-accepted
			defer c.Close()
			test(t, c, client)
		})
	}
}

// nextMessages reads until there are so many, or an error.
func nextMessages(c *ServerConn, count int) (got []string, err error) {
	for buffers := new(Buffers); len(got) < count && err == nil; {
		if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(c.Descriptor()), Events: unix.POLLIN}}, 30_000); n == 0 {
			return got, errors.New("nothing came")
		}
		_, err = c.Read(buffers, func(_ ws.OpCode, payload []byte) error {
			got = append(got, string(payload))
			return nil
		})
	}
	return got, err
}

func TestAServerReadsMessagesUpToItsLimit(t *testing.T) {
	overBoth(t, func(t *testing.T, c *ServerConn, client *websocket.Conn) {
		sent := []string{"a", strings.Repeat("b", serverLimit), "c", strings.Repeat("d", serverLimit+1)}
		go func() {
			for _, message := range sent {
				_ = client.Write(t.Context(), websocket.MessageText, []byte(message))
			}
		}()
		got, err := nextMessages(c, len(sent))
		if !errors.Is(err, ErrTooLong) || strings.Join(got, ",") != strings.Join(sent[:3], ",") {
			t.Errorf("got %d messages, and then: %v", len(got), err)
		}
	})
}

func TestAServerNeverWaitsForAClientAndLosesNothing(t *testing.T) {
	overBoth(t, func(t *testing.T, c *ServerConn, client *websocket.Conn) {
		message := func(n int) string { return strings.Repeat(string(rune('a'+n%26)), 10_000+n%7) }
		sent := 0
		for ; c.Backlog() < 100_000; sent++ {
			c.Queue(ws.OpText, []byte(message(sent)))
			if err := c.Flush(); err != nil {
				t.Fatal(err)
			}
		}
		for n := range sent {
			err := c.Flush()
			_, got, failure := client.Read(t.Context())
			if err != nil || string(got) != message(n) {
				t.Fatalf("message %d of %d has %d bytes: %v", n, sent, len(got), errors.Join(err, failure))
			}
		}
		if c.Backlog() != 0 {
			t.Errorf("%d bytes are left", c.Backlog())
		}
	})
}
