package publish

import (
	"time"

	"trunkline/internal/edge/notice"
	"trunkline/internal/sys/mono"
	"trunkline/internal/webrtc/feedback"
	"trunkline/protocol"
)

const (
	// relaySSRC is who the relay's feedback says that it is from.
	relaySSRC        = 1
	feedbackInterval = 50 * time.Millisecond
	reportInterval   = 250 * time.Millisecond
	// A sender is asked for at most 500 packets a second, and maxMissing at once.
	nackCost  = 2 * time.Millisecond
	nackBurst = maxMissing * nackCost
	// mostGuessed is how many packets beyond a layer's newest are asked for after a loss.
	// Some will have arrived anyway, so it guesses at most five times a second.
	mostGuessed = 3
	guessCost   = 200 * time.Millisecond
	guessBurst  = 3 * guessCost
)

// noteNumber reports whether a transport-wide number shows a loss.
func (pub *Publisher) noteNumber(number uint16) bool {
	ahead := int(int16(number - pub.number))
	if ahead > 0 || pub.lastSSRC == 0 {
		pub.number = number
	}
	if ahead <= 1 || pub.lastSSRC == 0 {
		return false
	}
	pub.skipped, pub.lossy = pub.skipped+ahead-1, true
	return true
}

// serve sends the feedback that is due, and returns when more will be.
func (pub *Publisher) serve(now mono.Time) mono.Time {
	next := min(pub.checkUplink(now), pub.reviewStandby(now))
	if pub.skipped > 0 && !pub.guesses.Take(now, guessCost, guessBurst) {
		pub.skipped = 0
	}
	for _, t := range pub.tracks {
		if t.microphone != nil { // sound is not asked for again
			next = min(next, t.microphone.releaseSound(now), t.microphone.tend(now))
			continue
		}
		if t.returning {
			t.bringBack(now)
		}
		if t.announced && t.source.MayRest() {
			next = min(next, t.tendLayers(now))
		}
		for _, u := range t.uplinks {
			if u.losses.highest != 0 {
				u.releaseHeld(now)
				next = min(next, u.requestRepairs(now))
			} else if (u.SSRC != 0 || u.takesMessages()) && (!t.announced || t.source.MayRest()) {
				next = min(next, u.passGate(now))
			}
		}
	}
	pub.skipped = 0
	if now >= pub.feedbackAt {
		pub.feedbackAt = mono.Never
		for pub.arrivals.Pending() {
			pub.Conn.Link.SendRTCP(pub.arrivals.Append(pub.Conn.Link.Buffer(), relaySSRC, pub.lastSSRC))
		}
	}
	if now >= pub.reportAt {
		pub.reportAt = now.Add(reportInterval)
		pub.reportReception(now)
	}
	return min(next, pub.feedbackAt)
}

// passGate asks for a keyframe if one is due, and returns when to call again.
func (u *uplink) passGate(now mono.Time) mono.Time {
	if u.waking(now) {
		return u.wokenAt.Add(wakeSpan)
	}
	if u.gate.pass(now) {
		u.askSender(now)
	}
	return u.gate.deadline(now)
}

func (u *uplink) requestRepairs(now mono.Time) mono.Time {
	t := u.track
	wakeAt := min(u.passGate(now), u.recallFrame(now))
	var space [maxMissing + mostGuessed]uint16
	due, next := u.losses.due(now, u.awaitsFrom(now), space[:0])
	// What was lost may be the end of a frame, which would show only with the layer's next. A sender ignores numbers that it has not used.
	for beyond := range max(min(t.pub.skipped, mostGuessed), u.beyond) {
		if !u.muteBoundary.holds || beyond == 0 && u.muteBoundary.cutAt(u.losses.highest+1) >= 0 {
			due = append(due, uint16(u.losses.highest)+uint16(beyond)+1)
		}
	}
	u.beyond = 0
	allowed := 0
	for allowed < len(due) && t.pub.nacks.Take(now, nackCost, nackBurst) {
		allowed++
	}
	if allowed > 0 {
		t.pub.Conn.Link.SendRTCP(feedback.AppendNACK(t.pub.Conn.Link.Buffer(), relaySSRC, u.SSRC, due[:allowed]))
	}
	return min(next, wakeAt)
}

// takesMessages reports whether a protocol.Keyframe can name the layer. RTCP cannot before its first packet.
func (u *uplink) takesMessages() bool {
	return u.track.pub.KeyframeMessages && (u.RID != "" || len(u.track.uplinks) == 1)
}

// askSender sends one request for a keyframe. A lost one would keep every viewer waiting for the gate, so on a line that
// loses packets it goes over the signalling connection, if the sender can take it there. After no answer it takes the other way.
func (u *uplink) askSender(now mono.Time) {
	t, g := u.track, &u.gate
	unanswered := g.sentAt != 0
	t.pub.lossy = t.pub.lossy || unanswered
	g.byMessage = u.takesMessages() && (u.SSRC == 0 || t.pub.lossy && !g.untaken && (!unanswered || !g.byMessage))
	if g.byMessage {
		g.untaken, g.takenBy = true, now.Add(takeLimit)
		t.pub.Outbox.Send(notice.New(protocol.Message{Type: protocol.Keyframe, MID: t.mid, RID: u.RID}))
	} else {
		t.pub.Conn.Link.SendRTCP(u.appendRequest(t.pub.Conn.Link.Buffer()))
	}
}

// KeyframeTaken takes the sender's word that it has got the request for one of its layers.
func (pub *Publisher) KeyframeTaken(now mono.Time, mid, rid string) {
	for _, t := range pub.tracks {
		for _, u := range t.uplinks {
			if t.mid == mid && u.RID == rid && pub.Conn.Link != nil {
				u.gate.taken(now)
				pub.wake(now)
			}
		}
	}
}

func (u *uplink) appendRequest(dst []byte) []byte {
	if !u.FIR {
		return feedback.AppendPLI(dst, relaySSRC, u.SSRC)
	}
	u.firs++
	return feedback.AppendFIR(dst, relaySSRC, u.SSRC, u.firs)
}

func (pub *Publisher) reportReception(now mono.Time) {
	reports := pub.Conn.Link.Buffer()
	pub.loss.age()
	for _, t := range pub.tracks {
		t.measure(now)
		t.endWarning(now)
		for _, u := range t.uplinks {
			u.noteUnreportedRest(now)
			if u.reception.Pending() {
				pub.loss.add(u.reception.Unreported())
				reports = u.reception.Append(reports, relaySSRC, u.SSRC, now)
			}
		}
	}
	if len(reports) > 0 {
		pub.Conn.Link.SendRTCP(reports)
	}
}

// SenderReport takes the fields of one.
func (pub *Publisher) SenderReport(now mono.Time, ssrc uint32, ntp uint64, timestamp, packets, octets uint32) {
	for _, t := range pub.tracks {
		for _, u := range t.uplinks {
			if u.SSRC == ssrc {
				u.reception.SenderReport(ntp, now)
				u.noteCount(now, counts{packets, octets})
				u.noteReportDate(now, ntp)
				u.clock = senderClock{ntp, timestamp}
			}
			if u.SSRC == ssrc || u.RTX == ssrc {
				return
			}
		}
	}
	if packets > 0 { // and none has come to say whose SSRC this is
		for _, t := range pub.tracks {
			t.askAfterLoss(now)
		}
	}
}
