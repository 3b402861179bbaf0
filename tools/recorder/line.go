package main

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/interceptor/pkg/twcc"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/sdp/v3"
	"github.com/pion/transport/v5"
	"github.com/pion/transport/v5/stdnet"
)

// mile is a client's last mile, which all of its connections share.
type mile struct {
	sync.Mutex
	pipe
	random *rand.Rand
}

// name is a packet's source and origin.
type name struct{ source, origin uint32 }

// tap sits under one connection's UDP socket. It records the open RTP headers before the last mile, and reports arrivals after it.
type tap struct {
	*stdnet.Net
	run   *run
	mile  *mile
	relay int
	heard atomic.Int64

	mu                 sync.Mutex
	originID, numberID uint8
	streams            map[uint32]*rtpStream // by SSRC
	offers             []Offer
	arrived            uint32 // packets of RTP so far
	arrivals           *twcc.Recorder
	byNumber           [1 << 12]name
	reports            map[name]int // that no resend has used up. A name that was ever reported stays.
}

// rtpStream is one SSRC of the answer.
type rtpStream struct {
	slot    int
	sound   bool
	repairs uint32 // the SSRC that it is the RTX of
	started bool
	newest  uint16
	bySeq   [1 << 10]name
	places  [1 << 12]uint32 // in the order of the socket, by sequence number
}

func (c *client) newTap(relay int) *tap {
	system, err := stdnet.NewNet()
	must(err)
	return &tap{Net: system, run: c.run, mile: &c.mile, relay: relay, arrivals: twcc.NewRecorder(1), reports: map[name]int{}}
}

// learn reads the slots and the header extensions from an answer.
func (t *tap) learn(answer string) {
	var description sdp.SessionDescription
	if description.UnmarshalString(answer) != nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.streams = map[uint32]*rtpStream{}
	number := func(s string) uint32 { n, _ := strconv.ParseUint(s, 10, 32); return uint32(n) }
	for slot, section := range description.MediaDescriptions {
		for _, a := range section.Attributes {
			switch words := strings.Fields(a.Value); {
			case a.Key == "extmap" && words[1] == originURI:
				t.originID = uint8(number(words[0]))
			case a.Key == "extmap" && words[1] == sdp.TransportCCURI:
				t.numberID = uint8(number(words[0]))
			case a.Key == "ssrc-group" && words[0] == "FID":
				t.streams[number(words[2])] = &rtpStream{slot: slot, repairs: number(words[1])}
			case a.Key == "ssrc" && t.streams[number(words[0])] == nil:
				t.streams[number(words[0])] = &rtpStream{slot: slot, sound: section.MediaName.Media == "audio"}
			}
		}
	}
}

func (t *tap) nameOf(h *rtp.Header) name {
	if o := h.GetExtension(t.originID); len(o) == 4 && len(h.CSRC) == 1 {
		return name{h.CSRC[0], binary.BigEndian.Uint32(o)}
	}
	return name{}
}

// ListenUDP gives sockets a browser's room. With the system's default, a relay's replay of its cache overflows them.
func (t *tap) ListenUDP(network string, addr *net.UDPAddr) (transport.UDPConn, error) {
	conn, err := t.Net.ListenUDP(network, addr)
	if err != nil {
		return nil, err
	}
	s := &socket{UDPConn: conn, tap: t, closed: make(chan struct{})}
	if t.mile.Delay > 0 {
		s.in, s.out = make(chan datagram, 4096), make(chan datagram, 4096)
		go s.fill()
		go s.drain()
	}
	return s, conn.SetReadBuffer(2 << 20)
}

type socket struct {
	transport.UDPConn
	*tap
	header  rtp.Header
	in, out chan datagram // on a line that takes time
	closed  chan struct{}
}

type datagram struct {
	due    T
	data   []byte
	addr   net.Addr
	ssrc   uint32
	number int // transport-wide, or -1
}

// next returns the next datagram of the client's relay that the last mile lets through.
func (s *socket) next(buf []byte) (datagram, error) {
	for {
		n, addr, err := s.UDPConn.ReadFrom(buf)
		if err != nil {
			return datagram{}, err
		}
		if port := addr.(*net.UDPAddr).Port - s.run.cluster.port - mediaPort; port != 10*s.relay && (port < 10*s.run.cluster.size() || port >= 10*(s.run.cluster.size()+boxes)) {
			continue
		}
		s.mile.Lock()
		now := s.run.now()
		due, outcome := s.mile.pass(now, n)
		s.mile.Unlock()
		d := datagram{due: due, data: buf[:n], addr: addr, number: -1}
		if isRTP(d.data) {
			s.note(&d, now, outcome)
		}
		if outcome == delivered {
			return d, nil
		}
	}
}

func isRTP(p []byte) bool { return len(p) >= 12 && p[0]>>6 == 2 && (p[1] < 192 || p[1] > 223) }

