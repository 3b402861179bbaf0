package guard

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/client"
	"trunkline/internal/auth/token"
	"trunkline/internal/base/media"
	"trunkline/internal/config"
	"trunkline/internal/relay/relaytest"
	"trunkline/protocol"
)

// The source keeps its id and incarnation, and the second section's numbers are lower.
func TestACameraThatIsPublishedOnAnotherSectionPlaysOn(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		s := newScene(t, config.Limits{})
		a := apply(t, s.Token("two cameras", token.Speaker), 0, media.VP8, media.VP8)
		second := a.join.Publish[1:]
		a.join.Publish = a.join.Publish[:1]
		sender := s.connect(east, a)
		var frames atomic.Int32
		viewer, err := s.join(west, s.Token("viewer", token.Audience), client.Config{OnFrame: func(client.Frame) { frames.Add(1) }})
		must(t, err)
		// send makes nothing but keyframes, and returns how many the viewer has played meanwhile.
		send := func(source protocol.SourceID, section int, from, count uint16) int32 {
			must(t, viewer.SetView(t.Context(), protocol.View{Stage: &protocol.Tile{Source: source}}))
			uplink, before := sender.agreed.Uplinks[section], frames.Load()
			for i := range count {
				sender.sendRTP(rtp.Header{
					Marker: true, SequenceNumber: from + i, Timestamp: 3000 * uint32(i), SSRC: uplink.SSRC, PayloadType: uplink.Formats[0].PayloadType,
				}, vp8(100))
				time.Sleep(33 * time.Millisecond)
			}
			return frames.Load() - before
		}
		if send(sender.answer.Publish[0].Source, 0, 20000, 60) == 0 {
			t.Fatal("the first section did not play")
		}
		time.Sleep(200 * time.Millisecond)
		ack := sender.Must(protocol.Message{Type: protocol.Publish, Publish: second})
		if played := send(ack.Publish[0].Source, 1, 5000, 150); played < 30 {
			t.Errorf("the publish was acknowledged, and the viewer played %d of the 150 keyframes after it", played)
		}
	})
}

func TestACameraPlaysOnAfterItMovesToAnotherSection(t *testing.T) {
	t.Parallel()
	relaytest.Virtual(t, func(t *testing.T) {
		s := &scene{Cluster: relaytest.Start(t, config.Limits{}, regions...), t: t}
		speaker := apply(t, s.Token("speaker", token.Speaker), 0, media.VP8, media.VP8)
		sections := speaker.join.Publish
		speaker.join.Publish = sections[:1]
		sender := s.connect(east, speaker)
		attendee := apply(t, s.Token("viewer", token.Audience), 1)
		attendee.join.View = &protocol.View{Version: 1, Stage: &protocol.Tile{Source: sender.answer.Publish[0].Source, Layer: protocol.Low}}
		viewer := s.connect(west, attendee)

		// plays sends keyframes for up to 8 s, until the viewer has had 20 of them.
		plays := func(section int, first uint16) (bytes int, enough bool) {
			uplink, had := sender.agreed.Uplinks[section], viewer.received()
			for number := first; number < first+240 && !enough; number++ {
				sender.sendRTP(rtp.Header{
					SSRC: uplink.SSRC, PayloadType: uplink.Formats[0].PayloadType, Marker: true, SequenceNumber: number, Timestamp: uint32(number) * 3000,
				}, vp8(1000))
				viewer.check()
				time.Sleep(33 * time.Millisecond)
				bytes = viewer.received() - had
				enough = bytes >= 20*1000
			}
			return bytes, enough
		}
		if _, enough := plays(0, 40000); !enough {
			t.Fatal("the first section does not play")
		}
		sender.Must(protocol.Message{Type: protocol.Publish, Publish: sections[1:]})
		time.Sleep(2 * time.Second)
		if bytes, enough := plays(1, 100); !enough {
			t.Errorf("the publish was acknowledged, and in 8 s of keyframes the viewer got %d bytes", bytes)
		}
	})
}
