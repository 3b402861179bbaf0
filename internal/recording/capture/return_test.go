package capture

import (
	"encoding/binary"
	"testing"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A keyframe comes just after its speaker's turn, and the next turn's first comes late.
func TestASpeakerWhoReturnsShowsNothingOfTheirLastTurn(t *testing.T) {
	for _, leftOver := range []protocol.Layer{protocol.Low, protocol.High} {
		var last mono.Time
		tap := newTap(func(_ mono.Time, s recording.Sample) {
			if s.Track.OnStage() {
				captured := mono.Time(binary.BigEndian.Uint64(s.Data))
				if captured < last {
					t.Errorf("the %s layer takes the stage back by %v", s.Layer, last.Sub(captured))
				}
				last = captured
			}
		})
		play := func(id protocol.SourceID, layer protocol.Layer, frames int) {
			for i := range frames {
				header := media.Header{Layer: layer, Key: i == 0, Timestamp: uint32(tap.now / mono.Time(ms) * 90)}
				tap.send(id, header, binary.BigEndian.AppendUint64([]byte{0x10}, uint64(tap.now)))
				tap.pass(Tick)
			}
		}
		for id := range protocol.SourceID(2) {
			tap.list(feed.Source{ID: id + 1, Rates: [3]units.Rate{1, 1, 1}}, 0)
		}
		tap.activeSpeaker(2)
		play(1, leftOver, 1)
		play(2, protocol.High, 100)
		clear(tap.recent) // as the cascade has by now
		tap.activeSpeaker(1)
		for range 5 {
			tap.pass(Tick)
		}
		play(1, protocol.High, 10)
		if last != tap.now.Add(-Tick) {
			t.Error("the second turn is lacking")
		}
	}
}
