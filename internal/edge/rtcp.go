package edge

import (
	"encoding/binary"
	"time"

	"trunkline/internal/edge/fanout"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
)

const (
	// A client may send 1,000 datagrams of RTCP a second.
	reportCost  = time.Millisecond
	reportBurst = time.Second
	// Those may hold 50,000 items a second. Each word is one, as is each packet that transport-wide feedback names, and a report counts reportItems more.
	itemCost    = 20 * time.Microsecond
	reportItems = 8
)

// ReceiveRTCP takes an authentic compound packet in the clear.
func (c *Client) ReceiveRTCP(now mono.Time, compound []byte) {
	if c.Link == nil || !c.reports.Take(now, reportCost, reportBurst) {
		return
	}
	for len(compound) >= 4 {
		length := 4 + 4*int(binary.BigEndian.Uint16(compound[2:]))
		if length > len(compound) {
			return
		}
		if length >= transport.FeedbackHeader {
			if !c.items.Take(now, time.Duration(itemsOf(compound[:length]))*itemCost, reportBurst) {
				return
			}
			c.receiveReport(now, compound[:length])
		}
		compound = compound[length:]
	}
}

// itemsOf measures the work that one report causes.
func itemsOf(packet []byte) int {
	items, body := reportItems+len(packet)/4, packet[transport.FeedbackHeader:]
	if packet[1] == transport.TypeTransport && packet[0]&0x1f == transport.FormatTransportWide && len(body) >= transport.ArrivalsHeader {
		items += min(int(binary.BigEndian.Uint16(body[2:])), fanout.MostHistory)
	}
	return items
}

func (c *Client) receiveReport(now mono.Time, packet []byte) {
	kind, format, body := packet[1], packet[0]&0x1f, packet[transport.FeedbackHeader:]
	word := func(at int) uint32 { return binary.BigEndian.Uint32(packet[at:]) }
	switch {
	case kind == transport.TypeTransport && format == transport.FormatTransportWide:
		c.subscriber.ReceiveArrivals(now, body)
	case kind == transport.TypeTransport && format == transport.FormatNACK:
		c.subscriber.ReceiveNACK(now, word(8), body)
	case kind == transport.TypePayloadSpecific && format == transport.FormatPLI:
		c.subscriber.RequestKeyframe(now, word(8))
	case kind == transport.TypePayloadSpecific && format == transport.FormatFIR:
		for ; len(body) >= 8; body = body[8:] {
			c.subscriber.RequestKeyframe(now, binary.BigEndian.Uint32(body))
		}
	case kind == transport.TypeExtended && packet[8] == transport.BlockReferenceTime && len(packet) >= 20:
		c.subscriber.ReceiveReference(now, word(4), word(14))
	case kind == transport.TypeSenderReport && len(packet) >= transport.SenderReportLen && c.publisher != nil:
		c.publisher.SenderReport(now, word(4), binary.BigEndian.Uint64(packet[8:]), word(16), word(20), word(24))
	}
}
