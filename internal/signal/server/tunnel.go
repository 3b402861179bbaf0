package server

import (
	"github.com/gobwas/ws"

	"trunkline/internal/sys/mono"
)

// passToTunnel gives a binary message to the client's shard, and reports whether it has a tunnel for that. It needs the socket's lock.
func (k *socket) passToTunnel(at mono.Time, message []byte) bool {
	if k.media == nil || !k.media.Tunnelled() {
		return false
	}
	if !k.tunnelOpen {
		k.tunnelOpen = true
		k.media.OpenTunnel(k)
	}
	k.media.ReceiveMessage(at, message)
	return true
}

// WriteMedia implements tunnel.Socket. Notices that wait go ahead of it.
func (k *socket) WriteMedia(message []byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.closeAt != 0 || k.worker == nil {
		return
	}
	if k.wire.Backlog() > maxTunnelBacklog || k.wire.Write(ws.OpBinary, message) != nil {
		k.drop()
		return
	}
	if k.wire.Backlog() > 0 {
		k.longest = max(k.longest, k.wire.Backlog())
		k.wait()
	}
}

// maxTunnelBacklog is far more than its window, and the frames that can have been begun before that was full.
const maxTunnelBacklog = 4 << 20
