package rtc

import (
	"hash/crc32"
	"slices"

	"github.com/pion/stun/v4"
)

// maxSeenChecks is about 40 minutes of a client's checks, in 4 KiB.
const maxSeenChecks = 1024

// seenChecks remembers the latest checks. A check's signature does not cover the address that it
// came from, so without this a copy sent from anywhere would draw the client's media there.
type seenChecks struct {
	hashes []uint32
	count  int
}

func (s *seenChecks) has(id [stun.TransactionIDSize]byte) bool {
	return slices.Contains(s.hashes, crc32.ChecksumIEEE(id[:]))
}

func (s *seenChecks) add(id [stun.TransactionIDSize]byte) {
	if s.has(id) {
		return
	}
	if len(s.hashes) < maxSeenChecks {
		s.hashes = append(s.hashes, 0)
	}
	s.hashes[s.count%maxSeenChecks] = crc32.ChecksumIEEE(id[:])
	s.count++
}
