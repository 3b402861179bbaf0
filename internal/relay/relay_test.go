package relay_test

import (
	"context"
	"log/slog"
	"net"
	"os"
	"runtime"
	"strings"
	"testing"

	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay"
	"trunkline/internal/relay/relaytest"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

func alone(t *testing.T) *relaytest.Cluster {
	return relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
}

func join(t *testing.T, c *relaytest.Cluster) *relaytest.Signal {
	t.Helper()
	s := c.Dial("east-1")
	s.Must(protocol.Message{Type: protocol.Join, Token: c.Token("ada", token.Audience), Offer: offer(t)})
	return s
}

func offer(t *testing.T) string {
	t.Helper()
	identity, err := rtc.NewIdentity()
	if err != nil {
		t.Fatal(err)
	}
	made, err := rtc.NewOffer(identity, rtc.Shape{VideoSlots: 9})
	if err != nil {
		t.Fatal(err)
	}
	return made.SDP
}

// descriptors leaves out the one that the process keeps for each thread, since Go never gives a thread back.
func descriptors(t *testing.T) (count int) {
	t.Helper()
	entries, err := os.ReadDir("/dev/fd")
	if err != nil {
		t.Skip(err)
	}
	for _, entry := range entries {
		if target, _ := os.Readlink("/dev/fd/" + entry.Name()); !strings.HasSuffix(target, "/schedstat") {
			count++
		}
	}
	return count
}

func TestEveryEndingReleasesGoroutinesAndDescriptors(t *testing.T) {
	cores := runtime.GOMAXPROCS(1) // so it has one shard, and starts no other when the machine is slow
	c := alone(t)
	runtime.GOMAXPROCS(cores)
	// A log gets its descriptor with its first write, which may still be under way.
	join(t, c).Must(protocol.Message{Type: protocol.Leave})
	_, err := c.Relays["east-1"].Moderation().Rule(t.Context(), relaytest.Meeting, &protocol.Message{Type: protocol.Remove, Participant: "bo"})
	ok(t, err)
	goroutines, open := runtime.NumGoroutine(), descriptors(t)
	released := func() bool { return runtime.NumGoroutine() <= goroutines && descriptors(t) <= open }
	for range 10 {
		left := join(t, c)
		left.Must(protocol.Message{Type: protocol.Leave})
		for _, s := range []*relaytest.Signal{left, join(t, c), c.Dial("east-1")} {
			_ = s.Socket.CloseNow()
		}
	}
	relaytest.Await(t, "the clients' share to be released", released)
	for range 3 {
		c.Restart("east-1")
	}
	relaytest.Await(t, "the closed relays' share to be released", released)
}

func TestRunEndsEvenIfAClientStays(t *testing.T) {
	c := alone(t)
	s := join(t, c)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := c.Relays["east-1"].Run(ctx); err != nil {
		t.Fatal(err)
	}
	if move, closed := s.Expect(protocol.Move), s.Expect(protocol.Closed); move.Reason != protocol.Draining || closed.Reason != protocol.Draining {
		t.Errorf("got %+v and %+v", move, closed)
	}
}

func TestFailedStartNamesTheAddressAndFreesTheRest(t *testing.T) {
	c := alone(t)
	if err := c.Relays["east-1"].Close(); err != nil {
		t.Fatal(err)
	}
	media := c.Config.Relays[0].Media.Listen.String()
	squatter, err := net.ListenPacket("udp", media)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := relay.Start(c.Config, "east-1", slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), media) {
		t.Errorf("got %v", err)
	}
	_ = squatter.Close()
	c.Restart("east-1")
}
