package shard

import "trunkline/internal/sys/udp"

// OnStray has the packets that are for no client given to receive, on the first loop. Nil drops them again.
func (p *Pool) OnStray(receive func(udp.Packet)) {
	p.port.mu.Lock()
	defer p.port.mu.Unlock()
	p.port.stray = receive
}

// Socket is for answering those.
func (p *Pool) Socket() *udp.Socket { return p.socket }
