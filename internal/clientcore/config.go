// Package clientcore is a whole Trunkline client as a state machine: signalling, failover, ICE,
// DTLS, SRTP, receiving and sending. A driver owns the sockets and the clock. The public client
// package is one driver, and the lab's crowd is another.
//
// One goroutine at a time may call a Client. Hooks and the Transport are called inside those
// calls. A hook may call the Client's requests (SetView, TakeFloor, WritePacket and so on), but
// neither may call a Handle method or Advance. After every call, read Deadline again.
package clientcore

import (
	"net/netip"

	"trunkline/internal/clientcore/receive"
	"trunkline/internal/clientcore/send"
	"trunkline/internal/webrtc/rtc"
	"trunkline/protocol"
)

// ConnID names one attempt to reach one relay: a WebSocket and, later, a UDP socket. A client
// counts them from 1, and has several while it races attempts. Two have media only while it leaves a draining relay.
type ConnID uint32

// Transport is a client's way to the network. No method may block.
type Transport interface {
	// Dial opens a WebSocket to relay.URL. What it reads goes to HandleMessage, and its failure
	// or end to HandleClosed. A relay from Config.Relays is passed as it was given.
	Dial(conn ConnID, relay protocol.Relay)
	// SendMessage writes to a WebSocket that has delivered a message. It may keep the message,
	// which nobody changes afterwards.
	SendMessage(conn ConnID, message *protocol.Message)
	// OpenMedia opens a fresh UDP socket that talks to remote. What it reads goes to HandleDatagram.
	OpenMedia(conn ConnID, remote netip.AddrPort)
	// SendDatagram writes to the UDP socket. The packet is valid only during the call.
	SendDatagram(conn ConnID, packet []byte)
	// Hangup closes both sockets. It is called exactly once for each Dial, also after
	// HandleClosed, and says why. Whatever is still delivered for conn is ignored.
	Hangup(conn ConnID, why error)
	// Wake asks for a call of Advance soon. It alone is called from another goroutine, which runs
	// for the length of a DTLS handshake.
	Wake()
}

// Track is something that a client sends: Kind, Codec and Layers.
type Track = send.Track

// Config describes a client.
type Config struct {
	// Relays are tried in this order for the first join. Only URL is needed.
	Relays []protocol.Relay
	// Nearest lets the first join go on to a region that answers sooner than theirs.
	// A far client gains a shorter path, by an amount that was not measured. It is off for the lab, whose busy machine would
	// mislead the race. Turn it on for real users, as package client does. See journal/placement.md.
	Nearest bool
	Token   string
	// Resume continues the session of an earlier client.
	Resume string
	// Again says that this client takes the place of one whose session has ended. It is told only of sources that are known to be live.
	// client.Config.Again says what it gains, why it is off and when to set it. See journal/the-last-seeds.md.
	Again bool
	// Program, Studio and Backup are those of a Join.
	Program, Studio, Backup bool
	// Slots is how many sources can be watched at once.
	Slots int
	// Voices is how many can be heard at once.
	Voices int
	// LipSync asks for the Date of sound.
	LipSync bool
	// HTTPS has media come on the WebSocket. It needs a TunnelTransport, and no Tracks.
	HTTPS bool
	// Tracks has at most one of each kind.
	Tracks []Track
	// Standby lets the audience join with Tracks.
	// client.Config.Standby says what it gains, why it is off and when to set it. See journal/switches.md.
	Standby bool
	// Follows has the client sent its meeting's activity, and lets it TakePart.
	Follows bool
	// LastPost is that of an earlier client of the participant's, or zero.
	LastPost protocol.Place
	// Seed draws the order of failover, jitter and RTP numbers. Keys do not depend on it.
	Seed uint64
	// TokenAlone resumes without restating the view. A view that is not known to be saved
	// follows the relay's Answer.
	// It shows whether the relays kept the view, and gains a user nothing. It is off because such a resume must wait for
	// the saved view. Turn it on to audit sessions, as the lab does. See journal/auditing-clients.md.
	TokenAlone bool
	// Spare keeps a WebSocket open to the relay that is next if the home fails.
	// In the simulator it cut a displaced stream's median freeze from 539 to 312 ms. It costs a relay a second socket, so
	// only tests leave it off: package client and the lab turn it on. See journal/back-in-half-a-second.md.
	Spare bool
	// Patient keeps trying while no relay answers the first join. A client that has been in always does.
	// The join then outlasts an outage; the gain was not measured. It is off so that a wrong address is a quick error.
	// Turn it on where nobody is there to try again, as the lab does. See journal/switches.md.
	Patient bool
	// NewLink stands in for rtc.NewConn, whose handshake needs goroutines and the real clock. Nil means that one.
	NewLink func(*rtc.Session, rtc.Config) Link

	Hooks Hooks
	Media receive.Hooks
}

// Hooks tell of all but received media. Any may be nil.
type Hooks struct {
	// Message sees each message of the relay that is, or is becoming, the home, after the client
	// has acted on it. The Transport sees those of all connections, in both directions.
	Message func(*protocol.Message)
	// OwnStatus is given a Status that the client raises itself, for a source that has had no media
	// and no reason for nearly three seconds, and another when that, or a status of an earlier relay, is over.
	OwnStatus func(*protocol.Message)
	// Joining says that conn won the race and that a Join is about to be sent on it. Slots count afresh.
	// Media of earlier connections has all been handed up, unless one has not been hung up: see receive.Receiver.Retire.
	Joining func(conn ConnID, relay protocol.Relay)
	// Connected says that media can flow on conn.
	Connected func(conn ConnID, relay protocol.Relay)
	// Disconnected says that the connection last named by Joining is over. Unless Ended follows,
	// the client is looking for another. One to a draining relay plays on until its Hangup.
	Disconnected func(conn ConnID, why error)
	// Reply tells the outcome of a Join (on each connection), SetView, TakeFloor or Recall.
	Reply func(Reply)
	// Keyframe says that the next frame of a layer should be a keyframe: because the relay has sent
	// a request (asked), or because the layer starts, on a new connection or after congestion.
	Keyframe func(kind protocol.Kind, layer protocol.Layer, asked bool)
	// NACKed sees each NACK packet that a sender gets, and how many RTP packets it names.
	NACKed func(kind protocol.Kind, layer protocol.Layer, packets int)
	// Ended is the last call. The error is nil after Leave or Close.
	Ended func(error)
}

// Reply is the outcome of a request.
type Reply struct {
	Request protocol.Type
	// Version is that of the view which the request carried, or zero. It settles earlier views too.
	Version uint64
	// Spared is set when that view is refused as invalid: it settles none up to this version.
	Spared uint64
	// Held is the view that the session held, for a resuming Join or a Recall.
	Held *protocol.View
	// Refusal is nil for an acknowledgement.
	Refusal *Refusal
	// Admitted says that a Join has let the client in, which a resume does even if it could not be saved.
	Admitted bool
}

// Refusal is a relay's reason for refusing a request or closing a connection.
type Refusal struct {
	Reason protocol.Reason
	Detail string
	// These are protocol.Message's.
	Applied, Held, Lifted, Fetching bool
}

func (r *Refusal) Error() string {
	if r.Detail == "" {
		return "refused: " + string(r.Reason)
	}
	return "refused: " + string(r.Reason) + ": " + r.Detail
}
