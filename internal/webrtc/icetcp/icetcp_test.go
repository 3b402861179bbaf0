package icetcp

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"trunkline/internal/sys/udp"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestOnePortServesBothAndBoundsTheSilent(t *testing.T) {
	packets := make(chan []byte, 1)
	listener := Share(must(net.Listen("tcp", "127.0.0.1:0")), 1, func(s *Stream) {
		defer s.Close()
		packets <- must(s.Read())
	})
	defer listener.Close()
	dial := func(first []byte) net.Conn {
		conn := must(net.Dial("tcp", listener.Addr().String()))
		t.Cleanup(func() { _ = conn.Close() })
		must(conn.Write(first))
		return conn
	}
	silent, check := dial(nil), stun.MustBuild(stun.TransactionID, stun.BindingRequest).Raw
	dial(append([]byte{0, 2, 0x80, 0, 0, byte(len(check))}, check...))
	if got := <-packets; !bytes.Equal(got, check) {
		t.Errorf("the stream began with %x", got)
	}
	_ = silent.SetReadDeadline(time.Now().Add(FirstTimeout / 2))
	if _, err := silent.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the silent connection did not make room")
	}
	_ = dial([]byte("GET /")).Close()
	other := must(listener.Accept())
	defer other.Close()
	if got := string(must(io.ReadAll(other))); got != "GET /" {
		t.Errorf("HTTP got %q", got)
	}
}

func TestAStreamClogsClearsAndIsCutIfTheClogIsIgnored(t *testing.T) {
	near, far := net.Pipe()
	s, cleared, packet := NewStream(near, nil), make(chan struct{}, 100), make([]byte, 1000)
	go s.Write(func() { cleared <- struct{}{} })
	sent := 1
	for !s.Send(packet) {
		sent++
	}
	for peer := NewStream(far, nil); sent > 0; sent-- {
		if got := must(peer.Read()); len(got) != len(packet) {
			t.Fatalf("a packet of %d bytes", len(got))
		}
	}
	<-cleared
	for range 2 * maxBytes / len(packet) {
		s.Send(packet)
	}
	if _, err := s.Read(); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("the stream is still open: %v", err)
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte{0, 2, 1, 2, 0, 0, 9, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		near, far := net.Pipe()
		_ = far.Close()
		s, left := NewStream(near, data), len(data)
		for packet, err := s.Read(); err == nil; packet, err = s.Read() {
			if left -= lengthSize + len(packet); left < 0 || len(packet) > udp.MaxPacket {
				t.Fatalf("a packet of %d bytes, with %d left", len(packet), left)
			}
		}
	})
}
