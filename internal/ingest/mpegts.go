package ingest

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/asticode/go-astits"
)

const (
	tsPacket = astits.MpegTsPacketSize
	tsSync   = 0x47
	// partPID is that of the one stream in a part. Its own could be that of the part's tables.
	partPID = 0x100
	// maxTable is more than the packets of the longest section.
	maxTable = 8 * tsPacket
)

var tsOptions = [kinds]string{
	// A caller may begin long before a keyframe. ffmpeg looks no further than the first.
	picture: "-f mpegts -scan_all_pmts 0 -analyzeduration 15000000 -probesize 100000000 -fpsprobesize 5",
	sound:   "-f mpegts -scan_all_pmts 0 -analyzeduration 50000 -max_probe_packets 8",
}

// programme is the first of an MPEG-TS. Its frames pass unchanged, so any codec does that ffmpeg knows.
type programme struct {
	to       *splitter
	pat, pmt []byte // the packets of the last two tables
	pmtPID   uint16
	pids     [kinds]uint16
	codec    string // the picture's, as shapeOf names it
	// opening is a picture's first packets, which wait until it is clear whether they change its shape. units is their payload.
	opening, units []byte
}

// writeTS splits a stream, until that fails.
func (s *splitter) writeTS(ctx context.Context, from io.Reader) error {
	p, stream := programme{to: s}, bufio.NewReader(from)
	for {
		packet, err := stream.Peek(tsPacket)
		if err != nil {
			return err
		}
		used := 1
		if packet[0] == tsSync {
			used = tsPacket
			p.take(ctx, packet)
		}
		_, _ = stream.Discard(used) // they are in the buffer
	}
}

func (p *programme) take(ctx context.Context, packet []byte) {
	pid, starts := binary.BigEndian.Uint16(packet[1:])&0x1fff, packet[1]&0x40 != 0
	if pid == astits.PIDPAT || pid == p.pmtPID {
		table := &p.pmt
		if pid == astits.PIDPAT {
			table = &p.pat
		}
		if starts || len(*table) >= maxTable {
			*table = nil
		}
		*table = append(*table, packet...)
		p.readTables(ctx)
	} else if k := kind(slices.Index(p.pids[:], pid)); k >= 0 {
		if starts {
			p.restamp(k, packet)
		}
		binary.BigEndian.PutUint16(packet[1:], uint16(packet[1]&0xe0)<<8|partPID)
		if k == picture && p.codec != "" && (starts || p.opening != nil) {
			p.open(packet, starts)
		} else {
			p.to.write(k, packet)
		}
	}
}

func (p *programme) open(packet []byte, starts bool) {
	const mostOpening = 32 * tsPacket
	if starts {
		p.release()
	}
	p.opening, p.units = append(p.opening, packet...), append(p.units, payloadOf(packet)...)
	if found, done := shapeIn(p.codec, p.units); done || len(p.opening) >= mostOpening {
		p.to.noteShape(found)
		p.release()
	}
}

func (p *programme) release() {
	if p.opening != nil {
		p.to.write(picture, p.opening)
	}
	p.opening, p.units = nil, nil
}

func payloadOf(packet []byte) []byte {
	const hasAdaptation = 0x20
	payload := packet[4:]
	if packet[3]&hasAdaptation != 0 {
		return payload[min(len(payload), 1+int(payload[0])):]
	}
	return payload
}

func (p *programme) readTables(ctx context.Context) {
	tables := astits.NewDemuxer(ctx, bytes.NewReader(slices.Concat(p.pat, p.pmt)), astits.DemuxerOptPacketSize(tsPacket))
	for table, err := tables.NextData(); err == nil; table, err = tables.NextData() {
		if table.PAT != nil {
			if i := slices.IndexFunc(table.PAT.Programs, func(p *astits.PATProgram) bool { return p.ProgramNumber != 0 }); i >= 0 {
				p.pmtPID = table.PAT.Programs[i].ProgramMapID
			}
		} else if table.PMT != nil {
			for k := range kinds {
				p.choose(ctx, k, table.PMT.ElementaryStreams)
			}
		}
	}
}

