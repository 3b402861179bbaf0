package outbound

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"trunkline/internal/sys/memnet"
)

const timeout = 3 * time.Second

// firewall drops what is sent on the connections that it has forgotten.
type firewall struct{ resets atomic.Int32 }

type tracked struct {
	net.Conn
	wall  *firewall
	since int32
}

func (c tracked) Write(data []byte) (int, error) {
	if c.wall.resets.Load() != c.since {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// serve returns a function that asks an HTTPS server through a Client and a firewall.
func serve(t *testing.T, http2 bool, handler http.HandlerFunc) (get func() error, wall *firewall) {
	network, wall := memnet.New(netip.MustParseAddr("127.0.0.1")), new(firewall)
	listener, err := network.Listen(network.FreePort())
	if err != nil {
		t.Fatal(err)
	}
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}, EnableHTTP2: http2}
	server.StartTLS()
	client := Client(timeout)
	transport := client.Transport.(*http.Transport)
	transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	transport.DialContext = func(ctx context.Context, kind, address string) (net.Conn, error) {
		conn, err := network.DialContext(ctx, kind, address)
		return tracked{conn, wall, wall.resets.Load()}, err
	}
	t.Cleanup(func() {
		client.CloseIdleConnections()
		_ = server.Config.Close()
		network.Close()
		time.Sleep(time.Hour)
	})
	return func() error {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL, nil)
		response, err := client.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if (response.ProtoMajor == 2) != http2 {
			t.Errorf("the reply came by %s", response.Proto)
		}
		_, err = io.Copy(io.Discard, response.Body)
		return err
	}, wall
}

func TestConnectionsThatDiedInSilenceAreGivenUp(t *testing.T) {
	for _, http2 := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			get, wall := serve(t, http2, func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) })
			var rush sync.WaitGroup
			for range idleConnections {
				rush.Go(func() {
					if err := get(); err != nil {
						t.Error(err)
					}
				})
			}
			rush.Wait()
			wall.resets.Add(1)
			for began := time.Now(); get() != nil; {
				if time.Since(began) > 15*time.Second {
					t.Fatalf("with HTTP/2 %v, requests still fail after %v", http2, time.Since(began))
				}
			}
		})
	}
}

func TestAReplyThatNeverEndsIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		get, _ := serve(t, true, func(w http.ResponseWriter, r *http.Request) {
			_ = http.NewResponseController(w).Flush()
			<-r.Context().Done()
		})
		if began := time.Now(); get() == nil || time.Since(began) != timeout {
			t.Errorf("the request ended after %v", time.Since(began))
		}
	})
}
