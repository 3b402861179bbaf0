// Package fanout writes viewers' packets. It decides nothing about which packet leaves, or when.
//
// Each viewer has a Writer, and a Stream for each video slot. The packets of one flush are added to a Batch, which
// pads them into GSO batches: neighbours of one size, which the kernel sends for little more than the cost of one.
// A source's newest frames are Prepared once for all its viewers. Each packet is remembered for about a second,
// so that it can be sent again, and matched with the viewer's transport-wide feedback (TWCC).
//
// Sizes are bytes on the network, with all headers.
package fanout

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"trunkline/internal/base/media"
	"trunkline/internal/edge/audio"
	"trunkline/internal/edge/rewrite"
	"trunkline/internal/edge/transport"
	"trunkline/internal/sys/mono"
)

// Meter is told of each packet that has a transport-wide number, and of what the viewer reports of it.
type Meter interface {
	Sent(now mono.Time, number uint16, bytes int)
	Arrived(number uint16, at time.Duration)
	Lost(number uint16)
}

// Writer numbers one viewer's packets, writes them to its link, and remembers them.
type Writer struct {
	// Listener writes its sound. It is nil without audio slots.
	Listener *audio.Listener
	// PausesTWCC leaves the transport-wide numbers out, so that the viewer reports nothing.
	PausesTWCC bool
	// VideoBytes counts all that its Streams have sent.
	VideoBytes int

	conn      *transport.Conn
	meter     Meter
	history   history
	pause     pause
	wire      wireFormat
	padCredit int

	reportTime int64 // the 24-bit reference time of its feedback, unwrapped
	reference  reference
	cname      string
}

// NewWriter takes what the viewer has negotiated. Call Connect before anything is sent.
func NewWriter(conn *transport.Conn, meter Meter, formats transport.Formats, cname string) Writer {
	return Writer{conn: conn, meter: meter, wire: newWireFormat(formats), cname: cname}
}

// Connect follows the handshake.
func (w *Writer) Connect() { w.wire.overhead = w.conn.Link.Overhead() }

// Carries reports whether the viewer can decode a codec.
func (w *Writer) Carries(codec media.Codec) bool {
	return int(codec) < codecCount && w.wire.formats[codec].PayloadType != 0
}

// HasTWCC reports whether the viewer has negotiated transport-wide feedback.
func (w *Writer) HasTWCC() bool { return w.wire.transportCC != 0 }

// Track is a video section on which the viewer receives.
type Track struct {
	SSRC uint32
	RTX  uint32 // the SSRC of resends, or zero
	// Formats are those of the viewer's that its section has. Nil means all.
	Formats []transport.Format
}

// Stream is one outgoing RTP stream of video. Its numbers and timestamps run on, whatever it carries.
type Stream struct {
	rewrite.Video
	Track
	formats         [codecCount]transport.Format
	index           uint8  // among the Writer's
	Resent          bool   // a packet has been, since its owner cleared this
	seq, rtxSeq     uint16 // of the next packets
	packets, octets uint32 // for sender reports
	forgotten       uint32 // how many of its packets are known to have left the history
}

// NewStream starts sequence numbers well before their wrap, where SRTP could misjudge a first loss.
func (w *Writer) NewStream(index uint8, track Track, random *rand.Rand, epoch rewrite.Epoch) Stream {
	s := Stream{Video: rewrite.NewVideo(random), Track: track, formats: w.wire.formats, index: index}
	if track.Formats != nil {
		s.formats = byCodec(track.Formats)
	}
	s.Origin, s.seq, s.rtxSeq = epoch.VideoOrigin(), uint16(random.IntN(1<<15)), uint16(random.IntN(1<<15))
	return s
}

// Carries reports whether the stream's section has a codec, which its Writer must carry.
func (s *Stream) Carries(codec media.Codec) bool { return s.formats[codec].PayloadType != 0 }

// HasRTX reports whether a codec's packets can be resent on a stream of their own.
func (s *Stream) HasRTX(codec media.Codec) bool { return s.RTX != 0 && s.formats[codec].RTX != 0 }

// Packets counts what the stream has sent, but for RTX.
func (s *Stream) Packets() uint32 { return s.packets }

// SentSince reports whether the stream has sent a sequence number since Packets gave a count.
func (s *Stream) SentSince(seq uint16, count uint32) bool {
	back := int16(s.seq - seq)
	return back > 0 && uint32(back) <= s.packets-count
}

// Pad sends a packet of padding alone, and returns its size. It has the source and codec of like.
func (w *Writer) Pad(now mono.Time, s *Stream, like *media.Packet, padding int, rtx bool) int {
	r := record{packet: like, timestamp: s.Timestamp, padding: uint16(padding), flags: empty}
	if rtx {
		r.flags |= onRTX
	}
	return w.send(now, s, &r, new(read(like)), 0)
}

const (
	itemCNAME = 1
	// mostReports fit one datagram, each with its CNAME.
	mostReports = 24
)

// AppendReport appends the stream's sender report, which ties its clock to the date.
func (s *Stream) AppendReport(reports []byte, now mono.Time, ntp uint64) []byte {
	return transport.AppendSenderReport(reports, s.SSRC, ntp, s.Clock(now), s.packets, s.octets)
}

// SendReports sends sender reports, with the CNAME by which a player knows that their clocks are one.
// echo adds the answer to ReceiveReference.
func (w *Writer) SendReports(now mono.Time, all []byte, echo bool) {
	for reports := range slices.Chunk(all, mostReports*transport.SenderReportLen) {
		compound := append(w.conn.Link.Buffer(), reports...)
		compound = append(compound, transport.RTPVersion|byte(len(reports)/transport.SenderReportLen), transport.TypeDescription, 0, 0)
		for report := range slices.Chunk(reports, transport.SenderReportLen) {
			compound = append(append(append(compound, report[4:8]...), itemCNAME, byte(len(w.cname))), w.cname...)
			compound = append(compound, transport.Zeros[:4-len(compound)%4]...)
		}
		binary.BigEndian.PutUint16(compound[len(reports)+2:], uint16((len(compound)-len(reports))/4-1))
		if r := &w.reference; r.at != 0 && echo {
			compound = append(append(compound, transport.RTPVersion, transport.TypeExtended, 0, 5), reports[4:8]...)
			compound = append(compound, transport.BlockDelay, 0, 0, 3)
			for _, word := range [...]uint32{r.ssrc, r.time, uint32(now.Sub(r.at).Seconds() * (1 << 16))} {
				compound = binary.BigEndian.AppendUint32(compound, word)
			}
			r.at = 0
		}
		w.conn.Link.SendRTCP(compound)
	}
}

// reference is a time that a viewer has stated. Its echo tells a browser the round trip, after which it repeats its NACKs.
type reference struct {
	ssrc, time uint32
	at         mono.Time
}

// ReceiveReference takes the middle 32 bits of a reference time (RFC 3611).
func (w *Writer) ReceiveReference(now mono.Time, ssrc, time uint32) {
	w.reference = reference{ssrc, time, now}
}
