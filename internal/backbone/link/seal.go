package link

import (
	"encoding/binary"

	"trunkline/internal/base/window"
	"trunkline/internal/base/wire"
)

// replayWindow is how far a packet may be overtaken and still be accepted.
const replayWindow = 2048

// sealer encrypts one link with AES-128-GCM, under a key for each direction. The nonce is the packet's counter.
type sealer struct {
	agreed  agreedKeys
	keys    []ciphers
	sealing ciphers
	spare   []byte

	prefix wire.Prefix
	next   int64 // the counter of the next packet sent
	newest int64 // the highest counter accepted
	seen   [replayWindow / 64]uint64
	nonce  [12]byte
}

func newSealer(secrets *Secrets) sealer {
	s := sealer{agreed: secrets.agreed, prefix: wire.Prefix{LinkID: secrets.theirLinkID}}
	s.load(secrets.keys)
	s.sealing = s.ciphersOf(secrets.key)
	return s
}

// begin starts the next packet in buffer.
func (s *sealer) begin(buffer []byte, kind wire.Type) []byte {
	s.prefix.Type, s.prefix.KeyID, s.prefix.Counter = kind, s.sealing.id, uint32(s.next)
	return s.prefix.Append(buffer[:0])
}

// seal ends the packet that begin started: readable stays so, and secret is encrypted after it.
func (s *sealer) seal(readable, secret []byte) []byte {
	binary.BigEndian.PutUint64(s.nonce[4:], uint64(s.next))
	s.next++
	return s.sealing.out.Seal(readable, s.nonce[:], secret, readable)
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
	secret, ok = s.decrypt(prefix.KeyID, packet, readable)
	if !ok {
		return nil, 0, false
	}
	for skipped := max(s.newest+1, counter-replayWindow); skipped < counter; skipped++ {
		s.seen[skipped%replayWindow/64] &^= 1 << (skipped % 64)
	}
	s.newest = max(s.newest, counter)
	s.seen[counter%replayWindow/64] |= 1 << (counter % 64)
	return secret, counter, true
}