func (s *socket) note(d *datagram, now T, outcome uint8) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := &s.header
	if _, err := h.Unmarshal(d.data); err != nil || s.streams[h.SSRC] == nil {
		return
	}
	stream, name := s.streams[h.SSRC], s.nameOf(h)
	s.arrived++
	stream.places[int(h.SequenceNumber)%len(stream.places)] = s.arrived
	if number := h.GetExtension(s.numberID); len(number) == 2 {
		d.ssrc, d.number = h.SSRC, int(binary.BigEndian.Uint16(number))
		s.byNumber[d.number%len(s.byNumber)] = name
	}
	again := stream.repairs != 0 || stream.started && int16(h.SequenceNumber-stream.newest) <= 0
	if !again {
		stream.started, stream.newest, stream.bySeq[int(h.SequenceNumber)%len(stream.bySeq)] = true, h.SequenceNumber, name
	}
	if name.source == 0 {
		return
	}
	asked := again && s.reports[name] > 0
	if asked {
		s.reports[name]--
	}
	s.offers = append(s.offers, Offer{now, name.source, name.origin, h.SequenceNumber, outcome, stream.sound, again, asked})
}

func (s *socket) fill() {
	defer close(s.closed)
	for buf := make([]byte, 1600); ; {
		d, err := s.next(buf)
		if err != nil {
			return
		}
		d.data = bytes.Clone(d.data)
		s.in <- d
	}
}

func (s *socket) ReadFrom(buf []byte) (n int, addr net.Addr, err error) {
	var d datagram
	if s.in == nil {
		d, err = s.next(buf)
		if err != nil {
			return 0, nil, err
		}
	} else {
		select {
		case d = <-s.in:
			time.Sleep(d.due - s.run.now())
			copy(buf, d.data)
		case <-s.closed:
			return 0, nil, net.ErrClosed
		}
	}
	s.heard.Store(int64(d.due))
	if d.number >= 0 {
		s.mu.Lock()
		s.arrivals.Record(d.ssrc, uint16(d.number), d.due.Microseconds())
		s.mu.Unlock()
	}
	return len(d.data), d.addr, nil
}

func (s *socket) WriteTo(data []byte, addr net.Addr) (int, error) {
	if s.mile.UpLoss > 0 && data[0]>>6 == 2 {
		s.mile.Lock()
		lose := s.mile.random.Float64() < s.mile.UpLoss
		s.mile.Unlock()
		if lose {
			return len(data), nil
		}
	}
	if s.out == nil {
		return s.UDPConn.WriteTo(data, addr)
	}
	select {
	case s.out <- datagram{due: s.run.now() + s.mile.Delay, data: bytes.Clone(data), addr: addr}:
	case <-s.closed:
	}
	return len(data), nil
}

func (s *socket) drain() {
	for {
		select {
		case d := <-s.out:
			time.Sleep(d.due - s.run.now())
			_, _ = s.UDPConn.WriteTo(d.data, d.addr)
		case <-s.closed:
			return
		}
	}
}

// nack makes a NACK, which allows one resend of each packet that it names.
func (t *tap) nack(ssrc uint32, seqs []uint16) rtcp.Packet {
	t.mu.Lock()
	defer t.mu.Unlock()
	stream := t.streams[ssrc]
	for _, seq := range seqs {
		t.reports[stream.bySeq[int(seq)%len(stream.bySeq)]]++
	}
	return &rtcp.TransportLayerNack{SenderSSRC: 1, MediaSSRC: ssrc, Nacks: rtcp.NackPairsFromSequenceNumbers(seqs)}
}

// feedback makes the transport-wide feedback that is due, which allows the same for each number that it calls missing.
func (t *tap) feedback() []rtcp.Packet {
	t.mu.Lock()
	defer t.mu.Unlock()
	packets := t.arrivals.BuildFeedbackPacket()
	for _, p := range packets {
		report := p.(*rtcp.TransportLayerCC)
		var symbols []uint16
		for _, chunk := range report.PacketChunks {
			switch chunk := chunk.(type) {
			case *rtcp.RunLengthChunk:
				for range chunk.RunLength {
					symbols = append(symbols, chunk.PacketStatusSymbol)
				}
			case *rtcp.StatusVectorChunk:
				symbols = append(symbols, chunk.SymbolList...)
			}
		}
		for i, symbol := range symbols[:min(len(symbols), int(report.PacketStatusCount))] {
			if symbol == rtcp.TypeTCCPacketNotReceived {
				t.reports[t.byNumber[(int(report.BaseSequenceNumber)+i)%len(t.byNumber)]]++
			}
		}
	}
	return packets
}

// describe returns what the tap knows of a packet that has come through SRTP.
func (t *tap) describe(h *rtp.Header) (stream *rtpStream, n name, place uint32, reported bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n = t.nameOf(h)
	_, reported = t.reports[n]
	stream = t.streams[h.SSRC]
	if stream != nil {
		place = stream.places[int(h.SequenceNumber)%len(stream.places)]
	}
	return stream, n, place, reported && n.source != 0
}
