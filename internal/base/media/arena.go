package media

// Arena carves packets out of large blocks, so that a packet costs no allocation of its own.
// The collector frees a block when none of its packets is in use. One goroutine owns an Arena.
type Arena struct {
	bytes   Slab[byte]
	packets Slab[Packet]
}

// Bytes returns n zero bytes.
func (a *Arena) Bytes(n int) []byte { return a.bytes.Take(n, 16<<10) }

// Packet returns a packet with a copy of payload.
func (a *Arena) Packet(header Header, payload []byte) *Packet {
	packet := &a.packets.Take(1, 128)[0]
	*packet = Packet{Header: header, Payload: a.Bytes(len(payload))}
	copy(packet.Payload, payload)
	return packet
}

// Slab hands out pieces of a block, and never reuses them. The zero value is ready.
type Slab[T any] struct{ free []T }

// Take returns n zero values, from a new block of at least blockLen when the last is used up.
func (s *Slab[T]) Take(n, blockLen int) []T {
	if len(s.free) < n {
		s.free = make([]T, max(n, blockLen))
	}
	piece := s.free[:n:n]
	s.free = s.free[n:]
	return piece
}
