package interop

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"

	"trunkline/internal/sys/mono"
)

// conduct is what one receiver did about the slots' packets.
type conduct struct {
	slots    map[uint32]*slotConduct // by SSRC
	feedback int                     // transport-wide packets
	echoes   [][]byte                // of its reference times, yet to be sent
}

type slotConduct struct {
	nacks           map[uint16][]mono.Time
	plis            []mono.Time
	reports, frames int
}

func newConduct() *conduct { return &conduct{slots: map[uint32]*slotConduct{}} }

func (c *conduct) slot(ssrc uint32) *slotConduct {
	if c.slots[ssrc] == nil {
		c.slots[ssrc] = &slotConduct{nacks: map[uint16][]mono.Time{}}
	}
	return c.slots[ssrc]
}

func (c *conduct) note(t *testing.T, compound []byte, at mono.Time) {
	packets, err := rtcp.Unmarshal(compound)
	if err != nil {
		t.Fatal(err)
	}
	for _, packet := range packets {
		switch packet := packet.(type) {
		case *rtcp.TransportLayerNack:
			for _, pair := range packet.Nacks {
				for _, seq := range pair.PacketList() {
					c.slot(packet.MediaSSRC).nacks[seq] = append(c.slot(packet.MediaSSRC).nacks[seq], at)
				}
			}
		case *rtcp.PictureLossIndication:
			c.slot(packet.MediaSSRC).plis = append(c.slot(packet.MediaSSRC).plis, at)
		case *rtcp.ReceiverReport:
			for _, report := range packet.Reports {
				c.slot(report.SSRC).reports++
			}
		case *rtcp.TransportLayerCC:
			c.feedback++
		case *rtcp.ExtendedReport:
			if reference, ok := packet.Reports[0].(*rtcp.ReceiverReferenceTimeReportBlock); ok && len(c.slots) > 0 {
				c.echoes = append(c.echoes, echo(packet.SenderSSRC, reference, slices.Min(slices.Collect(maps.Keys(c.slots)))))
			}
		}
	}
}

// echoedRoundTrip is what echoes show, by stating too short a delay.
const echoedRoundTrip = 40 * time.Millisecond

func echo(to uint32, reference *rtcp.ReceiverReferenceTimeReportBlock, from uint32) []byte {
	early := uint32(echoedRoundTrip << 16 / time.Second)
	block := &rtcp.DLRRReportBlock{Reports: []rtcp.DLRRReport{{SSRC: to, LastRR: uint32(reference.NTPTimestamp>>16) - early}}}
	return must(rtcp.Marshal([]rtcp.Packet{&rtcp.SenderReport{SSRC: from}, &rtcp.ExtendedReport{SenderSSRC: from, Reports: []rtcp.ReportBlock{block}}}))
}

// retryGap is the median time between two requests for one packet, or zero.
func (c *slotConduct) retryGap() time.Duration {
	var gaps []time.Duration
	for _, times := range c.nacks {
		for i := 1; i < len(times); i++ {
			gaps = append(gaps, times[i].Sub(times[i-1]))
		}
	}
	if len(gaps) < 4 {
		return 0
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/2]
}

// summary is a conduct as testdata has it.
type summary struct {
	Feedback int
	Slots    map[string]slotSummary // by loss
}

type slotSummary struct {
	Asked                 []uint16
	RetryGap, FirstPLI    time.Duration
	PLIs, Reports, Frames int
}

func (c *conduct) summarise(scripts []*script, began mono.Time) summary {
	all := summary{c.feedback, map[string]slotSummary{}}
	for _, s := range scripts {
		slot := c.slot(s.section.SSRC)
		one := slotSummary{Asked: slices.Sorted(maps.Keys(slot.nacks)), RetryGap: slot.retryGap(), PLIs: len(slot.plis), Reports: slot.reports, Frames: slot.frames}
		if one.PLIs > 0 {
			one.FirstPLI = slot.plis[0].Sub(began)
		}
		all.Slots[s.name] = one
	}
	return all
}
