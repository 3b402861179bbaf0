package ingest

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib/pkg/amf0"
	"github.com/bluenviron/gortmplib/pkg/handshake"
	srt "github.com/datarhei/gosrt"

	"trunkline/internal/relay/relaytest"
)

// door is a gate with both listeners. It keeps its log, and all that it would give ffmpeg of a picture.
type door struct {
	rtmp, srt string

	mu   sync.Mutex
	kept bytes.Buffer
}

func (d *door) Write(data []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.kept.Write(data)
}

func (d *door) await(t *testing.T, what string, want []byte) {
	t.Helper()
	relaytest.Await(t, what, func() bool {
		d.mu.Lock()
		defer d.mu.Unlock()
		return bytes.Contains(d.kept.Bytes(), want)
	})
}

func openDoor(t *testing.T) *door {
	tcp, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	must(t, err)
	udp, err := ListenSRT("127.0.0.1:0")
	must(t, err)
	d := &door{rtmp: tcp.Addr().String(), srt: udp.Addr().String()}
	gate := NewGate(key, slog.New(slog.NewTextHandler(d, nil)))
	go func() { _ = gate.ServeRTMP(t.Context(), tcp) }()
	go func() { _ = gate.ServeSRT(t.Context(), udp) }()
	go func() {
		select {
		case feed := <-gate.feeds:
			for next := range feed.parts[picture] {
				_, _ = io.Copy(d, next.stream)
			}
		case <-t.Context().Done():
		}
	}()
	return d
}

// dialect is how an encoder writes its chunks.
type dialect struct {
	stream, size, firstMs uint32
	repeats, aggregates   bool
}

func (d dialect) chunks(kind byte, ms uint32, body []byte) (out []byte) {
	basic, extended := []byte{byte(d.stream)}, []byte(nil)
	if d.stream >= 320 {
		basic = binary.LittleEndian.AppendUint16([]byte{1}, uint16(d.stream-64))
	} else if d.stream >= 64 {
		basic = []byte{0, byte(d.stream - 64)}
	}
	if ms >= 0xffffff {
		extended = binary.BigEndian.AppendUint32(nil, ms)
	}
	three := func(value uint32) []byte { return binary.BigEndian.AppendUint32(nil, value)[1:] }
	head := slices.Concat(basic, three(min(ms, 0xffffff)), three(uint32(len(body))), []byte{kind, 1, 0, 0, 0}, extended)
	for piece := range slices.Chunk(body, int(d.size)) {
		out = slices.Concat(out, head, piece)
		if head = slices.Concat([]byte{basic[0] | 0xc0}, basic[1:]); d.repeats {
			head = append(head, extended...)
		}
	}
	return out
}

func TestEveryFormOfRTMPPlays(t *testing.T) {
	for name, d := range map[string]dialect{
		"an id of two bytes":                   {stream: 64, size: 128},
		"an id of three":                       {stream: 65599, size: 128},
		"the largest chunks":                   {stream: 4, size: 1<<31 - 1},
		"aggregates":                           {stream: 4, size: 128, firstMs: 5000, aggregates: true},
		"an extended timestamp, once":          {stream: 4, size: 128, firstMs: 0xffffff - 40},
		"an extended timestamp, in each chunk": {stream: 4, size: 128, firstMs: 0xffffff - 40, repeats: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			door := openDoor(t)
			conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", door.rtmp)
			must(t, err)
			defer func() { _ = conn.Close() }()
			must(t, conn.SetDeadline(time.Now().Add(relaytest.Patience)))
			_, _, err = handshake.DoClient(conn, false, false)
			must(t, err)
			send := func(chunks []byte) { _, err := conn.Write(chunks); must(t, err) }
			send(dialect{stream: 2, size: 128}.chunks(1, 0, binary.BigEndian.AppendUint32(nil, d.size)))
			replies := newRTMPConn(conn, io.Discard)
			for _, step := range []struct {
				command amf0.Data
				reply   string
			}{
				{amf0.Data{"connect", 1.0, amf0.Object{{Key: "tcUrl", Value: "rtmp://host/live"}}}, "_result"},
				{amf0.Data{"releaseStream", 2.0, nil, key}, "_result"},
				{amf0.Data{"FCPublish", 0.0, nil, key}, "onFCPublish"},
				{amf0.Data{"createStream", 3.0, nil}, "_result"},
				{amf0.Data{"publish", 0.0, nil, key + "?a=b/c"}, "onStatus"},
			} {
				body, err := step.command.Marshal()
				must(t, err)
				send(d.chunks(20, 0, body))
				if name, _, _, err := replies.NextCommand(); name != step.reply {
					t.Fatalf("%s is answered with %q, %v", step.command[0], name, err)
				}
			}
			var want, aggregate []byte
			for i := range 4 {
				at, frame := time.Duration(i)*40*time.Millisecond, bytes.Repeat([]byte{0x22, byte(i)}, 200)
				want, aggregate = append(want, flvTag(picture, 2*leap+at, frame)...), append(aggregate, flvTag(picture, time.Hour+at, frame)...)
				if !d.aggregates || i == 0 {
					send(d.chunks(flvTracks[picture].tag, d.firstMs+uint32(at.Milliseconds()), frame))
					aggregate = nil
				}
			}
			if d.aggregates {
				send(d.chunks(22, d.firstMs+40, aggregate))
			}
			door.await(t, "its frames", want)
		})
	}
}

