package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
)

func TestAPinLeavesUnreachedAlone(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		host := join(t, client.Config{Relays: []string{cluster.HTTP("east-1")}, Token: cluster.Token("host", token.Host)})
		must(t, cluster.Relays["east-3"].Close())
		must(t, host.Remove(t.Context(), "heckler"))
		before := host.Unreached()
		if len(before) == 0 {
			t.Fatal("the stopped relay was not named")
		}
		must(t, host.UnpinFloor(t.Context()))
		if after := host.Unreached(); len(after) == 0 {
			t.Fatalf("the last ruling has not reached %v, and Unreached is empty", before)
		}
	})
}

func TestAHostWhoEndsTheMeetingInAFailoverLearnsWhichRelaysLackThat(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 3})
		asked := make(chan struct{})
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			if !strings.Contains(cluster.HTTP("east-1"), address) {
				<-asked // so that the request waits for the next relay's answer
			}
			return relaytest.Dial(ctx, network, address)
		}
		host := join(t, client.Config{
			Relays: []string{cluster.HTTP("east-1")}, Token: cluster.Token("host", token.Host),
			HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial}},
		})
		must(t, cluster.Relays["east-1"].Close())
		time.AfterFunc(100*time.Millisecond, func() { close(asked) })
		must(t, host.EndMeeting(t.Context()))
		if unreached := host.Unreached(); !slices.Equal(unreached, []string{"east-1"}) {
			t.Fatalf("unreached are %v, not east-1", unreached)
		}
	})
}

func TestAnEndingWhoseContextEndsWhileTokensAreVoidSaysSo(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		cluster := relaytest.Start(t, config.Limits{}, relaytest.Region{Name: "east", Relays: 1})
		host := join(t, client.Config{Relays: []string{cluster.HTTP("east-1")}, Token: cluster.Token("host", token.Host)})
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		if err := host.EndMeeting(ctx); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "has ended") {
			t.Errorf("it returns %v", err)
		}
	})
}
