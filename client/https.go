package client

import (
	"context"

	"trunkline/internal/clientcore"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/tunnel"
)

// maxQueuedMessages bounds the media that has been read from a WebSocket, and waits for the driver.
const maxQueuedMessages = 64

// OpenTunnel implements clientcore.TunnelTransport.
func (d *driver) OpenTunnel(id clientcore.ConnID) { d.connections[id].tunnelled = true }

// readTunnel hands a binary message to the core. It waits while the driver is far behind.
func (d *driver) readTunnel(ctx context.Context, id clientcore.ConnID, conn *connection, message []byte) {
	select {
	case conn.queued <- struct{}{}:
	case <-ctx.Done():
		return
	}
	arrived := mono.Now()
	d.post(func(now mono.Time) {
		<-conn.queued
		if err := tunnel.Split(message, func(packet []byte) { d.core.HandleDatagram(id, packet, arrived, now) }); err != nil {
			conn.cancel(err)
		}
	})
}
