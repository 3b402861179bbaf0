package edge

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/lab/netem"
	"trunkline/internal/webrtc/codec"
	"trunkline/protocol"
)

// The sender's and each viewer's id for the extension are their own.
func TestAColourSpaceReachesTheViewersThatAskForIt(t *testing.T) {
	const sendersID = 8
	fullRange709 := []byte{1, 13, 1, 0x20}
	frame := []byte{0x90, 0x80, 0x81, 2, 0, 0xaa, 0xbb, 0xcc, 0xdd, 0xee}
	reserved := append([]byte{frame[0] | 0x40}, frame[1:]...)

	for _, sent := range []struct{ payload, colour []byte }{{frame, fullRange709}, {frame, nil}, {frame, []byte{1}}, {reserved, nil}} {
		w := newWorld(t)
		camera := w.addCamera(1, 1)
		camera.client.sender.formats.Colour = sendersID
		packet := rtp.Packet{Payload: sent.payload, Header: rtp.Header{Version: 2, PayloadType: testPayload, SSRC: 100, Marker: true}}
		if sent.colour != nil {
			_ = packet.SetExtension(sendersID, sent.colour)
		}
		camera.send(packet, testFormats.RID)
		carried, ok := w.requests[len(w.requests)-1].(*media.Packet)
		if !ok {
			t.Fatalf("%x was not taken", sent)
		}

		for _, extensions := range []Extensions{{}, {TransportCC: 4}, {Colour: 9}, {TransportCC: 4, Colour: 9}, {TransportCC: 4, Origin: 5, Colour: 14}} {
			session := viewerSession(1)
			session.Down.Extensions, session.Notify = extensions, func(*Notice) {}
			var written []byte
			c := w.shard.Attach(w.now, session)
			c.Connect(w.now, &clearLink{rtp: func(packet []byte) { written = slices.Clone(packet) }})
			r := record{packet: carried, descriptor: descriptorOf(carried), pictureID: 0x102}
			c.write(&c.slots[0], &r, 1, 0)

			var want []byte
			if extensions.Colour != 0 && len(sent.colour) == codec.ColourSize {
				want = sent.colour
			}
			var got rtp.Packet
			if err := got.Unmarshal(written); err != nil || !bytes.Equal(got.Payload, frame) ||
				!bytes.Equal(extension(&got, extensions.Colour), want) || len(written)+tagLen != c.wire.size(&r) {
				t.Errorf("%x with %+v became %x, reckoned as %d bytes (%v)", sent, extensions, written, c.wire.size(&r)-tagLen, err)
			}
		}
	}
}

func TestARotationStatedOnceGoesWithEveryPicture(t *testing.T) {
	const sendersID, viewersID, quarterTurn = 8, 9, 1
	w := newWorld(t)
	camera := w.addCamera(1, 1)
	camera.client.sender.formats.Orientation = sendersID
	session := viewerSession(1)
	session.Down.Orientation, session.Down.TransportCC = viewersID, 0 // its reports would come too late
	v := w.addViewer(session, netem.Shape{Delay: time.Second})
	v.watch(1)
	for _, turn := range []byte{quarterTurn, 0} {
		w.run(200 * ms)
		e := &camera.layers[protocol.High]
		camera.loss = 1
		camera.encode(e, int(protocol.High))
		camera.loss = 0
		last := e.sent[e.seq-1]
		_ = last.SetExtension(sendersID, []byte{turn})
		camera.send(last, testFormats.RID)
		w.run(100 * ms)
		before := len(v.inFlight)
		w.run(100 * ms)
		if len(v.inFlight) == before {
			t.Fatal("nothing was sent")
		}
		for _, sent := range v.inFlight[before:] {
			if got := append(sent.packet.GetExtension(viewersID), 0)[0]; sent.packet.Marker && got != turn {
				t.Fatalf("a picture is turned by %d, not %d", got, turn)
			}
		}
	}
}
