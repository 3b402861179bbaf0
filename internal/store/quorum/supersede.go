package quorum

import "encoding/binary"

// Epochs fence the holders of one record. Where its cell is out of reach, or one name has come to have two records, bits do that:
// a holder that is in use sets one for each earlier incarnation of its name. They spread as ended bits do.

// maxSuperseded bounds how many a holder sets. No connection outlives so many resumes.
const maxSuperseded = 64

// Name tells a holder the key that all copies of its record share, and how many holders those have had, itself included.
func (pr *proposer) Name(h *Holder, name Key, incarnation uint32) {
	h.name, h.incarnation = name, incarnation
	pr.heedBits(h)
	if h.claim != nil && pr.endings.superseded(name, incarnation-1) { // its client has had a later token than the one that it shows
		pr.close(h, ErrSuperseded)
	}
}

func supersededKey(name Key, incarnation uint32) Key {
	middle := name[len(name)/2:]
	binary.BigEndian.PutUint32(middle, binary.BigEndian.Uint32(middle)^incarnation)
	return name
}

func (e *endings) superseded(name Key, incarnation uint32) bool {
	return incarnation > 0 && e.keys.has(supersededKey(name, incarnation))
}

func (pr *proposer) supersedeEarlier(h *Holder) {
	for back := uint32(1); h.inUse && back < min(h.incarnation, maxSuperseded) && !pr.endings.superseded(h.name, h.incarnation-back); back++ {
		pr.endings.setBit(supersededKey(h.name, h.incarnation-back))
	}
}

// supersedeInACut does so for all, while enough relays are absent to make a cell of their own.
func (pr *proposer) supersedeInACut() {
	if len(pr.roster.absent) > 1 {
		for h := range pr.holders.all() {
			pr.supersedeEarlier(h)
		}
	}
}