func TestAnRTMPEncoderThatNeverPublishesIsLogged(t *testing.T) {
	t.Parallel()
	door := openDoor(t)
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", door.rtmp)
	must(t, err)
	_, _, err = handshake.DoClient(conn, false, false)
	must(t, err)
	must(t, conn.Close())
	door.await(t, "the cause", []byte("did not publish"))
}

func FuzzRTMP(f *testing.F) {
	f.Add(dialect{stream: 400, size: 128}.chunks(22, 1<<24, flvTag(picture, 0, bytes.Repeat([]byte{0x17, 1, 0, 0, 0, 0, 0, 0, 9, 0x67}, 20))))
	f.Fuzz(func(t *testing.T, chunks []byte) {
		_, _, _, _ = newRTMPConn(bytes.NewReader(chunks), io.Discard).NextCommand()
		to := &splitter{begin: func(kind, []string) io.WriteCloser {
			stream, pipe := io.Pipe()
			_ = stream.Close()
			return pipe
		}}
		if newRTMPConn(bytes.NewReader(chunks), io.Discard).readMedia(to) == nil {
			t.Error("its end is no error")
		}
	})
}

// through gives an address whose packets, both ways, are edited on their way to another.
func through(t *testing.T, address string, edit func(packet []byte, reply bool)) string {
	near, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = near.Close() })
	far, err := net.ResolveUDPAddr("udp", address)
	must(t, err)
	go func() {
		var caller net.Addr
		for packet := make([]byte, 2048); ; {
			n, from, err := near.ReadFrom(packet)
			if err != nil {
				return
			}
			to, reply := caller, from.String() == address
			if !reply {
				caller, to = from, far
			}
			if n >= 64 && binary.BigEndian.Uint32(packet) == 0x8000_0000 { // a handshake
				edit(packet[:n], reply)
			}
			_, _ = near.WriteTo(packet[:n], to)
		}
	}()
	return near.LocalAddr().String()
}

func TestOlderSRTCallersPlayOrAreToldWhyNot(t *testing.T) {
	states := func(version, without uint32) func([]byte, bool) {
		return func(packet []byte, reply bool) {
			if !reply && len(packet) >= 80 {
				binary.BigEndian.PutUint32(packet[68:], version)
				binary.BigEndian.PutUint32(packet[72:], binary.BigEndian.Uint32(packet[72:])&^without)
			}
		}
	}
	firstHandshake := func(packet []byte, reply bool) {
		if reply && binary.BigEndian.Uint32(packet[36:]) == 1 { // the induction
			binary.BigEndian.PutUint64(packet[16:], 4<<32|2)
		}
	}
	const plays = "the programme"
	for name, c := range map[string]struct {
		edit             func([]byte, bool)
		passphrase, want string
	}{
		"version 1.3.4":                          {states(0x010304, 0), key, plays},
		"no drops and no periodic reports":       {states(0x010500, 1<<3|1<<4), key, plays},
		"no delivery by timestamps":              {states(0x010500, 1<<0), key, "required flags"},
		"the first handshake":                    {firstHandshake, key, plays},
		"the first handshake, and a wrong key":   {firstHandshake, "another-key", errWrongKey.Error()},
		"the first handshake, and no encryption": {firstHandshake, "", "as the passphrase"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			door, settings, stream := openDoor(t), srt.DefaultConfig(), clip(t, "64x64", "-c:v mpeg2video -f mpegts")
			stream = append(stream, ("\x47\x01\x00\x10" + plays + strings.Repeat(" ", 184-len(plays)))...)
			settings.Passphrase = c.passphrase
			if conn, err := srt.Dial("srt", through(t, door.srt, c.edit), settings); err == nil {
				defer func() { _ = conn.Close() }()
				go func() {
					for packets := bufio.NewWriterSize(conn, 7*tsPacket); packets.Flush() == nil; time.Sleep(100 * time.Millisecond) {
						_, _ = packets.Write(stream)
					}
				}()
			}
			door.await(t, c.want, []byte(c.want))
			door.mu.Lock()
			defer door.mu.Unlock()
			if c.want != plays && strings.Contains(door.kept.String(), "has connected") {
				t.Error("it was admitted")
			}
		})
	}
}
