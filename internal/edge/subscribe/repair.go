package subscribe

import (
	"encoding/binary"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/base/units"
	"trunkline/internal/edge/fanout"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

const (
	// A client may name 2,000 packets a second in NACKs, and each is resent at most mostResends times.
	lookupCost  = 500 * time.Microsecond
	lookupBurst = 500 * time.Millisecond
	mostResends = 8
	// mostOwed is how many of a slot's resends may wait for the pacer.
	mostOwed = 64
	// Resends may use this share of what the access link carries, and at least leastRepairRate.
	repairShare     = 0.4
	leastRepairRate = 200 * units.Kbps
	repairBurst     = 500 * time.Millisecond
)

func (v *layout) slotBySSRC(ssrc uint32) *slot {
	for i := range v.slots {
		if v.slots[i].SSRC == ssrc {
			return &v.slots[i]
		}
	}
	return nil
}

// ReceiveNACK takes the body of one, about the slot with an SSRC.
func (sub *Subscriber) ReceiveNACK(now mono.Time, ssrc uint32, body []byte) {
	for s := sub.slotBySSRC(ssrc); s != nil && len(body) >= 4; body = body[4:] {
		seq := binary.BigEndian.Uint16(body)
		for lost := uint32(binary.BigEndian.Uint16(body[2:]))<<1 | 1; lost != 0; lost, seq = lost>>1, seq+1 {
			if lost&1 != 0 {
				sub.resend(now, s, seq)
			}
		}
	}
}

// resend answers a NACK for one packet: with the packet, or else with a keyframe.
func (sub *Subscriber) resend(now mono.Time, s *slot, seq uint16) {
	if sub.clogged || !sub.access.lookups.Take(now, lookupCost, lookupBurst) {
		return
	}
	sub.noteNACK(now)
	r, found := sub.out.Find(&s.Stream, seq)
	if found && (sub.access.limited || sub.access.basesOnly() || sub.scheduler.shed > shedding.Delay) && s.hasShed(r.Packet) {
		return
	}
	if !found || r.Resends >= mostResends {
		sub.giveUp(now, s, seq)
		return
	}
	if !sub.access.mayRepair(now, r.Size) {
		if now.Sub(r.At) > fanout.HistorySpan { // repairs have fallen behind what the history holds
			sub.giveUp(now, s, seq)
		}
		return
	}
	// Many at once would overflow a low-bandwidth link again, and a higher layer may not pass slots that are kept waiting.
	switch a, higher := &sub.access, r.Packet.Layer != protocol.Low; {
	case a.estimator.Shared() || a.thin() && (len(s.owed) > 0 || !a.pacer.Ready(now)) || higher && sub.late(now):
		sub.wake(now)
	case higher && a.guarded(): // it would take a policer's tokens from the next base frames
		sub.wake(max(now, sub.completeAt.Add(sub.scheduler.cadence.hold)))
	default:
		a.pacer.Spend(now, sub.out.Resend(now, &s.Stream, r))
		return
	}
	if len(s.owed) < mostOwed && !slices.Contains(s.owed, seq) {
		s.owed = append(s.owed, seq)
	}
}

// resendOwed sends the first of the resends that have waited for the slot's turn.
func (s *slot) resendOwed(now mono.Time) {
	if r, found := s.sub.out.Find(&s.Stream, s.owed[0]); found && !s.hasShed(r.Packet) {
		s.sub.access.pacer.Spend(now, s.sub.out.Resend(now, &s.Stream, r))
	}
	s.owed = slices.Delete(s.owed, 0, 1)
}

// mayRepair spends the allowance for resending so many bytes, if there is any.
func (a *accessLink) mayRepair(now mono.Time, bytes int) bool {
	rate := a.Used // beside a download a third of the base packets can be lost, and as many of their resends
	if !a.basesOnly() {
		rate = rate.Times(repairShare)
	}
	return a.repairs.Take(now, max(rate, leastRepairRate).Time(bytes), repairBurst)
}

// giveUp replaces a packet that cannot be resent with a keyframe, unless one has been sent since.
func (sub *Subscriber) giveUp(now mono.Time, s *slot, seq uint16) {
	if s.SentSince(seq, s.keys.from) {
		sub.requestKeyframe(now, s)
		s.keys.idle = false
	}
}

// hasShed reports whether a packet is of a layer above any that the slot still plays or waits for.
func (s *slot) hasShed(packet *media.Packet) bool {
	return s.source == nil || s.Target == media.NoLayer || packet.Layer > s.Target && packet.Layer != s.Playing
}

// noteLoss takes a packet that transport-wide feedback names as lost. The client cannot ask for the end of a frame until
// the next has come, and asks for a lost resend only after a long wait. So the packet is resent, unless a later copy has been.
func (sub *Subscriber) noteLoss(now mono.Time, s *slot, lost fanout.Sent) {
	if lost.Resends > 0 {
		sub.lossCredit.confirm(now)
	}
	if lost.Padding || !sub.lossCredit.credible(now) || !sub.access.lookups.Take(now, lookupCost, lookupBurst) {
		return
	}
	if seq, last := sub.out.Original(lost); last && !s.hasShed(lost.Packet) && !slices.Contains(s.owed, seq) {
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
