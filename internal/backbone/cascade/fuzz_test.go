package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/backbone/wire"
	"trunkline/internal/base/media"
	"trunkline/internal/base/pack"
	"trunkline/internal/config/cluster"
	"trunkline/protocol"
)

// FuzzMessages has one relay send two messages, and a datagram, over its real links. They reach the
// parsers of both mesh and cascade. A holder of the key can misdirect media, so all that is asked
// is that no relay panics or hangs, and that the links stay within their MTU.
func FuzzMessages(f *testing.F) {
	const greeting, status, advert, interest, entry, demand, withheld, need = 0, 1, 2, 16, 17, 18, 19, 20
	const question, answer = 22, 23
	id := func(name string) uint32 { return uint32(cluster.IDOf(name)) }
	about := func(kind byte) pack.Writer {
		return pack.Writer{kind}.Uint16(media.KeyOf(meeting, 1).Meeting).Uint32(1)
	}
	listing := pack.Writer{entry}.Text(meeting).Uint32(id("a1")).Uint(1 << 60).Byte(200).Byte(0)
	seeds := []pack.Writer{
		pack.Writer{greeting}.Uint(1).Uint32(id("a0")).Bool(true).Bool(true).Bool(true).Uint(1).Uint32(id("b0")).
			Bool(true).Byte(0).Uint(1).Uint(2).Bool(true).Uint(1).Uint32(id("a1")),
		pack.Writer{status}.Uint32(id("a1")).Uint(1 << 60).Uint(1).Uint32(id("a0")).Bool(false).
			Uint(1).Uint32(id("b0")).Uint(1).Uint32(id("b0")).Bool(false).Bool(true).Bool(true).Uint(0).Bool(false).Uint(2).
			Uint(0).Uint(1).Uint(1).Bool(true),
		pack.Writer{advert}.Uint32(id("b0")).Uint(1 << 60).Uint(1).Uint32(id("b0")).Uint32(id("a1")).Uint(1).Uint32(id("a1")).Uint(9),
		pack.Writer{interest}.Text(meeting).Uint(3).Bool(true).Uint(1).Uint(2).Uint(1),
		pack.Writer(nil).Fixed(listing).Byte(1).Bool(true).Bool(false).Uint(5),
		pack.Writer(nil).Fixed(listing).Byte(2).Bool(false).Bool(false).Uint(5).Uint(9).Uint32(1),
		pack.Writer(nil).Fixed(listing).Byte(0).Bool(false).Bool(true).Uint32(1).Uint(2).Byte(0).Byte(0).Text("ada").Text("Ada").Uint(7).Uint(0).Uint(1).Uint(2).Uint(3),
		about(demand).Byte(7).Byte(4),
		about(withheld).Byte(6),
		pack.Writer{question, 9}.Uint32(id("a0")).Fixed(about(0)[1:]).Uint32(7).Uint32(id("b0")),
		pack.Writer{answer, 9}.Uint32(id("b0")).Fixed(about(0)[1:]).Uint32(7).Uint(1).Uint32(9).Bool(true).Uint(2).Uint(40),
		about(need).Uint(1).Byte(0).Bool(true).Uint32(uint32(media.FirstCycle)),
	}
	for i, seed := range seeds {
		for way := range byte(4) {
			f.Add(way, []byte(seeds[(i+1)%len(seeds)]), []byte(seed))
		}
	}
	ways := [][2]string{{"a0", "a1"}, {"a1", "a0"}, {"a0", "b0"}, {"b0", "a0"}}
	f.Fuzz(func(t *testing.T, way byte, first, second []byte) {
		w := newWorld(t, []int{2, 1}, "ab")
		w.relays["a0"].publish(1, 1)
		w.relays["b0"].watch(protocol.Low)
		w.run(300 * time.Millisecond)
		w.misled = true
		names := ways[int(way)%len(ways)]
		from := w.relays[names[0]]
		link := from.Mesh.NextHop(from.Mesh.Relay(cluster.IDOf(names[1]))).Link
		for _, message := range [][]byte{first, second} {
			link.SendMessage(message[:min(len(message), wire.MaxDatagram/2)], true)
		}
		link.SendDatagram(w.now, first)
		if header, err := wire.ParseMediaHeader(second); err == nil {
			link.SendMedia(w.now, &header, nil)
		}
		from.advance()
		w.run(500 * time.Millisecond)
	})
}
