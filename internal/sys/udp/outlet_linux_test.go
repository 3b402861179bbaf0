package udp

import "testing"

// The kernel gives a refusal to any of the sockets on the address, by a hash of the peer's.
func TestNoRefusalIsLostWithARenewedOutlet(t *testing.T) {
	s, writer := listen(t, "127.0.0.1:0", Options{WakeUp: 'b', Refusals: true}), NewWriter()
	for renewals := range 2 {
		if err := s.renewOutlet(); err != nil {
			t.Fatal(err)
		}
		for round := range 50 {
			closed := listen(t, "127.0.0.1:0", Options{})
			_ = closed.Close()
			writer.Send(s, Path{Remote: closed.Addr()}, []byte("anybody?"))
			writer.Flush()
			if packet, ok := s.Refusal(make([]byte, 8)); !ok || packet.Remote != closed.Addr() {
				t.Fatalf("after %d renewals, refusal %d is %+v, %t", renewals+1, round, packet, ok)
			}
		}
	}
}
