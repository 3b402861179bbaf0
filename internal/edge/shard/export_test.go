package shard

import "trunkline/internal/edge/shedding"

// Limit tells the loops of a limit that the Governor has not met.
func (p *Pool) Limit(cores float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, l := range p.loops {
		l.adopt(economy{share: shedding.All, limit: cores, loops: len(p.loops)})
	}
}
