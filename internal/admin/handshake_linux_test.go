package admin

import (
	"net"
	"testing"
	"time"
)

func TestAConnectionIsAsOldAsItsHandshakeThoughItIsAcceptedLate(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	began := time.Now()
	caller, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = caller.Close() }()
	const waited, kernelTick = 200 * time.Millisecond, 50 * time.Millisecond
	time.Sleep(waited)
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	if age := sinceHandshake(conn); age < waited/2 || age > 2*time.Since(began)+kernelTick {
		t.Errorf("it is %v old after %v", age, time.Since(began))
	}
}
