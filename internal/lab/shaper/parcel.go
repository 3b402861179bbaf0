package shaper

import (
	"encoding/binary"
	"errors"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/internal/sys/udp"
)

// parcelHeader holds a parcel's fields in their order, and the packet's length.
const parcelHeader = 8 + 8 + 8 + 2 + 2 + 1 + 2

// parcel is a packet between the shapers of two hosts.
type parcel struct {
	written  mono.Time     // when its host handed it to the network
	at       mono.Time     // on the clock of audit.Now: when it entered its path or, if shaped, when it is due
	late     time.Duration // how much of that is the lab's own lag
	from, to uint16
	shaped   bool
	packet   []byte
}

func (p parcel) append(stream []byte) []byte {
	stream = binary.BigEndian.AppendUint64(stream, uint64(p.written))
	stream = binary.BigEndian.AppendUint64(stream, uint64(p.at))
	stream = binary.BigEndian.AppendUint64(stream, uint64(p.late))
	stream = binary.BigEndian.AppendUint16(stream, p.from)
	stream = binary.BigEndian.AppendUint16(stream, p.to)
	var shaped byte
	if p.shaped {
		shaped = 1
	}
	stream = binary.BigEndian.AppendUint16(append(stream, shaped), uint16(len(p.packet)))
	return append(stream, p.packet...)
}

func parcelSize(header []byte) int {
	return parcelHeader + int(binary.BigEndian.Uint16(header[parcelHeader-2:]))
}

// markWritten sets that field of each parcel in a stream of whole ones.
func markWritten(stream []byte, now mono.Time) {
	for ; len(stream) > 0; stream = stream[parcelSize(stream):] {
		binary.BigEndian.PutUint64(stream, uint64(now))
	}
}

var errBadParcel = errors.New("it sent a malformed packet")

// parseParcel reads the first parcel of a stream between so many relays. Its size is zero until it is whole.
func parseParcel(stream []byte, relays int) (p parcel, size int, err error) {
	if len(stream) < parcelHeader {
		return p, 0, nil
	}
	p = parcel{
		written: mono.Time(binary.BigEndian.Uint64(stream)), at: mono.Time(binary.BigEndian.Uint64(stream[8:])),
		late: time.Duration(binary.BigEndian.Uint64(stream[16:])),
		from: binary.BigEndian.Uint16(stream[24:]), to: binary.BigEndian.Uint16(stream[26:]), shaped: stream[28] == 1,
	}
	switch size = parcelSize(stream); {
	case int(max(p.from, p.to)) >= relays || stream[28] > 1 || size > parcelHeader+udp.MaxPacket:
		return p, 0, errBadParcel
	case size > len(stream):
		return p, 0, nil
	}
	p.packet = stream[parcelHeader:size]
	return p, size, nil
}
