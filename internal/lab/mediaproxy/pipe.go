package mediaproxy

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"net/netip"

	"trunkline/internal/base/pack"
	"trunkline/internal/sys/udp"
)

const (
	// mostBatches wait for a host. Beyond them, datagrams are dropped.
	mostBatches = 1024
	readBuffer  = 64 << 10
)

// pipe takes datagrams to another host's clients. It is TCP, since a tunnel between hosts pays by the packet and not by its size.
type pipe struct {
	conn    net.Conn
	batch   pack.Writer
	batches chan []byte
}

func (p *pipe) add(port uint16, datagram []byte) {
	p.batch = p.batch.Uint16(port).Uint16(uint16(len(datagram))).Fixed(datagram)
}

func (p *pipe) flush() {
	if len(p.batch) > 0 && len(p.batches) < mostBatches {
		p.batches <- p.batch
	}
	p.batch = nil
}

func (p *pipe) write() {
	for batch := range p.batches {
		_, _ = p.conn.Write(batch) // the group notices a host that has gone
	}
}

// deliver sends what comes on to the ports of an address, until the pipe closes.
func (p *pipe) deliver(from *udp.Socket, to netip.Addr) {
	reader, writer := bufio.NewReaderSize(p.conn, readBuffer), udp.NewWriter()
	header := make([]uint16, 2)
	for binary.Read(reader, binary.BigEndian, header) == nil && header[1] <= udp.MaxPacket {
		datagram := writer.Buffer()[:header[1]]
		if _, err := io.ReadFull(reader, datagram); err != nil {
			return
		}
		writer.Send(from, udp.Path{Remote: netip.AddrPortFrom(to, header[0])}, datagram)
		if reader.Buffered() == 0 {
			writer.Flush()
		}
	}
}
