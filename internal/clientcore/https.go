package clientcore

import (
	"errors"

	"trunkline/internal/webrtc/tunnel"
	"trunkline/protocol"
)

// TunnelTransport is a Transport that can carry media on its WebSockets.
type TunnelTransport interface {
	// OpenTunnel is OpenMedia for package tunnel. From then on each datagram is a packet of a binary message.
	OpenTunnel(conn ConnID)
}

var errNoHTTPS = &Refusal{Reason: protocol.Full, Detail: "the relay is of a release that sends no media over HTTPS"}

func (c *Config) checkHTTPS() error {
	if c.HTTPS && len(c.Tracks) > 0 {
		return errors.New("a client on HTTPS only watches: it cannot have tracks")
	}
	return nil
}

// https is what a Join has in place of an offer, or nil.
func (c *Config) https() *protocol.HTTPS {
	if !c.HTTPS {
		return nil
	}
	return &protocol.HTTPS{Slots: c.Slots, Voices: c.Voices, Codecs: []string{"VP8", "H264"}}
}

// openTunnel takes the Answer to such a Join.
func (c *Client) openTunnel(h *home) (err error) {
	h.session, err = tunnel.Session(*c.config.https())
	if err != nil {
		return err
	}
	c.transport.(TunnelTransport).OpenTunnel(h.id)
	h.link = tunnel.NewClient(h.sendDatagram)
	return nil
}
