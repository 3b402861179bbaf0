package clientcore

import (
	"errors"
	"slices"

	"trunkline/internal/clientcore/receive"
	"trunkline/internal/clientcore/send"
	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// maxEarly is room for the opening keyframes of a stage and a gallery.
const maxEarly = 256

// earlyDatagram is SRTP that came right behind the relay's last DTLS flight, while the handshake's
// goroutine was still making the keys.
type earlyDatagram struct {
	packet  []byte
	arrived mono.Time
}

// HandleDatagram takes one UDP datagram, and decrypts it in place. arrived may be before now.
func (c *Client) HandleDatagram(conn ConnID, packet []byte, arrived, now mono.Time) {
	h := c.home
	if !h.answered() || h.id != conn {
		if f := c.former; f != nil && f.id == conn {
			c.handleFormerDatagram(f, packet, arrived, now)
		}
		return
	}
	const rtpVersion = 2
	if !h.connected && len(packet) > 0 && packet[0]>>6 == rtpVersion {
		if len(h.early) < maxEarly {
			h.early = append(h.early, earlyDatagram{slices.Clone(packet), arrived})
		}
		c.pollLink(h, now)
		c.schedule()
		return
	}
	kind, plain := h.link.Receive(arrived, h.path, packet)
	if !h.connected && h.link.Ready() {
		c.connect(h, now)
		c.schedule()
		if c.home != h {
			return
		}
	}
	switch kind {
	case rtc.RTP:
		h.down = flow{}
		h.hear(arrived)
		h.receiver.HandleRTP(plain, false, arrived, now)
	case rtc.Replayed:
		h.receiver.HandleRTP(plain, true, arrived, now)
	case rtc.RTCP:
		h.down = flow{}
		h.hear(arrived)
		h.receiver.HandleRTCP(plain, arrived)
		if len(c.config.Tracks) > 0 {
			c.keyframes.now = now
			if c.sender.HandleRTCP(plain, now) {
				h.paths.reportedAt, h.up = arrived, flow{}
			}
			c.due = min(c.due, c.sender.Deadline())
		}
	case rtc.Checked:
		h.hear(arrived)
		c.noteCheckResponse(h, arrived)
	case rtc.Ignored, rtc.Control:
	}
}

func (c *Client) handleAnswer(h *home, answer *protocol.Message, now mono.Time) {
	if h.answered() {
		return
	}
	if answer.Resume != "" {
		c.resume = answer.Resume
	}
	c.publications, h.incarnation = answer.Publish, answer.Incarnation
	if err := c.openLink(h, answer, now); err != nil {
		c.loseHome(err, now)
		return
	}
	h.offer = nil
	h.checkAt, h.unanswered = now, 1
	if !c.entered { // in a rush of joins, most need no ping
		h.paths.pingAt = now
	}
	c.pollLink(h, now)
	if c.home == h {
		c.restateAfterAnswer(h, now)
		c.advanceHandover(now)
	}
}

func (c *Client) openLink(h *home, answer *protocol.Message, now mono.Time) error {
	if c.config.HTTPS {
		return c.openTunnel(h)
	}
	session, err := h.offer.Accept(answer.SDP)
	if err != nil {
		return err
	}
	h.session, h.office = session, answer.Office
	c.openRoute(h, session, now)
	h.link = c.config.newLink(session, rtc.Config{
		Identity: c.identity,
		Send:     func(_ udp.Path, packet []byte) { h.sendDatagram(packet) },
		Wake:     c.transport.Wake,
	})
	return nil
}

func (c *Client) pollLink(h *home, now mono.Time) {
	if !h.answered() {
		return
	}
	h.pollAt = h.link.Poll(now)
	if err := h.link.Err(); err != nil {
		if errors.Is(err, rtc.ErrTimeout) {
			c.passOverRoute(h, now)
		}
		c.loseHome(err, now)
	} else if h.link.Ready() {
		c.connect(h, now)
	}
}

// connect starts media, once DTLS has made the keys.
func (c *Client) connect(h *home, now mono.Time) {
	h.connected, h.reviewAt = true, now.Add(checkInterval)
	h.hear(now)
	config := receive.Config{SSRC: c.random.Uint32(), Send: h.SendRTCP}
	for _, section := range h.session.Slots {
		config.Slots = append(config.Slots, receive.Slot{SSRC: section.SSRC, RTXSSRC: section.RTXSSRC, Audio: section.Audio})
		config.LevelID = max(config.LevelID, section.Extensions.AudioLevel)
		config.CopyID = max(config.CopyID, section.Extensions.Copy)
		config.ColourID = max(config.ColourID, section.Extensions.Colour)
		config.DateID = max(config.DateID, section.Extensions.CaptureTime)
		config.OriginID, config.TransportSeqID = section.Extensions.Origin, section.Extensions.TransportCC
		for _, agreed := range section.Formats {
			if format := receive.Format(agreed); !slices.Contains(config.Formats, format) {
				config.Formats = append(config.Formats, format)
			}
		}
	}
	h.receiver = receive.NewReceiver(config, c.playout)
	c.settle(h, now)
	c.advanceHandover(now)
	if c.config.Hooks.Connected != nil {
		c.config.Hooks.Connected(h.id, h.relay)
	}
	if c.home == h {
		c.restateFloor(h, now)
	}
	if c.home == h && len(c.config.Tracks) > 0 {
		c.sender.Open(c.uplinks(h.session), h, now)
	}
	for _, early := range h.early {
		c.HandleDatagram(h.id, early.packet, early.arrived, now)
	}
	h.early = nil
}

func (c *Client) uplinks(session *rtc.Session) []send.Uplink {
	var uplinks []send.Uplink
	ssrc := c.random.Uint32() >> 1 // counting on from it keeps them distinct
	for _, section := range session.Uplinks {
		format, ids := section.Formats[0], section.Extensions
		uplink := send.Uplink{
			MID: section.MID, PayloadType: format.PayloadType, RTX: format.RTX, RED: format.RED,
			MIDID: ids.MID, RIDID: ids.RID, RepairedRIDID: ids.RepairedRID, TransportSeqID: ids.TransportCC, LevelID: ids.AudioLevel,
		}
		for _, rid := range section.RIDs {
			uplink.Layers = append(uplink.Layers, send.Encoding{RID: rid, SSRC: ssrc + 1, RTXSSRC: ssrc + 2})
			ssrc += 2
		}
		if len(section.RIDs) == 0 {
			uplink.Layers = []send.Encoding{{SSRC: section.SSRC, RTXSSRC: section.RTXSSRC}}
		}
		uplinks = append(uplinks, uplink)
	}
	return uplinks
}

// SendRTP implements send.Wire.
func (h *home) SendRTP(header, payload []byte) {
	h.packetsSent++
	h.sealed = h.link.ProtectRTP(h.sealed[:0], header, payload)
	h.sendDatagram(h.sealed)
}

// SendRTCP implements send.Wire.
func (h *home) SendRTCP(packet []byte) {
	h.sealed = h.link.ProtectRTCP(h.sealed[:0], packet)
	h.sendDatagram(h.sealed)
}

func (h *home) sendDatagram(packet []byte) {
	if h.transport != nil { // a hook may have closed the client in the middle of a call
		h.transport.SendDatagram(h.id, packet)
	}
}
