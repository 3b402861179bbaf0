package shard_test

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/rtp"

	"trunkline/internal/base/media"
	"trunkline/internal/edge"
	"trunkline/internal/edge/shard"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// An encoder with no RTX can only send the same packet again, which SRTP takes for a replay.
func TestTheEndOfAFrameThatCameInAMuteIsTakenWhenItIsSentAgain(t *testing.T) {
	var listed atomic.Bool
	var forwarded atomic.Uint32
	f := startOverhearing(t, func(request feed.Request) {
		switch r := request.(type) {
		case feed.Publish:
			listed.Store(true)
		case feed.Unpublish:
			listed.Store(false)
		case *media.Packet:
			forwarded.Store(uint32(uint16(r.Seq)))
		}
	})
	peer, session := f.negotiate(rtc.Shape{Uplinks: []rtc.UplinkShape{{Codec: media.VP8, Layers: 1}}})
	client := f.pool.Attach(shard.Attachment{Meeting: room, Peer: peer, Guest: true, Notify: func(*edge.Notice) {}})
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(f.pool.Addr()))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	conn := rtc.NewConn(session, rtc.Config{
		Identity: f.identity, Wake: func() {}, Send: func(_ udp.Path, packet []byte) { _, _ = socket.Write(packet) },
	})
	defer conn.Close()
	buffer, uplink := make([]byte, udp.MaxPacket), session.Uplinks[0]
	sendUntil := func(what string, packet []byte, done func() bool) {
		for end := time.Now().Add(patience); !done(); {
			if time.Now().After(end) {
				t.Fatalf("it waited in vain for %s", what)
			}
			conn.Poll(mono.Now())
			if packet != nil {
				_, _ = socket.Write(packet)
			}
			_ = socket.SetReadDeadline(time.Now().Add(2 * time.Millisecond))
			n, _ := socket.Read(buffer)
			conn.Receive(mono.Now(), udp.Path{Remote: f.pool.Addr()}, buffer[:n])
		}
	}
	protect := func(number uint16, timestamp uint32, marker bool, payload string) []byte {
		header, err := rtp.Header{
			Version: 2, PayloadType: uplink.Formats[0].PayloadType, SSRC: uplink.SSRC, SequenceNumber: number, Timestamp: timestamp, Marker: marker,
		}.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		return conn.ProtectRTP(nil, header, []byte(payload))
	}
	camera := []protocol.Publication{{MID: uplink.MID, Kind: protocol.Camera, Source: 2, Incarnation: 1}}

	client.Publish(camera)
	sendUntil("the handshake", nil, conn.Ready)
	sendUntil("the keyframe", protect(1, 3000, true, "\x10\x00key"), func() bool { return forwarded.Load() == 1 })
	sendUntil("the next frame's head", protect(2, 6000, false, "\x10\x01head"), func() bool { return forwarded.Load() == 2 })
	client.Publish(nil)
	sendUntil("the mute", nil, func() bool { return !listed.Load() })
	end, received := protect(3, 6000, true, "\x00\x01end"), client.Packets().Received
	sendUntil("its end to arrive", end, func() bool { return client.Packets().Received > received })
	client.Publish(camera)
	sendUntil("its end to be forwarded", end, func() bool { return forwarded.Load() == 3 })
}
