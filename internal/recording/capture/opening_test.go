package capture

import (
	"testing"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/feed"
	"trunkline/internal/recording"
	"trunkline/internal/sys/mono"
)

func TestTheOpeningOfAVoiceIsKeptThoughTheRestOvertakesIt(t *testing.T) {
	dates := map[media.Seq]mono.Time{}
	tap := newTap(func(at mono.Time, s recording.Sample) { dates[s.Seq] = at })
	tap.list(feed.Source{ID: 1, Kind: media.Microphone}, 0)
	for i := range media.Seq(50) {
		seq := (i+10)%50 + 1
		packet := &media.Packet{Header: media.Header{Seq: seq, Timestamp: 960 * uint32(seq)}, Payload: []byte{30, 0xf8}}
		tap.events = append(tap.events, &feed.Frames{Source: media.KeyOf(meeting, 1), Recent: []*media.Frame{{Packets: []*media.Packet{packet}, Ready: tap.now}}})
		tap.pass(20 * ms)
	}
	if span := dates[50].Sub(dates[1]); len(dates) != 50 || span != time.Second-20*ms {
		t.Errorf("it has %d packets, over %v", len(dates), span)
	}
}

func TestAReplayOfAVoiceKeepsItsPace(t *testing.T) {
	const replayed = 15
	dates := map[media.Seq]mono.Time{}
	tap := newTap(func(at mono.Time, s recording.Sample) { dates[s.Seq] = at })
	tap.list(feed.Source{ID: 1, Kind: media.Microphone}, 0)
	for seq := media.Seq(1); seq <= 50; seq++ {
		packet := &media.Packet{Header: media.Header{Seq: seq, Timestamp: 960 * uint32(seq)}, Payload: []byte{30, 0xf8}}
		tap.events = append(tap.events, &feed.Frames{Source: media.KeyOf(meeting, 1), Recent: []*media.Frame{{Packets: []*media.Packet{packet}, Ready: tap.now}}})
		if seq >= replayed {
			tap.pass(20 * ms)
		}
	}
	tap.pass(80 * ms) // to a tick
	if span := dates[50].Sub(dates[1]); len(dates) != 50 || span != time.Second-20*ms {
		t.Errorf("it has %d packets, over %v", len(dates), span)
	}
}
