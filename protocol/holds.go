package protocol

// HoldEnded goes to hosts when the last Hold of its kind on a Participant has ended. With a Reason, no ruling has taken its place,
// and no host has lifted it.
const HoldEnded Type = "hold_ended"

// Unconfirmed refuses a host's request that may or may not have been done. Repeat it with the same Sequence.
const Unconfirmed Reason = "unconfirmed"

// Hold names what a hold stands in for: a Mute of a Kind, a Remove, or a SetRole to Audience.
type Hold struct {
	Type Type `json:"type"`
	Kind Kind `json:"kind,omitempty"`
}

// Holding is the part of a Message that is about holds.
type Holding struct {
	// Held, in a NoQuorum refusal, says that the participant is stopped on the relays in reach, and that the relay retries the request
	// on Version. After a failover, repeat the request with Held and that Version, until a HoldEnded has come.
	Held bool `json:"held,omitempty"`
	// Lifted, in a refusal, says that the request has lifted a hold, and done nothing else.
	Lifted bool `json:"lifted,omitempty"`
	Hold   Hold `json:"hold,omitzero"`
}

// HoldOf gives the hold that a request can place or lift, or zero.
func HoldOf(request *Message) (hold Hold, lifts bool) {
	switch request.Type {
	case Mute, Unmute:
		if request.Kind == "" {
			return Hold{Mute, Microphone}, request.Type == Unmute
		}
		return Hold{Mute, request.Kind}, request.Type == Unmute
	case Remove, Readmit:
		return Hold{Type: Remove}, request.Type == Readmit
	case SetRole:
		return Hold{Type: SetRole}, request.Role != Audience
	default:
		return Hold{}, false
	}
}
