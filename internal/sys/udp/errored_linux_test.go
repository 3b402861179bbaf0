package udp

import "testing"

func TestWhateverUsesASocketNextShowsThatItHasARefusal(t *testing.T) {
	s, open := listen(t, "127.0.0.1:0", Options{WakeUp: 'b', Refusals: true}), listen(t, "127.0.0.1:0", Options{})
	writer, reader := NewWriter(), NewReader(4)
	greet := func() {
		writer.Send(s, Path{Remote: open.Addr()}, []byte("hello"))
		writer.Flush()
	}
	read := func() {
		writer.Flush()
		reader.Read(s)
		reader.Read(s.WakeUp())
	}
	for name, use := range map[string]func(){"the same call": greet, "a later send": func() { writer.Flush(); greet() }, "a read": read} {
		for range 10 { // the kernel picks the socket or its wake-up socket by the port
			if use(); s.Errored() {
				t.Fatalf("%s shows a refusal where there is none", name)
			}
			closed := listen(t, "127.0.0.1:0", Options{})
			_ = closed.Close()
			writer.Send(s, Path{Remote: closed.Addr()}, []byte("anybody?"))
			use()
			if read(); !s.Errored() {
				t.Fatalf("%s has hidden a refusal", name)
			}
			if _, ok := s.Refusal(make([]byte, 8)); !ok {
				t.Fatalf("after %s the refusal is lost", name)
			}
		}
	}
}
