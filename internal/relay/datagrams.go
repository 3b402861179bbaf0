package relay

import "trunkline/internal/base/cluster"

// channel is the first byte of a datagram between relays. It says which part the rest is for.
type channel byte

const (
	sessionChannel channel = iota
	rulingChannel
	attendanceChannel
	adminChannel
	webhookChannel
	placementChannel
	visitChannel
	streamChannel
	activityChannel
	lineChannel
	visitLogChannel
)

const (
	recordingChannel channel = 20 + iota
	pieceChannel
)

const (
	memberChannel   channel = 14
	decisionChannel channel = 15
	holdChannel     channel = 16
)

// sender returns a function that offers a datagram to a channel of another relay. It does not block.
func (r *Relay) sender(on channel) func(to cluster.RelayID, payload []byte) {
	return func(to cluster.RelayID, payload []byte) {
		if b := r.backbone.Load(); b != nil {
			b.SendDatagram(to, append([]byte{byte(on)}, payload...))
		}
	}
}

// bulkSender is sender for what waits behind media. The backbone must have started.
func (r *Relay) bulkSender(on channel) func(to cluster.RelayID, payload []byte) {
	return func(to cluster.RelayID, payload []byte) {
		r.backbone.Load().SendBulk(to, append([]byte{byte(on)}, payload...))
	}
}

// loopSender is sender for a task of the relay's loop. It makes no garbage.
func (r *Relay) loopSender(on channel) func(to cluster.RelayID, payload []byte) {
	datagram := []byte{byte(on)}
	return func(to cluster.RelayID, payload []byte) {
		if b := r.backbone.Load(); b != nil {
			datagram = append(datagram[:1], payload...)
			b.SendDatagramOnLoop(to, datagram)
		}
	}
}

// receive runs on the backbone's goroutine.
func (r *Relay) receive(from cluster.RelayID, datagram []byte) {
	if len(datagram) == 0 {
		return
	}
	switch payload := datagram[1:]; channel(datagram[0]) {
	case sessionChannel:
		r.sessions.HandleDatagram(from, payload)
	case memberChannel:
		r.members.HandleDatagram(from, payload)
	case rulingChannel:
		r.moderation.HandleRulings(from, payload)
	case holdChannel:
		r.holds.HandleDatagram(from, payload)
	case decisionChannel:
		r.moderation.HandleDecisions(from, payload)
	case attendanceChannel:
		r.moderation.HandleAttendance(from, payload)
	case placementChannel:
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.signalling != nil {
			r.signalling.HandlePlacement(from, payload)
		}
	case lineChannel:
		r.lines.receive(from, payload)
	case visitChannel:
		r.visits.HandleDatagram(from, payload)
	case visitLogChannel:
		if log := r.visitLog.Load(); log != nil {
			log.HandleDatagram(from, payload)
		}
	case activityChannel:
		if service := r.activity.Load(); service != nil {
			service.HandleDatagram(from, payload)
		}
	case recordingChannel, pieceChannel:
		r.receiveRecording(channel(datagram[0]), from, payload)
	case replayChannel:
		if cache := r.replay.Load(); cache != nil {
			cache.HandleDatagram(from, payload)
		}
	case adminChannel:
		if service := r.admin.Load(); service != nil {
			service.HandleDatagram(from, payload)
		}
	case streamChannel:
		if reporter := r.webhooks.Load(); reporter != nil {
			reporter.HandleStreams(from, payload)
		}
	case webhookChannel:
		if reporter := r.webhooks.Load(); reporter != nil {
			reporter.HandleDatagram(from, payload)
		}
	}
}
