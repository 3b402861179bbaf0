package tunnel

import (
	"bytes"
	"testing"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

// pipe holds what a Relay has written until its client reads.
type pipe struct {
	*Relay
	outbox   *Outbox
	messages [][]byte
	clogs    int
	client   Client
}

func newPipe(outbox *Outbox) *pipe {
	p := &pipe{outbox: outbox}
	p.Relay = NewRelay(outbox, p, func() { p.clogs++ })
	return p
}

func (p *pipe) WriteMedia(message []byte) { p.messages = append(p.messages, bytes.Clone(message)) }

func (p *pipe) send(payloadType byte, payload []byte) {
	p.SendRTP(append(p.Buffer(), 0x80, payloadType, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0), payload)
}

// after sends a packet of video so much later.
func (p *pipe) after(wait time.Duration) {
	p.outbox.Now = p.outbox.Now.Add(wait)
	p.send(96, []byte("picture"))
	p.outbox.Flush()
}

// read returns the payloads that have come, and reports them.
func (p *pipe) read(t *testing.T) (payloads []string) {
	t.Helper()
	p.client.send = func(report []byte) {
		if _, err := p.Receive(p.outbox.Now, report); err != nil {
			t.Error(err)
		}
	}
	for _, message := range p.messages {
		err := Split(message, func(packet []byte) {
			if _, plain := p.client.Receive(p.outbox.Now, udp.Path{}, packet); plain != nil {
				payloads = append(payloads, string(plain[12:]))
			}
		})
		if err != nil || len(message) > 16<<10 {
			t.Errorf("a message of %d bytes: %v", len(message), err)
		}
	}
	p.messages = nil
	return payloads
}

func TestClientsThatShareAnOutboxGetOnlyTheirOwnPackets(t *testing.T) {
	outbox := &Outbox{Now: mono.Time(time.Hour)}
	pipes := map[string]*pipe{"a": newPipe(outbox), "b": newPipe(outbox)}
	for _, name := range []string{"a", "b", "a", "b"} {
		for range 40 {
			pipes[name].send(96, bytes.Repeat([]byte(name), 1200))
		}
	}
	outbox.Flush()
	for name, p := range pipes {
		got := p.read(t)
		for _, payload := range got {
			if len(got) != 80 || payload != string(bytes.Repeat([]byte(name), 1200)) {
				t.Fatalf("%s got %d packets, one of them %.9q", name, len(got), payload)
			}
		}
	}
}

func TestAReaderThatFallsBehindLosesVideoAndThenSound(t *testing.T) {
	p := newPipe(&Outbox{Now: mono.Time(time.Hour)})
	p.after(0)
	p.read(t)
	for range 3 {
		p.after(reportInterval)
		if clogged := p.Clogged(p.outbox.Now); clogged != (len(p.messages) == 3) || clogged != (p.clogs > 0) {
			t.Fatalf("with %d messages unread it is clogged: %v", len(p.messages), clogged)
		}
	}
	p.send(111, []byte("in time"))
	p.after(muteAfter)
	p.send(111, []byte("too late"))
	p.outbox.Flush()
	if got := p.read(t); len(got) != 5 || got[3] != "in time" || p.Clogged(p.outbox.Now) {
		t.Errorf("it read %q, and is clogged: %v", got, p.Clogged(p.outbox.Now))
	}
}

func TestAFullWindowClogsUntilTheReaderHasReported(t *testing.T) {
	p := newPipe(&Outbox{Now: mono.Time(time.Hour)})
	p.after(0)
	p.read(t)
	for range 1 + leastWindow/1000 {
		p.send(96, make([]byte, 1000))
	}
	if p.after(time.Millisecond); p.clogs == 0 {
		t.Fatal("it is not clogged")
	}
	if p.read(t); p.Clogged(p.outbox.Now) {
		t.Error("it is still clogged")
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte{0, 1, 0, 0, 7, 3, 0, 0, 1, 2, 3, 4, 0, 4, 0x80, 201, 0, 0})
	f.Fuzz(func(t *testing.T, message []byte) {
		p := newPipe(&Outbox{Now: mono.Time(time.Hour)})
		p.after(0)
		var again []byte
		err := Split(message, func(packet []byte) {
			_, _ = p.Receive(p.outbox.Now, packet)
			again = Append(again, packet)
		})
		if (err == nil) != bytes.Equal(again, message) {
			t.Errorf("%x was read as %x: %v", message, again, err)
		}
	})
}
