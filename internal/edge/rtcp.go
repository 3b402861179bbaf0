package edge

import (
	"encoding/binary"
	"slices"
	"time"

	"trunkline/internal/edge/shedding"
	"trunkline/internal/sys/mono"
)

// RTCP packet types and feedback formats (RFC 3550, RFC 4585, RFC 5104).
const (
	typeSenderReport    = 200
	typeDescription     = 202
	typeTransport       = 205
	typePayloadSpecific = 206
	typeExtended        = 207

	formatNACK          = 1
	formatTransportWide = 15
	formatPLI           = 1
	formatFIR           = 4

	// Blocks of an extended report (RFC 3611).
	blockReferenceTime = 4
	blockDelay         = 5

	feedbackHeader  = 12
	senderReportLen = 28
	itemCNAME       = 1
	// mostReports fit one datagram, each with its CNAME.
	mostReports = 24
)

const (
	// A client may send 1,000 datagrams of RTCP a second.
	reportCost  = time.Millisecond
	reportBurst = time.Second
	// Those may hold 50,000 items a second. Each word is one, as is each packet that transport-wide feedback names, and a report counts reportItems more.
	itemCost    = 20 * time.Microsecond
	reportItems = 8

	senderReportInterval = time.Second
	// rareReportInterval saves sends on a relay that is short of CPU. It is the least that RFC 3550 recommends.
	rareReportInterval = 5 * time.Second
	// ntpEra is the seconds from 1900 to 1970.
	ntpEra = 2208988800
)

// ReceiveRTCP takes an authentic compound packet in the clear.
func (c *Client) ReceiveRTCP(now mono.Time, compound []byte) {
	if c.link == nil || !c.mile.reports.take(now, reportCost, reportBurst) {
		return
	}
	for len(compound) >= 4 {
		length := 4 + 4*int(binary.BigEndian.Uint16(compound[2:]))
		if length > len(compound) {
			return
		}
		if length >= feedbackHeader {
			if !c.items.take(now, time.Duration(itemsOf(compound[:length]))*itemCost, reportBurst) {
				return
			}
			c.receiveReport(now, compound[:length])
		}
		compound = compound[length:]
	}
}

// itemsOf measures the work that one report causes.
func itemsOf(packet []byte) int {
	items, body := reportItems+len(packet)/4, packet[feedbackHeader:]
	if packet[1] == typeTransport && packet[0]&0x1f == formatTransportWide && len(body) >= arrivalsHeader {
		items += min(int(binary.BigEndian.Uint16(body[2:])), mostHistory)
	}
	return items
}

func (c *Client) receiveReport(now mono.Time, packet []byte) {
	kind, format, body := packet[1], packet[0]&0x1f, packet[feedbackHeader:]
	about := binary.BigEndian.Uint32(packet[8:])
	switch {
	case kind == typeTransport && format == formatTransportWide:
		c.receiveArrivals(now, body)
	case kind == typeTransport && format == formatNACK:
		for s := c.slotBySSRC(about); s != nil && len(body) >= 4; body = body[4:] {
			seq := binary.BigEndian.Uint16(body)
			for lost := uint32(binary.BigEndian.Uint16(body[2:]))<<1 | 1; lost != 0; lost, seq = lost>>1, seq+1 {
				if lost&1 != 0 {
					c.resend(now, s, seq)
				}
			}
		}
	case kind == typePayloadSpecific && format == formatPLI:
		if s := c.slotBySSRC(about); s != nil {
			c.requestKeyframe(now, s)
		}
	case kind == typePayloadSpecific && format == formatFIR:
		for ; len(body) >= 8; body = body[8:] {
			if s := c.slotBySSRC(binary.BigEndian.Uint32(body)); s != nil {
				c.requestKeyframe(now, s)
			}
		}
	case kind == typeExtended && packet[8] == blockReferenceTime && len(packet) >= 20:
		c.reference = reference{binary.BigEndian.Uint32(packet[4:]), binary.BigEndian.Uint32(packet[14:]), now}
	case kind == typeSenderReport && len(packet) >= senderReportLen && c.sender != nil:
		c.noteSenderReport(now, binary.BigEndian.Uint32(packet[4:]), binary.BigEndian.Uint64(packet[8:]),
			binary.BigEndian.Uint32(packet[16:]), binary.BigEndian.Uint32(packet[20:]))
	}
}

// reference is a time that a client has stated. Its echo tells a browser the round trip, after which it repeats its NACKs.
type reference struct {
	ssrc, time uint32
	at         mono.Time
}

func (r reference) appendEcho(dst []byte, now mono.Time, from uint32) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, rtpVersion, typeExtended, 0, 5), from)
	dst = append(dst, blockDelay, 0, 0, 3)
	for _, word := range [...]uint32{r.ssrc, r.time, uint32(now.Sub(r.at).Seconds() * (1 << 16))} {
		dst = binary.BigEndian.AppendUint32(dst, word)
	}
	return dst
}

// sendReports ties each slot's clock to the date, in as few datagrams as will hold them.
func (c *Client) sendReports(now mono.Time) {
	givenUp := c.shard.givenUp(c.place)
	switch {
	case givenUp: // at each review, since that costs less than the probes of a client that hears nothing
		c.reportAt = now.Add(calmInterval)
	case c.shard.shed >= shedding.SomeTiles:
		c.reportAt = now.Add(rareReportInterval)
	default:
		c.reportAt = now.Add(senderReportInterval)
	}
	ntp := c.shard.ntp(now)
	reports := c.link.Buffer()
	for _, s := range c.showing {
		if !s.begun {
			continue
		}
		if len(reports) == mostReports*senderReportLen {
			c.sendNamed(now, reports)
			reports = c.link.Buffer()
		}
		reports = appendSenderReport(reports, s.SSRC, ntp, s.clock(now), s.packets, s.octets)
	}
	c.sendNamed(now, reports)
	if c.hearing != nil && !givenUp {
		c.reportSound(now, ntp)
	}
}

// sendNamed sends sender reports, if there are any, with the CNAME by which a player knows that their clocks are one.
func (c *Client) sendNamed(now mono.Time, reports []byte) {
	if len(reports) == 0 {
		return
	}
	compound := append(reports, rtpVersion|byte(len(reports)/senderReportLen), typeDescription, 0, 0) //nolint:gocritic // reports is still read
	for report := range slices.Chunk(reports, senderReportLen) {
		compound = append(append(append(compound, report[4:8]...), itemCNAME, byte(len(c.cname))), c.cname...)
		compound = append(compound, zeros[:4-len(compound)%4]...)
	}
	binary.BigEndian.PutUint16(compound[len(reports)+2:], uint16((len(compound)-len(reports))/4-1))
	// Behind a queue that others fill, a round trip is too long to wait before asking for a lost resend again.
	if c.reference.at != 0 && !c.mile.estimator.Climbing() {
		compound, c.reference = c.reference.appendEcho(compound, now, binary.BigEndian.Uint32(reports[4:])), reference{}
	}
	c.link.SendRTCP(compound)
}
