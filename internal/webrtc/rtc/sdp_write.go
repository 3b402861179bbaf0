package rtc

import (
	"bytes"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"trunkline/internal/base/media"
)

var encodingNames = [...]string{media.VP8: "VP8/90000", media.H264: "H264/90000", media.Opus: "opus/48000/2"}

// sdpWriter builds SDP text.
type sdpWriter struct{ bytes.Buffer }

var sdpWriters = sync.Pool{New: func() any { return new(sdpWriter) }}

func (w *sdpWriter) line(format string, args ...any) {
	_, _ = fmt.Fprintf(w, format, args...)
	_, _ = w.WriteString("\r\n")
}

// write renders the description. The end that has candidates is the relay.
func (d *description) write() string {
	w := sdpWriters.Get().(*sdpWriter)
	defer sdpWriters.Put(w)
	w.Reset()
	w.line("v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0")
	var bundle []string
	for i := range d.sections {
		if section := &d.sections[i]; section.kept || !section.rejected {
			bundle = append(bundle, section.MID)
		}
	}
	if d.bundled {
		w.line("a=group:BUNDLE %s", strings.Join(bundle, " "))
	}
	if len(d.candidates) > 0 {
		w.line("a=ice-lite")
	}
	if d.mixedForms {
		w.line("a=extmap-allow-mixed")
	}
	transport := fmt.Sprintf("a=ice-ufrag:%s\r\na=ice-pwd:%s\r\na=fingerprint:%s\r\na=setup:%s\r\na=rtcp-mux",
		d.credentials.Ufrag, d.credentials.Password, d.fingerprint, d.setup)
	if d.reducedSize {
		transport += "\r\na=rtcp-rsize"
	}
	if d.answerer.Use != Signalled {
		transport += "\r\na=rtcp-mux-only"
	}
	oneStream := d.answerer.Use == WHEP || d.sendsOnePair()
	var last *mediaSection
	var formats []byte // of the last
	for i := range d.sections {
		section := &d.sections[i]
		w.mediaLine(section)
		w.line("%s", transport) // GStreamer refuses an answer in which any section lacks it
		if section.MID == bundle[0] {
			w.candidates(d.answerer)
		}
		if section.rejected {
			w.unusedFormat(section)
			continue
		}
		w.line("a=%s", section.direction)
		if start := w.Len(); last == nil || !last.sameFormats(section) {
			w.formats(section)
			last, formats = section, append(formats[:0], w.Bytes()[start:]...)
		} else {
			_, _ = w.Write(formats)
		}
		w.streams(section, d.credentials.Ufrag, oneStream)
	}
	return w.String()
}

// sendsOnePair reports whether this end sends one picture and one sound. A browser keeps the two in
// step when they share a stream, but can do so for no more than a pair.
func (d *description) sendsOnePair() bool {
	sent := map[bool]int{}
	for i := range d.sections {
		if s := &d.sections[i]; !s.rejected && s.direction == sendOnly {
			sent[s.Audio]++
		}
	}
	return sent[true] == 1 && sent[false] == 1
}

func (w *sdpWriter) candidates(c Answerer) {
	const udpPriority = 126<<24 | 65535<<8 | 255
	const tcpPriority = 90<<24 | (4<<13|8191)<<8 | 255 // below UDP, with RFC 6544's preference for passive
	count := 0
	list := func(transport string, priority int, addresses []netip.AddrPort, names []HostPort, suffix string) {
		var all []HostPort
		for _, address := range addresses {
			all = append(all, HostPort{address.Addr().String(), address.Port()})
		}
		for i, at := range append(all, names...) {
			count++
			w.line("a=candidate:%d 1 %s %d %s %d typ host%s", count, transport, priority-i<<8, at.Host, at.Port, suffix)
		}
	}
	if !c.PreferTCP || len(c.TCP) == 0 {
		list("udp", udpPriority, c.UDP, c.NamedUDP, "")
	}
	list("tcp", tcpPriority, c.TCP, c.NamedTCP, " tcptype passive")
	w.line("a=end-of-candidates")
}

