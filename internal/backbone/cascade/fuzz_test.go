package cascade_test

import (
	"testing"
	"time"

	"trunkline/internal/base/cluster"
	"trunkline/internal/base/media"
	"trunkline/internal/base/pack"
	"trunkline/internal/base/tagged"
	"trunkline/internal/base/wire"
	"trunkline/protocol"
)

// FuzzMessages has one relay send two messages, and a datagram, over its real links. They reach the
// parsers of both mesh and cascade. A holder of the key can misdirect media, so all that is asked
// is that no relay panics or hangs, and that the links stay within their MTU.
func FuzzMessages(f *testing.F) {
	const greeting, status, advert, interest, entry, demand, withheld, need = 0, 1, 2, 16, 17, 18, 19, 20
	const question, answer = 21, 22
	id := func(name string) uint32 { return uint32(cluster.IDOf(name)) }
	ids := func(name string) []byte { return pack.Writer(nil).Uint32(id(name)) }
	about := func(start ...byte) tagged.Writer {
		return tagged.Writer(start).Uint(1, uint64(media.KeyOf(meeting, 1).Meeting)).Uint32(2, 1)
	}
	record := func(kind byte, origin string, body []byte) tagged.Writer {
		return tagged.Writer{kind}.Uint32(1, id(origin)).Uint(2, 1<<60).Bytes(3, body)
	}
	far := func(name string) tagged.Writer { return tagged.Writer(nil).Uint32(1, id(name)).Bytes(2, ids(name)) }
	listing := func(kind uint64) tagged.Writer {
		return tagged.Writer{entry}.Text(1, meeting).Uint32(2, id("a1")).Uint(3, 1<<60).Uint(4, 200).Uint(6, kind)
	}
	standing := tagged.Writer(nil).Uint(1, 9).Uint(2, 2).Uint(3, 40)
	seeds := []tagged.Writer{
		tagged.Writer{greeting}.Bytes(1, ids("a0")).Uint(2, 1).Bool(3, true).Bool(4, true).Bool(5, true).Bytes(6, ids("a1")).
			Bool(7, true).Bytes(8, ids("b0")).Uint(9, 2).Bool(10, true),
		record(status, "a1", tagged.Writer(nil).Bytes(1, ids("a0")).Item(4, far("b0").Uint(3, 1).Bool(5, true).Bool(6, true).Uint(10, 2).Bool(11, true))),
		record(advert, "b0", tagged.Writer(nil).Bytes(1, ids("b0")).Item(2, far("a1").Uint(12, 9))),
		tagged.Writer{interest}.Text(1, meeting).Uint(2, 3).Bool(3, true).Uint(4, 1).Uint(5, 2).Uint(6, 1),
		listing(1).Bool(7, true).Uint(9, 5),
		listing(2).Uint(9, 5).Uint(10, 9).Uint32(11, 1),
		listing(0).Bool(8, true).Bytes(12, tagged.Writer(nil).Uint32(1, 1).Uint(2, 2).Text(5, "ada").Text(6, "Ada").Uint(7, 7).Bool(9, true).Uint(11, 1).Uint(12, 2).Uint(13, 3)),
		about(demand).Uint(3, 7).Uint(4, 4).Uint(6, 1<<30|6).Uint(7, 1<<63|3),
		about(withheld).Uint(3, 6),
		about(question, 9).Uint32(3, id("a0")).Uint32(4, 7).Uint32(5, id("b0")),
		about(answer, 9).Uint32(3, id("b0")).Uint32(4, 7).Uint(6, 1).Item(7, standing).Item(7, standing).Item(7, nil),
		about(need).Uint(3, 1).Bool(5, true).Uint(6, uint64(media.FirstCycle)),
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
