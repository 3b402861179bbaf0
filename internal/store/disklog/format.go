package disklog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A log is a header, then frames. Each frame is followed by a seal once it has been synced.
// Numbers are big-endian, and each checksum is the CRC-32C of the fields before it.
//
//	header  "TRUNKLOG" | format:32 | file identity:64 | checksum:32
//	frame   length:32 | data | checksum:32
//	seal    0xffffffff "SEAL" | its own offset:64 | checksum:32
const (
	// Format is the version of the layout, and of what package quorum puts into frames.
	Format     = 1
	magic      = "TRUNKLOG"
	headerSize = len(magic) + 4 + 8 + 4
	sealMark   = "\xff\xff\xff\xffSEAL"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksummed appends the checksum of b[start:].
func checksummed(b []byte, start int) []byte {
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b[start:], castagnoli))
}

// intact reports whether b ends in the checksum of the rest of it.
func intact(b []byte) bool {
	return binary.BigEndian.Uint32(b[len(b)-4:]) == crc32.Checksum(b[:len(b)-4], castagnoli)
}

func header(identity uint64) []byte {
	b := binary.BigEndian.AppendUint32([]byte(magic), Format)
	return checksummed(binary.BigEndian.AppendUint64(b, identity), 0)
}

func appendFrame(b, data []byte) []byte {
	return checksummed(append(binary.BigEndian.AppendUint32(b, uint32(len(data))), data...), len(b))
}

func seal(offset int64) []byte {
	return checksummed(binary.BigEndian.AppendUint64([]byte(sealMark), uint64(offset)), 0)
}

// Contents is what a log held when it was opened.
type Contents struct {
	Frames [][]byte
	// Corrupt says that synced data was damaged. Then there are no Frames: what was lost may have
	// overruled any of them. A write that was torn before its sync is merely left out.
	Corrupt bool
	// Copied says that the file is not the one that was written, or has been cut back: it may be a backup.
	Copied bool
}

// parse reads a whole log. It fails only on another version's.
func parse(log []byte, identity uint64) (Contents, error) {
	if len(log) < headerSize || !bytes.HasPrefix(log, []byte(magic)) || !intact(log[:headerSize]) {
		return Contents{Corrupt: true}, nil
	}
	if format := binary.BigEndian.Uint32(log[len(magic):]); format != Format {
		return Contents{}, fmt.Errorf("it has format %d, and this version reads only format %d", format, Format)
	}
	contents := Contents{Copied: !bytes.Equal(log[:headerSize], header(identity))}
	for at := headerSize; at < len(log); {
		rest := log[at:]
		if seal := seal(int64(at)); bytes.HasPrefix(rest, seal) {
			at += len(seal)
			continue
		}
		frame := frameAt(rest)
		if frame == nil {
			if sealedAfter(log, at) {
				return Contents{Corrupt: true}, nil
			}
			break
		}
		contents.Frames = append(contents.Frames, frame[4:len(frame)-4])
		at += len(frame)
	}
	return contents, nil
}

// frameAt returns the frame that b starts with, or nil.
func frameAt(b []byte) []byte {
	if len(b) < 4 {
		return nil
	}
	size := 4 + uint64(binary.BigEndian.Uint32(b)) + 4
	if size > uint64(len(b)) || !intact(b[:size]) {
		return nil
	}
	return b[:size]
}

// sealedAfter reports whether a seal proves that the byte at this offset had been synced.
func sealedAfter(log []byte, at int) bool {
	for {
		skip := bytes.Index(log[at:], []byte(sealMark))
		if skip < 0 {
			return false
		}
		at += skip
		if bytes.HasPrefix(log[at:], seal(int64(at))) {
			return true
		}
		at++
	}
}
