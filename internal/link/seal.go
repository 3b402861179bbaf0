package link

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"trunkline/internal/window"
	"trunkline/internal/wire"
)

// replayWindow is how far a packet may be overtaken and still be accepted.
const replayWindow = 2048

// sealer encrypts one link with AES-128-GCM, under a key for each direction. The nonce is the packet's counter.
type sealer struct {
	out, in cipher.AEAD
	prefix  wire.Prefix
	next    int64 // the counter of the next packet sent
	newest  int64 // the highest counter accepted
	seen    [replayWindow / 64]uint64
	nonce   [12]byte
}

func newSealer(s *Secrets) sealer {
	direction := func(from, to Half) cipher.AEAD {
		block, err := aes.NewCipher(derive(s.key, "packets", append(from.Nonce[:], to.Nonce[:]...))[:16])
		if err != nil {
			panic(err) // the key's size is fixed
		}
		aead, err := cipher.NewGCMWithTagSize(block, wire.TagSize)
		if err != nil {
			panic(err) // so is the tag's
		}
		return aead
	}
	return sealer{
		out:    direction(s.mine, s.theirs),
		in:     direction(s.theirs, s.mine),
		prefix: wire.Prefix{KeyID: keyID(s.key), LinkID: s.theirs.LinkID},
	}
}

// begin starts the next packet in buffer.
func (s *sealer) begin(buffer []byte, kind wire.Type) []byte {
	s.prefix.Type, s.prefix.Counter = kind, uint32(s.next)
	return s.prefix.Append(buffer[:0])
}

// seal ends the packet that begin started: readable stays so, and secret is encrypted after it.
func (s *sealer) seal(readable, secret []byte) []byte {
	binary.BigEndian.PutUint64(s.nonce[4:], uint64(s.next))
	s.next++
	return s.out.Seal(readable, s.nonce[:], secret, readable)
}

// open decrypts packet in place, unless it is forged or was seen before. Its first readable bytes are in the clear.
func (s *sealer) open(prefix wire.Prefix, packet []byte, readable int) (secret []byte, counter int64, ok bool) {
	counter = window.Nearest(s.newest, prefix.Counter, 24)
	if len(packet) < readable+wire.TagSize || counter < 0 || counter <= s.newest-replayWindow {
		return nil, 0, false
	}
	if counter <= s.newest && s.seen[counter%replayWindow/64]&(1<<(counter%64)) != 0 {
		return nil, 0, false
	}
	binary.BigEndian.PutUint64(s.nonce[4:], uint64(counter))
	secret, err := s.in.Open(packet[readable:readable], s.nonce[:], packet[readable:], packet[:readable])
	if err != nil {
		return nil, 0, false
	}
	for skipped := max(s.newest+1, counter-replayWindow); skipped < counter; skipped++ {
		s.seen[skipped%replayWindow/64] &^= 1 << (skipped % 64)
	}
	s.newest = max(s.newest, counter)
	s.seen[counter%replayWindow/64] |= 1 << (counter % 64)
	return secret, counter, true
}
