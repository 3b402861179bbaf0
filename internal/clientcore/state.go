package clientcore

import "trunkline/protocol"

// state is where a client stands between relays. The browser library has the same, in web/src/state.js,
// and both replay protocol/testdata/failover.json.
//
//	placing  -> joining -> settled <-> doubted, draining, stranded or moving -> joining
//	homeless -> joining
//
// A client that loses its home is homeless, or placing again if it has never been in.
// It looks for another relay in every state but joining, settled and ended.
type state string

const (
	placing  state = "placing"  // a first join looks for its relay
	joining  state = "joining"  // a Join is under way
	settled  state = "settled"  // the home serves, and is left only on advice
	doubted  state = "doubted"  // the home is silent, or cut off on one path, which may pass
	draining state = "draining" // the home will stop, and plays on until the next takes over
	stranded state = "stranded" // the home is cut off from the cluster, and is left only for a better place
	moving   state = "moving"   // the home serves, and is to be left for any other reason
	homeless state = "homeless"
	ended    state = "ended"
)

func (c *Client) state() state {
	switch h := c.home; {
	case c.ended:
		return ended
	case h == nil && c.established:
		return homeless
	case h == nil:
		return placing
	case h.phase == settled:
		return h.told
	default:
		return h.phase
	}
}

// stateAfter is what a Move calls for.
func stateAfter(move *protocol.Message) state {
	switch move.Reason {
	case protocol.Draining:
		return draining
	case protocol.Stranded:
		return stranded
	default:
		return moving
	}
}

// displaced reports whether the client has lost its relay, or has been told to leave it.
func (s state) displaced() bool {
	return s == homeless || s == draining || s == stranded || s == moving
}

// served reports whether the client has a home that it does not take for lost.
func (c *Client) served() bool { return c.home != nil && c.home.phase != doubted }
