package clientcore

import (
	"cmp"
	"time"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// keyframeRequests remembers when each layer was last asked for a keyframe. A new home that is not told must
// assume that it was just now, and keep every viewer that needs one waiting for a second.
type keyframeRequests struct {
	now     mono.Time // of the RTCP that is being read
	askedAt map[trackLayer]mono.Time
}

type trackLayer struct {
	kind  protocol.Kind
	layer protocol.Layer
}

func (c *Client) wantKeyframe(kind protocol.Kind, layer protocol.Layer, asked bool) {
	if asked {
		c.keyframes.askedAt[trackLayer{kind, layer}] = c.keyframes.now
	}
	if c.config.Hooks.Keyframe != nil {
		c.config.Hooks.Keyframe(kind, layer, asked)
	}
}

// unaskedMs is for a Join, after which no earlier connection passes a request on. What came before the first is not known.
func (r *keyframeRequests) unaskedMs(tracks []Track, mids []string, now mono.Time) map[string][]uint32 {
	all := map[string][]uint32{}
	for i, track := range tracks {
		for layer := range protocol.Layer(track.Layers) {
			key := trackLayer{track.Kind, layer}
			r.askedAt[key] = cmp.Or(r.askedAt[key], now)
			all[mids[i]] = append(all[mids[i]], uint32(min(now.Sub(r.askedAt[key]), time.Minute).Milliseconds()))
		}
	}
	return all
}
