package clientcore

import (
	"cmp"
	"encoding/json"
	"slices"

	"trunkline/internal/sys/mono"
	"trunkline/protocol"
)

// A request that a relay finds invalid changes nothing, so the client does not state it again, and goes on.

// noteTaken drops the views before one that a relay has found valid.
func (w *desiredState) noteTaken(version uint64) {
	w.earlier = slices.DeleteFunc(w.earlier, func(view *protocol.View) bool { return view.Version < version })
}

// forgetView drops an invalid view, and returns the version of the one before it. That is stated again if it is now the latest.
func (c *Client) forgetView(version uint64, now mono.Time) (before uint64) {
	w := &c.desiredState
	w.earlier = slices.DeleteFunc(w.earlier, func(view *protocol.View) bool { return view.Version == version })
	for _, view := range w.earlier {
		if view.Version < version {
			before = view.Version
		}
	}
	if w.version() != version {
		return before
	}
	w.view, w.above = nil, version
	if last := len(w.earlier) - 1; last >= 0 {
		w.view, w.earlier = w.earlier[last], w.earlier[:last]
		w.renumber(version)
		c.sendView(now)
	}
	return before
}

// refuseLongest takes a hang-up for a bad request. A relay cannot read the id of a message that is too long.
func (c *Client) refuseLongest(h *home, closed *Refusal, now mono.Time) {
	if len(h.requests) == 0 {
		return
	}
	length := func(r request) int {
		text, _ := json.Marshal(r.message) // it has been sent
		return len(text)
	}
	longest := slices.MaxFunc(h.requests, func(a, b request) int { return cmp.Compare(length(a), length(b)) })
	c.handleReply(h, &protocol.Message{Type: protocol.Refused, ID: longest.id, Reason: closed.Reason, Detail: closed.Detail}, now)
}