func (w *sdpWriter) mediaLine(s *mediaSection) {
	port, formats := 9, []byte(nil)
	for _, format := range s.Formats {
		formats = fmt.Appendf(formats, " %d", format.PayloadType)
		if repair := max(format.RTX, format.RED); repair != 0 {
			formats = fmt.Appendf(formats, " %d", repair)
		}
	}
	if s.rejected {
		formats = []byte(" " + s.firstOffered())
	}
	if s.rejected && !s.kept {
		port = 0
	}
	w.line("m=%s %d %s%s\r\nc=IN IP4 0.0.0.0\r\na=mid:%s", s.name.Media, port, strings.Join(s.name.Protos, "/"), formats, s.MID)
}

func (s *mediaSection) firstOffered() string {
	if len(s.name.Formats) == 0 {
		return "0"
	}
	return s.name.Formats[0]
}

// unusedFormat ends a section that carries nothing. Stacks still want its one format described.
func (w *sdpWriter) unusedFormat(s *mediaSection) {
	w.line("a=%s", inactive)
	format := s.firstOffered()
	if encoding := s.encodings[payloadType(format)]; encoding != "" && payloadType(format) != 0 {
		w.line("a=rtpmap:%s %s", format, encoding)
		if parameters := s.parameters[payloadType(format)]; parameters != "" {
			w.line("a=fmtp:%s %s", format, parameters)
		}
	}
}

// sameFormats reports whether formats would write the same for both, as it does for most of a viewer's slots.
func (s *mediaSection) sameFormats(other *mediaSection) bool {
	return s.Extensions == other.Extensions && s.Audio == other.Audio && s.feedback == other.feedback && s.roundTrips == other.roundTrips &&
		s.direction == other.direction && slices.Equal(s.Formats, other.Formats) && maps.Equal(s.parameters, other.parameters)
}

func (w *sdpWriter) formats(s *mediaSection) {
	for _, extension := range s.Extensions.byURI() {
		if *extension.id != 0 {
			w.line("a=extmap:%d %s", *extension.id, extension.uri)
		}
	}
	for _, format := range s.Formats {
		w.line("a=rtpmap:%d %s", format.PayloadType, encodingNames[format.Codec])
		if parameters := s.parameters[format.PayloadType]; parameters != "" {
			w.line("a=fmtp:%d %s", format.PayloadType, parameters)
		}
		for bit, kind := range feedbackTypes {
			served := !s.Audio
			if 1<<bit == transportFeedback {
				served = s.Extensions.TransportCC != 0
			}
			if served && s.feedback[format.PayloadType]>>bit&1 != 0 {
				w.line("a=rtcp-fb:%d %s", format.PayloadType, kind)
			}
		}
		if format.RTX != 0 {
			w.line("a=rtpmap:%d rtx/90000\r\na=fmtp:%[1]d apt=%d", format.RTX, format.PayloadType)
		}
		if format.RED != 0 {
			w.line("a=rtpmap:%d red/48000/2\r\na=fmtp:%[1]d %d/%[2]d", format.RED, format.PayloadType)
		}
	}
	if s.roundTrips && s.direction == sendOnly && !s.Audio {
		w.line("a=rtcp-xr:rcvr-rtt=all")
	}
}

// streams names the section's layers, and its SSRCs if this end sends on it.
func (w *sdpWriter) streams(s *mediaSection, cname string, oneStream bool) {
	if len(s.RIDs) > 0 {
		way := strings.TrimSuffix(s.direction, "only")
		for _, rid := range s.RIDs {
			w.line("a=rid:%s %s", rid, way)
		}
		w.line("a=simulcast:%s %s", way, strings.Join(s.RIDs, ";"))
	}
	if s.direction != sendOnly {
		return
	}
	// Each section is a stream of its own, so that a browser does not hold one back to match another.
	stream := s.MID
	if oneStream {
		stream = "stage"
	}
	w.line("a=msid:stream-%s track-%s", stream, s.MID)
	if s.RTXSSRC != 0 {
		w.line("a=ssrc-group:FID %d %d", s.SSRC, s.RTXSSRC)
	}
	for _, ssrc := range []uint32{s.SSRC, s.RTXSSRC} {
		if ssrc != 0 {
			w.line("a=ssrc:%d cname:%s", ssrc, cname)
		}
	}
}
