package office

import (
	"net/netip"
	"slices"

	"trunkline/internal/congestion/sharedlink"
	"trunkline/internal/signal/signalling"
)

// networks finds boxes by a viewer's address, in time that does not grow with their number.
type networks struct {
	boxes   map[netip.Prefix][]*remote
	lengths []int
}

func (h *Hub) indexNetworks() *networks {
	index := &networks{boxes: map[netip.Prefix][]*remote{}}
	for _, s := range h.sites.All() {
		for _, box := range s.boxes {
			for _, network := range append(slices.Clip(s.Networks), sharedlink.KeyOf(box.route.Remote())) {
				index.boxes[network] = append(index.boxes[network], box)
				if network.IsValid() && !slices.Contains(index.lengths, network.Bits()) {
					index.lengths = append(index.lengths, network.Bits())
				}
			}
		}
	}
	return index
}

// Near implements signalling.Offices. Of an office's boxes it picks the one with the fewest of this relay's viewers.
func (h *Hub) Near(client netip.Addr) signalling.Office {
	if h.networks == nil {
		h.networks = h.indexNetworks()
	}
	var best *remote
	for _, length := range h.networks.lengths {
		network, _ := client.Unmap().Prefix(length) // none, if that is of the other family
		for _, box := range h.networks.boxes[network] {
			if network.IsValid() && box.takesViewers() && (best == nil || box.viewers.Len() < best.viewers.Len()) {
				best = box
			}
		}
	}
	if best == nil {
		return nil
	}
	return best
}
