package crowd

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"strings"

	"trunkline/internal/base/places"
	"trunkline/internal/lab/witness"
	"trunkline/protocol"
)

// The readable part of an SRTP packet (RFC 3550, RFC 8285).
const (
	rtpHeaderSize    = 12
	rtpVersion2      = 0x80
	rtpHasPadding    = 0x20
	rtpHasExtension  = 0x10
	oneByteExtension = 0xBEDE
	firstRTCPType    = 192
	lastRTCPType     = 223
)

// layout is what an answer says about the packets that will follow it. The lab reads their headers
// by itself, so that it also sees those that the last mile drops.
type layout struct {
	slots              []uint32     // SSRCs, in order
	ssrcs              places.Index // of the pictures, then of the voices, and then of the repairs
	pictures           int
	originID, numberID byte
}

func readLayout(answer string) layout {
	var l layout
	var pictures, voices, repairs []uint32
	number := func(text string) uint32 {
		value, _ := strconv.ParseUint(text, 10, 32) // the client refuses a malformed answer
		return uint32(value)
	}
	for section := range strings.SplitSeq(answer, "\nm=") {
		var ssrcs []uint32
		for line := range strings.Lines(section) {
			name, value, _ := strings.Cut(line, ":")
			switch fields := strings.Fields(value); {
			case name == "a=ssrc" && len(fields) > 0:
				ssrcs = append(ssrcs, number(fields[0]))
			case name == "a=ssrc-group" && len(fields) == 3 && fields[0] == "FID":
				repairs = append(repairs, number(fields[2]))
			case name == "a=extmap" && len(fields) > 1:
				id, _, _ := strings.Cut(fields[0], "/")
				if fields[1] == protocol.OriginExtension {
					l.originID = byte(number(id))
				} else if strings.Contains(fields[1], "transport-wide-cc") {
					l.numberID = byte(number(id))
				}
			}
		}
		if i := slices.IndexFunc(ssrcs, func(ssrc uint32) bool { return !slices.Contains(repairs, ssrc) }); i >= 0 {
			l.slots = append(l.slots, ssrcs[i])
			if strings.HasPrefix(section, "audio ") {
				voices = append(voices, ssrcs[i])
			} else {
				pictures = append(pictures, ssrcs[i])
			}
		}
	}
	l.pictures = len(pictures)
	for _, ssrc := range slices.Concat(pictures, voices, repairs) {
		l.ssrcs.Add(ssrc)
	}
	return l
}

// describe fills in what a datagram's header says, if it is RTP. It reports false if the SSRC is not the connection's.
func (l *layout) describe(offer *witness.Offer, packet []byte) bool {
	if len(packet) < rtpHeaderSize || packet[0]&0xc0 != rtpVersion2 || packet[1] >= firstRTCPType && packet[1] <= lastRTCPType {
		return true
	}
	offer.RTP, offer.Seq, offer.SSRC = true, binary.BigEndian.Uint16(packet[2:]), binary.BigEndian.Uint32(packet[8:])
	place := l.ssrcs.Find(offer.SSRC)
	offer.Repair, offer.Padded = place >= len(l.slots), packet[0]&rtpHasPadding != 0
	offer.Sound = place >= l.pictures && !offer.Repair
	l.readExtensions(offer, packet)
	return place >= 0
}

func (l *layout) readExtensions(offer *witness.Offer, packet []byte) {
	start := rtpHeaderSize + 4*int(packet[0]&0xf)
	if start == rtpHeaderSize || packet[0]&rtpHasExtension == 0 || len(packet) < start+4 ||
		binary.BigEndian.Uint16(packet[start:]) != oneByteExtension {
		return
	}
	end := min(len(packet), start+4+4*int(binary.BigEndian.Uint16(packet[start+2:])))
	for at := start + 4; at < end; {
		id, size := packet[at]>>4, int(packet[at]&0xf)+1
		switch {
		case id == 0 && (end-at < 4 || bytes.Count(packet[at:end], []byte{0}) == end-at): // nothing more fits, or it is all padding
			return
		case id == 0:
			size = 0
		case id == l.originID && size == 4 && at+size < end:
			offer.Source = protocol.SourceID(binary.BigEndian.Uint32(packet[rtpHeaderSize:]))
			offer.Origin = protocol.Origin(binary.BigEndian.Uint32(packet[at+1:]))
		case id == l.numberID && size == 2 && at+size < end:
			offer.Numbered, offer.Number = true, binary.BigEndian.Uint16(packet[at+1:])
		}
		at += 1 + size
	}
}
