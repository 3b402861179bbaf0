package signalling

import "trunkline/protocol"

// Expect takes a request that its client has yet to confirm. It may start work that the request will need, and changes nothing that anybody is told.
func (c *Conn) Expect(in Input) {
	if m, s := in.Message, c.session; m.Type == protocol.TakeFloor && m.Claim == 0 && !c.closed && s != nil && s.standing.Role.MaySend() {
		s.media.ExpectSpeaker(m.Source)
	}
}
