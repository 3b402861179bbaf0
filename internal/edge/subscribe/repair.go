package subscribe

import (
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/fanout"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/feed"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// A client may name 2,000 packets a second in NACKs, and each is resent at most mostResends times.
	lookupCost  = 500 * time.Microsecond
	lookupBurst = 500 * time.Millisecond
	mostResends = 8
	// keyInFlight is how long after a keyframe a request for one is taken to have crossed it.
	keyInFlight = 150 * time.Millisecond
	// A base layer's resends may run repairLead ahead of the pacer.
	repairLead = 30 * time.Millisecond
	// mostOwed is how many resends may wait for the pacer.
	mostOwed = 64
)

type owedResend struct {
	slot *slot
	seq  uint16
}

func (v *layout) slotBySSRC(ssrc uint32) *slot {
	for i := range v.slots {
		if v.slots[i].SSRC == ssrc {
			return &v.slots[i]
		}
	}
	return nil
}

// resend answers a NACK for one packet: with the packet, or else with a keyframe.
func (sub *Subscriber) resend(now mono.Time, s *slot, seq uint16) {
	if sub.clogged || !sub.mile.lookups.Take(now, lookupCost, lookupBurst) {
		return
	}
	sub.noteNACK(now)
	r, found := sub.out.Find(&s.Stream, seq)
	if found && (sub.mile.limited || sub.mile.basesOnly() || sub.scheduler.shed > shedding.Delay) && s.hasShed(r.Packet) {
		return
	}
	if !found || r.Resends >= mostResends {
		sub.giveUp(now, s, seq)
		return
	}
	if !sub.mile.mayRepair(now, r.Size) {
		if now.Sub(r.At) > fanout.HistorySpan { // repairs have fallen behind what the history holds
			sub.giveUp(now, s, seq)
		}
		return
	}
	// Many at once would overflow a thin link again, and a higher layer may not pass slots that are kept waiting.
	switch m, higher := &sub.mile, r.Packet.Layer != protocol.Low; {
	case m.estimator.Shared():
		sub.oweResend(s, seq, now)
	case m.limited && !higher && m.pacer.Ready(now.Add(repairLead)):
		m.pacer.Spend(now, sub.out.Resend(now, &s.Stream, r))
	case m.thin() && (len(m.owed) > 0 || !m.clear(now)) || higher && sub.overdue(now):
		sub.oweResend(s, seq, now)
	case higher && sub.onTrial(): // it would take a policer's tokens from the next base frames
		sub.oweResend(s, seq, max(now, sub.tilesAt.Add(sub.scheduler.cadence.hold)))
	default:
		m.pacer.Spend(now, sub.out.Resend(now, &s.Stream, r))
	}
}

// oweResend leaves a resend to the next flush, which is due by an instant.
func (sub *Subscriber) oweResend(s *slot, seq uint16, due mono.Time) {
	if len(sub.mile.owed) < mostOwed && !sub.mile.owes(s, seq) {
		sub.mile.owed = append(sub.mile.owed, owedResend{s, seq})
	}
	sub.wake(due)
}

func (m *lastMile) owes(s *slot, seq uint16) bool { return slices.Contains(m.owed, owedResend{s, seq}) }

// giveUp replaces a packet that cannot be resent with a keyframe, unless one has been sent since.
func (sub *Subscriber) giveUp(now mono.Time, s *slot, seq uint16) {
	if s.SentSince(seq, s.keys.from) {
		sub.requestKeyframe(now, s)
		s.keys.idle = false
	}
}

// resendOwed sends the resends that the pacer has held up for the slots that are due, as far as it now allows.
func (sub *Subscriber) resendOwed(now mono.Time, due func(*slot) bool) {
	m := &sub.mile
	for i := 0; i < len(m.owed) && m.clear(now); {
		s := m.owed[i].slot
		if !due(s) {
			i++
			continue
		}
		if r, found := sub.out.Find(&s.Stream, m.owed[i].seq); found && !s.hasShed(r.Packet) {
			m.pacer.Spend(now, sub.out.Resend(now, &s.Stream, r))
		}
		m.owed = slices.Delete(m.owed, i, i+1)
	}
}

// midLargeBase is true of a slot whose resends must pass its frame, which may outlast the history.
func (s *slot) midLargeBase() bool {
	return s.MidFrame() && s.Frame.Bytes >= feed.LargeFrame && s.Playing == protocol.Low
}

// hasShed reports whether a packet is of a layer above any that the slot still plays or waits for.
func (s *slot) hasShed(packet *media.Packet) bool {
	return s.source == nil || s.target == media.NoLayer || packet.Layer > s.target && packet.Layer != s.Playing
}

// requestKeyframe answers a PLI or FIR. The slot plays on, in case the client can still use it.
func (sub *Subscriber) requestKeyframe(now mono.Time, s *slot) {
	sending := s.Frame != nil && s.Frame.Key()
	if s.Playing != media.NoLayer && !s.keys.wanted && !sending && now.Sub(s.keys.at) > keyInFlight {
		s.keys.wanted, s.keys.granted, s.keys.idle = true, false, s.source.MayRest() && now.Sub(s.sentAt) > feed.RestsAfter
		s.keys.askedAt, s.keys.askedBefore = now, s.keys.askedAt
		sub.wake(now)
	}
}

// noteLoss takes a packet that transport-wide feedback names as lost. The client cannot ask for the end of a frame until
// the next has come, and asks for a lost resend only after a long wait. So the packet is resent, unless a later copy has been.
func (sub *Subscriber) noteLoss(now mono.Time, s *slot, lost fanout.Sent) {
	if lost.Resends > 0 {
		sub.lossCredit.confirm(now)
	}
	if lost.Padding || !sub.lossCredit.credible(now) || !sub.mile.lookups.Take(now, lookupCost, lookupBurst) {
		return
	}
	if seq, last := sub.out.Original(lost); last && !s.hasShed(lost.Packet) && !sub.mile.owes(s, seq) {
		sub.resend(now, s, seq)
	}
}

// lossCredit is a client's credit as a reporter of loss. Some name as lost what they have only read late, and would get it twice.
// So a report counts only on a line that has been losing packets for a while, by the client's NACKs too.
type lossCredit struct{ since, at mono.Time }

const (
	credibleAfter = 300 * time.Millisecond
	credibleFor   = 20 * time.Second
)

func (w *lossCredit) confirm(now mono.Time) {
	if now.Sub(w.at) > credibleFor || w.at == 0 {
		w.since = now
	}
	w.at = now
}

func (w *lossCredit) credible(now mono.Time) bool {
	return w.at.Sub(w.since) >= credibleAfter && now.Sub(w.at) <= credibleFor
}
