package capture

import (
	"testing"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// After 2 s, the first encoder's input is a steady tone.
func TestTheBackupIsRecordedOnceListenersHearIt(t *testing.T) {
	taken := map[protocol.SourceID]int{}
	tap := newTap(func(_ mono.Time, s recording.Sample) {
		if s.Track == recording.Voice {
			taken[s.Source]++
		}
	})
	for id := range protocol.SourceID(2) {
		tap.list(feed.Source{ID: id + 1, Kind: media.Microphone, Participant: "studio", Voice: feed.Voice{Programme: true}}, 0)
	}
	for i := range 400 {
		first := i
		if i >= 100 {
			first = i % 3
		}
		for id, n := range []int{first, i} {
			sound := media.Sound{Level: 20, Opus: []byte{0x78, 1, 2, 3, byte(n), byte(n >> 8)}}
			tap.send(protocol.SourceID(id+1), media.Header{Codec: media.Opus, Timestamp: 960 * uint32(i)}, sound.Append(nil))
		}
		tap.pass(20 * ms)
	}
	if taken[1] < 145 || taken[2] < 240 || taken[1]+taken[2] > 405 {
		t.Errorf("of 400 packets from each, it has %v", taken)
	}
}
