package subscribe

import (
	"encoding/binary"
	"time"

	"trunkline/internal/edge/fanout"
	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
)

const (
	senderReportInterval = time.Second
	// rareReportInterval saves sends on a relay that is short of CPU. It is the least that RFC 3550 recommends.
	rareReportInterval = 5 * time.Second
)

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

// RequestKeyframe takes a PLI or FIR about the slot with an SSRC.
func (sub *Subscriber) RequestKeyframe(now mono.Time, ssrc uint32) {
	if s := sub.slotBySSRC(ssrc); s != nil {
		sub.requestKeyframe(now, s)
	}
}

// ReceiveReference takes the middle 32 bits of a reference time, which the next sender reports echo.
func (sub *Subscriber) ReceiveReference(now mono.Time, ssrc, time uint32) {
	sub.out.ReceiveReference(now, ssrc, time)
}

// MostHistory is how many packets one report of transport-wide feedback can name.
const MostHistory = fanout.MostHistory

// ReceiveArrivals takes the body of a report of transport-wide feedback.
func (sub *Subscriber) ReceiveArrivals(now mono.Time, report []byte) {
	last, whole := sub.out.ReadFeedback(report, func(packet fanout.Sent, arrived bool) {
		if s := &sub.slots[packet.Stream]; arrived {
			s.endChase(packet)
		} else {
			sub.noteLoss(now, s, packet)
		}
	})
	if !whole {
		return
	}
	sub.noteReported(now, last)
	sub.mile.estimator.SetSkew(sub.scheduler.skews[sub.place].most())
	if sub.mile.estimator.Update(now) || sub.mile.mute {
		sub.ReviewSoon(now)
	}
	if sub.mile.estimator.Strained(now) || sub.mile.estimator.MeetsTransientQueues() {
		sub.vote()
	}
	sub.mile.setPace()
	sub.wake(sub.mile.estimator.NextProbe())
}

// sendReports ties each slot's clock to the date, in as few datagrams as will hold them.
func (sub *Subscriber) sendReports(now mono.Time) {
	givenUp := sub.scheduler.givenUp(sub.place)
	switch {
	case givenUp: // at each review, since that costs less than the probes of a client that hears nothing
		sub.reportAt = now.Add(calmInterval)
	case sub.scheduler.shed >= shedding.SomeTiles:
		sub.reportAt = now.Add(rareReportInterval)
	default:
		sub.reportAt = now.Add(senderReportInterval)
	}
	// Behind a queue that others fill, a round trip is too long to wait before asking for a lost resend again.
	ntp, echo, reports := sub.scheduler.epoch.NTP(now), !sub.mile.estimator.Climbing(), sub.scheduler.reports[:0]
	for _, s := range sub.showing {
		if s.Begun {
			reports = s.AppendReport(reports, now, ntp)
		}
	}
	sub.out.SendReports(now, reports, echo)
	if sub.out.Listener != nil && !givenUp {
		sub.out.SendReports(now, sub.out.Listener.AppendReports(now, reports[:0], ntp), echo)
	}
}
