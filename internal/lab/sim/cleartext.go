package sim

import (
	"time"

	"trunkline/internal/clientcore"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
)

// In place of ICE and DTLS, a client sends a byte that numbers its flight, and the relay echoes it.
// Media then goes in the clear.
const (
	firstFlight = iota
	lastFlight
	checkFlight
	flightRetry = 200 * time.Millisecond
)

func isFlight(packet []byte) bool { return len(packet) == 1 }

func isRTCP(packet []byte) bool { return packet[1] >= 192 && packet[1] < 224 } // RFC 5761

// NewLink implements crowd.World.
func (w *world) NewLink(_ *rtc.Session, config rtc.Config) clientcore.Link {
	return &cleartext{send: config.Send}
}

// cleartext is a client's end of its media path.
type cleartext struct {
	send           func(udp.Path, []byte)
	flight         byte
	retryAt, heard mono.Time
}

func (c *cleartext) Poll(now mono.Time) mono.Time {
	if c.Ready() {
		return mono.Never
	}
	if now >= c.retryAt {
		c.Check(now)
	}
	return c.retryAt
}

func (c *cleartext) Check(now mono.Time) {
	c.retryAt = now.Add(flightRetry)
	c.send(udp.Path{}, []byte{c.flight})
}

func (c *cleartext) Receive(now mono.Time, _ udp.Path, packet []byte) (rtc.Kind, []byte) {
	c.heard = now
	switch {
	case isFlight(packet) && packet[0] == checkFlight:
		return rtc.Checked, nil
	case isFlight(packet) && packet[0] == c.flight:
		c.flight++
		if c.Ready() {
			return rtc.Control, nil
		}
		c.Check(now)
		return rtc.Checked, nil
	case isFlight(packet) || !c.Ready():
		return rtc.Ignored, nil
	case isRTCP(packet):
		return rtc.RTCP, packet
	}
	return rtc.RTP, packet
}

func (c *cleartext) Ready() bool      { return c.flight == checkFlight }
func (c *cleartext) Err() error       { return nil }
func (c *cleartext) Heard() mono.Time { return c.heard }
func (c *cleartext) Close()           {}

func (c *cleartext) ProtectRTP(dst, header, payload []byte) []byte {
	return append(append(dst, header...), payload...)
}

func (c *cleartext) ProtectRTCP(dst, packet []byte) []byte { return append(dst, packet...) }

// downlink is the relay's end, as an edge.Link.
type downlink struct {
	conn   *conn
	buffer [udp.MaxPacket]byte
}

func (d *downlink) Buffer() []byte                 { return d.buffer[:0] }
func (d *downlink) Overhead() int                  { return 0 }
func (d *downlink) Preload()                       {}
func (d *downlink) SendRTP(header, payload []byte) { d.conn.sendDatagram(append(header, payload...)) }
func (d *downlink) SendRTCP(packet []byte)         { d.conn.sendDatagram(packet) }