// choose takes the first stream of a kind, and makes tables that list it alone. If those change, so does its ffmpeg.
func (p *programme) choose(ctx context.Context, k kind, listed []*astits.PMTElementaryStream) {
	i := slices.IndexFunc(listed, func(s *astits.PMTElementaryStream) bool { return carries(s, k) })
	if i < 0 {
		p.pids[k] = 0
		return
	}
	var header bytes.Buffer
	tables := astits.NewMuxer(ctx, &header)
	tables.SetPCRPID(partPID)
	alone := *listed[i]
	alone.ElementaryPID = partPID
	_ = tables.AddElementaryStream(alone) // it is the first
	_, _ = tables.WriteTables()           // without them ffmpeg guesses, or says why it cannot
	p.pids[k] = listed[i].ElementaryPID
	if t := &p.to.tracks[k]; t.options == nil || !bytes.Equal(t.header, header.Bytes()) {
		if k == picture {
			p.release()
			p.codec = map[astits.StreamType]string{0x01: mpeg2, 0x02: mpeg2, 0x1b: avc, 0x24: hevc}[alone.StreamType]
		}
		p.to.end(k)
		t.header, t.options = header.Bytes(), strings.Fields(tsOptions[k])
	}
}

// tsCodecs tells a stream's kind by its type, or else by a registered name or the tag of a descriptor.
var tsCodecs = [kinds]struct {
	types, tags []byte
	names       []string
}{
	// MPEG-1, 2 and 4, H.264, JPEG 2000, HEVC, VVC, AVS, Dirac and VC-1.
	picture: {types: []byte{0x01, 0x02, 0x10, 0x1b, 0x21, 0x24, 0x33, 0x42, 0xd2, 0xd4, 0xd1, 0xea}, names: []string{"HEVC", "VC-1", "AV01"}},
	// MPEG-1 and 2, three forms of AAC, AC-3, DTS and E-AC-3. The tags are DVB's for the last three.
	sound: {
		types: []byte{0x03, 0x04, 0x0f, 0x11, 0x1c, 0x81, 0x82, 0x8a, 0x87}, tags: []byte{0x6a, 0x7b, 0x7a},
		names: []string{"Opus", "BSSD", "AC-3", "EAC3", "DTS1", "DTS2", "DTS3"},
	},
}

func carries(s *astits.PMTElementaryStream, k kind) bool {
	known := tsCodecs[k]
	return slices.Contains(known.types, byte(s.StreamType)) || slices.ContainsFunc(s.ElementaryStreamDescriptors, func(d *astits.Descriptor) bool {
		return slices.Contains(known.tags, d.Tag) ||
			d.Registration != nil && slices.Contains(known.names, string(binary.BigEndian.AppendUint32(nil, d.Registration.FormatIdentifier)))
	})
}

// restamp puts the timestamps of a PES header on the timeline. See ISO/IEC 13818-1, 2.4.3.6.
func (p *programme) restamp(k kind, packet []byte) {
	const fixed, size, perMillisecond = 9, 5, 90
	pes := payloadOf(packet)
	if len(pes) < fixed || !bytes.HasPrefix(pes, []byte{0, 0, 1}) {
		return
	}
	count := int(pes[7]>>6) - 1 // the time to show it, and maybe the time to decode it
	if count < 1 || len(pes) < fixed+count*size {
		return
	}
	read := func(b []byte) int64 {
		return int64(b[0]>>1&7)<<30 | int64(binary.BigEndian.Uint16(b[1:])>>1)<<15 | int64(binary.BigEndian.Uint16(b[3:])>>1)
	}
	stamp := time.Duration(read(pes[fixed+(count-1)*size:])/perMillisecond) * time.Millisecond
	shift := (p.to.place(k, stamp, time.Now()) - stamp).Milliseconds() * perMillisecond
	for b := range slices.Chunk(pes[fixed:fixed+count*size], size) {
		ticks := read(b) + shift
		b[0] = b[0]&0xf1 | byte(ticks>>30&7)<<1
		binary.BigEndian.PutUint16(b[1:], uint16(ticks>>15)<<1|1)
		binary.BigEndian.PutUint16(b[3:], uint16(ticks)<<1|1)
	}
}
