package subscribe

import (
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

// ReceiveReference takes the middle 32 bits of a reference time, which the next sender reports echo.
func (sub *Subscriber) ReceiveReference(now mono.Time, ssrc, time uint32) {
	sub.out.ReceiveReference(now, ssrc, time)
}

// ReceiveArrivals takes the body of a report of transport-wide feedback.
func (sub *Subscriber) ReceiveArrivals(now mono.Time, report []byte) {
	last, whole := sub.out.ReadFeedback(report, func(packet fanout.Sent, arrived bool) {
		if s := &sub.slots[packet.Stream]; !arrived {
			sub.noteLoss(now, s, packet)
		} else if s.chases && packet.At >= s.sentAt && packet.Packet == s.tail {
			s.tail = nil
		}
	})
	if !whole {
		return
	}
	if sub.access.startup.noteReport(now, last) {
		sub.wake(now)
	}
	sub.access.estimator.SetSkew(sub.scheduler.skews[sub.place].most())
	if sub.access.estimator.Update(now) || sub.access.mute {
		sub.ReallocateSoon(now)
	}
	if sub.access.estimator.Strained(now) || sub.access.estimator.MeetsTransientQueues() {
		sub.vote()
	}
	sub.access.setPace()
	sub.wake(sub.access.estimator.NextProbe())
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
	ntp, echo, reports := sub.scheduler.epoch.NTP(now), !sub.access.estimator.Climbing(), sub.scheduler.reports[:0]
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
